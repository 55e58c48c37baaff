package takt.runtime.state;

/** Gathers the keys that a cursor will soon turn to, so that their cache misses overlap. */
final class Lookahead {
  private static final int LINE_WORDS = 8;

  /** The processor fetches the rest of a longer value by itself, once it is being read. */
  private static final int MAX_VALUE_WORDS = 256;

  private final KeyedStore store;
  private final long[] hashes = new long[Prefetcher.ENTRY_BLOCK];
  private final int[] guesses = new int[Prefetcher.ENTRY_BLOCK];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Lookahead(KeyedStore store) {
    this.store = store;
  }

  void add(long hash) {
    hashes[count++] = hash;
    if (count == hashes.length) {
      fetch();
    }
  }

  void fetch() {
    int fetched = count;
    if (fetched == 0) {
      return;
    }
    count = 0;
    store.prefetcher.guess(hashes, guesses, fetched, (group, keys) -> {});
    store.prefetcher.fetch(guesses, 0, fetched);
    if (!store.values.inline) {
      tightTouchValues(fetched);
    }
  }

  /** Drops what a failed batch has left, whose key groups may be elsewhere by now. */
  void clear() {
    count = 0;
  }

  private void tightTouchValues(int entries) {
    long sum = 0;
    for (int i = 0; i < entries; i++) {
      long reference = store.values.reference(guesses[i]);
      long[] slab = store.arena.slab((int) reference);
      int start = Arena.place((int) reference);
      int last = start + Math.min(MAX_VALUE_WORDS, Cell.length(reference)) - 1;
      for (int at = start + (last - start & LINE_WORDS - 1); at <= last; at += LINE_WORDS) {
        sum += slab[at];
      }
    }
    touched += sum;
  }
}
