package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.consume;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.send;
import static takt.kafka.SharedBroker.values;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.LogSink.Opening;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Tip;
import takt.api.connector.ShardProgress;
import takt.api.connector.SinkContext;
import takt.api.connector.WholeBatch;
import takt.kafka.SharedBroker;
import takt.kafka.TopicRisks;

/**
 * The contract of {@link Logs} on a real broker. The simulator tests what the engine makes of it.
 */
@Timeout(120)
class KafkaSinkTest {
  private static final SinkContext JOB = new SinkContext("job", 7, Word.OUTPUTS);
  private static final Logs.Spread NARROW = new Logs.Spread(0, 1);

  /** The last log of a sink whose two outputs have one partition each. */
  private static final int MARKERS = 2;

  private final String topic = newName();
  private final List<Logs> opened = new ArrayList<>();
  private List<Tip> starts;
  private Logs logs;

  @AfterEach
  void close() {
    opened.forEach(Logs::close);
  }

  @Test
  void aLogTakesOnlyItsNextIndexWhoeverElseWritesThere() throws Exception {
    LogSink sink = sink("");
    Logs partner = PatientLogs.of(sink.open(begin(sink).plan()));
    opened.add(partner);
    Tip start = partner.find(0, starts.get(0)).get();
    Tip two = append(0, start, "a", "b");
    Logs first = logs;
    logs = partner;
    assertThatThrownBy(() -> append(0, start, "a", "b", "c")).hasMessageContaining("OUT_OF_ORDER");
    assertThat(append(0, start, "a", "b")).as("an exact repeat").isEqualTo(two);
    send(topic, 0, System.currentTimeMillis(), "stranger");
    assertThat(logs.find(0, start).get()).isEqualTo(new Tip(2, 3, two.identity(), 0, 2, 0));
    assertThatThrownBy(() -> append(0, new Tip(3, 3, two.identity()), "d"))
        .hasMessageContaining("OUT_OF_ORDER");
    logs = first;
    assertThat(append(0, two, "c")).isEqualTo(new Tip(3, 4, two.identity(), 0, 4, 0));

    assertThat(values(topic)).containsExactly("a", "b", "stranger", "c");
    assertThat(consume(topic).get(0).headers().lastHeader("batch").value())
        .asString()
        .isEqualTo("0");
  }

  @Test
  void aWriteCanStartInsideAPackedChunkAndTakeLooseEntriesAlong() throws Exception {
    begin(sink("key=word"));
    Tip one = append(0, starts.get(0), "a");
    List<Logs.Chunk> chunks =
        new ArrayList<>(
            logs.pack(
                0, List.of(logs.encode(0, 0, new Word("a")), logs.encode(4, 0, new Word("b")))));
    chunks.add(new Logs.Loose(List.of(logs.encode(5, 0, new Word("c")))));
    long nowMs = System.currentTimeMillis();

    assertThat(
            logs.append(List.of(new Logs.Append(0, one, chunks, 1)), nowMs).get(0).get().entries())
        .isEqualTo(3);
    assertThat(consume(topic).subList(1, 3))
        .map(
            r ->
                new String(r.key(), UTF_8)
                    + new String(r.headers().lastHeader("batch").value(), UTF_8)
                    + (r.timestamp() == nowMs))
        .containsExactly("b4true", "c5true");
  }

  @Test
  void aLostEndIsFoundAndNothingIsWrittenPastIt() throws Exception {
    begin(sink(""));
    Tip beyond = new Tip(5, 5, starts.get(0).identity());
    assertThat(logs.find(0, beyond).get().entries()).isZero();
    Tip two = append(0, starts.get(0), "a", "b");
    assertThat(logs.find(0, beyond).get()).isEqualTo(two);

    // This broker has never heard of the producer in the second log, and takes any sequence.
    assertThatThrownBy(() -> append(1, new Tip(5, 5, starts.get(1).identity()), "f"))
        .hasMessageContaining("a new connection");
    assertThat(values(topic + ".rejects")).isEmpty();
  }

  @Test
  void aWriteThatLandsBeforeTheConfirmedEndIsALoss() throws Exception {
    begin(sink(""));
    Tip four = append(0, append(0, starts.get(0), "a", "b"), "c", "d");

    // One broker cannot lose offsets and keep its connection. But it answers this repeat as a
    // leader that had lost two would: with offset 2, after it has confirmed 4.
    assertThatThrownBy(() -> append(0, new Tip(2, four.offset(), four.identity()), "c", "d"))
        .hasMessageContaining("has lost offsets 2 to 3")
        .satisfies(KafkaSinkTest::failsTheJob);
  }

