package takt.engine.publish;

import java.util.Arrays;

/** Sorts numbered items by a long each. It looks only at the bits in which those differ. */
final class ItemSort {
  private static final int MOST_DIGIT_BITS = 11;
  private static final int FEW = 24;

  long[] keys = {};
  int[] items = {};
  private long[] otherKeys = {};
  private int[] otherItems = {};
  private final int[] starts = new int[(1 << MOST_DIGIT_BITS) + 1];

  /** Starts on the items from 0 up to a count. */
  void reset(int count) {
    if (items.length < count) {
      int capacity = count + count / 4;
      keys = new long[capacity];
      items = new int[capacity];
      otherKeys = new long[capacity];
      otherItems = new int[capacity];
    }
    for (int i = 0; i < count; i++) {
      items[i] = i;
    }
  }

  /** Sorts a range of the keys, and moves the items with them. */
  void sort(int from, int to) {
    if (to - from <= FEW) {
      insert(from, to);
      return;
    }
    long least = keys[from];
    long most = least;
    boolean inOrder = true;
    for (int i = from + 1; i < to; i++) {
      inOrder &= keys[i] >= most;
      least = Math.min(least, keys[i]);
      most = Math.max(most, keys[i]);
    }
    if (inOrder) {
      return;
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
    int widest = Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
    int passes = (bits + widest - 1) / widest;
    int digitBits = (bits + passes - 1) / passes;
    for (int shift = 0; shift < bits; shift += digitBits) {
      pass(from, to, least, shift, (1 << digitBits) - 1);
    }
  }

  private void pass(int from, int to, long least, int shift, int mask) {
    Arrays.fill(starts, 0, mask + 2, 0);
    starts[0] = from;
    for (int i = from; i < to; i++) {
      starts[1 + ((int) ((keys[i] - least) >>> shift) & mask)]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      starts[digit + 1] += starts[digit];
    }
    for (int i = from; i < to; i++) {
      int at = starts[(int) ((keys[i] - least) >>> shift) & mask]++;
      otherKeys[at] = keys[i];
      otherItems[at] = items[i];
    }
    System.arraycopy(otherKeys, from, keys, from, to - from);
    System.arraycopy(otherItems, from, items, from, to - from);
  }

  private void insert(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int item = items[i];
      int at = i;
      for (; at > from && keys[at - 1] > key; at--) {
        keys[at] = keys[at - 1];
        items[at] = items[at - 1];
      }
      keys[at] = key;
      items[at] = item;
    }
  }
}
