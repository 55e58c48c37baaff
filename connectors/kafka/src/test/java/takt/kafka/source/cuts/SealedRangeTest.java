package takt.kafka.source.cuts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.record;
import static takt.kafka.SharedBroker.send;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Cut;
import takt.kafka.BrokerRequests;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.fetch.LatestTimes;
import takt.kafka.source.fetch.Marks;
import takt.testsupport.KnownBug;

/** A range makes the batches of the job that has cut its topic. */
@Timeout(120)
class SealedRangeTest {
  private static final int RECORDS = 60;

  @ParameterizedTest
  @ValueSource(strings = {"cap_bytes=70", "cap_bytes=100000"})
  void whateverTheTimestampsAndWhereverItStartsOver(String cap) throws Exception {
    String topic = newTopic(4);
    Random random = new Random(1);
    try (ReaderRun live = new ReaderRun(topic, "cut_logs=2&" + cap);
        var producer = SharedBroker.producer(Map.of())) {
      for (int i = 0; i < RECORDS; i++) {
        long offMs = List.of(0, 0, -700, -150, 150, 600_000).get(random.nextInt(6));
        producer
            .send(record(topic, random.nextInt(3), System.currentTimeMillis() + offMs, "r" + i))
            .get();
        if (random.nextInt(4) == 0) {
          live.step();
        }
      }
      live.until(RECORDS);
      try (ReaderRun calm = new ReaderRun(topic, "end=latest&" + cap).untilEnd();
          ReaderRun struck = new ReaderRun(topic, "end=latest&" + cap).inLanes(3)) {
        assertThat(calm.records).isEqualTo(live.records);
        while (struck.records.size() < RECORDS / 2) {
          struck.step();
          struck.reopen();
        }
        try (ReaderRun restoredJob = struck.restoredJob("end=latest&" + cap, true).untilEnd()) {
          struck.records.addAll(restoredJob.records);
        }
        assertThat(struck.records).isEqualTo(live.records);
      }
    }
  }

