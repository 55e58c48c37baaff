package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class CutOffTest {
  /** To broker 0, the frozen others are as silent as if they had gone on without it. */
  @Test
  void aBrokerThatHearsNoQuorumTurnsClientsAwayUntilItDoes(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      brokers.start(0, 1, 2);
      brokers.awaitReady();
      Ensemble.Member member = brokers.ensemble.members().get(0);
      try (Wire old = new Wire(member)) {
        assertThat(isAnswered(old)).isTrue();
        brokers.signal("STOP", 1);
        brokers.signal("STOP", 2);
        for (int asked = 0; asked < 150 && isAnswered(old); asked++) {
          Thread.sleep(100);
        }
        assertThat(isAnswered(old)).as("a client that was connected is answered").isFalse();
      }
      assertThat(isAnswered(member)).as("a new client is answered").isFalse();
      assertThat(BrokerProbe.alive(brokers.ensemble, 0, Optional.empty())).isFalse();

      brokers.signal("CONT", 1);
      brokers.signal("CONT", 2);
      brokers.awaitReady();
      assertThat(isAnswered(member)).isTrue();
    }
  }

  private static boolean isAnswered(Ensemble.Member member) throws IOException {
    try (Wire wire = new Wire(member)) {
      return isAnswered(wire);
    }
  }

  private static boolean isAnswered(Wire wire) {
    try {
      wire.greet("test");
      return true;
    } catch (IOException ended) {
      return false;
    }
  }
}
