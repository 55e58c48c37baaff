package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a broker lets go by age. */
class ExpiryTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @TempDir Path root;

  @BeforeAll
  static void patch() {
    Patches.apply();
  }

  @Test
  void oneClockThatRunsAheadMakesNothingOld() throws Exception {
    try (StoppedBrokers brokers = new StoppedBrokers(root, 3)) {
      var clock = new AgreedClock(PeerBroker.of(brokers.options(0)));
      long nowMs = System.currentTimeMillis();
      clock.ask(nowMs + 8 * DAY_MS);
      assertThat(clock.cap(nowMs + 8 * DAY_MS)).isBetween(nowMs - DAY_MS, nowMs + DAY_MS);
    }
  }

  @Test
  void recordsExpireOnlyOnceMostBrokersHaveToldTheTime(@TempDir Path others) throws Exception {
    try (StoppedBrokers brokers = new StoppedBrokers(others, 3);
        var clock = new AgreedClock(PeerBroker.of(brokers.options(0)));
        var log =
            new GuardedLog(
                root, Map.of("cleanup.policy", "delete", "retention.ms", DAY_MS), clock)) {
      log.append(System.currentTimeMillis() - 8 * DAY_MS, "old");
      log.roll();
      log.append(System.currentTimeMillis(), "new");
      log.expire();
      assertThat(log.offsets()).containsExactly(0L, 1L);

      clock.ask(System.currentTimeMillis());
      log.expire();
      assertThat(log.offsets()).containsExactly(1L);
    }
  }

  @Test
  void tombstonesAndMarkersStayUntilEveryReplicaHasThem() throws Exception {
    try (var log =
        new GuardedLog(root, Map.of("delete.retention.ms", 0), new AgreedClock(List.of()))) {
      log.append(1, "deleted");
      log.appendTombstone("deleted");
      log.appendAborted("aborted");
      // Kafka keeps the last marker of a producer anyway.
      log.appendAborted("last");
      log.roll();
      log.isOnAllReplicas = false;
      compactToTheEnd(log);
      assertThat(log.offsets()).containsExactly(1L, 3L, 5L);

      log.isOnAllReplicas = true;
      compactToTheEnd(log);
      assertThat(log.offsets()).containsExactly(5L);
    }
  }

  @Test
  void tombstonesStayUntilMostBrokersVouchForTheClock(@TempDir Path others) throws Exception {
    try (StoppedBrokers brokers = new StoppedBrokers(others, 3);
        var clock = new AgreedClock(PeerBroker.of(brokers.options(0)));
        var log = new GuardedLog(root, Map.of("delete.retention.ms", 0), clock)) {
      log.append(1, "deleted");
      log.appendTombstone("deleted");
      log.append(1, "kept");
      log.roll();
      log.isOnAllReplicas = true;
      compactToTheEnd(log);
      assertThat(log.offsets()).containsExactly(1L, 2L);

      clock.ask(System.currentTimeMillis());
      compactToTheEnd(log);
      assertThat(log.offsets()).containsExactly(2L);
    }
  }

  /** Kafka removes a transaction's records, then dates its marker, and then removes that. */
  private static void compactToTheEnd(GuardedLog log) throws Exception {
    for (int pass = 0; pass < 4; pass++) {
      log.compact(() -> {});
    }
  }
}