  @Test
  void whatNoJobHadCutAtTheSubmitGoesWhereThatJobWillPutIt() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow().untilNow()) {
      live.pause();
      send(topic, 0, live.originMs, "late");
      Thread.sleep(3 * ReaderRun.INTERVAL_MS);
      send(topic, 0, System.currentTimeMillis(), "prompt");
      try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
        assertThat(range.records).isEqualTo(live.recoverUntil(2).records);
      }
    }
  }

  @Test
  void anEmptyPartitionJoinsWhenItJoinedTheLiveJob() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      send(topic, 0, System.currentTimeMillis(), "before");
      long lastWithout = Marks.dueBatch(live.until(1).positions().get(0));
      SharedBroker.ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      while (live.source.partitions() < 2) {
        Thread.sleep(10);
      }
      live.reopen();
      send(topic, 0, System.currentTimeMillis() + 150, "after");
      live.until(2).untilNow();
      try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
        assertThat(range.cuts.subList(1, range.cuts.size()))
            .filteredOn(cut -> Marks.dueBatch(cut.get(0)) <= lastWithout)
            .isNotEmpty()
            .noneMatch(cut -> range.source.hasJoined(cut.get(1)));
      }
    }
  }

  @Test
  void anEmptyPartitionThatHasNotJoinedDoesNotPutOffItsEnd() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      send(topic, 0, System.currentTimeMillis(), "last");
      live.until(1).untilNow().untilNow().untilNow().pause();
      SharedBroker.ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      while (live.source.partitions() < 2) {
        Thread.sleep(10);
      }
      try (ReaderRun range = new ReaderRun(topic, "end=latest").until(1)) {
        assertThat(range.nextBatch()).isEqualTo(Cut.ENDED);
      }
    }
  }

  @Test
  void aBacklogThatGoesOnBeyondItEndsOnlyWithItsLastBatch() throws Exception {
    String topic = newTopic(1);
    long startMs = System.currentTimeMillis() / 1000 * 1000 - 60_000;
    send(topic, 0, startMs, "inside");
    send(topic, 0, startMs + 20_000, "outside");
    String end = "end=" + Instant.ofEpochMilli(startMs + 10_000);
    try (ReaderRun live = new ReaderRun(topic, "").until(2);
        ReaderRun range = new ReaderRun(topic, end).until(1)) {
      assertThat(range.originMs + (range.nextBatch() + 1) * ReaderRun.INTERVAL_MS)
          .isEqualTo(startMs + 10_000);
      assertThat(range.untilEnd().records).containsExactly(live.records.get(0));
    }
  }

  @Test
  void aRangeOfAnEmptyTopicMakesNoCutsAndCanBeReconnected() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
      String address = SharedBroker.address(topic, "end=latest");
      assertThat(new KafkaSourceProvider().repin(range.pinned, address, range.job))
          .isEqualTo(range.pinned);
    }
    assertThat(TOPICS.describe(CutTopicSetup.name(TOPICS.describe(topic).orElseThrow()))).isEmpty();
  }

  @Test
  void aJobFollowsARangeOverARecordThatIsStampedInTheFuture() throws Exception {
    String topic = newTopic(1);
    long nowMs = System.currentTimeMillis();
    send(topic, 0, nowMs - 60_000, "old");
    send(topic, 0, nowMs + 20_000, "in the future");
    try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd();
        ReaderRun live = new ReaderRun(topic, "").until(2)) {
      assertThat(range.records).as("the range's batches").isEqualTo(live.records);
    }
  }

  /** Each of that job's seals is later than any that the range has seen. */
  @Test
  void alsoOneThatRunsAndHoldsTheRecordBack() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      send(topic, 0, System.currentTimeMillis() + 28_000, "in the future");
      FutureTask<ReaderRun> running = new FutureTask<>(() -> live.until(1));
      new Thread(running).start();
      try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
        assertThat(range.records).isEqualTo(running.get().records);
      }
    }
  }

  @Test
  void alsoARangeFromAnExportUnlessItKeepsItsEnd() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "cut");
    try (ReaderRun live = new ReaderRun(topic, "").until(1);
        ReaderRun range = new ReaderRun(topic, "end=latest")) {
      live.pause();
      send(topic, 0, System.currentTimeMillis() + 28_000, "in the future");
      try (ReaderRun restoredJob = live.restoredJob("end=latest", true).untilEnd()) {
        assertThat(restoredJob.records).containsExactly(live.recoverUntil(2).records.get(1));
      }
      try (ReaderRun restoredJob = range.restoredJob("end=latest", true).untilEnd()) {
        assertThat(restoredJob.values()).containsExactly("cut");
      }
    }
  }

  /** The last record of each part is a late one, so the seal's time is not its timestamp. */
  @ParameterizedTest
  @ValueSource(longs = {10, LatestTimes.FEW_RECORDS + 10})
  void itsSealMakesNoRecordLateNorAnyHistoryThatIsLoadedAfterIt(long count) throws Exception {
    String topic = newTopic(3);
    long startMs = System.currentTimeMillis() / 1000 * 1000 - 3_600_000;
    List<String> expected = new ArrayList<>();
    for (int part = 0; part < 2; part++) {
      try (var producer = SharedBroker.producer(Map.of())) {
        for (long i = 0; i <= count; i++) {
          long atMs = part * 10_000L + Math.min(i, count - 1) * 1_000 / count;
          long stampMs = i == count ? startMs : startMs + atMs;
          var unused = producer.send(record(topic, 1, stampMs, "r" + i));
          expected.add(atMs / ReaderRun.INTERVAL_MS + " 1 r" + i);
        }
      }
      try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
        assertThat(range.records).isEqualTo(expected);
      }
    }
    try (ReaderRun live = new ReaderRun(topic, "").until(expected.size())) {
      assertThat(live.records).isEqualTo(expected);
    }
  }

  @Test
  void whereBrokersStampTheStampsStillDecideOnBothSidesOfItsEnd() throws Exception {
    String topic = SharedBroker.newName();
    new ReaderRun(topic, "partitions=1&cuts=none").close();
    for (int i = 0; i < 3; i++) {
      send(topic, 0, 1, "r" + i);
      new ReaderRun(topic, "end=latest").untilEnd().close();
    }
    try (ReaderRun live = new ReaderRun(topic, "").until(3)) {
      assertThat(live.records)
          .isEqualTo(
              SharedBroker.consume(topic).stream()
                  .map(
                      its ->
                          (its.timestamp() - live.originMs) / ReaderRun.INTERVAL_MS
                              + " 0 r"
                              + its.offset())
                  .toList());
    }
  }

  @Test
  void aLoginThatMayOnlyReadTakesARangeOfWhatIsCutOrGoesByTimestamps() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "cut");
    new ReaderRun(topic, "").until(1).untilNow().close();
    String cuts = CutTopicSetup.name(TOPICS.describe(topic).orElseThrow());
    var resource = new ResourcePattern(ResourceType.TOPIC, cuts, PatternType.LITERAL);
    var all = new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW);
    var write = new AccessControlEntry("User:*", "*", AclOperation.WRITE, AclPermissionType.DENY);
    var acls = List.of(new AclBinding(resource, all), new AclBinding(resource, write));
    SharedBroker.ADMIN.createAcls(acls).all().get();
    while (!TOPICS
        .lacking(cuts, Set.of(AclOperation.READ, AclOperation.WRITE))
        .equals(List.of(AclOperation.WRITE))) {
      Thread.sleep(10);
    }
    try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
      assertThat(range.values()).containsExactly("cut");
    }

    send(topic, 0, System.currentTimeMillis(), "uncut");

    assertThatThrownBy(() -> new ReaderRun(topic, "end=latest").close())
        .hasMessageContainingAll("Write", "cuts=none");
    try (ReaderRun range = new ReaderRun(topic, "end=latest&cuts=none").untilEnd()) {
      assertThat(range.values()).containsExactly("cut", "uncut");
    }
  }

  @Test
  void aRangeThatHasEndedNeedsNoLaterRecord() throws Exception {
    assertNeedsNoLaterRecord(UnaryOperator.identity());
  }

  private static void assertNeedsNoLaterRecord(UnaryOperator<String> stored) throws Exception {
    String topic = newTopic(1);
    long endMs = System.currentTimeMillis() - 10_000;
    send(topic, 0, endMs - 500, "inside");
    send(topic, 0, endMs + 500, "outside");
    try (ReaderRun range =
        new ReaderRun(SharedBroker.address(topic, "end=" + Instant.ofEpochMilli(endMs)), stored)
            .untilEnd()) {
      SharedBroker.ADMIN
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
      range.reopen();
      range.step();
      assertThat(range.values()).containsExactly("inside");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void norAMarkerAfterItsLastOneAndNeitherDoesItsExport(boolean byTime, boolean withCuts)
      throws Exception {
    String topic = newTopic(1);
    long endMs = System.currentTimeMillis() - 10_000;
    try (var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      for (long offMs : List.of(-500L, 500L)) {
        producer.beginTransaction();
        producer.send(record(topic, 0, endMs + offMs, "at " + offMs)).get();
        producer.commitTransaction();
      }
    }
    while (TOPICS.offsets(topic, 1, OffsetSpec.latest()).get(0).offset() < 4) {
      Thread.sleep(10);
    }
    if (withCuts) {
      new ReaderRun(topic, "").until(2).untilNow().close();
    }
    String end = "end=" + (byTime ? Instant.ofEpochMilli(endMs) : "latest");
    try (ReaderRun range = new ReaderRun(topic, end).untilEnd()) {
      var all = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(4));
      SharedBroker.ADMIN.deleteRecords(all).all().get();
      new KafkaSourceProvider()
          .requireInput(range.pinned, PinnedTopic.read(range.pinned).topicId(), range.positions());
      range.backAt(range.positions(), 50).reopen();
      assertThat(range.untilEnd().records).hasSize(byTime ? 1 : 2);
    }
  }

  @Test
  @KnownBug(id = "R4-T28", failsWith = "trimmed")
  void norDoesARangeOfAnEarlierRelease() throws Exception {
    assertNeedsNoLaterRecord(pin -> pin.replaceAll(",\"closing_\\w+\":\\[\\d+]", ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&cuts=none"})
  void aRecordThatIsStampedJustAfterTheSubmitBeganEndsItToo(String cuts) throws Exception {
    String topic = newTopic(1);
    long nowMs = System.currentTimeMillis();
    send(topic, 0, nowMs - 20_000, "inside");
    send(topic, 0, nowMs + 20_000, "outside");
    String options = "end=" + Instant.ofEpochMilli(nowMs - 10_000) + cuts;
    try (ReaderRun range = new ReaderRun(topic, options).untilEnd()) {
      assertThat(range.values()).containsExactly("inside");
    }
  }

  @Test
  void aJobFollowsARangeOverATimestampThatIsALittleAhead() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis() - 60_000, "old");
    send(topic, 0, System.currentTimeMillis() + 2_000, "from a fast clock");
    try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd();
        ReaderRun later = new ReaderRun(topic, "").until(2)) {
      assertThat(range.records).isEqualTo(later.records);
    }
  }

  @Test
  void aRangeAgreesWithASealThatAFrozenWorkerSendsAfterItsSubmit() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow().untilNow()) {
      live.pause();
      CutTopic.Pin cuts = requireNonNull(PinnedTopic.read(live.pinned).cuts());
      var seal = new Seal(0, System.currentTimeMillis() + 500);
      send(topic, 0, live.originMs, "late");
      try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd();
          var wire = new BrokerRequests(cuts.connection(), cuts.topic())) {
        var entry = new CutEntry(cuts.origin(), 1, 1, Map.of(0, seal), 0, 50);
        PlainWrites.append(wire, cuts.connection(), 0, entry.toRecord(seal.timeMs()));
        assertThat(range.records).as("the range's batches").isEqualTo(live.recoverUntil(1).records);
      }
    }
  }

  @Test
  void aRangeThatMayNotSeeTheCutsIsRefused() throws Exception {
    String topic = newTopic(1);
    new ReaderRun(topic, "").untilNow().close();
    String cuts = CutTopicSetup.name(TOPICS.describe(topic).orElseThrow());
    var denial =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, cuts, PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
    SharedBroker.ADMIN.createAcls(List.of(denial)).all().get();
    while (TOPICS.exists(cuts)) {
      Thread.sleep(10);
    }
    assertThatThrownBy(() -> new ReaderRun(topic, "end=latest").close())
        .hasMessageContaining("Allow it Read");
  }

  /** A marker has the time of its commit, so the brokers' look-up names too early an offset. */
  @ParameterizedTest
  @ValueSource(strings = {"", "&cuts=none"})
  void itPassesOverTransactionsFromBeforeItsStart(String cuts) throws Exception {
    String topic = newTopic(2);
    long startMs = System.currentTimeMillis() - 60_000;
    try (var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      for (long offMs : List.of(-2_000L, -1_000L, 1_000L, -500L, 2_000L)) {
        producer.beginTransaction();
        producer.send(record(topic, 0, startMs + offMs, "at " + offMs)).get();
        producer.commitTransaction();
        // This is taken only once that commit's marker has been written.
        producer.beginTransaction();
        producer.send(record(topic, 1, startMs - 1_000, "old")).get();
        producer.commitTransaction();
      }
    }
    String options = "start=" + Instant.ofEpochMilli(startMs) + cuts;
    try (ReaderRun live = new ReaderRun(topic, options).until(3);
        ReaderRun range = new ReaderRun(topic, options + "&end=latest")) {
      while (range.nextBatch() != Cut.ENDED) {
        range.step();
        range.reopen();
      }
      assertThat(range.values()).containsExactly("at 1000", "at -500", "at 2000");
      assertThat(range.records).isEqualTo(live.records);
      List<String> again = new ArrayList<>();
      for (int partition = 0; partition < 2; partition++) {
        range
            .reopen()
            .reread(
                range.source.start(partition),
                range.positions().get(partition),
                (offset, bytes, start, length) ->
                    again.add(new String(bytes, start, length, UTF_8)));
      }
      assertThat(again).isEqualTo(range.values());
    }
  }

  @Test
  void itEndsAtItsTimeThoughTheCutsGoOn() throws Exception {
    String topic = newTopic(2);
    try (ReaderRun live = new ReaderRun(topic, "")) {
      send(topic, 0, System.currentTimeMillis(), "inside");
      live.until(1).untilNow();
      long endMs = System.currentTimeMillis();
      send(topic, 0, endMs, "outside");
      live.until(2).untilNow();
      try (ReaderRun range = new ReaderRun(topic, "end=" + Instant.ofEpochMilli(endMs)).until(1)) {
        assertThat(range.records).containsExactly(live.records.get(0));
        assertThat(range.nextBatch()).isEqualTo(Cut.ENDED);
      }
    }
  }
}
