package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import takt.simworld.Simulation;

@Isolated("it measures the whole heap")
class SoakTest {
  @Test
  void aLongJobOfKeysThatNeverRepeatStaysFlatAndItsTakeoversQuick() {
    List<Soak.Usage> rounds = new ArrayList<>();
    new Soak(new Simulation(1), 15_000, rounds::add).run();
    assertThat(rounds).allSatisfy(round -> assertThat(round.takeoverMs()).isLessThan(1_000));
  }
}
