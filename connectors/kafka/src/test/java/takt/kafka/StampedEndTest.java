package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.junit.jupiter.api.Test;

class StampedEndTest {
  private static final int VALUE_BYTES = 8 << 20;

  /** The last time at which a question was asked that got each end. */
  private final Map<Long, Long> askedAtMs = new TreeMap<>();

  /** The last tick that came with each end. */
  private final Map<Long, Long> ticksMs = new TreeMap<>();

  /** The broker has to compress each record after it has stamped it. */
  @Test
  void aLogsEndCoversAllThatWasStampedBeforeTheQuestion() throws Exception {
    var settings =
        Map.of(
            "message.timestamp.type",
            "LogAppendTime",
            "compression.type",
            "gzip",
            "max.message.bytes",
            "" + 2 * VALUE_BYTES);
    String topic = SharedBroker.createTopic(SharedBroker.newName(), 1, settings);
    try (var producer = SharedBroker.producer(Map.of("max.request.size", 2 * VALUE_BYTES));
        var wire = new BrokerRequests(SharedBroker.TOPICS.connection(), topic)) {
      for (long offset = 0; offset < 5; offset++) {
        var sent = producer.send(new ProducerRecord<>(topic, new byte[VALUE_BYTES]));
        while (!sent.isDone()) {
          askForTheEnd(wire);
          wire.poll(1);
        }

        assertThat(askedAtMs.getOrDefault(offset, 0L))
            .as("the last question whose end lacked record %d", offset)
            .isLessThanOrEqualTo(sent.get().timestamp());
        assertThat(ticksMs.getOrDefault(offset, 0L))
            .as("the tick in the answer to that question")
            .isBetween(askedAtMs.getOrDefault(offset, 0L), sent.get().timestamp());
      }
    }
    assertThat(askedAtMs).containsKey(4L);
  }

  private void askForTheEnd(BrokerRequests wire) {
    Node leader = wire.leader(0);
    if (leader == null || !wire.isReady(leader)) {
      return;
    }
    var end = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var topic = new ListOffsetsTopic().setName(wire.topic()).setPartitions(List.of(end));
    long nowMs = System.currentTimeMillis();
    wire.send(
        leader,
        TopicEnds.toAnyCopy().setTargetTimes(List.of(topic)),
        0,
        ListOffsetsResponse.class,
        answer -> {
          if (answer != null) {
            var part = answer.topics().get(0).partitions().get(0);
            askedAtMs.put(part.offset(), nowMs);
            ticksMs.put(part.offset(), part.timestamp());
          }
        });
  }
}
