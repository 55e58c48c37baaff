package takt.reference;

import java.nio.charset.StandardCharsets;

/**
 * The hash of an output row. A batch's digest is the sum of its rows' hashes. A hash starts as
 * {@link #ofText} of the output's name, and takes each column in turn.
 */
public final class Digest {
  private Digest() {}

  /** FNV-1a of the UTF-8 bytes. */
  public static long ofText(String text) {
    long hash = 0xCBF29CE484222325L;
    for (byte next : text.getBytes(StandardCharsets.UTF_8)) {
      hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
    }
    return hash;
  }

  public static long withColumn(long hash, long value) {
    long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 32);
  }
}
