package takt.kafka.source.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.PASSWORD;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.api.Options;
import takt.api.connector.Decoder;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.SourceContext;
import takt.connectors.Pins;
import takt.kafka.SharedBroker;
import takt.kafka.Topics;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.TopicFacts;
import takt.kafka.source.TopicIngest;
import takt.kafka.source.cuts.CutEntry;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.CutTopicPins;
import takt.kafka.source.cuts.Seal;
import takt.kafka.source.cuts.TopicOrigin;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.SecondOpinion;
import takt.kafka.source.fetch.TopicRecord;

@Timeout(120)
class InputSafetyTest {
  /** A user's own decoder. */
  public static final class Shouting implements Decoder<ReaderRun.Word> {
    private final String mark;

    public Shouting(Options options) {
      mark = options.text("mark", "!");
    }

    @Override
    public ReaderRun.Word decode(byte[] bytes, int start, int length) {
      return new ReaderRun.Word(new String(bytes, start, length, UTF_8) + mark);
    }
  }

  @Test
  void inputTrimmedUnreadStopsTheJobAndIsNamed() throws Exception {
    String topic = filled(5);
    try (ReaderRun run = new ReaderRun(topic, "")) {
      var before = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3));
      ADMIN.deleteRecords(before).all().get();
      var reader = run.reopen();
      assertThatThrownBy(
              () -> reader.reread(new Position(0, 1, 0), new Position(0, 4, 0), (o, b, s, l) -> {}))
          .isInstanceOf(InputLostException.class)
          .hasMessageContaining("offsets 1 to 2 of partition 0");
      assertThatThrownBy(() -> run.until(1))
          .isInstanceOf(InputLostException.class)
          .hasMessageContainingAll("offsets 0 to 2 of partition 0", topic);
    }
    try (ReaderRun later = new ReaderRun(topic, "").until(2)) {
      assertThat(later.values()).containsExactly("3", "4");
    }
  }

  @Test
  void aDeletedTopicFailsTheJobOnlyIfEveryBrokerSaysSo() throws Exception {
    String topic = filled(5);
    try (ReaderRun run = new ReaderRun(topic, "")) {
      assertThatThrownBy(() -> SecondOpinion.confirmMissing(TOPICS, topic))
          .isExactlyInstanceOf(IOException.class);
      ADMIN.deleteTopics(List.of(topic)).all().get();
      assertThatThrownBy(() -> run.until(6))
          .isInstanceOf(InputLostException.class)
          .hasMessageContaining("has been deleted");
    }
  }

  @Test
  void offsetsThatNoCopyHasStopTheJobAndAreNamedUnlessCompactionIsAccepted() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "");
        var producer = SharedBroker.producer(Map.of())) {
      run.pause();
      var compacted =
          Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0")
              .entrySet()
              .stream()
              .map(set -> new ConfigEntry(set.getKey(), set.getValue()))
              .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
              .toList();
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      ADMIN.incrementalAlterConfigs(Map.of(resource, compacted)).all().get();
      int sent = 0;
      while (SharedBroker.consume(topic).stream().anyMatch(at -> at.offset() == 2) || sent < 4) {
        byte[] key = {(byte) Math.min(2, sent)};
        producer.send(new ProducerRecord<>(topic, key, ("" + sent++).getBytes(UTF_8))).get();
      }
      run.reopen();
      assertThatThrownBy(() -> run.until(3))
          .isInstanceOf(InputLostException.class)
          .hasMessageContainingAll(topic, "no copy of partition 0", "takt reconnect")
          .hasMessageFindingMatch("has offsets? 2[, ].*accept=offset_gaps");
      String address = SharedBroker.address(topic, "accept=offset_gaps,cleanup.policy");
      String repinned =
          new KafkaSourceProvider()
              .repin(run.pinned, SharedBroker.address(topic, "accept=offset_gaps"), run.job);
      try (ReaderRun resumed = new ReaderRun(address, unused -> repinned).untilNow()) {
        assertThat(resumed.values()).startsWith("0", "1").endsWith("" + (sent - 1));
      }
      try (ReaderRun accepting = new ReaderRun(topic, "accept=cleanup.policy").untilNow()) {
        assertThat(accepting.values()).startsWith("0", "1").endsWith("" + (sent - 1));
      }
    }
  }

  @Test
  void aFlippedOffsetInTheOnlyCopyIsNotReadPastAndIsNamed() throws Exception {
    String topic = filled(5);
    Path segment = SharedBroker.folder(topic, 0).resolve("00000000000000000000.log");
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(file.length() / 5 * 2);
      file.writeLong(2 | 1 << 16);
    }
    try (ReaderRun run = new ReaderRun(topic, "")) {
      var reader = run.reopen();
      while (!reader.ready(0) && reader.waitingFor().isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(reader.waitingFor()).contains("a sound copy of partition 0", topic);
    }
  }

  @Test
  void aReaderSaysThatItCannotReachTheBrokers() throws Exception {
    try (ReaderRun run = new ReaderRun(filled(1), "");
        var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + silent.getLocalPort();
      String moved = run.pinned.replace(SharedBroker.BOOTSTRAP, address);
      var context = new ReaderContext(run.originMs, System::currentTimeMillis, () -> {});
      try (var source = new KafkaSourceProvider().open(moved, run.job);
          var reader = source.open(run.positions(), context)) {
        while (!reader.ready(0) && reader.waitingFor().isEmpty()) {
          Thread.sleep(20);
        }
        assertThat(reader.waitingFor()).contains(address, "cannot reach");
      }
    }
  }

  @Test
  void noRecordOfATopicMadeAnewIsRead() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "").untilNow()) {
      ADMIN.deleteTopics(List.of(topic)).all().get();
      send(createTopic(topic, 1, Map.of()), 0, System.currentTimeMillis(), "impostor");
      assertThatThrownBy(() -> run.until(1))
          .isInstanceOf(InputLostException.class)
          .hasMessageContainingAll(topic, "made anew");
      assertThat(run.records).isEmpty();
      assertThatThrownBy(run.source::partitions).isInstanceOf(InputLostException.class);
    }
  }

  @Test
  void anUnsafeTopicIsRefusedWithItsSettingsNamedUnlessTheRiskIsAccepted() throws Exception {
    String topic =
        createTopic(
            newName(),
            1,
            Map.of(
                "cleanup.policy", "compact",
                "flush.messages", "1000",
                "retention.ms", "60000",
                "retention.bytes", "1000000",
                "unclean.leader.election.enable", "true"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, "accept=flush.messages"))
        .withMessageContainingAll(
            "cleanup.policy=compact",
            "retention.ms=60000",
            "retention.bytes=1000000",
            "unclean.leader.election.enable=true")
        .withMessageNotContaining("flush.messages=1000");
    String all =
        "flush.messages,unclean.leader.election.enable,cleanup.policy,retention.bytes,retention.ms";
    new ReaderRun(topic, "accept=" + all).close();
  }

  @Test
  void inputIsTrimmedOnlyOnceEveryJobHasReleasedItAndItsKeepHasPassed() throws Exception {
    String topic = filled(6);
    try (ReaderRun first = new ReaderRun(topic, "keep_hours=0");
        ReaderRun second = new ReaderRun(topic, "keep_hours=0")) {
      first.source.released(List.of(new Position(0, 4, 0)));
      assertThat(firstOffset(topic)).isZero();
      second.source.released(List.of(new Position(0, 2, 0)));
      assertThat(firstOffset(topic)).isEqualTo(2);
      try (TopicIngest deleted =
          new TopicIngest(second.pinned, second.job.jobName(), second.job.jobId())) {
        deleted.forgetJob();
      }
      first.source.released(List.of(new Position(0, 4, 0)));
      assertThat(firstOffset(topic)).isEqualTo(4);
    }
    String kept = filled(6);
    try (ReaderRun run = new ReaderRun(kept, "keep_hours=1")) {
      var hold =
          new InputHold(TOPICS, PinnedTopic.read(run.pinned), run.job.jobName(), run.job.jobId());
      var refused = new SourceContext("refused", 0, 100, ReaderRun.Word.class, Set.of());
      new KafkaSourceProvider().pin(SharedBroker.address(kept, ""), refused);
      long nowMs = System.currentTimeMillis() + 1;
      hold.release(List.of(new Position(0, 2, 0)), nowMs);
      hold.release(List.of(new Position(0, 3, 0)), nowMs + 3_599_000);
      assertThat(firstOffset(kept)).isZero();
      hold.release(List.of(new Position(0, 5, 0)), nowMs + 3_600_000);
      assertThat(firstOffset(kept)).isEqualTo(2);
    }
  }

  @Test
  void sealsAreTrimmedOnlyWellBehindTheOldestRecordThatIsLeft() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "").untilNow();
        CutTopic cuts = new CutTopic(requireNonNull(PinnedTopic.read(run.pinned).cuts()))) {
      String name = requireNonNull(PinnedTopic.read(run.pinned).cuts()).topic();
      long nowMs = System.currentTimeMillis();
      long aMarginLaterMs = nowMs + CutTopic.MARGIN.toMillis();
      run.untilNow().untilNow();
      cuts.trim(List.of(new Topics.Offset(0, nowMs)), aMarginLaterMs);
      cuts.trim(List.of(new Topics.Offset(-1, -1)), nowMs);
      assertThat(firstOffset(name)).isZero();
      cuts.trim(List.of(new Topics.Offset(-1, -1)), aMarginLaterMs);
      assertThat(firstOffset(name)).isPositive();
      try (ReaderRun later = new ReaderRun(PinnedTopic.read(run.pinned).topic(), "").untilNow()) {
        assertThat(later.originMs).isEqualTo(run.originMs);
      }
    }
  }

  @Test
  void nothingIsTrimmedByAListOfGroupsThatMayLackSome() throws Exception {
    try (ReaderRun run = new ReaderRun(filled(1), "")) {
      String hold = "takt-hold-" + run.job.jobName() + "-" + run.job.jobId();
      ConsumerGroupList census = new ConsumerGroupList(TOPICS);
      assertThat(census.groups()).contains(hold);

      ConsumerGroupList.Listing whileItsPartitionMoves =
          () ->
              ConsumerGroupList.list(TOPICS).stream()
                  .filter(group -> census.partitionOf(group) != census.partitionOf(hold))
                  .collect(Collectors.toSet());
      assertThatThrownBy(() -> census.complete(whileItsPartitionMoves))
          .hasMessageContaining("out of reach");
    }
  }

  @Test
  void aGroupsNoteHasAVersion() throws IOException {
    assertThat(Groups.noted(5, 7, -1).metadata()).isEqualTo("takt1 7 -1");
    assertThat(Groups.number(new OffsetAndMetadata(5, "takt1 7 -1"), 1)).hasValue(-1);
    for (String foreign : List.of("", "7 8", "takt1 x", "takt1 9999999999999999999")) {
      assertThat(Groups.number(new OffsetAndMetadata(5, foreign), 0)).isEmpty();
    }
    assertThatThrownBy(() -> Groups.number(new OffsetAndMetadata(5, "takt2 7"), 0))
        .hasMessageContaining("run a later one");
  }

  @Test
  void progressShowsInAConsumerGroupAndLowersTheBacklog() throws Exception {
    String topic = filled(5);
    try (ReaderRun run = new ReaderRun(topic, "group=lag-" + topic).until(5);
        TopicIngest inlet = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId())) {
      inlet.appender().append(List.of(new byte[] {1}, new byte[] {2}), 0);
      assertThat(inlet.backlog()).isEqualTo(7);
      run.source.committed(run.positions());
      var offsets =
          ADMIN.listConsumerGroupOffsets("takt-lag-" + topic).partitionsToOffsetAndMetadata();
      assertThat(offsets.get().get(new TopicPartition(topic, 0)).offset()).isEqualTo(5);
      assertThat(inlet.backlog()).isEqualTo(2);
    }
  }

  @Test
  void aUsersOwnDecoderIsUsed() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "decoder=" + Shouting.class.getName())) {
      assertThat(run.source.decoder(0, ReaderRun.Word.class).decode("hi".getBytes(UTF_8), 0, 2))
          .isEqualTo(new ReaderRun.Word("hi!"));
    }
    String shouting = "decoder=" + Shouting.class.getName();
    try (ReaderRun run = new ReaderRun(topic, shouting + "&decoder.mark=+%26")) {
      assertThat(run.source.decoder(0, ReaderRun.Word.class).decode(new byte[0], 0, 0))
          .isEqualTo(new ReaderRun.Word("+&"));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, shouting + "&decoder.nark=x"))
        .withMessage("The decoder has no option 'nark'; it has [mark]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, "format=avro"))
        .withMessageContaining("registry=URL");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, "decoder=java.lang.String"))
        .withMessageContaining("implements Decoder<Word>");
  }

  @Test
  void aLoginIsPassedThroughAndNoErrorShowsItsPassword(@TempDir Path dir) throws Exception {
    String topic = filled(1);
    Path file = dir.resolve("client.properties");
    String address = "kafka://" + SharedBroker.SASL_BOOTSTRAP + "/" + topic + "?config=" + file;
    String login =
        """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=PLAIN
        sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required %s;
        """;
    Files.writeString(file, login.formatted("username=\"ann\" password=\"" + PASSWORD + "\""));
    try (ReaderRun run = new ReaderRun(address).until(1)) {
      assertThat(PinnedTopic.read(run.pinned).toString()).doesNotContain(PASSWORD);
    }
    for (String wrong :
        List.of("username=\"bob\" password=\"%s\"", "username=\"ann\" password= x %s")) {
      Files.writeString(file, login.formatted(wrong.formatted(PASSWORD)));
      assertRefusedWithoutPassword(address);
    }
    assertRefusedWithoutPassword("kafka://ann:" + PASSWORD + "@" + SharedBroker.BOOTSTRAP + "/t");
    assertRefusedWithoutPassword(SharedBroker.address(topic, "ssl.key.password=" + PASSWORD));
  }

  @Test
  void aNewLoginIsTriedAndChangesNothingElse(@TempDir Path dir) throws Exception {
    String topic = filled(1);
    Path file = dir.resolve("client.properties");
    String address = "kafka://" + SharedBroker.SASL_BOOTSTRAP + "/" + topic + "?config=" + file;
    String login =
        """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=PLAIN
        sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="ann" password="%s";
        """;
    KafkaSourceProvider provider = new KafkaSourceProvider();
    for (ReaderRun old : List.of(new ReaderRun(topic, ""), ReaderRun.ofVersion1(topic))) {
      try (old) {
        Files.writeString(file, login.formatted("wrong"));
        assertThatThrownBy(() -> provider.repin(old.pinned, address, old.job))
            .hasMessageContaining("Authentication");
        Files.writeString(file, login.formatted(PASSWORD));
        String next = provider.repin(old.pinned, address, old.job);
        assertThat(next).contains(PASSWORD).doesNotContain(SharedBroker.BOOTSTRAP);
        assertThat(provider.repin(next, SharedBroker.address(topic, ""), old.job))
            .isEqualTo(old.pinned);
      }
    }
  }

  @Test
  void aMissingTopicIsNamedUnlessItIsToBeCreated() throws Exception {
    String topic = newName();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, ""))
        .withMessageContainingAll("no topic '" + topic + "'", "partitions=N");
    try (ReaderRun run = new ReaderRun(topic, "partitions=3")) {
      assertThat(run.source.partitions()).isEqualTo(3);
    }
  }

  @Test
  void aPinOfVersion1IsStillRead() throws Exception {
    String golden =
        """
        {"version":1,"connection":{"bootstrap":"h:1","settings":{"a":"b"}},"topic":"t",\
        "topic_id":"id","format":"json","decoder":"","fields":[{"name":"n","text":false}],\
        "first_offsets":[5,0],"origin_ms":100,\
        "grace_ms":50,"cap_bytes":9,"group":"g","backlog":7,"own_cluster":"c","keep_ms":3}\
        """;
    assertThat(PinnedTopic.read(golden).firstOffset(0)).isEqualTo(5);
    assertThat(PinnedTopic.read(golden).cuts()).isNull();
    assertThat(PinnedTopic.read(golden).gaps()).isNull();
    assertThat(Groups.noted(0, 12, 34).metadata()).isEqualTo("takt1 12 34");
  }

  @Test
  void aPinOfVersion2AndACutKeepTheirBytes() throws Exception {
    String golden =
        """
        {"version":2,"connection":{"bootstrap":"h:1","settings":{"a":"b"}},"topic":"t",\
        "topic_id":"id","format":"json","decoder":"",\
        "fields":[{"name":"n","text":false,"choice":false,"required":null,"exact":false}],\
        "first_offsets":[5,0],"origin_ms":100,\
        "grace_ms":50,"cap_bytes":9,"group":"g","backlog":7,"own_cluster":"c","keep_ms":3,\
        "backlog_end_ms":456,"gaps":false,"cuts":{"connection":{"bootstrap":"h:2","settings":{}},"topic":"c",\
        "settings":{"retention.ms":"-1"},"origin":{"open_ms":123,"first_submit_ms":456},"home":7,"accepts_loss":false}}\
        """;
    String added = ",\"start_ms\":0,\"first_witnesses\":null,\"time_units\":null}";
    assertThat(PinnedTopic.read(golden).write())
        .isEqualTo(golden.replace("\"version\":2", "\"version\":4").replaceAll("}$", added));
    String version6 =
        golden
            .replace("\"version\":2", "\"version\":6")
            .replace("false}}", "false,\"topic_id\":\"cut id\"}}");
    assertThat(CutTopicPins.withId(golden, "cut id")).isEqualTo(version6);
    assertThat(PinnedTopic.read(version6).write()).isEqualTo(version6.replaceAll("}$", added));
    CutEntry entry =
        new CutEntry(
            new TopicOrigin(3, 4), 2, 6, Map.of(1, new Seal(7, 100), 5, new Seal(0, 99)), 103, 50);
    byte[] bytes = entry.toBytes();
    assertThat(bytes)
        .asHexString()
        .isEqualTo("63757401%016X%016X040C0664020EC801080001".formatted(3, 4));
    var stored =
        List.of(new TopicRecord(0, 0, bytes, 0, 3), new TopicRecord(1, 0, bytes, 0, bytes.length));
    assertThat(CutEntry.readAll(stored)).containsExactly(entry);
    bytes[3] = 2;
    assertThatThrownBy(() -> CutEntry.readAll(stored)).hasMessageContaining("upgrade Takt");
  }

  @Test
  void theFactsOfARangeKeepTheirBytes() throws Exception {
    String golden =
        """
        {"version":1,"topic_id":"id","first_offsets":[5],"first_witnesses":[3],"start_ms":0,\
        "origin_ms":100,"backlog_end_ms":456,"range":{"end_offsets":[9],"end_ms":800,\
        "submit_ms":900,"cuts":{"topic_id":"other","end_offsets":[4,6]}},"time_units":{}}\
        """;
    assertThat(TopicFacts.read(golden).write())
        .isEqualTo(golden.replace("\"version\":1", "\"version\":2"));
    assertThat(TopicFacts.followsCuts(golden)).isTrue();
    assertThat(TopicFacts.followsCuts(golden.replaceFirst(",\"cuts\":[^}]*}", ""))).isFalse();
  }

  @Test
  void aPinOfVersion3ItsFactsAndItsMarksKeepTheirBytes() throws Exception {
    String golden =
        """
        {"version":3,"connection":{"bootstrap":"h:1","settings":{"a":"b"}},"topic":"t",\
        "topic_id":"id","format":"json","decoder":"","fields":[],\
        "first_offsets":[5,0],"origin_ms":100,\
        "grace_ms":50,"cap_bytes":9,"group":"g","backlog":7,"own_cluster":"c","keep_ms":3,\
        "backlog_end_ms":456,"gaps":false,"cuts":null,\
        "start_ms":150,"first_witnesses":[3,0],"time_units":{}}\
        """;
    PinnedTopic pinned = PinnedTopic.read(golden);
    String version4 = golden.replace("\"version\":3", "\"version\":4");
    assertThat(pinned.write()).isEqualTo(version4);
    String keyless = version4.replaceAll("}$", ",\"takes_keyless\":true}");
    assertThat(PinnedTopic.read(keyless).write()).isEqualTo(keyless);
    assertThat(
            new KafkaSourceProvider()
                .facts(Pins.with(golden, "", "keep_ms", KafkaSourceProvider.USUAL_KEEP_MS)))
        .isEqualTo(
            """
            {"version":2,"topic_id":"id","first_offsets":[5,0],"first_witnesses":[3,0],\
            "start_ms":150,"origin_ms":100,"backlog_end_ms":456,"range":null,"time_units":{},\
            "reading":{"decoder":"","cap_bytes":9,"digests":{}}}\
            """);
    assertThat(pinned.start(0)).isEqualTo(new Position(0, 5, 0x0E00_0000_0000L));
    TopicRecord last = new TopicRecord(5, 150, "abc".getBytes(UTF_8), 0, 3);
    assertThat(last.witness()).isEqualTo(729_173);
    assertThat(Marks.after(pinned.start(0), last, 6, 7, true).mark())
        .isEqualTo((long) last.witness() << 42 | 15);
  }

  @Test
  void ingestRefusesATopicThatHasBecomeUnsafeSinceTheSubmit() throws Exception {
    String topic = filled(1);
    String setting = "unclean.leader.election.enable";
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var unclean = new AlterConfigOp(new ConfigEntry(setting, "true"), AlterConfigOp.OpType.SET);
    try (ReaderRun run = new ReaderRun(topic, "")) {
      ADMIN.incrementalAlterConfigs(Map.of(resource, List.of(unclean))).all().get();
      while (!ADMIN
          .describeConfigs(List.of(resource))
          .all()
          .get()
          .get(resource)
          .get(setting)
          .value()
          .equals("true")) {
        Thread.sleep(10);
      }
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new ReaderRun(topic, ""))
          .withMessageContaining(setting);

      try (var inlet = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId())) {
        long unused = inlet.backlog();
        assertThat(inlet.whyUnsafe().orElseThrow()).contains(setting + "=true");
      }
      String accepting =
          new KafkaSourceProvider()
              .repin(run.pinned, SharedBroker.address(topic, "accept=" + setting), run.job);
      try (var inlet = new TopicIngest(accepting, run.job.jobName(), run.job.jobId())) {
        inlet.watchSettings();
        assertThat(inlet.whyUnsafe()).isEmpty();
      }
    }
  }

  private static void assertRefusedWithoutPassword(String address) {
    StringWriter trace = new StringWriter();
    catchThrowable(() -> new ReaderRun(address)).printStackTrace(new PrintWriter(trace));
    assertThat(trace.toString()).doesNotContain(PASSWORD);
  }

  private static String filled(int count) throws Exception {
    String topic = newTopic(1);
    for (int i = 0; i < count; i++) {
      send(topic, 0, System.currentTimeMillis(), String.valueOf(i));
    }
    return topic;
  }

  private static long firstOffset(String topic) throws Exception {
    return TOPICS.offsets(topic, 1, OffsetSpec.earliest()).get(0).offset();
  }
}
