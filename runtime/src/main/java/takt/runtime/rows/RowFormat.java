package takt.runtime.rows;

/** The constants of a row block and of its digest, which docs/formats/rows.md defines. */
public final class RowFormat {
  public static final int VERSION = 1;

  /** A block's version, and the length of the rest. */
  public static final int HEADER_BYTES = 5;

  public static final int MAX_ROWS = 4096;

  /** Flags of a column. */
  public static final int HAS_NULLS = 1;

  public static final int HAS_DICTIONARY = 2;

  /** What a null counts as in a digest. */
  public static final long NULL = Long.MIN_VALUE;

  private RowFormat() {}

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
