package takt.runtime.codec;

/**
 * The hash of encoded keys, and of all that the input and work digests cover. It decides key groups
 * and is compared with stored digests, so it is part of the stored formats.
 */
public final class Hashes {
  private static final long ODD = 0x9E3779B97F4A7C15L;

  private Hashes() {}

  /** The product does not wait for the hash, so the processor works on several words at once. */
  public static long step(long hash, long word) {
    return Long.rotateLeft(hash, 27) + word * ODD;
  }

  public static long finish(long hash) {
    long mixed = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 32);
  }

  public static long of(long seed, long[] words, int start, int count) {
    long hash = seed;
    for (int i = start; i < start + count; i++) {
      hash = step(hash, words[i]);
    }
    return finish(hash);
  }

  public static long of(long seed, byte[] bytes, int start, int length) {
    long hash = step(seed, length);
    int at = start;
    int end = start + length;
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      hash = step(hash, (long) ByteWriter.LONGS.get(bytes, at));
    }
    long rest = 0;
    for (; at < end; at++) {
      rest = rest << 8 | (bytes[at] & 0xFF);
    }
    return finish(step(hash, rest));
  }

  public static long ofKey(long[] words, int start, int count) {
    return finish(unfinishedKey(words, start, count));
  }

  /** Most keys have a few words, for which a loop would take longer to set up than to run. */
  public static long unfinishedKey(long[] words, int start, int count) {
    long hash = ODD;
    int at = start;
    for (int left = count; left > 0; left -= 3) {
      hash = step(hash, words[at++]);
      if (left == 1) {
        break;
      }
      hash = step(hash, words[at++]);
      if (left == 2) {
        break;
      }
      hash = step(hash, words[at++]);
    }
    return hash;
  }

  /** Takes the hash's top bits, since a table's index takes the low ones. */
  public static int group(long keyHash, int keyGroups) {
    return (int) (keyHash >>> 48) & (keyGroups - 1);
  }
}
