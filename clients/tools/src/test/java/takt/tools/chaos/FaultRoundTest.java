package takt.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import takt.tools.chaos.FaultRound.Blow;
import takt.tools.chaos.FaultRound.Harm;
import takt.tools.chaos.FaultRound.Target;

class FaultRoundTest {
  private static List<FaultRound> rounds(long seed) {
    Random random = new Random(seed);
    return Stream.generate(() -> FaultRound.draw(random).withBrokers(random)).limit(500).toList();
  }

  @Test
  void aSeedRepeatsItsFaultsAndTheyCoverEveryKind() {
    assertThat(rounds(1)).isEqualTo(rounds(1)).isNotEqualTo(rounds(2));
    List<Blow> blows = rounds(1).stream().flatMap(round -> round.blows().stream()).toList();
    assertThat(blows).extracting(Blow::harm).contains(Harm.values());
    assertThat(blows).extracting(Blow::target).contains(Target.values());
  }

  @Test
  void noRoundLosesMoreDisksThanThePromisesCover() {
    for (FaultRound round : rounds(3)) {
      assertThat(round.blows())
          .filteredOn(blow -> blow.target() != Target.WEAK_BROKER)
          .filteredOn(blow -> blow.harm() != Harm.KILL && blow.harm() != Harm.FREEZE)
          .hasSizeLessThan(2)
          .extracting(Blow::target)
          .doesNotContain(Target.ANY_WORKER, Target.ANY_BROKER, Target.EVERY_NODE);
    }
  }
}
