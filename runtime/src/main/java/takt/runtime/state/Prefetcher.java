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

  /** Two reads this far apart leave out no cache line of an entry whose size is even. */
  private static final int MAX_GAP_WORDS = 9;

  /** Sees how many of a block's keys lie in a group, before any is looked up. */
  public interface Admitter {
    void admit(int group, int keys);
  }

  private final KeyedStore store;
  private final Admitter admitter;
  private final Buckets buckets = new Buckets();
  private final int[] arrays = new int[BLOCK];
  private final int[] places = new int[BLOCK];

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  public Prefetcher(KeyedStore store, Admitter admitter) {
    this.store = store;
    this.admitter = admitter;
  }

  /**
   * @param guesses gets for each key what to pass to {@link KeyedStore#find}
   */
  public void fetch(long[] hashes, int[] guesses, int count) {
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
    touchEntries(guesses, count);
    touchOutside(store.keys, guesses, count);
    touchOutside(store.values, guesses, count);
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

  private void touchEntries(int[] guesses, int count) {
    for (int i = 0; i < count; i++) {
      aim(i, guesses[i]);
    }
    buckets.sort(arrays, places, count, store.arena.slabCount());
    int last = Math.min(Arena.ZERO_WORDS, store.values.end()) - 1;
    for (int first = 0; first <= last; first += 2 * MAX_GAP_WORDS - 1) {
      tightTouch(first, Math.min(last, first + MAX_GAP_WORDS));
    }
  }

  /** Reads both ends of what a cell has outside its entries. */
  private void touchOutside(Cell cell, int[] guesses, int count) {
    for (int end = 0; !cell.inline && end < 2; end++) {
      for (int i = 0; i < count; i++) {
        aim(i, cell.outside(guesses[i], end));
      }
      buckets.sort(arrays, places, count, store.arena.slabCount());
      tightTouch(0, 0);
    }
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
      long[] slab = store.arena.slabByNumber(buckets.key(bucket));
      for (int end = buckets.end(bucket); i < end; i++) {
        sum += slab[sorted[i] + first] + slab[sorted[i] + second];
      }
    }
    touched += sum;
  }
}
