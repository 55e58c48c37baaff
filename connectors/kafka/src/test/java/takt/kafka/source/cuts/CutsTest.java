package takt.kafka.source.cuts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.record;
import static takt.kafka.SharedBroker.send;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ReplicaInfo;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Cut;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.SourceReader;
import takt.kafka.SharedBroker;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.retention.Groups;

@Timeout(120)
class CutsTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Three weeks ago, at the start of a batch. */
  private final long past = (System.currentTimeMillis() - 21 * DAY_MS) / 100 * 100;

  @Test
  void cutsFollowTheRunningMaximumAndWeeksOfSilenceAreSkipped() throws Exception {
    String topic = newTopic(3);
    send(topic, 0, past + 10, "a");
    send(topic, 0, past + 250, "b");
    send(topic, 0, past + 20, "ran backward");
    send(topic, 0, past + 250 + 1000 * DAY_MS, "in the future");
    send(topic, 0, past + 300, null);
    send(topic, 0, past + 14 * DAY_MS, "c");
    send(topic, 1, 0, "from 1970");
    send(topic, 1, past + 199, "d");
    try (ReaderRun run = new ReaderRun(topic, "").untilNow()) {
      assertThat(run.originMs).isEqualTo(past);
      assertThat(run.records)
          .containsExactly(
              "0 0 a",
              "0 1 from 1970",
              "1 1 d",
              "2 0 b",
              "2 0 ran backward",
              "2 0 in the future",
              "3 0 ",
              14 * DAY_MS / 100 + " 0 c");
      assertThat(run.late).isZero();
      assertThat(run.cuts).hasSizeLessThan(20);
    }
  }

  @Test
  void aRunWithRecoveriesACalmRunAndAReplayAgreeAcrossGapsAndCaps() throws Exception {
    String topic = newTopic(2);
    List<String> committed = new ArrayList<>();
    Random random = new Random(1);
    try (var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      for (int round = 0; round < 24; round++) {
        boolean commits = random.nextInt(3) > 0;
        producer.beginTransaction();
        for (int i = random.nextInt(60); i >= 0; i--) {
          String value = round + "." + i;
          long timeMs = past + round * 70L + random.nextInt(100);
          var unused = producer.send(record(topic, random.nextInt(2), timeMs, value));
          if (commits) {
            committed.add(value);
          }
        }
        producer.flush();
        if (commits) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    try (ReaderRun calm = new ReaderRun(topic, "cap_bytes=600").until(committed.size());
        ReaderRun shaken = new ReaderRun(topic, "cap_bytes=600")) {
      while (shaken.records.size() < committed.size()) {
        shaken.step();
        shaken.reopen();
      }
      assertThat(calm.values()).containsExactlyInAnyOrderElementsOf(committed);
      assertThat(shaken.records).isEqualTo(calm.records);
      assertThat(calm.late + shaken.late).isZero();
      assertThat(calm.cuts).anyMatch(cut -> cut.get(0).mark() % 2 == 1, "ended by the cap");
      assertThat(replay(shaken)).isEqualTo(calm.values());
    }
  }

  @Test
  void aBackfillAgreesWithTheLiveJobOnLateAndFutureRecordsAndNewPartitions() throws Exception {
    String topic = newTopic(2);
    try (ReaderRun live = new ReaderRun(topic, "").unaware().untilNow()) {
      send(topic, 0, System.currentTimeMillis(), "first");
      live.until(1).untilNow();
      send(topic, 1, past, "stray");
      long soonMs = System.currentTimeMillis() + 1_000;
      send(topic, 0, soonMs, "early");
      live.until(3);
      assertThat(live.late).isPositive();
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
      send(topic, 2, System.currentTimeMillis(), "in a new partition");
      live.untilNow().untilNow().reopen();
      live.until(4);
      Thread.sleep(Math.max(0, soonMs - System.currentTimeMillis()));
      try (ReaderRun backfill = new ReaderRun(topic, "").until(4);
          ReaderRun byTimestamps = new ReaderRun(topic, "cuts=none").until(4)) {
        assertThat(backfill.records).isEqualTo(live.records);
        assertThat(backfill.source.backlogEndMs()).isEqualTo(live.source.backlogEndMs());
        assertThat(byTimestamps.records).startsWith("0 1 stray");
      }
    }
  }

  @Test
  void rivalsThatRunAheadOfTheirSealsAgreeWithABackfill() throws Exception {
    String topic = newTopic(3);
    try (ReaderRun one = new ReaderRun(topic, "").inLanes(2).untilNow();
        ReaderRun other = new ReaderRun(topic, "").untilNow();
        var producer = SharedBroker.producer(Map.of())) {
      FutureTask<ReaderRun> first = new FutureTask<>(() -> one.until(600));
      FutureTask<ReaderRun> second = new FutureTask<>(() -> other.until(600));
      List.of(first, second).forEach(task -> new Thread(task).start());
      for (int i = 0; i < 600; i++) {
        var unused =
            producer.send(record(topic, i % 3, System.currentTimeMillis() - i % 7, "r" + i));
        Thread.sleep(2);
      }
      try (ReaderRun backfill = new ReaderRun(topic, "").until(600)) {
        assertThat(first.get().records).isEqualTo(second.get().records).isEqualTo(backfill.records);
      }
    }
  }

  @Test
  void aJobThatNoticesANewPartitionLaterWaitsAndThenAgrees() throws Exception {
    String topic = newTopic(2);
    try (ReaderRun early = new ReaderRun(topic, "cut_logs=2").untilNow();
        ReaderRun late = new ReaderRun(topic, "").unaware().untilNow()) {
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
      send(topic, 2, System.currentTimeMillis(), "first");
      late.untilNow().untilNow();
      early.reopen();
      early.until(1).untilNow();
      assertThat(late.untilStuck()).contains("new partitions");
      late.reopen();
      try (ReaderRun backfill = new ReaderRun(topic, "").until(1)) {
        assertThat(late.until(1).records).isEqualTo(early.records).isEqualTo(backfill.records);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "cuts=none"})
  void aJobRunsNoBacklogWithoutAPartitionThatWasAddedMeanwhile(String options) throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, options).untilNow()) {
      run.pause();
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      send(topic, 1, System.currentTimeMillis(), "a");
      Thread.sleep(2_000);
      send(topic, 0, System.currentTimeMillis(), "b");
      SourceReader reader = run.reopenWith(1);
      while (!(reader.waitingFor().contains("new partitions") && reader.isPatient())
          && run.records.isEmpty()) {
        if (reader.ready(run.nextBatch())) {
          run.step();
        }
        Thread.sleep(5);
      }
      run.reopen();
      assertThat(run.until(2).values()).containsExactly("a", "b");
      assertThat(run.late).isZero();
    }
  }

  /** As a worker's that is left out, and tries whether it can read again. */
  @Test
  void aReaderThatCommitsNothingSealsNoPartitionThatWasAddedSinceTheSubmit() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "").untilNow()) {
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      while (run.source.partitions() < 2) {
        Thread.sleep(10);
      }
      run.reopen();
      run.untilNow().pause();
      // Whatever the run has sealed lies before this time.
      Thread.sleep(1_500);
      send(topic, 1, System.currentTimeMillis(), "a");
      Thread.sleep(500);
      long batch = (System.currentTimeMillis() - run.originMs) / ReaderRun.INTERVAL_MS;
      var context = new ReaderContext(run.originMs, System::currentTimeMillis, () -> {});
      Position at = run.positions().get(0);
      try (SourceReader trial = run.source.open(List.of(at), context)) {
        for (long next = run.nextBatch(); next <= batch; ) {
          while (!trial.ready(next)) {
            Thread.sleep(5);
          }
          Cut cut = trial.read(next, at, (offset, bytes, start, length) -> {});
          at = cut.end();
          next = cut.nextBatch();
        }
      }
      run.reopen();
      assertThat(run.until(1).late).isZero();
    }
  }

  @Test
  void theLanesOfAProcessStoreABatchOfManyIdlePartitionsInOneSmallEntry() throws Exception {
    String topic = newTopic(24);
    try (ReaderRun run = new ReaderRun(topic, "cut_logs=1").inLanes(4).untilNow()) {
      var cuts = new TopicPartition(CutTopicSetup.name(TOPICS.describe(topic).orElseThrow()), 0);
      run.untilNow();
      long entries = endOffset(cuts);
      long bytes = sizeBytes(cuts);
      for (int i = 0; i < 5; i++) {
        run.step();
      }
      long opened = (System.currentTimeMillis() - run.originMs) / ReaderRun.INTERVAL_MS;
      assertThat(endOffset(cuts)).isLessThan(2 * opened + 10);
      assertThat(sizeBytes(cuts) - bytes).isLessThan(200 * (endOffset(cuts) - entries + 1));
    }
  }

  @Test
  void aJobOfVersion1GetsStoredCutsOnTaktsBrokers() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = ReaderRun.ofVersion1(topic).untilNow()) {
      assertThat(live.source.cutsRepeatably()).isTrue();
      send(topic, 0, live.originMs, "late");
      live.until(1);
      try (ReaderRun backfill = new ReaderRun(topic, "").until(1)) {
        assertThat(backfill.records).isEqualTo(live.records).doesNotContain("0 0 late");
      }
    }
  }

  @Test
  void aJobGoesOnOnceTheLossOfItsCutsIsAcceptedAndTheyCanBeKeptOnOtherBrokers() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "cuts=" + SharedBroker.BOOTSTRAP).untilNow()) {
      String cuts = CutTopicSetup.name(TOPICS.describe(topic).orElseThrow());
      SharedBroker.deleteTopic(cuts);
      assertThatIOException().isThrownBy(run.source::partitions).withMessageContaining("deleted");
      run.reconnect("accept=lost_cuts");
      send(topic, 0, past, "late");
      run.reopen();
      assertThat(run.until(1).values()).containsExactly("late");
      try (ReaderRun backfill = new ReaderRun(topic, "").until(1)) {
        assertThat(backfill.records).isEqualTo(run.records);
      }
    }
  }

  @Test
  void noJobCrossesCutsThatWereDeletedUnlessItAcceptsThat() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow();
        ReaderRun behind = new ReaderRun(topic, "")) {
      behind.pause();
      send(topic, 0, past, "late");
      live.until(1).report().pause();
      SharedBroker.deleteTopic(CutTopicSetup.name(TOPICS.describe(topic).orElseThrow()));

      assertThatIllegalArgumentException()
          .isThrownBy(() -> new ReaderRun(topic, ""))
          .withMessageContainingAll(
              "offsets 0 to 0 of the input's partition 0", "accept=lost_cuts");
      assertThatThrownBy(() -> behind.recoverUntil(1))
          .isInstanceOf(InputLostException.class)
          .hasMessageContaining("cuts are lost");
      send(topic, 0, past, "later");
      live.reconnect("accept=lost_cuts").recoverUntil(2).report();
      Groups.delete(TOPICS, "takt-" + live.job.jobName());
      assertThatIllegalArgumentException().isThrownBy(() -> new ReaderRun(topic, ""));
      try (ReaderRun accepting = new ReaderRun(topic, "accept=lost_cuts").until(2);
          ReaderRun latest = new ReaderRun(topic, "start=latest").untilNow()) {
        assertThat(accepting.values()).containsExactly("late", "later");
        assertThat(latest.records).isEmpty();
      }
    }
  }

  @Test
  void noJobCrossesCutsThatAnotherKeptToItselfButItsRestoredJobGoesOn() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun early = new ReaderRun(topic, "");
        ReaderRun own = new ReaderRun(topic, "cuts=none")) {
      early.pause();
      send(topic, 0, System.currentTimeMillis(), "a");
      own.until(1).report();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new ReaderRun(topic, ""))
          .withMessageContaining("group 'takt-%s' keeps them to itself", own.job.jobName());
      early.source.checkStart(own.positions());
    }
  }

  @Test
  void noJobCrossesCutsThatHaveExpired() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      send(topic, 0, past, "late");
      live.until(1).untilNow();
      var log = new TopicPartition(CutTopicSetup.name(TOPICS.describe(topic).orElseThrow()), 0);
      ADMIN.deleteRecords(Map.of(log, RecordsToDelete.beforeOffset(endOffset(log)))).all().get();
      send(topic, 0, past, "later");
      live.until(2);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new ReaderRun(topic, ""))
          .withMessageContaining("expired");
    }
  }

  @Test
  void jobsThatTheCapHoldsBackAgreeOnANewPartition() throws Exception {
    String topic = newTopic(1);
    for (int i = 0; i < 6; i++) {
      send(topic, 0, past, "old" + i);
    }
    try (ReaderRun ahead = new ReaderRun(topic, "cap_bytes=1").until(4);
        ReaderRun behind = new ReaderRun(topic, "cap_bytes=1").until(1)) {
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      send(topic, 1, past, "new");
      behind.reopen();
      behind.until(7);
      ahead.reopen();
      assertThat(ahead.until(7).records).isEqualTo(behind.records);
    }
  }

  @Test
  void theOriginOfAnEarlierReleaseStandsUnlessHistoryWasLoadedSince() throws Exception {
    String topic = newTopic(1);
    String group = OriginChoice.GROUP_PREFIX + TOPICS.describe(topic).orElseThrow().topicId();
    Groups.commit(TOPICS, group, Map.of(new TopicPartition(topic, 0), Groups.noted(0, past)));
    try (ReaderRun neverCuts = new ReaderRun(topic, "")) {
      assertThat(neverCuts.originMs).isEqualTo(past);
    }
    send(topic, 0, past - 500, "history");
    try (ReaderRun run = new ReaderRun(topic, "")) {
      assertThat(run.originMs).isEqualTo(past - 500);
    }
  }

  @Test
  void anOpenTransactionHoldsUpNoBatchAndItsRecordsComeLate() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "");
        var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(record(topic, 0, System.currentTimeMillis(), "slow")).get();
      assertThat(run.untilNow().records).isEmpty();
      producer.commitTransaction();
      assertThat(run.until(1).values()).containsExactly("slow");
      assertThat(run.late).isEqualTo(1);
    }
  }

  @Test
  void aBacklogFarLargerThanTheBufferIsReadWhole() throws Exception {
    String topic = newTopic(2);
    String padding = "x".repeat(10_000);
    try (var producer =
        SharedBroker.producer(Map.of("compression.type", "lz4", "batch.size", 100_000))) {
      for (int i = 0; i < 5_000; i++) {
        var unused = producer.send(record(topic, i % 10 == 0 ? 1 : 0, past + i, i + padding));
      }
    }
    try (ReaderRun run = new ReaderRun(topic, "")) {
      Thread.sleep(300);
      assertThat(run.until(5_000).records.stream().map(r -> r.replace(padding, "")))
          .doesNotHaveDuplicates()
          .contains("0 1 0", "49 0 4999");
    }
  }

  private static long endOffset(TopicPartition log) throws Exception {
    return TOPICS.offsets(log.topic(), 1, OffsetSpec.latest()).get(0).offset();
  }

  private static long sizeBytes(TopicPartition log) throws Exception {
    int broker = TOPICS.describe(log.topic()).orElseThrow().partitions().get(0).leader().id();
    var folders = ADMIN.describeLogDirs(List.of(broker)).allDescriptions().get().get(broker);
    return requireNonNull(folders).values().stream()
        .flatMap(folder -> Stream.ofNullable(folder.replicaInfos().get(log)))
        .mapToLong(ReplicaInfo::size)
        .sum();
  }

  private static List<String> replay(ReaderRun run) throws Exception {
    List<String> values = new ArrayList<>();
    SourceReader reader = run.reopen();
    for (int i = 1; i < run.cuts.size(); i++) {
      for (int partition = 0; partition < 2; partition++) {
        reader.reread(
            run.cuts.get(i - 1).get(partition),
            run.cuts.get(i).get(partition),
            (offset, bytes, start, length) -> values.add(new String(bytes, start, length, UTF_8)));
      }
    }
    return values;
  }
}
