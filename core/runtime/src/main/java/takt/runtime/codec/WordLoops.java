package takt.runtime.codec;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies and hashes a few words. A loop whose length the compiler does not know takes longer to set
 * up than to run, so each small size has its own {@link UnrolledLoops}. Thread-safe.
 */
public class WordLoops {
  private static final int MAX_UNROLLED_WORDS = 16;
  private static final WordLoops ANY_SIZE = new WordLoops();
  private static final Map<Integer, WordLoops> BY_SIZE = new ConcurrentHashMap<>();

  WordLoops() {}

  /**
   * @param words what every call will give as its count, or {@link Type#VARIABLE}
   */
  public static WordLoops of(int words) {
    boolean small = words > 0 && words <= MAX_UNROLLED_WORDS;
    return small ? BY_SIZE.computeIfAbsent(words, WordLoops::unrolled) : ANY_SIZE;
  }

  private static WordLoops unrolled(int words) {
    return (WordLoops) ClassCopies.make(ClassCopies.define(UnrolledLoops.class, words));
  }

  /** For a few words arraycopy is slower: its wide loads may reach a line that was not fetched. */
  public void copy(long[] from, int start, long[] to, int at, int count) {
    if (count > 2 * MAX_UNROLLED_WORDS) {
      System.arraycopy(from, start, to, at, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      to[at + i] = from[start + i];
    }
  }

  /** Does {@link Hashes#of}. */
  public long hash(long seed, long[] words, int start, int count) {
    return Hashes.of(seed, words, start, count);
  }

  /** Adds up the hashes of values that lie end to end, each with its own seed. */
  public long tightSum(long[] seeds, long[] words, int[] starts, int values, int end) {
    long sum = 0;
    for (int i = 0; i < values; i++) {
      sum += hash(seeds[i], words, starts[i], (i + 1 < values ? starts[i + 1] : end) - starts[i]);
    }
    return sum;
  }
}
