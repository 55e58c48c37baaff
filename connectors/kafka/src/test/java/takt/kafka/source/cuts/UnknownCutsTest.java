package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Source;
import takt.connectors.Pins;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;
import takt.kafka.Topics;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.PlainKafka;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.retention.DeletedJobs;
import takt.kafka.source.retention.Groups;
import takt.kafka.source.retention.JobProgress;

/** Cuts and traces that a job cannot see do not count as absent. */
@Timeout(120)
class UnknownCutsTest {
  private static final String THE_ACL = "Read on groups that start with takt-";

  private final KafkaSourceProvider provider = new KafkaSourceProvider();

  @Test
  void aLoginThatMayNotReadTheTracesBeginsNoCuts() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      live.pause();
      PinnedTopic pinned = PinnedTopic.read(live.pinned);
      deny(DeletedJobs.TRACE_PREFIX + pinned.topicId());
      assertThat(live.source.partitions()).as("while its cuts are whole").isOne();
      deleteCuts(pinned);

      assertThatThrownBy(live.source::partitions).hasMessageContaining("cuts are lost");
      for (String options : List.of("", "end=latest")) {
        assertThatThrownBy(() -> new ReaderRun(topic, options).close())
            .hasMessageContaining(THE_ACL);
      }
    }
  }

  @Test
  void anOpenReaderCutsNothingInATopicOfCutsThatIsMadeAnew() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      deleteCuts(PinnedTopic.read(live.pinned));
      new ReaderRun(topic, "start=latest").close();
      SharedBroker.send(topic, 0, System.currentTimeMillis(), "after");

      assertThatThrownBy(() -> live.until(1)).hasStackTraceContaining("made anew");
      assertThat(live.records).isEmpty();
    }
  }

  @Test
  void anotherClusterGetsTheCutsOnlyIfTheirLossIsAccepted(@TempDir Path dir) throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow();
        PlainKafka other = new PlainKafka(dir);
        Topics there = new Topics(new KafkaConnection(other.bootstrap, Map.of()))) {
      String misled = Pins.with(live.pinned, "/cuts", "connection", there.connection());
      try (Source source = provider.open(misled, live.job)) {
        assertThatThrownBy(source::partitions).hasMessageContaining("another Kafka cluster");
      }
      CutTopic.Pin cuts = requireNonNull(PinnedTopic.read(misled).cuts());
      assertThat(there.exists(cuts.topic())).isFalse();

      String moved =
          provider.repin(misled, SharedBroker.address(topic, "accept=lost_cuts"), live.job);
      try (Source source = provider.open(moved, live.job)) {
        assertThat(source.partitions()).isOne();
      }
      assertThat(requireNonNull(PinnedTopic.read(moved).cuts()).home())
          .as("which tells a backfill where the cuts are")
          .isEqualTo(there.clusterId().hashCode());

      // That cluster has the topic now, which is no proof for a job that has accepted nothing.
      try (Source source = provider.open(misled, live.job)) {
        assertThatThrownBy(source::partitions).hasMessageContaining("another Kafka cluster");
      }
      assertThatThrownBy(() -> provider.repin(misled, SharedBroker.address(topic, ""), live.job))
          .hasMessageContaining("another Kafka cluster");
    }
  }

  @Test
  void alsoFromAJobWhoseHomeMayBeStaleUnlessItHasMovedThere(@TempDir Path dir) throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "");
        PlainKafka other = new PlainKafka(dir);
        Topics there = new Topics(new KafkaConnection(other.bootstrap, Map.of()))) {
      String misled =
          Pins.with(ReaderRun.ofVersion5(live.pinned), "/cuts", "connection", there.connection())
              .replace("\"version\":5", "\"version\":4")
              .replaceFirst(",\"accepted\":\\[[^]]*]", "");
      CutTopic.Pin cuts = requireNonNull(PinnedTopic.read(misled).cuts());
      var theirs = there.createIfMissing(cuts.topic(), 1, cuts.settings());
      CutLogStarts.begin(there, theirs, new TopicOrigin(1, 2), Map.of());

      live.repinned(misled);
      assertThatThrownBy(live.source::partitions).hasMessageContaining("another Kafka cluster");
      assertThatThrownBy(() -> provider.pinCuts(misled))
          .hasMessageContaining("another Kafka cluster");
      live.reopenWith(1);
      assertThatThrownBy(live::untilNow).hasMessageContaining("another Kafka cluster");

      try (var wire = new BrokerRequests(there.connection(), cuts.topic())) {
        var own = new CutEntry(cuts.origin(), 1, 1, Map.of(0, new Seal(0, live.originMs)), 0, 50);
        PlainWrites.append(wire, there.connection(), 0, own.toRecord(live.originMs));
      }
      live.reopen();
      live.untilNow();
      CutTopic.Pin moved = requireNonNull(PinnedTopic.read(provider.pinCuts(misled)).cuts());
      assertThat(moved.topicId()).isEqualTo(theirs.topicId().toString());
      assertThat(moved.home()).isEqualTo(there.clusterId().hashCode());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aJobOfAnEarlierReleaseGetsItsPinAndGoesOn(int version) throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "a");
    try (ReaderRun old =
        version == 1
            ? ReaderRun.ofVersion1(topic)
            : new ReaderRun(SharedBroker.address(topic, ""), ReaderRun::ofVersion5)) {
      assertThat(provider.lacksPinOfCuts(old.until(1).pinned)).isTrue();

      old.repinned(provider.pinCuts(old.pinned));

      assertThat(provider.lacksPinOfCuts(old.pinned)).isFalse();
      assertThat(Pins.version(old.pinned)).isEqualTo(6);
      send(topic, 0, System.currentTimeMillis(), "b");
      assertThat(old.recoverUntil(2).values()).containsExactly("a", "b");
      old.pause();
      deleteCuts(PinnedTopic.read(old.pinned));
      new ReaderRun(topic, "start=latest").close();
      assertThatThrownBy(old::reopen).hasMessageContaining("cuts are lost");
      old.reconnect("accept=lost_cuts").reopen();
      old.untilNow();
    }
  }

  @Test
  void oneWithoutItsPinMakesNoTopicOfCutsEither() throws Exception {
    String address = SharedBroker.address(newTopic(1), "");
    try (ReaderRun old = new ReaderRun(address, ReaderRun::ofVersion5).untilNow()) {
      old.pause();
      deleteCuts(PinnedTopic.read(old.pinned));
      assertThatThrownBy(old::reopen).hasMessageContaining("cuts are lost");
      assertThatThrownBy(() -> provider.pinCuts(old.pinned)).hasMessageContaining("cuts are lost");
    }
  }

  @Test
  void aJobThatMayOnlyReadItsInputLeavesATrace() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "cut");
    String elsewhere = "cuts=%1$s,%1$s".formatted(TOPICS.connection().bootstrap());
    try (ReaderRun live = new ReaderRun(topic, elsewhere).until(1)) {
      deny("takt-reach-" + live.job.jobName() + "-" + live.job.jobId());
      deny(JobProgress.usualGroup(live.job.jobName()));
      assertThat(catchThrowable(live::report)).isInstanceOf(IOException.class);
      live.pause();
      deleteCuts(PinnedTopic.read(live.pinned));
    }
    assertThatThrownBy(() -> new ReaderRun(topic, elsewhere).close())
        .hasMessageContaining("those cuts are lost");
  }

  @Test
  void aLoginWithRightsOnlyOnTheCutsGoesOnAndSubmitsNoNewJob() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "cut");
    String elsewhere = "cuts=%1$s,%1$s".formatted(TOPICS.connection().bootstrap());
    try (ReaderRun live =
        new ReaderRun(SharedBroker.address(topic, elsewhere), ReaderRun::ofVersion5)) {
      live.until(1).untilNow().report().pause();
      PinnedTopic pinned = PinnedTopic.read(live.pinned);
      deny(ResourceType.TOPIC, traceOf(pinned), AclOperation.ALL);
      while (CutMark.isVisible(TOPICS, requireNonNull(pinned.cuts()).topic())) {
        Thread.sleep(10);
      }
      try (ReaderRun range = new ReaderRun(topic, elsewhere + "&end=latest").untilEnd()) {
        assertThat(range.records).isEqualTo(live.records);
      }
      assertThat(live.repinned(provider.pinCuts(live.pinned)).source.partitions()).isOne();

      assertThatThrownBy(() -> new ReaderRun(topic, elsewhere).close())
          .hasMessageContaining("on topics that start with takt-");
      deny(DeletedJobs.TRACE_PREFIX + pinned.topicId());
      assertThatThrownBy(() -> new ReaderRun(topic, elsewhere).close())
          .hasMessageContaining(THE_ACL);
    }
  }

  /** Brokers drop a group without members after a week. */
  @Test
  void aLossShowsAfterTheGroupsHaveExpired() throws Exception {
    String topic = newTopic(1);
    deleteCuts(readByAJobWhoseGroupsHaveExpired(topic));

    assertThatThrownBy(() -> new ReaderRun(topic, "").close())
        .hasMessageContaining("those cuts are lost");
  }

  @Test
  void alsoIfTheMarkIsDeletedTooAndAJobOfTheClusterHasHadTheCuts() throws Exception {
    String topic = newTopic(1);
    PinnedTopic pinned = readByAJobWhoseGroupsHaveExpired(topic);
    deleteCuts(pinned);
    SharedBroker.deleteTopic(traceOf(pinned));

    provider.recallCuts(SharedBroker.address(topic, ""), List.of(pinned.write()));

    assertNoBackfillOf(topic);
  }

  /** All is then as if no job had read the topic. */
  @Test
  void withoutSuchAJobNewJobsAreTakenAndAgree() throws Exception {
    String topic = newTopic(1);
    PinnedTopic pinned = readByAJobWhoseGroupsHaveExpired(topic);
    deleteCuts(pinned);
    SharedBroker.deleteTopic(traceOf(pinned));

    try (ReaderRun unrelated = new ReaderRun(newTopic(1), "")) {
      provider.recallCuts(SharedBroker.address(topic, ""), List.of(unrelated.pinned));
    }

    try (ReaderRun first = new ReaderRun(topic, "").until(1).untilNow()) {
      send(topic, 0, first.originMs, "late");
      first.until(2);
      try (ReaderRun second = new ReaderRun(topic, "").until(2)) {
        assertThat(second.records).isEqualTo(first.records);
      }
    }
  }

  /** As when its sink is away, or the cuts go just after the commit. */
  @Test
  void aLossShowsThoughTheJobHasReportedNothing() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "cut");
    PinnedTopic pinned;
    try (ReaderRun live = new ReaderRun(topic, "").until(1)) {
      pinned = PinnedTopic.read(live.pinned);
    }
    deleteCuts(pinned);

    assertNoBackfillOf(topic);
    assertThatThrownBy(() -> new ReaderRun(topic, "end=latest").close())
        .hasMessageContaining("those cuts are lost");
  }

  /** Cuts outlast their records, so younger records have had none. */
  @Test
  void cutsThatHaveAllExpiredBarOnlyRecordsThatAreAsOld() throws Exception {
    for (long ageMs : List.of(0L, Duration.ofDays(400).toMillis())) {
      String topic = newTopic(1);
      String cuts;
      try (ReaderRun idle = new ReaderRun(topic, "").untilNow()) {
        cuts = requireNonNull(PinnedTopic.read(idle.pinned).cuts()).topic();
      }
      empty(cuts);
      SharedBroker.deleteTopic(CutMark.name(cuts));
      CutMark.make(TOPICS, cuts);
      noteDaysAgo(cuts, 400);
      send(topic, 0, System.currentTimeMillis() - ageMs, "a");

      if (ageMs > 0) {
        assertNoBackfillOf(topic);
      } else {
        try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd();
            ReaderRun live = new ReaderRun(topic, "").until(1)) {
          assertThat(range.records).isEqualTo(live.records);
        }
      }
    }
  }

  @Test
  void cutsThatWereAllDeletedByHandBarYoungRecordsToo() throws Exception {
    String topic = newTopic(1);
    empty(requireNonNull(readByAJobWhoseGroupsHaveExpired(topic).cuts()).topic());

    assertNoBackfillOf(topic);
    assertThatThrownBy(() -> new ReaderRun(topic, "end=latest").close())
        .hasMessageContaining("those cuts are lost");
    new ReaderRun(topic, "accept=lost_cuts").until(1).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a running job", "a range", "nobody"})
  void alsoLongAfterTheFirstSubmit(String notedBy) throws Exception {
    String topic = newTopic(1);
    String cuts;
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      live.pause();
      cuts = requireNonNull(PinnedTopic.read(live.pinned).cuts()).topic();
      SharedBroker.deleteTopic(CutMark.name(cuts));
      CutMark.make(TOPICS, cuts);
      if (!notedBy.equals("nobody")) {
        noteDaysAgo(cuts, 400);
      }
      send(topic, 0, System.currentTimeMillis(), "cut");
      if (notedBy.equals("a range")) {
        new ReaderRun(topic, "end=latest").untilEnd().close();
      } else if (notedBy.equals("a running job")) {
        try (Source resumed = provider.open(live.pinned, live.job)) {
          assertThat(resumed.partitions()).isOne();
        }
      }
    }
    empty(cuts);

    assertNoBackfillOf(topic);
  }

  /** A seal of a quiet partition has the offset 0, which stands for that of the seal before it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alsoIfOnlySealsOfAQuietTimeAreLeft(boolean hadRecords) throws Exception {
    String topic = newTopic(1);
    CutTopic.Pin cuts;
    if (hadRecords) {
      cuts = requireNonNull(readByAJobWhoseGroupsHaveExpired(topic).cuts());
    } else {
      try (ReaderRun idle = new ReaderRun(topic, "").untilNow()) {
        cuts = requireNonNull(PinnedTopic.read(idle.pinned).cuts());
      }
    }
    empty(cuts.topic());
    long nowMs = System.currentTimeMillis();
    try (var wire = new BrokerRequests(TOPICS.connection(), cuts.topic())) {
      // Within a minute one of them would have named an offset.
      for (long timeMs : new long[] {hadRecords ? nowMs : nowMs - 60_000, nowMs}) {
        var quiet = new CutEntry(cuts.origin(), 1, 1, Map.of(0, new Seal(0, timeMs)), 0, 50);
        PlainWrites.append(wire, TOPICS.connection(), 0, quiet.toRecord(nowMs));
      }
    }

    if (hadRecords) {
      assertNoBackfillOf(topic);
    } else {
      send(topic, 0, nowMs, "the first");
      new ReaderRun(topic, "").until(1).close();
    }
  }

  private static void noteDaysAgo(String cuts, int days) throws IOException {
    long timeMs = System.currentTimeMillis() - Duration.ofDays(days).toMillis();
    CutNotes.write(TOPICS, cuts, "running", timeMs);
  }

  /** Deletes all entries of a topic of cuts, which keeps them for a day. */
  private static void empty(String cuts) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, cuts);
    var kept = new ConfigEntry("retention.ms", "86400000");
    var set = new AlterConfigOp(kept, AlterConfigOp.OpType.SET);
    ADMIN.incrementalAlterConfigs(Map.of(resource, List.of(set))).all().get();
    while (!kept.value().equals(TOPICS.settings(cuts).get(kept.name()))) {
      Thread.sleep(10);
    }
    var all = Map.of(new TopicPartition(cuts, 0), RecordsToDelete.beforeOffset(-1));
    ADMIN.deleteRecords(all).all().get();
  }

  private static void assertNoBackfillOf(String topic) {
    assertThat(String.valueOf(catchThrowable(() -> new ReaderRun(topic, "").close())))
        .as("the backfill's refusal")
        .contains("those cuts are lost");
  }

  private static String traceOf(PinnedTopic pinned) {
    return requireNonNull(pinned.cuts())
        .topic()
        .replace(CutTopicSetup.PREFIX, DeletedJobs.TRACE_PREFIX);
  }

  private static PinnedTopic readByAJobWhoseGroupsHaveExpired(String topic) throws Exception {
    send(topic, 0, System.currentTimeMillis(), "cut");
    PinnedTopic pinned;
    try (ReaderRun live = new ReaderRun(topic, "").until(1).report()) {
      pinned = PinnedTopic.read(live.pinned);
    }
    for (var group : Groups.all(TOPICS).entrySet()) {
      if (group.getValue().containsKey(new TopicPartition(topic, 0))) {
        Groups.delete(TOPICS, group.getKey());
      }
    }
    return pinned;
  }

  private static void deleteCuts(PinnedTopic pinned) throws Exception {
    String cuts = requireNonNull(pinned.cuts()).topic();
    ADMIN.deleteTopics(List.of(cuts)).all().get();
    while (TOPICS.exists(cuts)) {
      Thread.sleep(10);
    }
  }

  private static void deny(ResourceType type, String name, AclOperation what) throws Exception {
    var resource = new ResourcePattern(type, name, PatternType.LITERAL);
    var nobody = new AccessControlEntry("User:*", "*", what, AclPermissionType.DENY);
    ADMIN.createAcls(List.of(new AclBinding(resource, nobody))).all().get();
  }

  private static void deny(String group) throws Exception {
    deny(ResourceType.GROUP, group, AclOperation.ALL);
    while (catchThrowable(() -> Groups.offsets(TOPICS, group)) == null) {
      Thread.sleep(10);
    }
  }
}
