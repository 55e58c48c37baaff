package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import takt.kafka.Connection;
import takt.kafka.Topics;

/**
 * Asks every broker before a job is failed for lost input. A broker that is cut off from the others
 * goes on answering clients from what it last knew: it denies newer topics and newer offsets.
 *
 * <p>Each method returns if all agree, and otherwise throws an error that a recovery tries again.
 */
final class SecondOpinion {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Topics topics;

  SecondOpinion(Topics topics) {
    this.topics = topics;
  }

  void confirmMissing(String topic) throws IOException {
    confirm(
        "topic '" + topic + "' is missing", view -> view.partitionsFor(topic, PATIENCE).isEmpty());
  }

  void confirmEndsBefore(TopicPartition partition, long offset) throws IOException {
    confirm(
        partition + " ends before offset " + offset,
        view ->
            view.endOffsets(List.of(partition), PATIENCE).getOrDefault(partition, offset) < offset);
  }

  private void confirm(String claim, Predicate<Consumer<byte[], byte[]>> agrees)
      throws IOException {
    Connection all = topics.connection();
    for (Node broker : all.await("list the brokers", topics.admin().describeCluster().nodes())) {
      // A new consumer takes its first metadata from the broker that it was given.
      Connection one = new Connection(broker.host() + ":" + broker.port(), all.settings());
      Consumer<byte[], byte[]> view = one.consumer();
      try {
        if (!agrees.test(view)) {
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
