package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.values;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.kafka.SharedBroker;
import takt.kafka.sink.OtherBroker.Rule;

/** A sink on brokers that speak Kafka's protocol, and differ from Takt's own. */
@Timeout(120)
class SinkOnOtherBrokersTest {
  private final String topic = SharedBroker.newName();

  /** Redpanda has no later one. */
  @Test
  void version7OfProduceIsEnough() throws Exception {
    try (var broker = new OtherBroker(Rule.AS_USUAL, Map.of(ApiKeys.PRODUCE, 7));
        OpenSink sink = OpenSink.begin(broker.address(topic))) {
      sink.claimFrom(0);
      sink.append(sink.append(sink.start(0), "one"), "two");

      assertThat(values(topic)).containsExactly("one", "two");
    }
  }

  @Test
  void aWriteTakesSeveralRecordBatchesOnceTheLeaderKnowsTheProducer() throws Exception {
    try (var broker = new OtherBroker(Rule.AS_USUAL, Map.of());
        OpenSink sink = OpenSink.begin(broker.address(topic))) {
      Tip first = appendApart(sink, sink.start(0), "a", "b");
      assertThat(first.entries()).isEqualTo(1);

      assertThat(appendApart(sink, first, "b", "c", "d").entries()).isEqualTo(4);
      assertThat(values(topic)).containsExactly("a", "b", "c", "d");
    }
  }

  private static Tip appendApart(OpenSink sink, Tip at, String... words) {
    Logs logs = sink.logs();
    List<Logs.Chunk> chunks =
        Stream.of(words)
            .map(word -> logs.pack(0, List.of(logs.encode(0, 0, new Word(word)))).get(0))
            .toList();
    return logs.append(List.of(new Logs.Append(0, at, chunks, 0)), System.currentTimeMillis())
        .get(0)
        .join();
  }

  @ParameterizedTest
  @CsvSource({
    "AS_USUAL, PRODUCE, 6, lack version 7",
    "AS_USUAL, INIT_PRODUCER_ID, -1, no idempotent producers",
    "IGNORED, PRODUCE, 8, do not check"
  })
  void brokersThatCannotKeepARowOnceAreRefusedAtTheSubmit(
      Rule rule, ApiKeys request, int newest, String why) throws Exception {
    try (var broker = new OtherBroker(rule, Map.of(request, newest))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new KafkaSinkProvider().pin(broker.address(topic), OpenSink.JOB))
          .withMessageContainingAll(why, "exactly once");
    }
  }

  @Test
  void aTopicThatIsMadeAnewGetsEachLaterRowOnceThoughItTakesOnlySequenceZeroFirst()
      throws Exception {
    try (var broker = new OtherBroker(Rule.ZERO_FIRST, Map.of());
        OpenSink sink = OpenSink.begin(broker.address(topic))) {
      Tip old = sink.append(sink.start(0), "gone");
      SharedBroker.deleteTopic(topic);
      SharedBroker.createTopic(topic, 1, Map.of());
      Tip empty = sink.find(0, old);

      OpenSink.assertFailsWith("which is new", () -> sink.append(empty, "kept"));
      Tip touched = empty;
      while (touched.offset() == 0) {
        touched = sink.find(0, touched);
      }
      Tip first = touched;
      sink.append(first, "kept");
      // A partner that has yet to write the same row, and one more.
      OpenSink.assertFailsWith(
          "OUT_OF_ORDER", () -> sink.append(new Tip(1, 2, first.identity()), "kept", "more"));

      assertThat(sink.find(0, first).entries()).isEqualTo(2);
      assertThat(values(topic)).containsExactly("kept");
    }
  }
}
