package takt.runtime.shuffle;

import java.util.Arrays;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * The records that one operator gets in one batch, in the order of their origins, each laid out as
 * an {@link Envelope}. They are shown some at a time; those of one partition and offset together.
 */
public final class Arrivals {
  private static final int FIRST_CAPACITY = 16;

  private final Inbox inbox;
  private final Words words;

  /** Whether {@link #next} has shown the present records. */
  boolean taken;

  int count;
  int[] starts = new int[FIRST_CAPACITY];

  // Copies of the origins, side by side, so that sorting stays in the cache.
  int[] partitions = new int[FIRST_CAPACITY];
  long[] offsets = new long[FIRST_CAPACITY];

  Arrivals(Inbox inbox, Words words) {
    this.inbox = inbox;
    this.words = words;
  }

  /** Turns to the first records or the next, and overwrites the words of those before. */
  public boolean next() {
    return inbox.advance(this);
  }

  public long[] words() {
    return words.array;
  }

  public int count() {
    return count;
  }

  /** Where a record starts in {@link #words}. */
  public int start(int index) {
    return starts[index];
  }

  void clear() {
    if (starts.length > 1 << 18 && count < starts.length / 8) {
      resize(FIRST_CAPACITY);
    }
    count = 0;
    taken = false;
  }

  /**
   * Adds a record that was checked, and those after it that would pass for the same reasons.
   * Returns where the next one starts.
   */
  int addAlike(int start, Edge edge) {
    long[] array = words.array;
    long first = array[start + 1];
    int length = Envelope.words(first);
    int last = edge.fixedKeyWords() == Type.VARIABLE ? start : words.size - length;
    int at = start;
    int index = count;
    do {
      if (index == starts.length) {
        resize(2 * index);
      }
      starts[index] = at;
      partitions[index] = Envelope.partition(array[at + 1]);
      offsets[index++] = array[at];
      at += length;
    } while (at <= last && Envelope.isAlike(array[at + 1], first));
    count = index;
    return at;
  }

  private void resize(int capacity) {
    starts = Arrays.copyOf(starts, capacity);
    partitions = Arrays.copyOf(partitions, capacity);
    offsets = Arrays.copyOf(offsets, capacity);
  }
}
