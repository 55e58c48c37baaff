package takt.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimedKeysTest {
  @ParameterizedTest
  @CsvSource({"1, 500", "30, 15", "500, 1"})
  void itFindsEachKeysNearestTimesAsItGrowsAndShrinks(int keys, int spreadMs) {
    SplittableRandom random = new SplittableRandom(keys);
    TimedKeys set = new TimedKeys();
    Map<Integer, TreeSet<Long>> expected = new HashMap<>();
    int size = 0;
    for (int step = 0; step < 24_000; step++) {
      int key = random.nextInt(keys);
      long timeMs = random.nextLong(-spreadMs, spreadMs);
      TreeSet<Long> times = expected.computeIfAbsent(key, unused -> new TreeSet<>());
      long[] member = timed(key, timeMs);
      assertThat(set.atOrBefore(member)).isEqualTo(timedOrNull(key, times.floor(timeMs)));
      assertThat(set.atOrAfter(member)).isEqualTo(timedOrNull(key, times.ceiling(timeMs)));

      boolean grows = step / 6_000 % 2 == 0;
      if (grows && random.nextInt(4) > 0) {
        set.add(member);
        size += times.add(timeMs) ? 1 : 0;
      } else {
        set.remove(member);
        size -= times.remove(timeMs) ? 1 : 0;
      }
      assertThat(set.size()).isEqualTo(size);
    }
  }

  /** Keys have one to three words. */
  private static long[] timed(int key, long timeMs) {
    long[] words = new long[2 + key % 3];
    Arrays.fill(words, key);
    words[words.length - 1] = timeMs;
    return words;
  }

  private static long @Nullable [] timedOrNull(int key, @Nullable Long timeMs) {
    return timeMs == null ? null : timed(key, timeMs);
  }
}
