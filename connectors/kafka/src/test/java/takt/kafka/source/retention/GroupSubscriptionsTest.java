package takt.kafka.source.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.ShareGroupHeartbeatRequest;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.Position;
import takt.kafka.BrokerRequests;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;

/**
 * What a job may delete under groups that have committed nothing. Their members are played request
 * by request, so that they stay in the states that a real client passes through.
 */
@Timeout(120)
class GroupSubscriptionsTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final int PATIENT_MS = 600_000;
  private static final String MEMBER = "member";
  private static final int LEAVING = -1;

  private final List<AbstractRequest.Builder<?>> farewells = new ArrayList<>();
  private String topic;
  private String group;
  private ReaderRun run;
  private BrokerRequests wire;

  @BeforeEach
  void fill() throws Exception {
    topic = newTopic(1);
    group = "reads-" + topic;
    for (int i = 0; i < 10; i++) {
      send(topic, 0, System.currentTimeMillis(), String.valueOf(i));
    }
    run = new ReaderRun(topic, "keep_hours=0");
    wire = new BrokerRequests(TOPICS.connection(), ConsumerGroupList.OFFSETS);
  }

  @AfterEach
  void close() throws Exception {
    leave();
    wire.close();
    run.close();
  }

  @Test
  void aClassicGroupHoldsTheTopicBeforeItHasBeenAssigned() throws Exception {
    JoinGroupResponse joined = join("consumer", topic);
    assertThat(firstOffsetAfterATrim()).as("during the rebalance").isZero();
    assignNothing(joined);
    assertThat(firstOffsetAfterATrim()).as("between the two rounds of a cooperative one").isZero();
    leave();
    requireATrimTo(8, () -> run.source.released(at(8)));
  }

  @Test
  void aRebalanceDoesNotPutOffATrimUpToTheGroupsOffsets() throws Exception {
    Groups.commit(TOPICS, group, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(5)));
    join("consumer", topic);
    assertThat(firstOffsetAfterATrim()).isEqualTo(5);
  }

  @Test
  void aTrimThatAnUnknownSubscriptionHasPutOffIsMadeUpAtTheNextRelease() throws Exception {
    run.delete();
    try (ReaderRun keeps = new ReaderRun(topic, "keep_hours=1")) {
      var hold =
          new InputHold(
              TOPICS, PinnedTopic.read(keeps.pinned), keeps.job.jobName(), keeps.job.jobId());
      long nowMs = System.currentTimeMillis();
      join("consumer", new byte[0]);
      hold.release(at(4), nowMs);
      hold.release(at(8), nowMs + HOUR_MS);
      assertThat(firstOffset()).isZero();

      leave();
      requireATrimTo(4, () -> hold.release(at(8), nowMs + HOUR_MS + 1));
      hold.release(at(8), nowMs + 2 * HOUR_MS);
      assertThat(firstOffset()).isEqualTo(4);
      hold.close();
    }
  }

  @Test
  void anotherTopicsGroupThatNeverSettlesHoldsNothing() throws Exception {
    join("consumer", newTopic(1));
    requireATrimTo(8, () -> run.source.released(at(8)));
  }

  @Test
  void aGroupOfAnotherProtocolHoldsNothing() throws Exception {
    JoinGroupResponse joined = join("connect", topic);
    requireATrimTo(8, () -> run.source.released(at(8)));
    assignNothing(joined);
    run.source.released(at(9));
    assertThat(firstOffset()).isEqualTo(9);
  }

  @Test
  void aGroupThatSubscribesByAPatternHoldsTheTopicsThatMatch() throws Exception {
    subscribe("[[:alpha:]]+" + topic.replaceAll("\\D", ""));
    assertThat(firstOffsetAfterATrim()).isZero();
    leave();
    subscribe(topic + "x");
    requireATrimTo(8, () -> run.source.released(at(8)));
  }

  @Test
  void aStreamsGroupHoldsItsSourcesBeforeItsFirstCommit() throws Exception {
    stream(topic);
    assertThat(firstOffsetAfterATrim()).isZero();
    leave();
    requireATrimTo(8, () -> run.source.released(at(8)));
  }

  @Test
  void aStreamsGroupThatWaitsForAnotherTopicHoldsNothing() throws Exception {
    stream("missing-" + topic);
    requireATrimTo(8, () -> run.source.released(at(8)));
  }

  @Test
  void aShareGroupHoldsTheTopicFromItsSubscriptionOn() throws Exception {
    var beat = new ShareGroupHeartbeatRequestData().setGroupId(group).setMemberId(MEMBER);
    ask(new ShareGroupHeartbeatRequest.Builder(beat.setSubscribedTopicNames(List.of(topic))));
    farewells.add(new ShareGroupHeartbeatRequest.Builder(beat.duplicate().setMemberEpoch(LEAVING)));
    assertThat(firstOffsetAfterATrim()).isZero();
  }

  private JoinGroupResponse join(String protocolType, String wanted) throws Exception {
    var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of(wanted)));
    return join(protocolType, Utils.toArray(subscription));
  }

  /** A static member, which the brokers take at its first request. */
  private JoinGroupResponse join(String protocolType, byte[] subscription) throws Exception {
    var protocols = new JoinGroupRequestData.JoinGroupRequestProtocolCollection();
    protocols.add(
        new JoinGroupRequestData.JoinGroupRequestProtocol()
            .setName("range")
            .setMetadata(subscription));
    farewells.add(
        new LeaveGroupRequest.Builder(
            group, List.of(new MemberIdentity().setGroupInstanceId(MEMBER))));
    return (JoinGroupResponse)
        ask(
            new JoinGroupRequest.Builder(
                new JoinGroupRequestData()
                    .setGroupId(group)
                    .setGroupInstanceId(MEMBER)
                    .setSessionTimeoutMs(PATIENT_MS)
                    .setRebalanceTimeoutMs(PATIENT_MS)
                    .setProtocolType(protocolType)
                    .setProtocols(protocols)));
  }

  private void assignNothing(JoinGroupResponse joined) throws Exception {
    ask(
        new SyncGroupRequest.Builder(
            new SyncGroupRequestData()
                .setGroupId(group)
                .setGroupInstanceId(MEMBER)
                .setMemberId(joined.data().memberId())
                .setGenerationId(joined.data().generationId())
                .setProtocolType(joined.data().protocolType())
                .setProtocolName(joined.data().protocolName())));
  }

  private void subscribe(String pattern) throws Exception {
    var beat = new ConsumerGroupHeartbeatRequestData().setGroupId(group).setMemberId(MEMBER);
    farewells.add(
        new ConsumerGroupHeartbeatRequest.Builder(beat.duplicate().setMemberEpoch(LEAVING)));
    ask(
        new ConsumerGroupHeartbeatRequest.Builder(
            beat.setRebalanceTimeoutMs(PATIENT_MS)
                .setSubscribedTopicRegex(pattern)
                .setTopicPartitions(List.of())));
  }

  private void stream(String source) throws Exception {
    var beat = new StreamsGroupHeartbeatRequestData().setGroupId(group).setMemberId(MEMBER);
    farewells.add(
        new StreamsGroupHeartbeatRequest.Builder(beat.duplicate().setMemberEpoch(LEAVING)));
    var part =
        new StreamsGroupHeartbeatRequestData.Subtopology()
            .setSubtopologyId("0")
            .setSourceTopics(List.of(source));
    ask(
        new StreamsGroupHeartbeatRequest.Builder(
            beat.setRebalanceTimeoutMs(PATIENT_MS)
                .setProcessId(MEMBER)
                .setTopology(
                    new StreamsGroupHeartbeatRequestData.Topology().setSubtopologies(List.of(part)))
                .setActiveTasks(List.of())
                .setStandbyTasks(List.of())
                .setWarmupTasks(List.of())));
  }

  private void leave() throws Exception {
    for (var farewell : farewells) {
      answer(farewell);
    }
    farewells.clear();
  }

  private AbstractResponse ask(AbstractRequest.Builder<?> request) throws Exception {
    AbstractResponse answer = answer(request);
    assertThat(answer.errorCounts().keySet()).as("%s", answer).isEqualTo(Set.of(Errors.NONE));
    return answer;
  }

  /** Asks again until the group's coordinator has been loaded, and answers in time. */
  private AbstractResponse answer(AbstractRequest.Builder<?> request) throws Exception {
    int partition = new ConsumerGroupList(TOPICS).partitionOf(group);
    while (true) {
      var answer =
          wire.ask(partition, () -> request, AbstractResponse.class, Duration.ofMinutes(1));
      if (answer != null
          && answer.errorCounts().keySet().stream()
              .noneMatch(error -> error.exception() instanceof RetriableException)) {
        return answer;
      }
      Thread.sleep(20);
    }
  }

  private long firstOffsetAfterATrim() throws Exception {
    run.source.released(at(8));
    return firstOffset();
  }

  /** Releases a few times, since a broker that is slow to describe a group puts the trim off. */
  private void requireATrimTo(long offset, Release release) throws Exception {
    for (int tries = 0; tries < 10 && firstOffset() == 0; tries++) {
      release.run();
    }
    assertThat(firstOffset()).isEqualTo(offset);
  }

  private interface Release {
    void run() throws IOException;
  }

  private static List<Position> at(long offset) {
    return List.of(new Position(0, offset, 0));
  }

  private long firstOffset() throws Exception {
    return TOPICS.offsets(topic, 1, OffsetSpec.earliest()).get(0).offset();
  }
}
