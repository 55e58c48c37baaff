package takt.runtime.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Semantics;
import takt.runtime.Splitting;
import takt.runtime.Step;
import takt.runtime.Teams;
import takt.runtime.input.PartitionSet;

class HotKeysTest {
  /** One sender's mistake costs the whole cluster a shuffle, so all of them are asked. */
  @ParameterizedTest
  @CsvSource({
    // purpose, lanes, records a second, batch in ms, the top key's share, senders that find it
    "LIVE,   300,  4000000, 100, 0.08, 300",
    "LIVE,   300,  1000000, 100, 0.08,   0",
    "LIVE,   600,  4000000, 100, 0.02,   0",
    "LIVE,    64,  4000000, 100, 0.08,  64",
    "LIVE,   600,  4000000,  10, 0.08,   0",
    "LIVE,    16, 30000000, 100, 0.08,   0",
    "LIVE,     8,   100000, 100, 0.9,    0",
    "LIVE,   600,  7000000, 100, 0.5,  600",
    "LIVE,   600, 20000000, 100, 0.14, 600",
    "LIVE,    16,  8000000, 100, 0.4,   16",
    "REPLAY, 600,  4000000, 100, 0.1,  600",
    "REPLAY,  16, 30000000, 100, 0.08,   0",
    "REPLAY,   8,   100000, 100, 0.9,    0"
  })
  void aKeyIsHotOnlyIfItIsTooMuchForOneLane(
      Step.Purpose purpose, int lanes, int rate, int intervalMs, double share, int finders) {
    Splitting splitting =
        new Splitting(
            IntStream.range(0, lanes).toArray(),
            Teams.ONE,
            PartitionSet.of(lanes),
            Splitting.USUAL_RECORDS_PER_MS,
            new long[0]);
    SplittableRandom random = new SplittableRandom(1);
    int count = rate / 1000 * intervalMs / lanes;
    Step step = new Step(0, intervalMs, new byte[0], Map.of(), 0, purpose);
    int found = 0;
    for (int lane = 0; lane < lanes; lane++) {
      long[] hashes = random.longs(count).map(h -> random.nextDouble() < share ? 7 : h).toArray();
      HotKeys hot = new HotKeys();
      IntStream.range(0, count).forEach(offset -> offer(hot, hashes[offset], offset));
      found +=
          hot.find(splitting, Ranges.of(splitting, Semantics.LATEST), 1.0 / lanes, step)
                  && hot.has(7)
              ? 1
              : 0;
    }
    assertThat(found).isEqualTo(finders);
  }

  /** The second key would not pay for a second round by itself. */
  @ParameterizedTest
  @CsvSource({"300, true", "0, false"})
  void onceOneKeyIsSplitSoAreAllWhoseOwnersGain(int ofTop, boolean isSplit) {
    Splitting splitting =
        new Splitting(
            IntStream.range(0, 300).toArray(),
            Teams.ONE,
            PartitionSet.of(600),
            Splitting.USUAL_RECORDS_PER_MS,
            new long[0]);
    HotKeys hot = new HotKeys();
    for (int i = 0; i < 4000; i++) {
      offer(hot, i < 30 ? -1 : i < 80 ? -2 : i < 80 + ofTop ? -3 : i, i);
    }
    Ranges ranges = Ranges.of(splitting, Semantics.LATEST);
    Step step = new Step(0, 100, new byte[0], Map.of(), 0, Step.Purpose.LIVE);
    hot.find(splitting, ranges, 1.0 / 300, step);
    assertThat(List.of(hot.has(-1), hot.has(-2), hot.has(-3)))
        .containsExactly(false, isSplit, isSplit);
  }

  /** With two sightings enough, every difference between two samples would show. */
  @ParameterizedTest
  @ValueSource(ints = {900, 4097, 40_000})
  void theGuessDependsNeitherOnTheRecordsOrderNorOnEarlierBatches(int count) {
    long[] hashes = new SplittableRandom(count).longs(count, 0, 2000).toArray();
    List<Integer> offsets = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    HotKeys used = new HotKeys();
    List<Long> first = guess(used, hashes, offsets);
    assertThat(first).hasSizeGreaterThan(20);

    guess(used, new long[100_000], IntStream.range(0, 100_000).boxed().toList());
    Collections.shuffle(offsets, new Random(1));
    assertThat(guess(used, hashes, offsets)).isEqualTo(first);
  }

  private static List<Long> guess(HotKeys hot, long[] hashes, List<Integer> offsets) {
    hot.nextBatch();
    offsets.forEach(offset -> offer(hot, hashes[offset], offset));
    hot.find(
        new Splitting(
            new int[] {0, 1}, Teams.ONE, PartitionSet.of(1), Splitting.EAGER, new long[0]),
        Ranges.FINEST,
        1,
        new Step(0, 100, new byte[0], Map.of()));
    return Arrays.stream(hot.found.array, 0, hot.found.size).sorted().boxed().toList();
  }

  private static void offer(HotKeys hot, long keyHash, long offset) {
    long lot = HotKeys.lotOf(keyHash, new long[] {offset, 0, keyHash}, 0);
    if (hot.wants(lot)) {
      hot.add(lot, keyHash);
    }
  }
}
