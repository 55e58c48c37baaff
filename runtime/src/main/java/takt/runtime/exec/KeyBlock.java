package takt.runtime.exec;

import takt.runtime.codec.Hashes;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.KeyedStore;
import takt.runtime.state.Prefetcher;

/** The keys of some arrived records, whose entries are fetched all together before any is used. */
public final class KeyBlock {
  public final long[] hashes = new long[Prefetcher.BLOCK];

  /** What to pass to {@link KeyedStore#find}. */
  public final int[] guesses = new int[Prefetcher.BLOCK];

  private final Edge edge;
  private final Prefetcher prefetcher;

  /**
   * @param edge any of those that the records come by
   */
  public KeyBlock(Stage stage, Edge edge, KeyedStore store) {
    this.edge = edge;
    prefetcher = new Prefetcher(store, stage::admit);
  }

  /** Turns to the records from one on, and returns how many it took. */
  public int load(Arrivals arrivals, int first) {
    int count = Math.min(hashes.length, arrivals.count() - first);
    long[] words = arrivals.words();
    for (int i = 0; i < count; i++) {
      int start = arrivals.start(first + i);
      int key = edge.keyAt(start, words[start + 1]);
      hashes[i] = Hashes.ofKey(words, key, edge.keyWords(words, key));
    }
    prefetcher.fetch(hashes, guesses, count);
    return count;
  }
}
