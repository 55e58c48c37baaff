package takt.kafka.source.fetch;

import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * Asks every broker before a job is failed for a missing topic. A broker that is cut off from the
 * others goes on answering clients from what it last knew, so it reports newer topics as missing.
 */
public final class SecondOpinion {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private SecondOpinion() {}

  /** Returns if all agree, and otherwise throws an error that a recovery tries again. */
  public static void confirmMissing(Topics topics, String topic) throws IOException {
    String claim = "topic '" + topic + "' is missing";
    KafkaConnection all = topics.connection();
    for (Node broker : topics.brokers()) {
      // A new consumer takes its first metadata from the broker that it was given.
      KafkaConnection one =
          new KafkaConnection(broker.host() + ":" + broker.port(), all.settings());
      Consumer<byte[], byte[]> view = one.consumer();
      try {
        if (!view.partitionsFor(topic, PATIENCE).isEmpty()) {
          throw new IOException("a broker says that " + claim + ", but " + one + " does not");
        }
      } catch (KafkaException e) {
        throw one.failure("confirm that " + claim, e);
      } finally {
        view.close(CloseOptions.timeout(Duration.ZERO));
      }
    }
  }
}
