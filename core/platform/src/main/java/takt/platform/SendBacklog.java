package takt.platform;

/**
 * Bounds the bytes that wait for one link. A message that does not fit is let through as long as no
 * other such message waits, and does not count, so it crowds out nothing.
 */
final class SendBacklog {
  static final long LIMIT_BYTES = 256L << 20;

  /** Only a message of this size can be the one beyond the limit. */
  private static final int BIG_BYTES = 1 << 20;

  private long bytes;
  private int beyondBytes;

  /** Counts a message and its length, or refuses it. */
  boolean admit(int size) {
    if (bytes + size <= LIMIT_BYTES) {
      bytes += size;
    } else if (size >= BIG_BYTES && beyondBytes == 0) {
      beyondBytes = size;
    } else {
      return false;
    }
    bytes += Integer.BYTES;
    return true;
  }

  void sent(int size) {
    if (size == beyondBytes) {
      beyondBytes = 0;
    } else {
      bytes -= size;
    }
  }
}
