package takt.kafka.source.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.Position;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.TopicIngest;

/** What a job may delete on the brokers, of a topic that has ten records. */
@Timeout(120)
class HoldsAndGroupsTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final long past = System.currentTimeMillis() - 60_000;
  private String topic = "";
  private TopicPartition partition = new TopicPartition("", 0);

  @BeforeEach
  void fill() throws Exception {
    topic = newTopic(1);
    partition = new TopicPartition(topic, 0);
    for (int i = 0; i < 10; i++) {
      send(topic, 0, past + 1_000L * i, String.valueOf(i));
    }
  }

  @Test
  void aFirstReleaseDeletesNothingBeforeTheJobsStart() throws Exception {
    for (String start : List.of("latest", Instant.ofEpochMilli(past + 7_000).toString())) {
      try (ReaderRun run = new ReaderRun(topic, "start=" + start).untilNow().report()) {
        run.source.released(run.positions());
        run.source.released(run.positions());
        assertThat(firstOffset()).isZero();
        run.delete();
      }
    }
  }

  @Test
  void theHoldOfAnEarlierReleaseAtItsJobsStartDeletesNothingEither() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "start=latest")) {
      Groups.commit(TOPICS, holdGroup(run), Map.of(partition, new OffsetAndMetadata(10)));
      run.source.released(run.positions());
      assertThat(firstOffset()).isZero();
    }
  }

  @Test
  void aRangeDeletesNothing() throws Exception {
    String range = "keep_hours=0&end=latest&start=" + Instant.ofEpochMilli(past + 7_000);
    try (ReaderRun run = new ReaderRun(topic, range).untilEnd()) {
      assertThat(run.values()).containsExactly("7", "8", "9");
      run.source.released(run.positions());
      assertThat(firstOffset()).isZero();
    }
  }

  @Test
  void nothingIsDeletedBeyondWhatTheJobHasReleased() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "start=latest&keep_hours=1")) {
      InputHold hold = hold(run);
      hold.release(at(8), past);
      hold.release(at(4), past + HOUR_MS);
      assertThat(firstOffset()).isEqualTo(4);
    }
  }

  @Test
  void aGroupThatReadsHoldsTheTopicBeforeItsFirstCommit() throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            TOPICS.connection().bootstrap(),
            "group.id",
            "reads-" + topic,
            "enable.auto.commit",
            false);
    var bytes = new ByteArrayDeserializer();
    try (ReaderRun run = new ReaderRun(topic, "keep_hours=0");
        var member = new KafkaConsumer<>(settings, bytes, bytes)) {
      member.subscribe(List.of(topic));
      while (member.assignment().isEmpty()) {
        member.poll(Duration.ofMillis(100));
      }
      run.source.released(at(8));
      assertThat(firstOffset()).isZero();

      member.commitSync(Map.of(partition, new OffsetAndMetadata(5)));
      run.source.released(at(8));
      assertThat(firstOffset()).isEqualTo(5);
    }
  }

  @Test
  void aMachineWhoseClockIsAheadDeletesNothingSooner() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "keep_hours=1")) {
      hold(run).release(at(8), past);
      hold(run).release(at(8), past + 100 * HOUR_MS);
      assertThat(firstOffset()).isZero();
    }
  }

  @Test
  void theHoldOfAJobFromAnExportLastsWhileItWaitsForWorkers() throws Exception {
    try (ReaderRun old = new ReaderRun(topic, "keep_hours=0");
        ReaderRun restoredJob = old.restoredJob("", true);
        TopicIngest admitted =
            new TopicIngest(
                restoredJob.pinned, restoredJob.job.jobName(), restoredJob.job.jobId())) {
      admitted.keepJob();
      hold(old).release(at(8), past + 100 * HOUR_MS);
      assertThat(firstOffset()).isZero();
    }
  }

  @Test
  void aSubmitWaitsForATrimThatMayHaveMissedItsHold() throws Exception {
    String trimmer = InputHold.PREFIX + topic;
    long nowMs = System.currentTimeMillis();
    Groups.commit(
        TOPICS, trimmer, Map.of(partition, Groups.noted(8, 8, nowMs, Long.MAX_VALUE, 0, nowMs)));
    FutureTask<ReaderRun> submit = new FutureTask<>(() -> new ReaderRun(topic, ""));
    new Thread(submit).start();
    Thread.sleep(1_000);
    ADMIN.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(8))).all().get();
    Groups.commit(TOPICS, trimmer, Map.of(partition, Groups.noted(8, 8, nowMs)));
    try (ReaderRun run = submit.get()) {
      assertThat(run.until(2).values()).containsExactly("8", "9");
    }
  }

  @Test
  void aShareGroupHoldsInputToo() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "keep_hours=0")) {
      ADMIN.alterShareGroupOffsets("share-" + topic, Map.of(partition, 3L)).all().get();
      run.source.released(at(8));
      assertThat(firstOffset()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "application-, start=group, 2",
    "application-, start=earliest, 10",
    "takt-application-, start=group, 2",
    "takt-application-, start=earliest, 10"
  })
  void anApplicationsGroupIsNeitherMovedNorDeleted(String prefix, String start, int records)
      throws Exception {
    String group = prefix + topic;
    var offsets = Map.of(partition, new OffsetAndMetadata(8));
    ADMIN.alterConsumerGroupOffsets(group, offsets).all().get();
    try (ReaderRun run = new ReaderRun(topic, start + "&group=" + group).until(records).report()) {
      assertThat(Groups.offsets(TOPICS, group)).isEqualTo(offsets);
      run.delete();
      assertThat(ConsumerGroupList.list(TOPICS))
          .noneMatch(name -> name.endsWith(run.job.jobName() + "-" + run.job.jobId()));
    }
    assertThat(Groups.offsets(TOPICS, group)).isEqualTo(offsets);
  }

  @ParameterizedTest
  @CsvSource({"classic", "consumer"})
  void norIsOneThatAnApplicationHasJoinedWithoutACommit(String protocol) throws Exception {
    String group = Groups.PREFIX + topic;
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            SharedBroker.BOOTSTRAP,
            "group.protocol",
            protocol,
            "group.id",
            group,
            "enable.auto.commit",
            false);
    try (ReaderRun run = new ReaderRun(topic, "group=" + topic).until(1)) {
      try (var member =
          new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
        member.subscribe(List.of(topic));
        while (member.assignment().isEmpty()) {
          member.poll(Duration.ofMillis(100));
        }
        run.report();
      }
      run.report();
      assertThat(Groups.offsets(TOPICS, group)).isEmpty();
    }
  }

  /** Until then the brokers are as without any application, and the group shows the job's lag. */
  @Test
  void anApplicationThatTakesTheJobsGroupLaterFindsItsOffsetAndThenKeepsItsOwn() throws Exception {
    String group = Groups.PREFIX + topic;
    var its = Map.of(partition, new OffsetAndMetadata(3));
    try (ReaderRun run = new ReaderRun(topic, "group=" + topic).until(10).report()) {
      assertThat(shownOffset(group)).isEqualTo(10);
      assertThat(Groups.offsets(TOPICS, topic)).as("the group without the prefix").isEmpty();

      ADMIN.alterConsumerGroupOffsets(group, its).all().get();
      SharedBroker.send(topic, 0, System.currentTimeMillis(), "more");
      run.until(11).report().delete();
    }
    assertThat(Groups.offsets(TOPICS, group)).isEqualTo(its);
  }

  @Test
  void deletingAJobKeepsWhatOthersHaveInItsGroup() throws Exception {
    var others = Map.of(new TopicPartition(newTopic(1), 0), new OffsetAndMetadata(1));
    String group = "takt-shared-" + topic;
    try (ReaderRun run = new ReaderRun(topic, "group=" + group).until(10).report()) {
      assertThat(shownOffset(group)).isEqualTo(10);
      ADMIN.alterConsumerGroupOffsets(group, others).all().get();
      run.delete();
    }
    assertThat(Groups.offsets(TOPICS, group)).isEqualTo(others);
  }

  @Test
  void aJobThatBeginsAtAnotherJobsGroupShowsItsLagInItsOwn() throws Exception {
    try (ReaderRun first = new ReaderRun(topic, "cap_bytes=1").until(2).report()) {
      String group = "takt-" + first.job.jobName();
      var offsets = Groups.offsets(TOPICS, group);
      try (ReaderRun run = new ReaderRun(topic, "start=group&group=" + group).untilNow().report()) {
        assertThat(shownOffset("takt-" + run.job.jobName())).isEqualTo(10);
      }
      assertThat(Groups.offsets(TOPICS, group)).isEqualTo(offsets);
    }
  }

  /** Its pin does not say whether it began at the group, which has its notes by now. */
  @Test
  void aJobOfAnEarlierReleaseLetsGoOfTheGroupThatItHasWritten() throws Exception {
    String group = "application-" + topic;
    try (ReaderRun run =
        new ReaderRun(
            SharedBroker.address(topic, "group=" + group),
            pin -> ReaderRun.ofVersion5(pin).replace("\"version\":5", "\"version\":3"))) {
      var offsets = Map.of(partition, Groups.noted(3, run.job.jobId()));
      ADMIN.alterConsumerGroupOffsets(group, offsets).all().get();
      run.until(10).report();
      assertThat(shownOffset("takt-" + group)).isEqualTo(10);
      run.delete();
      assertThat(Groups.offsets(TOPICS, group)).isEqualTo(offsets);
      assertThat(Groups.offsets(TOPICS, "takt-" + group)).isEmpty();
    }
  }

  @Test
  void noAddressMakesAJobShowItsLagInAHold() {
    assertThat(JobProgress.lagGroup("hold-pay-7", "other")).isEqualTo("takt-other");
  }

  @Test
  void whatADeletedJobHasLeftIsRemovedByItsIdAlone() throws Exception {
    try (ReaderRun gone = new ReaderRun(topic, "cap_bytes=1").until(2).report();
        ReaderRun other = new ReaderRun(topic, "cap_bytes=1").until(6).report();
        ReaderRun run = new ReaderRun(topic, "keep_hours=0");
        TopicIngest leader = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId())) {
      leader.forgetJobs(jobs -> Set.of(gone.job.jobId()));
      run.source.released(at(8));
      assertThat(firstOffset()).as("while another job holds it").isZero();
      leader.forgetJobs(jobs -> Set.of(other.job.jobId()));
      run.source.released(at(8));
      assertThat(firstOffset()).isEqualTo(8);
    }
  }

  @Test
  void aDeletedJobsArchiveKeepsItsHoldAndNothingElse() throws Exception {
    try (ReaderRun gone = new ReaderRun(topic, "cap_bytes=1").until(2).report();
        ReaderRun run = new ReaderRun(topic, "keep_hours=0");
        TopicIngest leader = new TopicIngest(gone.pinned, gone.job.jobName(), gone.job.jobId())) {
      leader.keepJob();
      leader.forgetAllButTheHold();
      run.source.released(at(8));
      assertThat(firstOffset()).isZero();
      assertThat(Groups.offsets(TOPICS, JobProgress.usualGroup(gone.job.jobName()))).isEmpty();

      leader.forgetJob();
      run.source.released(at(8));
      assertThat(firstOffset()).isEqualTo(8);
    }
  }

  @Test
  void aJobFromAnExportIsRefusedOnceItsInputIsTrimmed() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "keep_hours=0")) {
      run.source.released(at(8));
      var provider = new KafkaSourceProvider();
      String id = PinnedTopic.read(run.pinned).topicId();

      provider.requireInput(run.pinned, id, at(8));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> provider.requireInput(run.pinned, id, at(5)))
          .withMessageContaining("needs offsets 5 to 7 of partition 0");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> provider.requireInput(run.pinned, id, List.of()))
          .withMessageContaining("needs offsets 0 to 7 of partition 0");
    }
  }

  @Test
  void aJobWhoseGroupIsNamedLikeAHoldLeavesNoneEither() throws Exception {
    var job = new SourceContext("hold-orders-2", 1L << 40, 100, ReaderRun.Word.class, Set.of());
    var provider = new KafkaSourceProvider();
    String pinned = provider.pin(SharedBroker.address(topic, ""), job);
    try (Source source = provider.open(pinned, job);
        TopicIngest leader = new TopicIngest(pinned, job.jobName(), job.jobId())) {
      source.committed(at(3));
      leader.forgetJob();
    }
    assertThat(ConsumerGroupList.list(TOPICS)).noneMatch(name -> name.contains(job.jobName()));
  }

  @Test
  void aJobThatHasReadAllHasNoBacklogThoughAnotherHasItsGroup() throws Exception {
    try (ReaderRun one = new ReaderRun(topic, "group=both-" + topic).until(10).report();
        ReaderRun two = new ReaderRun(topic, "group=both-" + topic).until(10).report();
        TopicIngest inlet = new TopicIngest(one.pinned, one.job.jobName(), one.job.jobId())) {
      assertThat(inlet.backlog()).isZero();
      one.delete();
      assertThat(Groups.offsets(TOPICS, "takt-both-" + topic).get(partition))
          .extracting(OffsetAndMetadata::metadata)
          .asString()
          .startsWith("takt1 " + two.job.jobId());
    }
  }

  @Test
  void onTaktsBrokersAJobKeepsTheClientIdThatBackpressureSpares(@TempDir Path dir)
      throws Exception {
    Path config = Files.writeString(dir.resolve("client.properties"), "client.id=payments");
    try (ReaderRun run = new ReaderRun(topic, "config=" + config)) {
      assertThat(run.pinned).doesNotContain("payments");
    }
  }

  private static List<Position> at(long offset) {
    return List.of(new Position(0, offset, 0));
  }

  private static String holdGroup(ReaderRun run) {
    return InputHold.PREFIX + run.job.jobName() + "-" + run.job.jobId();
  }

  private static InputHold hold(ReaderRun run) throws Exception {
    return new InputHold(TOPICS, PinnedTopic.read(run.pinned), run.job.jobName(), run.job.jobId());
  }

  private long shownOffset(String group) throws Exception {
    return Groups.offsets(TOPICS, group).getOrDefault(partition, new OffsetAndMetadata(0)).offset();
  }

  private long firstOffset() throws Exception {
    return TOPICS.offsets(topic, 1, OffsetSpec.earliest()).get(0).offset();
  }
}
