package takt.broker;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Lets one broker at a time stop Kafka for a repair. Two at once would leave no quorum, and so take
 * every partition away.
 *
 * <p>A broker says that it is leaving, and only then asks the others. So of two that try at once,
 * at least one hears of the other. If both do, the one with the higher index gives way. For one
 * thread, and for one run of Kafka.
 */
final class RepairTurn {
  private static final long ASK_EVERY_MS = 50;

  private final int self;
  private final List<PeerBroker> peers;
  private final Consumer<Boolean> announceLeaving;
  private boolean taken;

  /** Gives back the turn of the run before. This broker does not serve yet, so nobody takes it. */
  RepairTurn(BrokerOptions options, Consumer<Boolean> announceLeaving) throws IOException {
    self = options.index();
    peers = PeerBroker.of(options);
    this.announceLeaving = announceLeaving;
    announceLeaving.accept(false);
  }

  /**
   * Whether all other brokers serve and stay. If so, this one must stop Kafka and start it again.
   */
  boolean take() throws InterruptedIOException {
    if (taken) {
      return true;
    }
    announceLeaving.accept(true);
    try {
      for (PeerBroker peer : peers) {
        if (!stays(peer)) {
          return false;
        }
      }
      taken = true;
      return true;
    } finally {
      announceLeaving.accept(taken);
    }
  }

  /** Waits for a broker with a higher index that is leaving, until it has given way or gone. */
  private boolean stays(PeerBroker peer) throws InterruptedIOException {
    while (true) {
      Optional<BrokerStatus> standing = peer.settled().filter(BrokerStatus::serving);
      if (standing.isEmpty() || !standing.get().leaving()) {
        return standing.isPresent();
      }
      if (peer.index() < self) {
        return false;
      }
      try {
        Thread.sleep(ASK_EVERY_MS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }
}
