package takt.broker;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.broker.Choice.Claim;
import takt.broker.PartitionModel.Rule;

/** {@code -Dfuzz.rounds=N} runs more seeds. */
class ChoiceTest {
  private static final int SEEDS = Integer.getInteger("fuzz.rounds", 1_000);
  private static final int STEPS = 300;

  @Test
  void theBestCopyHoldsAllThatWasAcknowledgedWhateverOneDiskHolds() {
    long acknowledged = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      var model = new PartitionModel(seed, Choice::best);
      assertThat(model.run(STEPS)).as("seed %d", seed).isEmpty();
      acknowledged += model.acknowledged();
    }
    assertThat(acknowledged).isGreaterThan(SEEDS);
  }

  @Test
  void theModelShowsThatTheHighestLastEpochIsNotEnough() {
    Rule byLastRecord =
        claims ->
            claims.stream()
                .map(Claim::copy)
                .max(
                    comparingInt((Copy copy) -> Span.lastEpoch(copy.held()))
                        .thenComparingLong(Copy::end))
                .orElseThrow();

    assertThat(LongStream.range(0, SEEDS))
        .anyMatch(seed -> !new PartitionModel(seed, byLastRecord).run(STEPS).isEmpty());
  }
}
