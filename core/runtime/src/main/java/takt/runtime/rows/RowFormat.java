package takt.runtime.rows;

import takt.runtime.codec.ByteWriter;

/** The frame of a row block and its digest, which docs/formats/rows.md defines. */
public final class RowFormat {
  /** Has the rows' {@link Places}. */
  public static final int VERSION = 2;

  /** Is written under semantics before V4, whose rows a sink has in the order of their content. */
  public static final int VERSION_WITHOUT_PLACES = 1;

  /** A block's version, and the length of the rest. */
  public static final int HEADER_BYTES = 5;

  public static final int MAX_ROWS = 4096;

  /** Flags of a column. */
  public static final int HAS_NULLS = 1;

  public static final int HAS_DICTIONARY = 2;

  /** What a null counts as in a digest. */
  public static final long NULL = Long.MIN_VALUE;

  private RowFormat() {}

  /** Returns where the bytes start that the block's length covers. */
  public static int beginBlock(boolean hasPlaces, byte[] output, int rows, ByteWriter out) {
    out.putByte(hasPlaces ? VERSION : VERSION_WITHOUT_PLACES);
    out.putLow(0, Integer.BYTES);
    int start = out.size();
    out.putBytes(output);
    out.putUnsigned(rows);
    return start;
  }

  public static void endBlock(int start, ByteWriter out) {
    out.setInt(start - Integer.BYTES, out.size() - start);
  }

  /** Takes one more column into a row's digest. */
  public static long fold(long digest, long value) {
    long mixed = (digest ^ value) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 32);
  }

  /** FNV-1a, 64 bits. */
  public static long hash(byte[] text) {
    long hash = 0xCBF29CE484222325L;
    for (byte next : text) {
      hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
    }
    return hash;
  }
}
