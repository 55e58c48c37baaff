package takt.runtime.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.runtime.Splitting;
import takt.runtime.input.PartitionSet;

class HotKeysTest {
  /** One sender's mistake costs the whole cluster a shuffle, so all of them are asked. */
  @ParameterizedTest
  @CsvSource({
    // lanes, records a second, batch in ms, the top key's share, senders that find it
    "600,  4000000, 100, 0.08,   0",
    "600,  4000000,  10, 0.08,   0",
    " 16, 30000000, 100, 0.08,   0",
    "  8,   100000, 100, 0.9,    0",
    "600,  7000000, 100, 0.5,  600",
    "600, 20000000, 100, 0.14, 600",
    " 16,  8000000, 100, 0.4,   16"
  })
  void aKeyIsHotOnlyIfItIsTooMuchForOneLane(
      int lanes, int rate, int intervalMs, double share, int finders) {
    Splitting splitting =
        new Splitting(
            IntStream.range(0, lanes).toArray(),
            PartitionSet.of(lanes),
            Splitting.USUAL_RECORDS_PER_MS,
            new long[0]);
    SplittableRandom random = new SplittableRandom(1);
    int count = rate / 1000 * intervalMs / lanes;
    int found = 0;
    for (int lane = 0; lane < lanes; lane++) {
      long[] hashes = random.longs(count).map(h -> random.nextDouble() < share ? 7 : h).toArray();
      HotKeys hot = new HotKeys();
      found += hot.find(hashes, count, splitting, 1.0 / lanes, intervalMs) && hot.has(7) ? 1 : 0;
    }
    assertThat(found).isEqualTo(finders);
  }
}
