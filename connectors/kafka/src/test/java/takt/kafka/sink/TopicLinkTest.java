package takt.kafka.sink;

import static org.apache.kafka.common.requests.ListOffsetsRequest.CONSUMER_REPLICA_ID;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.sink.OpenSink.patiently;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;

@Timeout(180)
class TopicLinkTest {
  /** Without a pause between connections, the client acts as it does after one of its thread. */
  @Test
  void aConnectionThatIsRenewedAtOnceTakesNoWriteBeforeALook() throws Exception {
    String topic = SharedBroker.newTopic(1);
    var eager = new KafkaConnection(SharedBroker.BOOTSTRAP, Map.of("reconnect.backoff.ms", "0"));
    try (TopicLink link = new TopicLink(eager, topic, 1)) {
      long end = patiently(() -> new SinkPartition(link, topic, 0).end().get());

      // The broker holds this fetch until the client gives up the connection.
      var wanted = new FetchRequest.PartitionData(Uuid.ZERO_UUID, end, -1, 1, Optional.empty());
      var held =
          FetchRequest.Builder.forConsumer(
              (short) 12, 600_000, 1, Map.of(new TopicPartition(topic, 0), wanted));
      assertThat(failureOf(link, new TopicLink.Call(0, held))).isNotNull();
      patiently(() -> new SinkPartition(link, topic, 0).start().get());

      var row = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
      var write = new TopicLink.Call(new PartitionProduceData().setRecords(row), end);
      assertThat(failureOf(link, write)).as("the write's refusal").isNotNull();
      assertThat(SharedBroker.values(topic)).isEmpty();
    }
  }

  /** Each would otherwise take a round trip, and wait for all before it. */
  @Test
  void aWideTopicsQuestionsShareRequestsAndItsWritesDoNotAllShareOne() throws Exception {
    int partitions = 80;
    String topic = SharedBroker.newTopic(partitions);
    var connection = new KafkaConnection(SharedBroker.BOOTSTRAP, Map.of());
    var latest = new SharedRequest.OffsetQuestion(LATEST_TIMESTAMP, CONSUMER_REPLICA_ID);
    var row = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    try (TopicLink link = new TopicLink(connection, topic, partitions)) {
      IntFunction<TopicLink.Call> look = at -> new TopicLink.Call(at % partitions, latest);
      assertThat(patiently(() -> requestsFor(link, 10 * partitions, look))).isBetween(10L, 20L);
    }
    Callable<Long> writing =
        () -> {
          try (TopicLink link = new TopicLink(connection, topic, partitions)) {
            List<Long> ends = new ArrayList<>();
            while (ends.size() < partitions) {
              ends.add(new SinkPartition(link, topic, ends.size()).end().get());
            }
            return requestsFor(
                link,
                partitions,
                at ->
                    new TopicLink.Call(
                        new PartitionProduceData().setIndex(at).setRecords(row), ends.get(at)));
          }
        };
    assertThat(patiently(writing)).isBetween(2L, 3L);
  }

  /** Calls that share a request get the same answer. */
  private static long requestsFor(TopicLink link, int count, IntFunction<TopicLink.Call> call) {
    List<TopicLink.Call> calls = IntStream.range(0, count).mapToObj(call).toList();
    link.send(calls);
    return calls.stream().map(each -> each.answer.join()).distinct().count();
  }

  private static Throwable failureOf(TopicLink link, TopicLink.Call call) {
    link.send(List.of(call));
    return catchThrowable(call.answer::join);
  }
}
