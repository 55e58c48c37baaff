package takt.broker;

import java.util.function.Supplier;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.server.ControllerInformation;
import org.apache.kafka.server.NodeToControllerRequestThread;
import org.apache.kafka.server.config.AbstractKafkaConfig;

/**
 * How long a broker waits for a controller; see {@link Patches}.
 *
 * <p>Kafka ends a connection whose answer is late, which is how it gets away from a controller that
 * has frozen. But a new connection is the slowest: its user is looked up first. If that takes
 * longer than a request may, none ever gets through. So a broker waits long for a new connection,
 * and leaves a controller when the quorum has chosen another.
 */
public final class ControllerLine {
  /** How often a broker looks whether the quorum has another leader. */
  static final long LOOK_EVERY_MS = 100;

  private static final int GREETING_MS = 10_000;

  private ControllerLine() {}

  /** How long a new connection may take to say which versions it speaks. */
  public static int greetingMs(int requestMs) {
    return Math.max(requestMs, GREETING_MS);
  }

  /**
   * Kafka gives a heartbeat only until the next is due. Half a session bears a slow controller, and
   * still leaves time for a new connection if this one is dead.
   */
  public static Long requestMs(Long kafkasMs, AbstractKafkaConfig broker) {
    return Math.max(kafkasMs, broker.getInt("broker.session.timeout.ms") / 2);
  }

  /** Whether a thread waits for a controller though another one leads. */
  public static boolean isOutdated(
      NodeToControllerRequestThread sender,
      KafkaClient client,
      Supplier<ControllerInformation> leader) {
    return sender
        .activeControllerAddress()
        .filter(used -> sender.hasUnsentRequests() || client.hasInFlightRequests(used.idString()))
        .flatMap(used -> leader.get().node().filter(node -> node.id() != used.id()))
        .isPresent();
  }
}
