package takt.runtime.state;

import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/** Gathers the keys that will soon be looked up, so that their cache misses overlap. */
public final class Lookahead {
  private static final int LINE_WORDS = 8;

  /** The processor fetches the rest of a longer value by itself, once it is being read. */
  private static final int MAX_VALUE_WORDS = 320;

  private static final int MAX_PASSED_OVER = 4;

  private final KeyedStore store;
  private final Words hashes = new Words();

  /**
   * The key group and the tag of each key that may be on disk, and whose hash does not say where.
   */
  private final Words tags = new Words();

  private final long[] blockHashes = new long[Prefetcher.ENTRY_BLOCK];
  private final int[] blockGuesses = new int[Prefetcher.ENTRY_BLOCK];
  private int[] guesses = {};

  /** How many of the hashes have been fetched: all, or none. */
  private int fetched;

  private int evictionsThen;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  public Lookahead(KeyedStore store) {
    this.store = store;
  }

  public void add(long hash) {
    if (fetched > 0) {
      clear();
    }
    hashes.add(hash);
  }

  void add(Words key) {
    long hash = store.keyHash.of(key.array, key.at, key.size - key.at);
    add(hash);
    if (store.keyHash == KeyHash.WITH_TIME && store.isPartlyOnDisk()) {
      long group = Hashes.group(hash, store.tables.length);
      tags.add(group << Integer.SIZE | store.keyHash.tagOf(key.array, key.at, key.size - key.at));
    }
  }

  public void fetch() {
    while (tags.at < tags.size) {
      long wanted = tags.next();
      store.cold().wantAhead((int) (wanted >>> Integer.SIZE), (int) wanted);
    }
    store.cold().recallWanted();
    evictionsThen = fetched == 0 ? store.arena.evictions : evictionsThen;
    if (guesses.length < hashes.size) {
      guesses = new int[hashes.array.length];
    }
    while (fetched < hashes.size) {
      int count = Math.min(blockHashes.length, hashes.size - fetched);
      System.arraycopy(hashes.array, fetched, blockHashes, 0, count);
      store.prefetcher.guess(blockHashes, blockGuesses, count, (group, keys) -> {});
      fetchEntries(blockGuesses, count);
      System.arraycopy(blockGuesses, 0, guesses, fetched, count);
      fetched += count;
    }
  }

  void fetchEntries(int[] entries, int count) {
    store.prefetcher.fetch(entries, 0, count);
    if (!store.values.inline) {
      tightTouchValues(entries, count);
    }
  }

  /** What to pass to {@link KeyedStore#find}, if keys are sought in about the order of adding. */
  public int guess(long hash) {
    for (int i = hashes.at; i < Math.min(fetched, hashes.at + MAX_PASSED_OVER); i++) {
      if (hashes.array[i] == hash) {
        hashes.at = i + 1;
        return evictionsThen == store.arena.evictions ? guesses[i] : KeyedStore.ABSENT;
      }
    }
    return KeyedStore.ABSENT;
  }

  /** Says that the keys will be sought once more, from the first. */
  void rewind() {
    hashes.at = 0;
  }

  /** A guess holds only in its batch. */
  public void clear() {
    hashes.clear();
    tags.clear();
    fetched = 0;
  }

  private void tightTouchValues(int[] entries, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long reference = store.values.reference(entries[i]);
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
