package takt.runtime.state;

import takt.runtime.codec.Words;

/**
 * Finds a key group's bundles on disk, with one word for each. So a key that is there costs one
 * read, and a new key none. A tag may have several bundles. Probing is linear.
 *
 * <pre>
 * tag (26 bits) | run (16) | offset in the run, in words (15) | size, rounded up (7)
 * </pre>
 */
final class BundleIndex {
  static final int TAG_BITS = 26;
  static final int MAX_RUNS = 1 << 16;

  /** No bundle starts here or later in its run. */
  static final int MAX_OFFSET = Long.BYTES << 15;

  private long[] slots = new long[8];
  private int size;

  /** It is never zero. */
  static long slot(int tag, int run, int offset, int sizeBytes) {
    int words = sizeBytes / Long.BYTES;
    int shift = Math.max(0, Integer.SIZE - 3 - Integer.numberOfLeadingZeros(words));
    long place = (long) run << 15 | offset / Long.BYTES;
    return (long) tag << (Long.SIZE - TAG_BITS) | place << 7 | (4L * shift + (words >>> shift));
  }

  static int tagOf(long slot) {
    return (int) (slot >>> (Long.SIZE - TAG_BITS));
  }

  static int runOf(long slot) {
    return (int) (slot >>> 22) & (MAX_RUNS - 1);
  }

  static int offsetOf(long slot) {
    return (int) (slot >>> 7) * Long.BYTES & (MAX_OFFSET - 1);
  }

  /** At least the bundle's size, and at most a quarter more. */
  static long mostBytesOf(long slot) {
    return bytesOfCode(((int) slot & 127) + 1) - Long.BYTES;
  }

  static int leastBytesOf(long slot) {
    return (int) bytesOfCode((int) slot & 127);
  }

  private static long bytesOfCode(int code) {
    int shift = Math.max(0, code / 4 - 1);
    return Long.BYTES * ((code - 4L * shift) << shift);
  }

  long sizeBytes() {
    return (long) Long.BYTES * slots.length;
  }

  /** Tags may come in order, and would then all crowd into the start of a growing index. */
  private int home(int tag) {
    return (int) ((Integer.toUnsignedLong(tag * 0x9E3779B9) * slots.length) >>> Integer.SIZE);
  }

  private int next(int i) {
    return i + 1 == slots.length ? 0 : i + 1;
  }

  void add(long slot) {
    // It is most of what a large state keeps in memory, so it stays full and grows in small steps.
    if (++size > slots.length * 0.85) {
      resize();
    }
    place(slot);
  }

  private void resize() {
    long[] old = slots;
    slots = new long[8 + size + size / 2];
    for (long slot : old) {
      if (slot != 0) {
        place(slot);
      }
    }
  }

  private void place(long slot) {
    int i = home(tagOf(slot));
    while (slots[i] != 0) {
      i = next(i);
    }
    slots[i] = slot;
  }

  boolean contains(long slot) {
    int i = home(tagOf(slot));
    while (slots[i] != 0 && slots[i] != slot) {
      i = next(i);
    }
    return slots[i] != 0;
  }

  int count(int tag) {
    int count = 0;
    for (int i = home(tag); slots[i] != 0; i = next(i)) {
      count += tagOf(slots[i]) == tag ? 1 : 0;
    }
    return count;
  }

  /** Removes the slots of a tag, and appends them. */
  void take(int tag, Words into) {
    for (int i = home(tag); slots[i] != 0; ) {
      if (tagOf(slots[i]) == tag) {
        into.add(slots[i]);
        closeGap(i);
      } else {
        i = next(i);
      }
    }
    if (slots.length > 64 + 4L * size) {
      resize();
    }
  }

  private void closeGap(int first) {
    int gap = first;
    for (int i = next(gap); slots[i] != 0; i = next(i)) {
      if (distance(home(tagOf(slots[i])), i) >= distance(gap, i)) {
        slots[gap] = slots[i];
        gap = i;
      }
    }
    slots[gap] = 0;
    size--;
  }

  private int distance(int from, int to) {
    return to >= from ? to - from : to - from + slots.length;
  }
}
