package takt.runtime.state;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Buckets;
import takt.runtime.codec.Hashes;

/**
 * Brings the entries of a block of keys into the cache.
 *
 * <p>Java cannot prefetch, so these are real reads. The processor overlaps only the misses within
 * some dozens of instructions. The places are therefore sorted by the array that they lie in, and
 * then read in loops that do nothing else.
 */
public final class Prefetcher {
  public static final int BLOCK = 1024;

  /** Entries are fetched for fewer keys, or the first would leave the cache before their use. */
  public static final int ENTRY_BLOCK = 256;

  /** The same for large values, and for the objects that a job makes of them. */
  private static final int LARGE_ENTRY_BLOCK = 32;

  private static final int LINE_WORDS = 8;
  private static final int LONG_VALUE_WORDS = 4 * LINE_WORDS;

  /** Two reads this far apart leave out no cache line of an entry whose size is even. */
  private static final int MAX_GAP_WORDS = 9;

  /** Sees how many of a block's keys lie in a key group, before any is looked up. */
  public interface Admitter {
    void admit(int group, int keys);
  }

  private final KeyedStore store;
  private final Arena arena;
  private final Buckets buckets = new Buckets();
  private final int[] arrays = new int[BLOCK];
  private final int[] places = new int[BLOCK];

  /** Whether the values that were last fetched had over {@link #LONG_VALUE_WORDS} on average. */
  private boolean hasLongValues;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Prefetcher(KeyedStore store, Arena arena) {
    this.store = store;
    this.arena = arena;
  }

  /** Gives {@link LaneState#takenWords} in fewer steps, for a loop over records. */
  public long takenWords() {
    return arena.takenWords;
  }

  /**
   * Reads the index for up to {@link #BLOCK} keys, and recalls those that are on disk.
   *
   * @param guesses gets for each key what to pass to {@link KeyedStore#find}
   * @return how many of the first keys are in memory, if they exist; at least one
   */
  public int guess(long[] hashes, int[] guesses, int count, Admitter admitter) {
    int groups = store.tables.length;
    for (int i = 0; i < count; i++) {
      arrays[i] = Hashes.group(hashes[i], groups);
      places[i] = (int) hashes[i];
    }
    buckets.sort(arrays, places, count, groups);
    for (int bucket = 0; bucket < buckets.size(); bucket++) {
      admitter.admit(buckets.key(bucket), buckets.end(bucket) - buckets.start(bucket));
      store.table(buckets.key(bucket)).noteStamp(store.liveStamp);
    }
    tightTouchSlots();
    tightGuess(guesses, count);
    if (!store.isPartlyOnDisk()) {
      return count;
    }
    int ready = store.wantMissing(hashes, guesses, count);
    if (store.cold().recallWanted()) {
      tightGuess(guesses, count);
    }
    return ready;
  }

  /**
   * How many keys to {@link #fetch} at once. Reads from the disk gain more by overlapping than the
   * cache loses.
   */
  public int keysAhead(boolean hasCollections) {
    boolean isLarge = hasCollections || hasLongValues;
    return isLarge && !store.isPartlyOnDisk() ? LARGE_ENTRY_BLOCK : ENTRY_BLOCK;
  }

  /** Reads the entries of up to {@link #ENTRY_BLOCK} of those keys. */
  public void fetch(int[] guesses, int first, int count) {
    touchEntries(guesses, first, count);
    fetchOutside(guesses, first, count);
  }

  /** For entries that are in the cache. */
  void fetchOutside(int[] guesses, int first, int count) {
    touchOutside(store.keys, guesses, first, count);
    touchOutside(store.values, guesses, first, count);
  }

  private void tightGuess(int[] guesses, int count) {
    @Nullable Table[] tables = store.tables;
    int[] groups = arrays;
    int[] hashes = places;
    for (int i = 0; i < count; i++) {
      guesses[i] = requireNonNull(tables[groups[i]]).candidate(hashes[i]);
    }
  }

  private void tightTouchSlots() {
    int[] hashes = buckets.numbers();
    long sum = 0;
    for (int bucket = 0, i = 0; bucket < buckets.size(); bucket++) {
      long[] index = store.table(buckets.key(bucket)).index;
      for (int end = buckets.end(bucket); i < end; i++) {
        sum += index[hashes[i] & (index.length - 1)];
      }
    }
    touched += sum;
  }

  private void touchEntries(int[] guesses, int first, int count) {
    for (int i = 0; i < count; i++) {
      aim(i, guesses[first + i]);
    }
    buckets.sort(arrays, places, count, arena.slabCount());
    int last = Math.min(Arena.ZERO_WORDS, store.values.end()) - 1;
    for (int word = 0; word <= last; word += 2 * MAX_GAP_WORDS - 1) {
      tightTouch(word, Math.min(last, word + MAX_GAP_WORDS));
    }
  }

  /** Reads the first two or three lines of what a cell has outside its entries. */
  private void touchOutside(Cell cell, int[] guesses, int first, int count) {
    if (cell.inline) {
      return;
    }
    int touches = 0;
    long words = 0;
    for (int i = 0; i < count; i++) {
      long reference = cell.reference(guesses[first + i]);
      int last = Math.max(0, Math.min(2 * LINE_WORDS, Cell.length(reference) - 1));
      words += Cell.length(reference);
      aim(touches++, (int) reference);
      aim(touches++, (int) reference + last);
      aim(touches, (int) reference + last / 2);
      touches += last > LINE_WORDS ? 1 : 0;
    }
    hasLongValues = words > (long) LONG_VALUE_WORDS * count;
    buckets.sort(arrays, places, touches, arena.slabCount());
    tightTouch(0, 0);
  }

  private void aim(int i, int address) {
    arrays[i] = Arena.slabNumber(address);
    places[i] = Arena.place(address);
  }

  /** Reads two words after each sorted place. */
  private void tightTouch(int first, int second) {
    int[] sorted = buckets.numbers();
    long sum = 0;
    for (int bucket = 0, i = 0; bucket < buckets.size(); bucket++) {
      long[] slab = arena.slabByNumber(buckets.key(bucket));
      for (int end = buckets.end(bucket); i < end; i++) {
        sum += slab[sorted[i] + first] + slab[sorted[i] + second];
      }
    }
    touched += sum;
  }
}
