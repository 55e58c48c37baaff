package takt.runtime.shuffle;

import java.util.Arrays;
import takt.runtime.codec.Words;

/** The records that one operator gets in one batch, each laid out as an {@link Envelope}. */
public final class Arrivals {
  private static final int FIRST_CAPACITY = 16;

  private final Words words;
  int count;
  int[] starts = new int[FIRST_CAPACITY];

  // Copies of the origins, side by side, so that sorting stays in the cache.
  int[] partitions = new int[FIRST_CAPACITY];
  long[] offsets = new long[FIRST_CAPACITY];

  Arrivals(Words words) {
    this.words = words;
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
  }

  void add(int start, int partition, long offset) {
    if (count == starts.length) {
      resize(2 * count);
    }
    starts[count] = start;
    partitions[count] = partition;
    offsets[count++] = offset;
  }

  private void resize(int capacity) {
    starts = Arrays.copyOf(starts, capacity);
    partitions = Arrays.copyOf(partitions, capacity);
    offsets = Arrays.copyOf(offsets, capacity);
  }
}
