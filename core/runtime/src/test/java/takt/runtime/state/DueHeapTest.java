package takt.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DueHeapTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 50, 100_000, 1L << 33, Long.MAX_VALUE})
  void itGivesEachAddressOnceInTheOrderOfTheTimes(long spread) {
    SplittableRandom random = new SplittableRandom(spread);
    DueHeap heap = new DueHeap();
    PriorityQueue<Long> expected = new PriorityQueue<>();
    List<Long> times = new ArrayList<>();
    for (int step = 0; step < 60_000 || !expected.isEmpty(); step++) {
      boolean grows = step / 10_000 % 2 == 0;
      if (step < 60_000 && random.nextInt(10) < (grows ? 7 : 2)) {
        long time = step / 100 + random.nextLong(-spread, spread);
        heap.add(time, -times.size());
        times.add(time);
        expected.add(time);
      } else if (!expected.isEmpty()) {
        assertThat(heap.firstTime())
            .isEqualTo(expected.poll())
            .isEqualTo(times.set(-heap.firstAddress(), Long.MIN_VALUE));
        heap.removeFirst();
      }
      assertThat(heap.size()).isEqualTo(expected.size());
    }
  }
}
