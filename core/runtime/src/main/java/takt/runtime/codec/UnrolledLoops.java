package takt.runtime.codec;

import java.lang.invoke.MethodHandles;

/**
 * The loops for one size, which is this {@linkplain ClassCopies copy's} data. They are written out
 * again here, since the compiler unrolls a loop only where it sees the constant.
 */
final class UnrolledLoops extends WordLoops {
  private static final int WORDS = ClassCopies.data(MethodHandles.lookup(), Integer.class);

  @Override
  public void copy(long[] from, int start, long[] to, int at, int count) {
    for (int i = 0; i < WORDS; i++) {
      to[at + i] = from[start + i];
    }
  }

  @Override
  public long hash(long seed, long[] words, int start, int count) {
    long hash = seed;
    for (int i = 0; i < WORDS; i++) {
      hash = Hashes.step(hash, words[start + i]);
    }
    return Hashes.finish(hash);
  }

  @Override
  public long tightSum(long[] seeds, long[] words, int[] starts, int values, int end) {
    long sum = 0;
    for (int i = 0; i < values; i++) {
      sum += hash(seeds[i], words, starts[i], WORDS);
    }
    return sum;
  }
}
