package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.producer;
import static takt.kafka.SharedBroker.record;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;
import takt.kafka.Topics;

/**
 * Kafka shows each partition on its own. Here another producer's open transaction hides the end of
 * one partition from a consumer of committed records, for as long as the test wants.
 */
@Timeout(120)
class PartialBatchTest {
  @Test
  void aBatchThatShowsInPartShowsWholeAndOnceInTheEnd() throws Exception {
    String topic = newTopic(2);
    try (OpenSink sink = OpenSink.begin(topic, "");
        var other = beginTransaction()) {
      other.send(record(topic, 1, System.currentTimeMillis(), "open")).get();
      for (int log = 0; log < 2; log++) {
        sink.append(log, sink.start(log), List.of("row"), System.currentTimeMillis()).get();
      }

      assertThat(firstShown(topic)).containsExactly(0);

      other.commitTransaction();
      assertThat(SharedBroker.values(topic)).containsExactlyInAnyOrder("row", "row", "open");
    }
  }

  @Test
  void rowsOfOnePartitionShowInTheirOrderBeforeTheirBatchIsListed() throws Exception {
    String topic = newTopic(1);
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      var half = sink.append(sink.start(0), "first");
      assertThat(SharedBroker.values(topic)).containsExactly("first");
      assertThat(SharedBroker.values(topic + "._batches")).isEmpty();

      sink.append(half, "second");
      sink.list(sink.start(sink.listLog()), 0);
      assertThat(SharedBroker.values(topic)).containsExactly("first", "second");
      assertThat(SharedBroker.values(topic + "._batches")).hasSize(1);
    }
  }

  @Test
  void aTransactionWouldShowInPartToo() throws Exception {
    String topic = newTopic(2);
    try (var other = beginTransaction();
        var ours = beginTransaction()) {
      other.send(record(topic, 1, System.currentTimeMillis(), "open")).get();
      for (int partition = 0; partition < 2; partition++) {
        ours.send(record(topic, partition, System.currentTimeMillis(), "row")).get();
      }
      ours.commitTransaction();

      assertThat(firstShown(topic)).containsExactly(0);
    }
  }

  private static Producer<byte[], byte[]> beginTransaction() {
    var producer = producer(Map.of("transactional.id", newName()));
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  /** The partitions of the first records that a consumer of both gets. */
  private static List<Integer> firstShown(String topic) throws Exception {
    List<Integer> partitions = new ArrayList<>();
    try (var consumer = TOPICS.connection().consumer()) {
      consumer.assign(Topics.partitions(topic, 2));
      consumer.seekToBeginning(consumer.assignment());
      while (partitions.isEmpty()) {
        consumer.poll(Duration.ofMillis(50)).forEach(row -> partitions.add(row.partition()));
      }
    }
    return partitions;
  }
}
