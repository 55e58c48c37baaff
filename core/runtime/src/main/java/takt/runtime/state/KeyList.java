package takt.runtime.state;

import takt.runtime.codec.Words;

/** Copies of up to {@link Prefetcher#ENTRY_BLOCK} keys whose state is about to be used. */
public final class KeyList {
  private final Words words = new Words();
  private final int[] starts = new int[Prefetcher.ENTRY_BLOCK + 1];
  private int size;

  public void clear() {
    words.clear();
    size = 0;
  }

  public void add(long[] key, int start, int end) {
    words.add(key, start, end - start);
    starts[++size] = words.size;
  }

  public int size() {
    return size;
  }

  /** A view, valid until the list changes. */
  public Words get(int index) {
    return new Words(words.array, starts[index], starts[index + 1]);
  }
}
