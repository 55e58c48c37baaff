package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;
import static takt.kafka.SharedBroker.values;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;

/** What the sink makes of lost and deleted records. A loss is played by a tip beyond the log's. */
@Timeout(120)
class SinkTipsTest {
  private final String topic = newName();
  private OpenSink sink;
  private Tip start;

  @BeforeEach
  void begin() throws Exception {
    sink = OpenSink.begin(topic, "");
    start = sink.start(0);
  }

  @AfterEach
  void close() {
    sink.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 40})
  void aLostEndIsFoundHoweverFarOthersHaveWrittenSince(int foreign) throws Exception {
    sink.append(sink.append(start, "a"), "b");
    strangers(foreign);

    for (long lastEnd : List.of(0L, 4L)) {
      assertThat(sink.find(0, tip(4, lastEnd)).entries()).isEqualTo(2);
    }
    assertThat(sink.append(sink.find(0, tip(4, 4)), "c", "d").entries()).isEqualTo(4);
  }

  @Test
  void theLossOfAllRowsIsFoundAfterOthersHaveWrittenPastThem() throws Exception {
    strangers(5);
    assertThat(sink.find(0, tip(4, 0)).entries()).isZero();

    deleteBefore(1);
    assertThat(sink.find(0, tip(4, 4)).entries()).as("all but the deleted one").isOne();
  }

  @Test
  void aRowThatAnEmptiedLeaderHasTakenIsRefusedAtEachLookUntilThatIsAccepted() throws Exception {
    sink.append(new Tip(4, 0, start.identity()), "e");

    assertThatThrownBy(sink.logs().find(0, tip(4, 4))::join).hasMessageContaining("at least 4 of");
    sink = sink.reconnect("");
    assertThatThrownBy(sink.logs().find(0, tip(4, 4))::join).hasMessageContaining("at least 4 of");
    sink = sink.reconnect("accept_gaps=" + (System.currentTimeMillis() + 1));
    assertThat(sink.find(0, tip(4, 4)).entries()).isEqualTo(5);
  }

  @Test
  void aTipOfAnEarlierReleaseShowsALossThoughRecordsHaveExpired() throws Exception {
    try (OpenSink other = OpenSink.begin(topic, "")) {
      other.append(other.append(other.start(0), "u"), "v", "w", "x", "y");
    }
    deleteBefore(1);

    assertThat(sink.find(0, tip(4, 0)).entries()).as("no record batch ends there").isOne();
    assertThat(catchThrowable(sink.logs().find(0, tip(5, 0))::join))
        .as("another's does")
        .hasMessageContaining("nothing shows that they have expired");
    sink = sink.reconnect("accept_gaps=1");
    assertThat(catchThrowable(sink.logs().find(0, tip(5, 0))::join))
        .as("rows from after the accepted time")
        .hasMessageContaining("nothing shows that they have expired");
    sink = sink.reconnect("accept_gaps=" + (System.currentTimeMillis() + 1));
    assertThat(sink.find(0, tip(5, 0)).entries()).as("once it is accepted").isEqualTo(5);
  }

  @Test
  void anExportedJobsRowsAreNotMissedInAnotherTopicOrOnceTheyAreDeleted() throws Exception {
    Tip four = sink.append(sink.append(start, "a", "b"), "c", "d");
    for (int deleted : List.of(1, 2, 4)) {
      deleteBefore(deleted);
      try (OpenSink restoredJob = sink.restoredJob(four)) {
        assertThat(
                restoredJob.findAfterReading(restoredJob.opening().tips().get(0)).get().entries())
            .isZero();
      }
    }
    try (OpenSink restoredJob = sink.restoredJob(new Tip(9, 9, start.identity() + 1, 0, 9, 0))) {
      assertThat(restoredJob.findAfterReading(restoredJob.opening().tips().get(0)).get().entries())
          .isZero();
    }
  }

  @Test
  void rowsThatExpireAmongThoseOfOthersAreNotTakenForLost() throws Exception {
    Tip two = sink.append(start, "a", "b");
    strangers(5);
    Tip later = sink.find(0, two);
    deleteBefore(3);

    assertThat(sink.find(0, later)).isEqualTo(new Tip(2, 7, start.identity(), 2));
  }

  @Test
  void deletedRecordsOfASharedTopicCountWhileTheBrokerRemembersTheProducer() throws Exception {
    sink.append(start, "a", "b");
    strangers(1);
    deleteBefore(3);

    assertThat(sink.logs().find(0, start).get().entries()).isEqualTo(2);
  }

  @Test
  void deletedRecordsOfNobodyKnownAreLeftToThePublisherOrAnOperator() throws Exception {
    strangers(1);
    deleteBefore(1);
    var unsure = (LogException) catchThrowable(sink.logs().find(0, start)::join).getCause();
    assertThatThrownBy(() -> sink.logs().allowRepeats(5, unsure))
        .isInstanceOfSatisfying(
            LogException.class, e -> assertThat(e.remedy()).contains("accept_repeats=6"));

    sink = sink.reconnect("accept_repeats=6");
    sink.logs().allowRepeats(5, unsure);
    assertThatThrownBy(() -> sink.logs().allowRepeats(6, unsure)).hasMessageContaining("batch 6");
    assertThat(sink.append(sink.find(0, unsure.ifUnwritten()), "a").entries()).isOne();
  }

  @Test
  void aPartitionSkipsLostRowsOnceForEachTimeThatAnOperatorAcceptsIt() throws Exception {
    Tip two = sink.append(start, "a", "b");
    assertThatThrownBy(() -> sink.logs().skip(0, two, 10, 7))
        .hasMessageContainingAll("partition 0", topic, "rows 2 to 9")
        .isInstanceOfSatisfying(
            LogException.class, e -> assertThat(e.remedy()).contains("accept_loss=7"));
    assertThatIllegalArgumentException().isThrownBy(() -> OpenSink.begin(topic, "accept_loss=7"));

    sink = sink.reconnect("accept_loss=7");
    assertThatThrownBy(() -> sink.logs().skip(0, two, 11, 8)).isInstanceOf(LogException.class);
    Tip skipped = sink.find(0, sink.logs().skip(0, two, 10, 7));
    Tip after = sink.append(skipped, "k");
    assertThat(after.entries()).isEqualTo(11);
    assertThat(sink.find(0, two).entries()).as("by one that missed it").isEqualTo(11);
    assertThat(sink.find(0, skipped)).isEqualTo(after);
    assertThat(values(topic)).containsExactly("a", "b", "k");
    assertThatThrownBy(() -> sink.logs().skip(0, after, 20, 7)).isInstanceOf(LogException.class);
  }

  @Test
  void anOptionIsRefusedThatWouldAcceptOtherRowsThanItSays() throws Exception {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> sink.reconnect("accept_loss=" + (OpenSink.NEXT_BATCH + 1)))
        .withMessageContaining("yet to be made");
    sink = sink.reconnect("accept_loss=" + OpenSink.NEXT_BATCH).succeed();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> sink.reconnect("accept_gaps=1"))
        .withMessageContaining("at least " + OpenSink.SUBMITTED_MS);
  }

  /** With the old identity, a later loss of all rows is taken for a topic that was made anew. */
  @Test
  void anEmptyTopicThatIsMadeAnewIsKnownByItsNewId() throws Exception {
    ADMIN.deleteTopics(List.of(topic)).all().get();
    createTopic(topic, 1, Map.of());
    long identity = SinkPartition.identity(TOPICS.describe(topic).orElseThrow().topicId());

    assertThat(sink.append(sink.find(0, start), "a").identity()).isEqualTo(identity);
  }

  @Test
  void aTopicThatIsMadeAnewWhileItIsReadForGapsHasNone() throws Exception {
    Random random = new Random(1);
    Tip tip = start;
    // Each takes a fetch of its own, so the reading lasts for seconds.
    while (tip.entries() < 60) {
      byte[] value = new byte[600_000];
      random.nextBytes(value);
      var chunks = sink.logs().pack(0, List.of(new Logs.Entry(null, value, -1)));
      var append = new Logs.Append(0, tip, chunks, 0);
      tip = sink.logs().append(List.of(append), System.currentTimeMillis()).get(0).get();
    }
    sink.find(0, tip);
    Thread.sleep(1_000); // The reading gets under way. The result must not depend on how far.
    ADMIN.deleteTopics(List.of(topic)).all().get();
    createTopic(topic, 1, Map.of());
    tip = sink.append(sink.find(0, tip), Collections.nCopies(100, "a").toArray(String[]::new));

    assertThat(sink.findAfterReading(tip).get().entries()).isEqualTo(160);
  }

  @Test
  void anExportedJobsRowsAreNotTakenForLostOnceTheyAreDeleted() throws Exception {
    sink.append(start, "a", "b");
    sink = sink.succeed();
    deleteBefore(2);

    assertThat(sink.findAfterReading(sink.opening().tips().get(0)).get().entries()).isZero();
  }

  @Test
  void whatIsInheritedIsStoredInVersion2OfThePlan() throws Exception {
    String plan =
        """
        {"version":2,"producer_id":9,"topics":[{"name":"t","partitions":2,"max_batch_bytes":1000,\
        "compression":"lz4","inherited":{"identity":5,"ends":"eJxjEAAAABIAEQ==",\
        "checksums":"eJxjmMUIAAE4AJw=","checksum_bits":32}}],"old_shards":[]}\
        """;
    assertThat(SinkPlan.read(plan).write()).isEqualTo(plan);
    assertThat(SinkPlan.read(plan).topics().get(0).inherited())
        .isEqualTo(Inheritance.of(5, List.of(0L, 8L), List.of(0L, 77L), 2));
  }

  @Test
  void whatIsAcceptedIsStoredInVersion3() throws Exception {
    String pin =
        """
        {"version":3,"connection":{"bootstrap":"h:1","settings":{}},"topics":["t","t.rejects"],\
        "markers":"t._batches","format":"csv",\
        "accepted":{"loss_before":7,"producer_ids":[12],"repeats_before":3,"gaps_before_ms":5}}\
        """;
    assertThat(PinnedSink.read(pin).write()).isEqualTo(pin);
    assertThat(PinnedSink.read(pin).inheriting().write()).endsWith("5},\"inherits\":true}");
  }

  @Test
  void thatAJobAlwaysClaimsIsStoredInVersion4() throws Exception {
    String pin =
        """
        {"version":4,"connection":{"bootstrap":"h:1","settings":{}},"topics":["t","t.rejects"],\
        "markers":"t._batches","markers_end":0,"claimed":true,"format":"csv"}\
        """;
    assertThat(PinnedSink.read(pin).write()).isEqualTo(pin);
    assertThat(PinnedSink.read(pin).claimsBeforeRows()).isTrue();
  }

  @Test
  void anExportAndThePinFromItSayWhatEarlierJobsWrote() throws Exception {
    String jobs =
        """
        "earlier_jobs":[{"producer_ids":[9,12],"gaps_before_ms":5,"topics":{"t":\
        {"identity":7,"entries":"eJxjEAAAABIAEQ==","expired":"eJxjYAEAAAYABQ==",\
        "last_ends":"eJxjEAMAABgAFw==","eras":"eJxjYAIAAAQAAw=="}}}]}\
        """;
    String facts = "{\"version\":1,\"base\":\"t\",\"main\":\"all\"," + jobs;
    List<EarlierJob> earlier = SinkFacts.read(facts).earlierJobs();

    assertThat(SinkFacts.read(facts).write()).isEqualTo(facts);
    assertThat(earlier.get(0).tipOf("t", 1, 7)).isEqualTo(new Tip(8, 11, 7, 2, 11, 1));
    assertThat(PinnedSink.read(sink.pinned()).after(earlier, null).write())
        .startsWith("{\"version\":4")
        .endsWith(jobs);
  }

  @Test
  void anExportSaysWhatItsJobWroteToEachOfManyPartitions() throws Exception {
    int partitions = KafkaSinkProvider.MOST_PARTITIONS;
    var wide = new SinkPlan.Topic(topic, partitions, 1 << 20, "lz4", null);
    List<EarlierJob> line =
        EarlierJob.line(
            PinnedSink.read(sink.pinned()),
            new SinkPlan(9, List.of(wide), List.of()),
            Collections.nCopies(partitions, tip(4, 4)));

    assertThat(line.get(0).tipOf(topic, 0, start.identity())).isEqualTo(tip(4, 4));
    assertThat(line.get(0).tipOf(topic, partitions - 1, start.identity()))
        .as("the last partition's tip")
        .isEqualTo(tip(4, 4));
  }

  /** A plan shares 890,000 bytes with up to 36 for each tip. */
  @Test
  void theWidestSinkFitsTheMetastoreThoughItsPartitionsDifferByAHundredMillionRows()
      throws Exception {
    int partitions = KafkaSinkProvider.MOST_PARTITIONS;
    SplittableRandom random = new SplittableRandom(1);
    Supplier<List<Long>> numbers =
        () -> random.longs(partitions, 1L << 30, (1L << 30) + 100_000_000).boxed().toList();
    var inherited = Inheritance.of(5, numbers.get(), numbers.get(), partitions);
    var plan =
        new SinkPlan(
            9,
            List.of(new SinkPlan.Topic(topic, partitions, 1 << 20, "lz4", inherited)),
            List.of());
    assertThat(plan.write().length()).isLessThan(889_000 - 36 * partitions);
  }

  @Test
  void anOpeningWatchesEachPartitionThatHasRecords() throws Exception {
    String wide = newTopic(70);
    for (int partition : List.of(3, 69)) {
      send(wide, partition, System.currentTimeMillis(), "row");
    }
    try (OpenSink restoredJob = OpenSink.begin(wide, "").succeed()) {
      Inheritance inherited =
          SinkPlan.read(restoredJob.opening().plan()).topics().get(0).inherited();
      assertThat(IntStream.range(0, 70).filter(each -> inherited.endOf(each) > 0))
          .containsExactly(3, 69);
    }
  }

  @Test
  void theMarkersAfterATipAreReadWithTheirIndexes() throws Exception {
    Tip first = sink.list(sink.start(sink.listLog()), 0);
    send(topic + "._batches", 0, System.currentTimeMillis(), "stranger");
    Tip last = sink.list(sink.list(sink.find(sink.listLog(), first), 1), 2);

    Logs.Listed found = OpenSink.patiently(() -> sink.logs().listedAfter(first).get());
    assertThat(found.first()).isOne();
    assertThat(found.rest()).isNull();
    assertThat(found.entries())
        .map(entry -> Marker.decode(entry.value()).batch())
        .containsExactly(1L, 2L);
    assertThat(OpenSink.patiently(() -> sink.logs().listedAfter(last).get()).entries()).isEmpty();
  }

  @Test
  void aJobThatHasForgottenItsOpeningIsRefusedAtItsOwnMarkers() throws Exception {
    sink.list(sink.start(sink.listLog()), 0);
    var restored = new KafkaSinkProvider().open(sink.pinned(), OpenSink.JOB);
    var opening = OpenSink.patiently(restored::begin);
    try (Logs logs = restored.open(opening.plan())) {
      Tip known = opening.tips().get(sink.listLog());
      OpenSink.patiently(
          () -> logs.listedAfter(new Tip(0, Long.MAX_VALUE, known.identity())).get());

      assertThat(logs.listedAfter(known))
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("before a restore");
    }
  }

  @Test
  void aJobThatEf2796fdTookFromAnExportIsNotRefusedAtTheExportedJobsMarkers() throws Exception {
    sink.list(sink.start(sink.listLog()), 0);
    var restoredJob = new KafkaSinkProvider().open(sink.pinned(), OpenSink.JOB);
    var opening = OpenSink.patiently(() -> restoredJob.beginAt(1));
    Tip known = opening.tips().get(sink.listLog());

    assertThat(known.offset()).as("where its first look begins").isOne();
    try (Logs logs = restoredJob.open(opening.plan())) {
      assertThat(OpenSink.patiently(() -> logs.listedAfter(known).get()).entries()).isEmpty();
    }
  }

  private Tip tip(long entries, long lastEnd) {
    return new Tip(entries, entries, start.identity(), 0, lastEnd, 0);
  }

  private void strangers(int count) throws Exception {
    for (int i = 0; i < count; i++) {
      send(topic, 0, System.currentTimeMillis(), "stranger");
    }
  }

  private void deleteBefore(long offset) throws Exception {
    var before = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset));
    ADMIN.deleteRecords(before).all().get();
  }
}
