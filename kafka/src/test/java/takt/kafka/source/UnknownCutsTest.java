package takt.kafka.source;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.connector.Position;
import takt.api.connector.Source;
import takt.connectors.Pins;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;
import takt.kafka.Topics;
import takt.knownbugs.KnownBug;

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

      assertThatThrownBy(live.source::partitions)
          .isInstanceOf(IOException.class)
          .hasMessageContaining(THE_ACL);
      for (String options : List.of("", "end=latest")) {
        assertThatThrownBy(() -> new ReaderRun(topic, options).close())
            .hasMessageContaining(THE_ACL);
      }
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
  @KnownBug(id = "R4-T15", failsWith = "[the refusal of the other cluster]")
  void alsoFromAJobOfTheLastRelease(@TempDir Path dir) throws Exception {
    try (ReaderRun live = new ReaderRun(newTopic(1), "");
        PlainKafka other = new PlainKafka(dir);
        Topics there = new Topics(new KafkaConnection(other.bootstrap, Map.of()))) {
      String misled =
          Pins.with(live.pinned, "/cuts", "connection", there.connection())
              .replace("\"version\":5", "\"version\":4")
              .replace(",\"accepted\":[]", "");
      CutTopic.Pin cuts = requireNonNull(PinnedTopic.read(misled).cuts());
      var unused = there.createIfMissing(cuts.topic(), 1, cuts.settings());

      try (Source source = provider.open(misled, live.job)) {
        assertThat(String.valueOf(catchThrowable(source::partitions)))
            .as("the refusal of the other cluster")
            .contains("another Kafka cluster");
      }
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

  @ParameterizedTest
  @EnumSource(names = {"ALL", "READ"})
  void aLoginWithRightsOnlyOnTheCutsGoesByTheGroups(AclOperation denied) throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "cut");
    String elsewhere = "cuts=%1$s,%1$s".formatted(TOPICS.connection().bootstrap());
    try (ReaderRun live = new ReaderRun(topic, elsewhere).until(1).report()) {
      live.pause();
      PinnedTopic pinned = PinnedTopic.read(live.pinned);
      String cuts = requireNonNull(pinned.cuts()).topic();
      deny(
          ResourceType.TOPIC, cuts.replace(CutTopicSetup.PREFIX, DeletedJobs.TRACE_PREFIX), denied);
      while (ReachLog.addTo(new HashMap<>(), TOPICS, cuts)) {
        Thread.sleep(10);
      }
      try (ReaderRun range = new ReaderRun(topic, elsewhere + "&end=latest").untilEnd()) {
        assertThat(range.records).isEqualTo(live.records);
      }
      deleteCuts(pinned);
      assertThat(live.source.partitions()).isOne();
      assertThatThrownBy(() -> new ReaderRun(topic, elsewhere).close())
          .hasMessageContaining("those cuts are lost");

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
  @KnownBug(id = "E1", failsWith = "[the backfill's refusal]")
  void alsoIfTheTraceIsDeletedToo() throws Exception {
    String topic = newTopic(1);
    PinnedTopic pinned = readByAJobWhoseGroupsHaveExpired(topic);
    deleteCuts(pinned);
    SharedBroker.deleteTopic(traceOf(pinned));

    assertNoBackfillOf(topic);
  }

  /** While a sink is away, the source hears what is reached, and nothing of what is committed. */
  @Test
  @KnownBug(id = "R4-T59", failsWith = "[the backfill's refusal]")
  void aLossShowsThoughTheSinkIsAwayAndTheLoginMayWriteNoTrace() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "cut");
    PinnedTopic pinned;
    try (ReaderRun live = new ReaderRun(topic, "").until(1)) {
      pinned = PinnedTopic.read(live.pinned);
      deny(ResourceType.TOPIC, traceOf(pinned), AclOperation.ALL);
      while (ReachLog.addTo(new HashMap<>(), TOPICS, requireNonNull(pinned.cuts()).topic())) {
        Thread.sleep(10);
      }
      var unused = catchThrowable(() -> live.source.reached(live.positions()));
    }
    deleteCuts(pinned);

    assertNoBackfillOf(topic);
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

  @Test
  void theTraceKeepsTheFurthestOffsetsWhileASlowerJobWritesOn() throws Exception {
    String input = SharedBroker.newName();
    String cuts = CutTopicSetup.PREFIX + input;
    try (ReachLog slow = new ReachLog(TOPICS.connection(), cuts);
        ReachLog ahead = new ReachLog(TOPICS.connection(), cuts)) {
      for (int offset = 1; offset <= 100; offset++) {
        slow.raiseTo(List.of(new Position(0, offset, 0), new Position(1, offset, 0)));
        ahead.raiseTo(List.of(new Position(1, 500, 0)));
      }
    }
    Map<Integer, Long> read = new HashMap<>();
    ReachLog.addTo(read, TOPICS, cuts);
    assertThat(read).isEqualTo(Map.of(0, 100L, 1, 500L));
    assertThat(SharedBroker.values("takt-reached-" + input)).endsWith("takt1 100 500");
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
