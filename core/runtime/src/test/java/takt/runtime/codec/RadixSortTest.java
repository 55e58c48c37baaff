package takt.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RadixSortTest {
  @Test
  void itSortsWhicheverBitsVaryAndLeavesTheRestOfTheArray() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      long varying = random.nextLong() >>> random.nextInt(1, 64) << random.nextInt(64) >>> 1;
      long[] words = random.longs(600).map(word -> word & varying).toArray();
      long[] expected = words.clone();
      int count = random.nextInt(words.length);
      Arrays.sort(expected, 0, count);
      RadixSort.sort(words, count, 0);
      assertThat(words).isEqualTo(expected);
    }
  }
}
