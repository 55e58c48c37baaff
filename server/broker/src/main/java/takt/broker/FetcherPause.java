package takt.broker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import kafka.server.KafkaConfig;
import kafka.server.ReplicaFetcherThread;

/**
 * Keeps a broker from copying its leaders' logs while it hears no quorum; see {@link Patches}.
 *
 * <p>Those leaders mostly hear none either, and end each connection. Each of a dozen fetchers for
 * each of them would open twenty a second, and take the processor time that an election needs.
 */
public final class FetcherPause {
  private static final long LOOK_EVERY_MS = 200;

  private FetcherPause() {}

  /** Called before each round of a fetcher. It returns at once when Kafka stops that. */
  public static void awaitQuorum(ReplicaFetcherThread fetcher, KafkaConfig broker)
      throws InterruptedException {
    Guards.Owner owner = Guards.OWNERS.get(broker.logDirs().get(0));
    while (owner != null && fetcher.isRunning() && !owner.contact().holds()) {
      fetcher.pause(LOOK_EVERY_MS, MILLISECONDS);
    }
  }
}
