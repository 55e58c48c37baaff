package takt.kafka.sink;

import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.values;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;
import takt.testsupport.KnownBug;

/** Limits, quotas and clocks of brokers that work as they should. */
@Timeout(120)
class SinkLimitsTest {
  private static final int MOST_TRIES = 100;

  private final String topic = newName();
  private final List<LogException> troubles = new ArrayList<>();

  @Test
  void tooManyPartitionsAreRefusedBeforeAnyTopicIsMade() throws Exception {
    assertThatThrownBy(() -> OpenSink.begin(topic, "partitions=10000"))
        .hasMessageContainingAll("20001 partitions", "20000");
    assertThat(SharedBroker.TOPICS.exists(topic)).isFalse();
  }

  @Test
  void smallRowsArePublishedAfterTheTopicsLimitIsLoweredAndALargeOneSaysWhatItNeeds()
      throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      lowerLimit();
      List<String> words = noise(20_000);

      Tip end = publish(sink, 0, words, 0);
      assertThat(values(topic)).filteredOn(value -> !value.startsWith("x")).isEqualTo(words);
      assertThatThrownBy(() -> sink.append(end, String.join("", noise(3_000))))
          .hasMessageContaining("no longer takes a row of");
    }
  }

  @Test
  @KnownBug(id = "R4-D11", failsWith = "[the row after the large one]")
  void aRowThatWasCommittedBeforeTheLimitFellHoldsUpNoOther() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      lowerLimit();
      publish(sink, 0, List.of(String.join("", noise(3_000)), "next"), 0);

      assertThat(values(topic))
          .filteredOn("next"::equals)
          .as("the row after the large one")
          .hasSize(1);
    }
  }

  @Test
  @KnownBug(id = "R4-B13", failsWith = "[the advice]")
  void theAdviceForAMissingAclIsAboutTheLogin() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "");
        Logs logs =
            new KafkaSinkProvider().open(sink.pinned(), OpenSink.JOB).open(sink.opening().plan())) {
      SharedBroker.hide(topic);
      LogException trouble;
      do {
        trouble =
            (LogException)
                catchThrowable(logs.find(0, sink.opening().tips().get(0))::join).getCause();
      } while (!trouble.getMessage().contains("Not authorized"));

      assertThat(trouble.remedy()).as("the advice").containsAnyOf("ACL", "login");
    }
  }

  @Test
  void aRowThatFitsTheLoweredLimitOnlyIfItIsCompressedHarderIsPublished() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      lowerLimit();
      List<String> words = List.of("a", String.join("", noise(1_800)), "b");

      publish(sink, 0, words, 0);
      assertThat(values(topic)).filteredOn(value -> !value.startsWith("x")).isEqualTo(words);
    }
  }

  /** The broker measures a record batch again once it has given it the topic's compression. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLimitThatARowAsksForIsEnoughInATopicWithACompressionOfItsOwn(boolean isSetLater)
      throws Exception {
    createTopic(topic, 1, isSetLater ? Map.of() : Map.of("compression.type", "uncompressed"));
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      set("compression.type", "uncompressed");
      lowerLimit();
      String noise = String.join("", noise(3_000));
      List<String> words = List.of(isSetLater ? noise + "y".repeat(20_000) : noise);
      publish(sink, 0, words, 0);
      String asked =
          troubles.stream()
              .map(LogException::getMessage)
              .filter(message -> message.contains("no longer takes"))
              .reduce((earlier, later) -> later)
              .orElseThrow();

      setLimit(asked.replaceAll(".*a row of (\\d+) bytes.*", "$1"));
      OpenSink.patiently(
          () -> {
            Tip at = sink.start(0);
            return at.entries() > 0 ? at : sink.append(at, words.get(0));
          });
      assertThat(values(topic)).filteredOn(value -> !value.startsWith("x")).isEqualTo(words);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-30_000, -2, 2, 30_000})
  void aClockThatIsHoursFromTheBrokersHoldsUpNoWrite(int hours) throws Exception {
    String hour = String.valueOf(Duration.ofHours(1).toMillis());
    createTopic(
        topic,
        1,
        Map.of("message.timestamp.before.max.ms", hour, "message.timestamp.after.max.ms", hour));
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      publish(sink, 0, List.of("a"), Duration.ofHours(hours).toMillis());
      assertThat(values(topic)).containsExactly("a");
      assertThat(troubles).hasSize(1);
    }
  }

  @Test
  void timestampsFallWithinAPartitionOnlyAfterAClockThatWasFarAhead() throws Exception {
    long nowMs = now(0);
    try (OpenSink first = OpenSink.begin(topic, "")) {
      Tip tip = first.append(0, first.start(0), List.of("a"), nowMs).join();
      tip = first.append(0, tip, List.of("b"), nowMs - 15).join();
      try (OpenSink next = first.reconnect("")) {
        tip = next.append(0, next.find(0, tip), List.of("c"), nowMs - 93).join();
        tip = next.append(0, tip, List.of("d"), nowMs + 600_000).join();
        next.append(0, tip, List.of("e"), nowMs + 1).join();
      }
    }
    assertThat(SharedBroker.consume(topic))
        .map(row -> row.timestamp() - nowMs)
        .containsExactly(0L, 0L, 0L, 600_000L, 1L);
  }

  /** Each publisher estimates the cluster's time by itself, and the second is behind the first. */
  @Test
  void theBrokersTimestampsShowTheOrderOfAppendsAcrossPartitions() throws Exception {
    createTopic(topic, 2, Map.of("message.timestamp.type", "LogAppendTime"));
    try (OpenSink first = OpenSink.begin(topic, "")) {
      long nowMs = now(0);
      first.append(0, first.start(0), List.of("earlier"), nowMs + 30_000).join();
      try (OpenSink second = first.reconnect("")) {
        second.append(1, second.start(1), List.of("later"), nowMs).join();
      }
    }
    assertThat(SharedBroker.consume(topic).stream().sorted(comparing(row -> row.partition())))
        .map(row -> row.timestamp())
        .hasSize(2)
        .isSorted();
  }

  @Test
  void aTopicThatIsMadeAnewWithFewerPartitionsGetsTheOthers() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "partitions=3")) {
      ADMIN.deleteTopics(List.of(topic)).all().get();
      createTopic(topic, 1, Map.of());

      publish(sink, 2, List.of("a"), 0);
      assertThat(values(topic)).containsExactly("a");
    }
  }

  @Test
  void aBrokerThatAppliesAQuotaIsNotOutOfReach(@TempDir Path dir) throws Exception {
    var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, topic));
    var limits =
        List.of(
            new ClientQuotaAlteration.Op("producer_byte_rate", 70_000.0),
            new ClientQuotaAlteration.Op("consumer_byte_rate", 70_000.0));
    ADMIN.alterClientQuotas(List.of(new ClientQuotaAlteration(client, limits))).all().get();
    Path config = Files.writeString(dir.resolve("client"), "client.id=" + topic);
    try (OpenSink ours = OpenSink.begin(topic, "config=" + config)) {
      PinnedSink pinned = PinnedSink.read(ours.pinned());
      assertThat(pinned.connection().settings()).as("on Takt's own brokers").isEmpty();
      var limited = new KafkaConnection(SharedBroker.BOOTSTRAP, Map.of("client.id", topic));
      var logs =
          new KafkaSink(pinned.with(limited, null), OpenSink.JOB).open(ours.opening().plan());

      try (OpenSink sink = new OpenSink(ours.address(), ours.pinned(), ours.opening(), logs)) {
        PatientLogs.of(logs).find(0, ours.opening().tips().get(0)).join(); // Connects.
        // One write that is more than the quota ever lets a fetch return.
        List<String> words = noise(12_000);
        publish(sink, 0, words, 0);
        words.add("last");
        publish(sink, 0, words, 0);

        assertThat(values(topic)).isEqualTo(words);
        assertThat(troubles)
            .isNotEmpty()
            .allSatisfy(trouble -> assertThat(trouble).hasMessageContaining("quota"))
            .allMatch(trouble -> trouble.kind() == LogException.Kind.REFUSED);
      }
    }
  }

  @Test
  void aRowReachesItsTopicOnceTheLimitIsRaised() throws Exception {
    createTopic(topic, 1, Map.of("max.message.bytes", "2000"));
    String text = String.join("", noise(1_000));
    Word large = new Word(text);
    var spread = new Logs.Spread(0, 1);
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      assertThat(sink.logs().logOf(0, large, spread, 0)).as("the rejects").isOne();

      setLimit("20000");
      try (OpenSink later = sink.withOtherLimitsFrom(0)) {
        assertThat(later.logs().logOf(0, large, spread, 0))
            .as("the log of a row under the new limit")
            .isZero();
        OpenSink.patiently(() -> later.append(later.start(0), text));
        assertThat(values(topic)).containsExactly(text);
      }
    }
  }

  private void setLimit(String bytes) throws Exception {
    set("max.message.bytes", bytes);
  }

  private void set(String name, String value) throws Exception {
    set(topic, name, value);
  }

  static void set(String topic, String name, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    ADMIN.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  private void lowerLimit() throws Exception {
    setLimit("20000");
    // The broker describes a new setting a moment before its log applies it.
    try (var probe = SharedBroker.producer(Map.of())) {
      for (; ; Thread.sleep(20)) {
        probe.send(SharedBroker.record(topic, 0, now(0), "x".repeat(30_000))).get();
      }
    } catch (ExecutionException e) {
      assertThat(e).hasCauseInstanceOf(RecordTooLargeException.class);
    }
  }

  /** Writes as a publisher does, with a look before each try. */
  private Tip publish(OpenSink sink, int log, List<String> words, long aheadMs) {
    Tip tip = sink.opening().tips().get(log);
    while (tip.entries() < words.size() && troubles.size() < MOST_TRIES) {
      try {
        tip = sink.logs().find(log, tip).join();
        List<String> rest = words.subList((int) tip.entries(), words.size());
        tip = rest.isEmpty() ? tip : sink.append(log, tip, rest, now(aheadMs)).join();
      } catch (CompletionException e) {
        troubles.add((LogException) e.getCause());
      }
    }
    return tip;
  }

  private static long now(long aheadMs) {
    return System.currentTimeMillis() + aheadMs;
  }

  private static List<String> noise(int count) {
    return new ArrayList<>(
        new SplittableRandom(1).longs(count).mapToObj(Long::toHexString).toList());
  }
}