  @Test
  void whatHadExpiredIsNotPublishedAgainAfterALoss() throws Exception {
    begin(sink(""));
    Tip before = new Tip(50, 50, starts.get(0).identity(), 48);
    Tip empty = logs.find(0, before).get();
    assertThat(empty).isEqualTo(new Tip(48, 0, before.identity(), 48));
    Tip refilled = append(0, empty, "y", "z", "new");
    assertThat(refilled).isEqualTo(new Tip(51, 3, before.identity(), 48, 3, 0));
    assertThat(logs.find(0, before).get()).as("by a worker that missed it").isEqualTo(refilled);

    var upTo = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3));
    ADMIN.deleteRecords(upTo).all().get();
    assertThat(logs.find(0, refilled).get()).isEqualTo(new Tip(51, 3, before.identity(), 51));
  }

  @Test
  void deletedRecordsCountOnlyIfTheBrokerKnowsWhoseTheyWere() throws Exception {
    begin(sink(""));
    Tip two = append(0, starts.get(0), "a", "b");
    send(topic + ".rejects", 0, System.currentTimeMillis(), "stranger");
    ADMIN
        .deleteRecords(
            Map.of(
                new TopicPartition(topic, 0),
                RecordsToDelete.beforeOffset(2),
                new TopicPartition(topic + ".rejects", 0),
                RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    assertThat(logs.find(0, starts.get(0)).get()).isEqualTo(new Tip(2, 2, two.identity(), 2));
    assertThatThrownBy(() -> logs.find(1, starts.get(1)).join())
        .hasMessageContaining("were deleted");
  }

  @Test
  void aTopicThatIsMadeAnewGetsOnlyLaterRows() throws Exception {
    begin(sink(""));
    Tip two = append(0, starts.get(0), "a", "b");
    ADMIN.deleteTopics(List.of(topic)).all().get();
    createTopic(topic, 1, Map.of());

    Tip found = null;
    while (found == null || found.identity() == two.identity()) {
      found = logs.find(0, two).exceptionally(e -> null).get();
    }
    assertThat(append(0, found, "c").entries()).isEqualTo(3);
    assertThat(logs.find(0, two).get().entries()).isEqualTo(3);
    assertThat(values(topic)).containsExactly("c");
  }

  @Test
  void sequencesWrap() throws Exception {
    long wrap = 1L << 31;
    begin(sink(""));
    Tip before = new Tip(wrap - 1, 0, starts.get(0).identity(), wrap - 1);
    Tip after = append(0, append(0, before, "a", "b"), "c");
    assertThat(logs.find(0, before).get())
        .isEqualTo(after)
        .extracting(Tip::entries)
        .isEqualTo(wrap + 2);

    Tip ten = new Tip(10, 10, 0);
    assertThat(Sequences.entriesAt(ten, 14, wrap + 5))
        .as("a whole turn behind")
        .isEqualTo(wrap + 15);
    assertThat(Sequences.entriesAt(ten, 14, wrap + 6)).as("and others have written").isNegative();
    assertThat(Sequences.entriesAt(new Tip(wrap + 1, wrap + 1, 0), (int) (wrap - 3), -3))
        .isEqualTo(wrap - 2);
    Tip far = new Tip(3 * wrap, 3 * wrap, 0, wrap + 7);
    assertThat(Sequences.entriesAt(far, 8, 2 - 3 * wrap)).as("filled again").isEqualTo(wrap + 9);
    assertThat(Sequences.entriesAt(far, 9, 2 - 3 * wrap)).as("from who knows where").isNegative();
  }

  @Test
  void aStaleWriteIsRefused() throws Exception {
    begin(sink(""));
    var stale =
        new Logs.Append(
            0, starts.get(0), logs.pack(0, List.of(logs.encode(0, 0, new Word("a")))), 0);
    assertThatThrownBy(
            () -> logs.append(List.of(stale), System.currentTimeMillis() - 7_200_000).get(0).join())
        .hasMessageContaining("INVALID_TIMESTAMP");
  }

  @Test
  void keysGoWhereKafkasProducerPutsThem() throws Exception {
    begin(sink("key=word&partitions=5"));
    try (Producer<byte[], byte[]> producer = SharedBroker.producer(Map.of())) {
      for (String word : List.of("a", "bb", "ccc", "ö", "")) {
        Entry entry = logs.encode(0, 0, new Word(word));
        assertThat(entry.key()).isEqualTo(word.getBytes(UTF_8));
        assertThat(logs.logOf(0, new Word(word), NARROW, 0))
            .isEqualTo(
                producer
                    .send(new ProducerRecord<>(topic, entry.key(), entry.value()))
                    .get()
                    .partition());
      }
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> sink("key=card"))
        .withMessageContaining("word, n");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> sink("key=n"))
        .withMessageContaining("double");
  }

  @Test
  void writesFitTheBrokersLimitAndALargerRowGoesToRejects() throws Exception {
    createTopic(topic, 1, Map.of("max.message.bytes", "2000"));
    begin(sink(""));
    SplittableRandom random = new SplittableRandom(1);
    List<String> words = new ArrayList<>(List.of("y".repeat(1_800)));
    for (int i = 0; i < 300; i++) {
      words.add(
          i < 150 ? "z".repeat(100) : Long.toHexString(random.nextLong()) + random.nextLong());
    }
    for (Tip tip = starts.get(0); tip.entries() < words.size(); ) {
      tip = append(0, tip, words.subList((int) tip.entries(), words.size()).toArray(String[]::new));
    }
    assertThat(values(topic)).isEqualTo(words);

    Word large = new Word("x".repeat(2_001));
    assertThat(logs.logOf(0, new Word(words.get(0)), NARROW, 0)).isZero();
    assertThat(logs.logOf(0, large, NARROW, 0)).isEqualTo(1);
    assertThat(logs.encode(0, 0, large).value())
        .asString()
        .contains("\"batch\":0", "2001 bytes", "max.message.bytes=2000", "xxxx");
  }

  @Test
  void markersTellHowFarALineOfJobsHasComeAndBetrayARival() throws Exception {
    LogSink sink = sink("");
    begin(sink);
    Logs first = logs;
    assertThat(sink.filled()).isEqualTo(ShardProgress.START);
    Tip listed = list(new WholeBatch(2, 2, 1, 255));
    assertThat(values(topic + "._batches"))
        .containsExactly(
            """
            {"version":1,"job":"job","batch":2,"last_batch":2,"records":1,\
            "digest":"00000000000000ff"}\
            """);
    assertThat(sink.filled()).isEqualTo(new ShardProgress(3, 3));
    assertThat(
            new KafkaSink(((KafkaSink) sink).pinned(), new SinkContext("job", 8, Word.OUTPUTS))
                .filled())
        .isEqualTo(ShardProgress.START);

    begin(new KafkaSink(((KafkaSink) sink).pinned().inheriting(), JOB));
    list(new WholeBatch(3, 3, 1, 255));
    assertThatThrownBy(() -> first.find(MARKERS, listed).join())
        .hasMessageContaining("another job")
        .satisfies(KafkaSinkTest::failsTheJob);
  }

  @Test
  void brokersThatSoonForgetAProducerAreRefusedAtSubmit() throws Exception {
    setProducerExpiry("60000");
    try {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> sink(""))
          .withMessageContaining("producer.id.expiration.ms=60000");
    } finally {
      setProducerExpiry("86400000");
    }
  }

  @Test
  void brokersThatHideOrOutwaitTheirExpiryAreRefused() throws Exception {
    TopicDescription own = TOPICS.describe(createTopic(topic, 1, Map.of())).orElseThrow();
    String day = "86400000";
    Map<Map<String, String>, String> refusals =
        Map.of(
            Map.of(),
            "DescribeConfigs on the cluster",
            Map.of("transactional.id.expiration.ms", day, "connections.max.idle.ms", day),
            "twice their connections.max.idle.ms");
    for (var broker : refusals.entrySet()) {
      TopicRisks risks = new TopicRisks(TOPICS, own);
      risks.addForOutput(broker.getKey());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> risks.refuseUnless(Set.of()))
          .withMessageContaining(broker.getValue());
    }
  }

  private static void setProducerExpiry(String ms) throws Exception {
    var entry = new ConfigEntry("producer.id.expiration.ms", ms);
    var change = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
    var brokers = new ConfigResource(ConfigResource.Type.BROKER, "");
    SharedBroker.ADMIN.incrementalAlterConfigs(Map.of(brokers, List.of(change))).all().get();
    while (!ms.equals(SharedBroker.TOPICS.brokerSettings(0).get(entry.name()))) {
      Thread.sleep(20);
    }
  }

  @Test
  void whatTheSinkCouldNotKeepToIsRefusedAtSubmit(@TempDir Path dir) throws Exception {
    for (String setting :
        List.of(
            "acks=1",
            "partitioner.class=x.Y",
            "compression.type=zip",
            "bootstrap.servers=other:1")) {
      Path file = Files.writeString(dir.resolve("client"), setting);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> sink("config=" + file))
          .withMessageContaining(setting.substring(0, setting.indexOf('=')));
    }
    createTopic(topic, 1, Map.of("flush.messages", "5"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> sink(""))
        .withMessageContaining("flush.messages=5");

    Path patient =
        Files.writeString(
            dir.resolve("client"), "acks=all\nrequest.timeout.ms=30000\ncompression.type=zstd");
    begin(sink("accept=flush.messages&config=" + patient));
    assertThat(append(0, starts.get(0), "a").entries()).isOne();
  }

  @Test
  void aNewTopicOnTaktsBrokersIsIndexedDensely() throws Exception {
    TOPICS.createIfMissing(topic, 1, Map.of());
    assertThat(TOPICS.settings(topic)).containsEntry("index.interval.bytes", "4096");
  }

  @Test
  void aSettingThatTheBrokersRefuseIsLeftOut() throws Exception {
    TOPICS.createIfMissing(
        topic, 1, Map.of("segment.bytes", "1", "no.such.setting", "1", "retention.ms", "-1"));
    assertThat(TOPICS.settings(topic))
        .containsEntry("retention.ms", "-1")
        .containsEntry("flush.messages", "1");
    assertThatIOException()
        .isThrownBy(() -> TOPICS.createIfMissing(newName(), 1, Map.of("cleanup.policy", "never")));
  }

  @Test
  void storedFormsStayAsTheyAre() throws Exception {
    String pin =
        """
        {"version":2,"connection":{"bootstrap":"h:1","settings":{}},"topics":["t","t.rejects"],\
        "markers":"t._batches","format":"csv","key":"card"}\
        """;
    assertThat(PinnedSink.read(pin).write()).isEqualTo(pin);
    String plan =
        """
        {"version":1,"producer_id":9,"topics":[{"name":"t","partitions":2,"max_batch_bytes":1000,\
        "compression":"lz4"}],"old_shards":[7,6]}\
        """;
    assertThat(SinkPlan.read(plan).write()).isEqualTo(plan);
    begin(sink("format=binary"));
    assertThat(HexFormat.of().formatHex(logs.encode(0, 0, new Word("hi")).value()))
        .isEqualTo("020000006869" + "0000000000000000" + "02");
  }

  private static void failsTheJob(Throwable thrown) {
    assertThat(((LogException) thrown.getCause()).kind()).isEqualTo(LogException.Kind.LOST);
  }

  private LogSink sink(String options) throws IOException {
    KafkaSinkProvider provider = new KafkaSinkProvider();
    return provider.open(provider.pin(SharedBroker.address(topic, options), JOB), JOB);
  }

  private Opening begin(LogSink sink) throws IOException {
    Opening opening = sink.begin();
    starts = opening.tips();
    logs = PatientLogs.of(sink.open(opening.plan()));
    opened.add(logs);
    for (int log = 0; log < starts.size(); log++) {
      logs.find(log, starts.get(log)).join();
    }
    return opening;
  }

  /** Throws a {@link CompletionException} if the log refuses. */
  private Tip append(int log, Tip at, String... words) {
    return append(
        log, at, Arrays.stream(words).map(word -> logs.encode(0, 0, new Word(word))).toList());
  }

  private Tip append(int log, Tip at, List<Entry> entries) {
    return logs.append(
            List.of(new Logs.Append(log, at, logs.pack(log, entries), 0)),
            System.currentTimeMillis())
        .get(0)
        .join();
  }

  private Tip list(WholeBatch batch) {
    return append(MARKERS, starts.get(MARKERS), List.of(logs.encode(batch)));
  }
}
