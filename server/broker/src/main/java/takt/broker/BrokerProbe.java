package takt.broker;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Asks brokers how they are. */
public final class BrokerProbe {
  private BrokerProbe() {}

  /** Whether a broker serves clients. Blocks for three seconds at most. */
  public static boolean alive(Ensemble ensemble, int index, Optional<BrokerTls> tls)
      throws IOException {
    return serves(new PeerBroker(ensemble, index, tls));
  }

  /** Returns once every broker serves clients, or throws with the first that does not. */
  public static void awaitReady(Ensemble ensemble, Optional<BrokerTls> tls, Duration limit)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (int index = 0; index < ensemble.members().size(); index++) {
      PeerBroker peer = new PeerBroker(ensemble, index, tls);
      while (!serves(peer)) {
        if (System.nanoTime() - startNanos > limit.toNanos()) {
          throw new IOException(
              peer + " is not ready after " + limit.toSeconds() + " s; see the log in its folder");
        }
        Thread.sleep(50);
      }
    }
  }

  private static boolean serves(PeerBroker peer) {
    return peer.standing().filter(BrokerStatus::serving).isPresent();
  }
}
