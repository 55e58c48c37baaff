package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.broker.BestCopy.Claim;
import takt.broker.PartitionModel.Rule;

/** {@code -Dfuzz.rounds=N} runs more seeds. */
class BestCopyTest {
  private static final int SEEDS = Integer.getInteger("fuzz.rounds", 1_000);
  private static final int STEPS = 300;

  @Test
  void whatWasAcknowledgedIsKeptOrItsLossIsNamed() {
    long acknowledged = 0;
    long stops = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      var model = new PartitionModel(seed, BestCopy::among);
      assertThat(model.run(STEPS)).as("seed %d", seed).isEmpty();
      acknowledged += model.acknowledged();
      stops += model.stops();
    }
    assertThat(acknowledged).isGreaterThan(SEEDS);
    assertThat(stops).isGreaterThan(SEEDS);
  }

  @Test
  void theModelShowsThatTheHighestLastEpochIsNotEnough() {
    requireRefuted(reach -> reach.isKnown() ? reach.matching(Span.NO_EPOCH) : reach);
  }

  @Test
  void theModelShowsThatALogAloneCannotTellDamageFromACrash() {
    requireRefuted(
        reach -> new RecordedLogEnd(reach.topic(), 0, 0, Span.NO_EPOCH, 0, reach.matched()));
  }

  /** Runs the rule with a part of each ledger left out. */
  private static void requireRefuted(UnaryOperator<RecordedLogEnd> weaken) {
    Rule weaker =
        (claims, epoch) ->
            BestCopy.among(
                claims.stream()
                    .map(each -> new Claim(with(each.copy(), weaken), each.trusted()))
                    .toList(),
                epoch);

    assertThat(LongStream.range(0, SEEDS))
        .anyMatch(seed -> !new PartitionModel(seed, weaker).run(STEPS).isEmpty());
  }

  private static Copy with(Copy copy, UnaryOperator<RecordedLogEnd> weaken) {
    return new Copy("", 0, 0, copy.end(), copy.held(), copy.lost(), weaken.apply(copy.reach()));
  }
}
