package takt.engine.coordinator.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ClockVotesTest {
  private static final long HOUR_MS = 3_600_000;

  private final List<ClockVotes.Reading> readings = new ArrayList<>();
  private final ClockVotes votes = new ClockVotes(readings);

  private void hear(String machine, int nodes, long aheadMs) {
    for (int port = 0; port < nodes; port++) {
      ClockOwner owner = new ClockOwner(machine + ":" + port, machine);
      readings.add(new ClockVotes.Reading(owner, aheadMs, OptionalLong.empty()));
    }
  }

  @Test
  void twoMachinesOutvoteOneWithMoreNodes() {
    hear("a", 7, 0);
    hear("b", 1, -HOUR_MS);
    hear("c", 1, -HOUR_MS);
    assertThat(votes.agreed()).hasValue(-HOUR_MS);
    assertThat(votes.reached()).isEqualTo(-HOUR_MS);
  }

  @Test
  void ofTwoMachinesMostNodesSetTheTimeAndTheEarlierCountsAges() {
    hear("a", 3, 0);
    hear("b", 7, HOUR_MS);
    assertThat(votes.agreed()).hasValue(HOUR_MS);
    assertThat(votes.reached()).isZero();
  }

  @Test
  void aCoordinatorIsOnTheHostOfItsMachinesWorkers() {
    List<ClockOwner> workers = List.of(new ClockOwner("a:1", "rack"), new ClockOwner("b:1", "b"));
    assertThat(ClockOwner.ofCoordinator("a:2", workers).host()).isEqualTo("rack");
    assertThat(ClockOwner.ofCoordinator("c:2", workers).host()).isEqualTo("c");
  }
}
