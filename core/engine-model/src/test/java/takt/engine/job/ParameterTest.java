package takt.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ParameterTest {
  @Test
  void whatIsNeededFromABatchGivesTheSameValuesFromThereOn() {
    SplittableRandom random = new SplittableRandom(1);
    List<Parameter> history = List.of();
    for (long batch = 0; batch < 200; batch += random.nextInt(3)) {
      String name = "p" + random.nextInt(3);
      history =
          random.nextInt(5) == 0
              ? Parameter.dated(Parameter.drop(name).addedTo(history), batch)
              : new Parameter(name, "" + random.nextInt(9), batch + random.nextInt(3))
                  .addedTo(history);
      List<Parameter> needed = Parameter.neededFrom(history, batch - 4);
      for (long at = batch - 4; at < batch + 4; at++) {
        assertThat(Parameter.valuesAt(needed, at)).isEqualTo(Parameter.valuesAt(history, at));
      }
      assertThat(needed).hasSizeLessThanOrEqualTo(3 * 7);
    }
  }

  /** The leader does this on its loop. Comparing each value with each would take many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void tenTimesTheValuesThatFitARecordAreSortedOutInOnePass() {
    List<Parameter> history =
        LongStream.range(0, 500_000).mapToObj(batch -> new Parameter("p", "1", batch)).toList();

    assertThat(Parameter.neededFrom(history, 100)).hasSize(499_900);
  }
}
