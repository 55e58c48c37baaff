package takt.kafka.source.cuts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.kafka.SharedBroker;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.retention.Groups;

/** Jobs on one topic make the same batches, or one of them is refused. */
@Timeout(120)
class AgreementTest {
  private static final String ACCEPT = "accept=" + LostCuts.RISK;

  @Test
  void aBackfillIsRefusedThoughTheJobAndItsCutsAreBothDeleted() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = withALateRecord(topic, "")) {
      run.delete();
    }
    deleteCuts(topic);
    assertRefused(topic);
  }

  @Test
  void aBackfillIsRefusedAfterAJobWithoutStoredCutsIsDeleted() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = withALateRecord(topic, "cuts=none")) {
      run.delete();
    }
    assertRefused(topic);
  }

  @Test
  void aBackfillIsRefusedAfterAllCutsHaveExpired() throws Exception {
    String topic = newTopic(1);
    withALateRecord(topic, "").close();
    long end = TOPICS.offsets(cutsOf(topic), 1, OffsetSpec.latest()).get(0).offset();
    var log = new TopicPartition(cutsOf(topic), 0);
    ADMIN.deleteRecords(Map.of(log, RecordsToDelete.beforeOffset(end))).all().get();
    assertRefused(topic);
  }

  @Test
  void aDeletedJobsTraceHoldsNoInputAndRefusesNoBackfillThatHasItsCuts() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = withALateRecord(topic, "")) {
      live.delete();
      send(topic, 0, System.currentTimeMillis(), "later");
      try (ReaderRun backfill = new ReaderRun(topic, "keep_hours=0").until(3).report()) {
        assertThat(backfill.records).containsSequence(live.records);
        backfill.source.released(backfill.positions());
        assertThat(TOPICS.offsets(topic, 1, OffsetSpec.earliest()).get(0).offset()).isEqualTo(3);
      }
    }
  }

  @Test
  void allJobsStopByNameOnceTheCutsAreDeletedAndGoOnWhenThatIsAccepted() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun behind = new ReaderRun(topic, "").untilNow();
        ReaderRun ahead = overtake(behind, topic)) {
      deleteCuts(topic);
      assertStops(behind);
      assertStops(ahead);
      assertThat(TOPICS.exists(cutsOf(topic))).isFalse();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ahead.reconnect(""))
          .withMessageContaining(ACCEPT);

      ahead.reconnect(ACCEPT).reopen();
      assertStops(behind);
      behind.reconnect(ACCEPT).recoverUntil(2).untilNow();
      ahead.untilNow();
      send(topic, 0, ahead.originMs, "later");

      assertThat(behind.until(3).values()).containsExactly("first", "late", "later");
      assertThat(ahead.until(3).records.get(2)).isEqualTo(behind.records.get(2));
      assertRefused(topic);
    }
  }

  @Test
  void anAcceptedLossDoesNotCoverTheNext() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = withALateRecord(topic, ACCEPT)) {
      for (int loss = 0; loss < 2; loss++) {
        run.pause();
        deleteCuts(topic);
        assertStops(run);
        run.reconnect(ACCEPT).reopen();
        run.untilNow();
      }
    }
  }

  /** Its coordinator may be away. */
  @Test
  void aWorkerUsesNoTopicOfCutsThatASubmitHasMadeAnew() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = withALateRecord(topic, "")) {
      run.moveToAnotherWorker();
      deleteCuts(topic);
      new ReaderRun(topic, "start=latest").untilNow().close();

      run.reopenWith(1);
      assertThatThrownBy(run::untilNow)
          .isInstanceOf(InputLostException.class)
          .hasMessageContaining("made anew");
    }
  }

  private static void assertStops(ReaderRun run) {
    assertThatThrownBy(run::reopen)
        .isInstanceOf(InputLostException.class)
        .hasMessageContainingAll("cuts are lost", "takt reconnect", ACCEPT);
  }

  @Test
  void twoJobsWithTheSameStartTimeReadTheSameRecords() throws Exception {
    String topic = newTopic(1);
    long startMs = System.currentTimeMillis();
    send(topic, 0, startMs - 5_000, "old");
    String start = "start=" + Instant.ofEpochMilli(startMs);
    try (ReaderRun live = new ReaderRun(topic, start).untilNow()) {
      send(topic, 0, startMs - 1_000, "from a slow producer");
      live.untilNow().untilNow().reopen();
      send(topic, 0, startMs - 900, "from the same");
      send(topic, 0, System.currentTimeMillis(), "first");
      live.until(1).reopen();
      send(topic, 0, startMs - 800, "late");
      live.until(2);
      try (ReaderRun backfill = new ReaderRun(topic, start).until(2)) {
        assertThat(backfill.records).isEqualTo(live.records);
        assertThat(live.values()).containsExactly("first", "late");
      }
    }
  }

  @Test
  void aPartitionJoinsABackfillInTheBatchInWhichItJoinedTheLiveJob() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").unaware().untilNow().untilNow().untilNow()) {
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      send(topic, 0, System.currentTimeMillis(), "a");
      long lastWithout = Marks.dueBatch(live.until(1).positions().get(0));
      while (live.source.partitions() < 2) {
        Thread.sleep(10);
      }
      live.reopen();
      send(topic, 0, System.currentTimeMillis() + 150, "b");
      live.until(2).untilNow();
      try (ReaderRun backfill = new ReaderRun(topic, "").until(2).untilNow()) {
        assertThat(backfill.source.hasJoined(backfill.positions().get(1))).isTrue();
        for (List<Position> cut : backfill.cuts.subList(1, backfill.cuts.size())) {
          if (Marks.dueBatch(cut.get(0)) <= lastWithout) {
            assertThat(backfill.source.hasJoined(cut.get(1))).isFalse();
          }
          live.cuts.stream()
              .filter(its -> its.size() == 2 && !Marks.isUncut(its.get(1)))
              .filter(its -> its.get(0).equals(cut.get(0)))
              .forEach(its -> assertThat(its).isEqualTo(cut));
        }
      }
    }
  }

  @Test
  void aJobWithAFastClockFollowsTheBrokersAndHoldsNoOtherJobUp() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow();
        ReaderRun fast = new ReaderRun(topic, "").ahead(Duration.ofMinutes(10))) {
      assertThatIOException()
          .isThrownBy(() -> fast.untilNow().untilNow().untilNow().untilNow().untilNow())
          .withMessageContaining("ahead of the brokers'");
      fast.reopen();
      fast.untilNow();
      send(topic, 0, System.currentTimeMillis(), "a");
      long sentMs = System.currentTimeMillis();
      assertThat(fast.until(1).records).isEqualTo(live.until(1).records);
      long batch = Long.parseLong(live.records.get(0).split(" ", 2)[0]);
      assertThat(live.originMs + batch * ReaderRun.INTERVAL_MS - sentMs).isLessThan(10_000);
    }
  }

  @Test
  void aJobRunsIfTheBrokersClocksAreTwoHoursBehind() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "")) {
      run.pause();
      var usual = new ConfigEntry("message.timestamp.after.max.ms", "3600000");
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, cutsOf(topic));
      var set = new AlterConfigOp(usual, AlterConfigOp.OpType.SET);
      ADMIN.incrementalAlterConfigs(Map.of(resource, List.of(set))).all().get();
      while (!usual.value().equals(TOPICS.settings(cutsOf(topic)).get(usual.name()))) {
        Thread.sleep(10);
      }
      run.ahead(Duration.ofHours(2)).step();
      assertThat(run.nextBatch() * ReaderRun.INTERVAL_MS).isGreaterThan(7_000_000);
    }
  }

  @Test
  void aJobThatRanAloneWithAFastClockHoldsNoLaterJobUp() throws Exception {
    String topic = SharedBroker.newName();
    try (ReaderRun fast = new ReaderRun(topic, "partitions=1").ahead(Duration.ofMinutes(10))) {
      assertThatIOException()
          .isThrownBy(() -> fast.untilNow().untilNow().untilNow().untilNow().untilNow())
          .withMessageContaining("ahead of the brokers'");
      fast.reopen();
      fast.untilNow().untilNow();
    }
    send(topic, 0, System.currentTimeMillis(), "a");
    try (ReaderRun later = new ReaderRun(topic, "")) {
      later.step();
      long dueAtMs = later.originMs + later.nextBatch() * ReaderRun.INTERVAL_MS;
      assertThat(dueAtMs - System.currentTimeMillis())
          .as("ms until a later job scores a record")
          .isLessThan(10_000);
      assertThat(later.until(1).values()).containsExactly("a");
    }
  }

  /** It looks like a right job on slow brokers, and its cuts are final. */
  @Test
  void withProducersTimestampsTheLaterJobFollowsItsCuts() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun fast = new ReaderRun(topic, "").ahead(Duration.ofMinutes(10))) {
      while (fast.nextBatch() < 5_000) {
        fast.step();
      }
      fast.pause();
      send(topic, 0, System.currentTimeMillis(), "a");
      try (ReaderRun later = new ReaderRun(topic, "")) {
        later.step();
        assertThat(later.records).isEmpty();
        assertThat(later.nextBatch()).isGreaterThanOrEqualTo(fast.nextBatch());
      }
    }
  }

  @Test
  void aReaderThatIsAwayChangesNoBatch() throws Exception {
    String topic = SharedBroker.newName();
    try (ReaderRun struck = new ReaderRun(topic, "partitions=1&cuts=none").untilNow()) {
      struck.pause();
      try (ReaderRun calm = withALateRecord(topic, "cuts=none")) {
        struck.reopen();
        assertThat(gapBatches(struck.until(2)))
            .as("the batches of a job that was away")
            .isEqualTo(gapBatches(calm));
      }
    }
  }

  @Test
  void norDoesItBelieveATimeThatWasInTheFutureWhenItCame() throws Exception {
    String topic = SharedBroker.newName();
    try (ReaderRun struck = new ReaderRun(topic, "partitions=1&cuts=none").untilNow()) {
      struck.pause();
      long nowMs = System.currentTimeMillis();
      send(topic, 0, nowMs, "right");
      send(topic, 0, nowMs + 1_000, "ahead");
      long storedByMs = System.currentTimeMillis();
      Thread.sleep(1_000);
      struck.reopen();
      assertThat(struck.until(2).records)
          .isEqualTo(
              SharedBroker.consume(topic).stream()
                  .map(
                      stored ->
                          (stored.timestamp() - struck.originMs) / ReaderRun.INTERVAL_MS
                              + (stored.offset() == 0 ? " 0 right" : " 0 ahead"))
                  .toList());
      assertThat(SharedBroker.consume(topic).get(1).timestamp()).isBetween(nowMs, storedByMs);
    }
  }

  /** Kafka does not keep the time at which they came, so the first job to cut them decides. */
  @Test
  void withProducersTimestampsEveryJobCutsSuchRecordsAsTheOneThatWasAway() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun struck = new ReaderRun(topic, "").untilNow();
        ReaderRun partner = new ReaderRun(topic, "").untilNow()) {
      struck.pause();
      partner.pause();
      long nowMs = System.currentTimeMillis();
      send(topic, 0, nowMs - 5_000, "late");
      send(topic, 0, nowMs + 1_000, "ahead");
      send(topic, 0, nowMs, "right");
      Thread.sleep(1_000);
      struck.recoverUntil(3);
      try (ReaderRun backfill = new ReaderRun(topic, "").until(3)) {
        assertThat(struck.values()).containsExactly("late", "ahead", "right");
        assertThat(struck.records)
            .isEqualTo(backfill.records)
            .isEqualTo(partner.recoverUntil(3).records);
      }
    }
  }

  @Test
  void aRangePutsALateRecordWhereTheLiveJobDid() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = withALateRecord(topic, "");
        ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
      assertThat(gapBatches(range)).as("the batches of a range").isEqualTo(gapBatches(live));
    }
  }

  @Test
  void aRangeOverLostCutsIsRefusedUnlessItAsksForItsTimestamps() throws Exception {
    String topic = newTopic(1);
    withALateRecord(topic, "cuts=none").close();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, "end=latest").close())
        .withMessageContainingAll("offsets 0 to 1", ACCEPT);
    for (String option : List.of(ACCEPT, "cuts=none")) {
      try (ReaderRun range = new ReaderRun(topic, "end=latest&" + option).untilEnd()) {
        assertThat(gapBatches(range)).isZero();
      }
    }
  }

  @Test
  void aRangeWhoseCutsAreDeletedFailsByName() throws Exception {
    String topic = newTopic(1);
    withALateRecord(topic, "").close();
    try (ReaderRun range = new ReaderRun(topic, "end=latest")) {
      deleteCuts(topic);
      assertThatThrownBy(range::untilEnd)
          .isInstanceOf(InputLostException.class)
          .hasMessageContaining("cuts=none");
    }
  }

  /** A refusal leaves a trace of its own, so each case has its topic. */
  @Test
  void aBackfillOverLostCutsIsRefusedUntilTheLastTraceIsDeleted() throws Exception {
    String traced = newTopic(1);
    String untraced = newTopic(1);
    try (ReaderRun one = withALateRecord(traced, "cuts=none");
        ReaderRun other = withALateRecord(untraced, "cuts=none")) {
      one.delete();
      other.delete();
      Groups.delete(TOPICS, "takt-reached-" + PinnedTopic.read(other.pinned).topicId());
    }

    assertRefused(traced);
    try (ReaderRun backfill = new ReaderRun(untraced, "").until(2)) {
      assertThat(backfill.records).hasSize(2);
      assertThat(gapBatches(backfill)).as("by their timestamps").isZero();
    }
  }

  /** How many batches lie between a job's first two records. */
  private static long gapBatches(ReaderRun run) {
    return Long.parseLong(run.records.get(1).split(" ", 2)[0])
        - Long.parseLong(run.records.get(0).split(" ", 2)[0]);
  }

  /** A job that has read further than a paused one, and has told no consumer group of it. */
  private static ReaderRun overtake(ReaderRun behind, String topic) throws Exception {
    behind.report().pause();
    ReaderRun ahead = unreported(topic, "");
    ahead.pause();
    return ahead;
  }

  private static ReaderRun withALateRecord(String topic, String options) throws Exception {
    return unreported(topic, options).report();
  }

  private static ReaderRun unreported(String topic, String options) throws Exception {
    long stampedMs = System.currentTimeMillis();
    send(topic, 0, stampedMs, "first");
    ReaderRun run = new ReaderRun(topic, options).until(1).untilNow().untilNow();
    send(topic, 0, stampedMs, "late");
    return run.until(2);
  }

  private static void assertRefused(String topic) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, "").close())
        .withMessageContainingAll("offsets 0 to 1", ACCEPT);
  }

  private static void deleteCuts(String topic) throws Exception {
    SharedBroker.deleteTopic(cutsOf(topic));
  }

  private static String cutsOf(String topic) throws IOException {
    return CutTopicSetup.name(TOPICS.describe(topic).orElseThrow());
  }
}
