package takt.engine.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LevelTest {
  private static final int BATCHES = 40;

  private final Random random = new Random(1);

  @Test
  void slicesOfStepsAddUpAsTheirBatchesDo() {
    for (int trial = 0; trial < 200; trial++) {
      long[] one = levels();
      long[] other = levels();
      int first = random.nextInt(BATCHES);
      int last = random.nextInt(first, BATCHES);
      List<Level> both =
          Level.plus(
              Level.between(steps(one), first, last), Level.between(steps(other), first, last));
      for (int batch = first; batch <= last; batch++) {
        assertThat(Level.sumThrough(both, batch))
            .isEqualTo(sumThrough(one, batch) + sumThrough(other, batch));
      }
    }
  }

  @Test
  void theSameErrorInTwoBatchesGivesTwoSums() {
    assertThat(Level.sumThrough(steps(new long[] {0, 7, 0}), 2))
        .isNotEqualTo(Level.sumThrough(steps(new long[] {0, 0, 7}), 2));
  }

  private long[] levels() {
    long[] levels = new long[BATCHES];
    for (int batch = 1; batch < BATCHES; batch++) {
      levels[batch] = random.nextInt(4) == 0 ? random.nextLong() : levels[batch - 1];
    }
    return levels;
  }

  private static List<Level> steps(long[] levels) {
    List<Level> steps = new ArrayList<>();
    for (int batch = 0; batch < levels.length; batch++) {
      if (batch == 0 || levels[batch] != levels[batch - 1]) {
        steps.add(new Level(batch, levels[batch], sumThrough(levels, batch - 1)));
      }
    }
    return steps;
  }

  private static long sumThrough(long[] levels, int batch) {
    return IntStream.rangeClosed(0, batch)
        .mapToLong(
            each -> levels[each] * (Level.weightBefore(each + 1L) - Level.weightBefore(each)))
        .sum();
  }
}
