package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgreedClockTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void aFasterClockCountsOnlyOnceTheThirdBrokerHasToldItsTime(@TempDir Path root, @TempDir Path old)
      throws Exception {
    try (StoppedBrokers brokers = new StoppedBrokers(root, 3)) {
      List<PeerBroker> peers = PeerBroker.of(brokers.options(0));
      PeerBroker silent;
      try (StoppedBrokers gone = new StoppedBrokers(old, 3)) {
        silent = PeerBroker.of(gone.options(0)).get(1);
      }
      try (var half = new AgreedClock(List.of(peers.get(0), silent));
          var whole = new AgreedClock(peers)) {
        long ownMs = System.currentTimeMillis() - 2 * HOUR_MS;
        long promisedMs = StampClock.nowMs();
        assertThat(half.ask(ownMs)).isZero();
        assertThat(half.middleMs(ownMs)).isEqualTo(ownMs);
        assertThat(whole.ask(ownMs)).isGreaterThanOrEqualTo(promisedMs);
        assertThat(whole.middleMs(ownMs)).isGreaterThan(ownMs + HOUR_MS);
      }
    }
  }
}
