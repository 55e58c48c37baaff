package takt.runtime.exec;

import takt.runtime.codec.Hashes;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.KeyedStore;
import takt.runtime.state.LaneState;
import takt.runtime.state.Prefetcher;

/** The keys of some arrived records, whose entries are fetched all together before any is used. */
public final class KeyBlock {
  private final long[] hashes = new long[Prefetcher.BLOCK];
  private final int[] guesses = new int[Prefetcher.BLOCK];
  private final LaneState state;
  private final Edge edge;
  private final Prefetcher prefetcher;
  private final Prefetcher.Admitter admitter;
  private final boolean hasCollections;
  private int begin;
  private int end;
  private long fullAtWords;

  /**
   * @param edge any of those that the records come by
   */
  public KeyBlock(Stage stage, Edge edge, KeyedStore store) {
    this(stage, edge, store, false);
  }

  public KeyBlock(Stage stage, Edge edge, KeyedStore store, boolean hasCollections) {
    this.hasCollections = hasCollections;
    this.edge = edge;
    state = stage.state();
    prefetcher = store.prefetcher;
    admitter = stage::admit;
  }

  /**
   * Fetches for the next few records, and returns where they end.
   *
   * @param first zero, what the call before returned, or the record at which it {@link #isFull}
   */
  public int load(Arrivals arrivals, int first) {
    if (first == 0 || first == end || isFull()) {
      int count = Math.min(Prefetcher.BLOCK, arrivals.count() - first);
      state.maybeMakeRoom();
      tightHash(arrivals, first, count);
      begin = first;
      end = first + prefetcher.guess(hashes, guesses, count, admitter);
      fullAtWords = state.nextLookWords();
    }
    int count = Math.min(prefetcher.keysAhead(hasCollections), end - first);
    prefetcher.fetch(guesses, first - begin, count);
    return first + count;
  }

  /** Whether its records have taken so much memory that {@link #load} must come before the next. */
  public boolean isFull() {
    return prefetcher.takenWords() >= fullAtWords;
  }

  private void tightHash(Arrivals arrivals, int first, int count) {
    long[] words = arrivals.words();
    for (int i = 0; i < count; i++) {
      int start = arrivals.start(first + i);
      int key = edge.keyAt(start, words[start + 1]);
      hashes[i] = Hashes.ofKey(words, key, edge.keyWords(words, key));
    }
  }

  public long hash(int record) {
    return hashes[(record - begin) & (Prefetcher.BLOCK - 1)];
  }

  /** What to pass to {@link KeyedStore#find}. */
  public int guess(int record) {
    return guesses[(record - begin) & (Prefetcher.BLOCK - 1)];
  }
}
