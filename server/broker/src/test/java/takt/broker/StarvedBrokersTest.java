package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class StarvedBrokersTest {
  /** Longer than a controller may usually be silent. */
  private static final long STALL_MS = 2_500;

  @Test
  void brokersThatAllStallAgainAndAgainKeepTheirController(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (var brokers = new BrokerProcesses(root, 3);
        Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.ensemble.bootstrap()))) {
      brokers.start(0, 1, 2);
      brokers.awaitReady();
      // On a slow machine, the brokers may forget a round's first stalls before its last.
      boolean kept = false;
      for (int round = 0; round < 4 && !kept; round++) {
        stall(brokers, 0, 1, 2);
        stall(brokers, 0, 1, 2);
        var before = admin.describeMetadataQuorum().quorumInfo().get();
        stall(brokers, 0, 1, 2);
        stall(brokers, before.leaderId());
        kept =
            admin.describeMetadataQuorum().quorumInfo().get().leaderEpoch() == before.leaderEpoch();
      }
      assertThat(kept).as("a round of stalls without an election").isTrue();
    }
  }

  private static void stall(BrokerProcesses brokers, int... indexes) throws Exception {
    for (int index : indexes) {
      brokers.signal("STOP", index);
    }
    Thread.sleep(STALL_MS);
    for (int index : indexes) {
      brokers.signal("CONT", index);
    }
    Thread.sleep(STALL_MS / 3);
    brokers.awaitReady();
  }
}
