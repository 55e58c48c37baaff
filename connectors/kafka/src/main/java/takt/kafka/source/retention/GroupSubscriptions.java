package takt.kafka.source.retention;

import com.google.re2j.Pattern;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.ConsumerGroupDescribeResponse;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.requests.ShareGroupDescribeRequest;
import org.apache.kafka.common.requests.ShareGroupDescribeResponse;
import org.apache.kafka.common.requests.StreamsGroupDescribeRequest;
import org.apache.kafka.common.requests.StreamsGroupDescribeResponse;
import takt.kafka.BrokerRequests;
import takt.kafka.Topics;

/**
 * Asks the brokers whether a group's members have subscribed to a topic. Kafka's admin client shows
 * only their assignments, which are empty at first and during a rebalance. For one thread.
 */
final class GroupSubscriptions implements Closeable {
  /** Whether a group's members want the topic. */
  enum Interest {
    SOME,
    NONE,
    /** The brokers do not say just now, as those of 0.4.0 while a classic group rebalances. */
    UNKNOWN;

    static Interest of(boolean subscribed) {
      return subscribed ? SOME : NONE;
    }
  }

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Set<GroupState> WITHOUT_MEMBERS = Set.of(GroupState.EMPTY, GroupState.DEAD);

  private final ConsumerGroupList groups;
  private final String topic;
  private final BrokerRequests wire;

  GroupSubscriptions(Topics topics, ConsumerGroupList groups, String topic) throws IOException {
    this.groups = groups;
    this.topic = topic;
    wire = new BrokerRequests(topics.connection(), ConsumerGroupList.OFFSETS);
  }

  Interest of(GroupListing group) throws IOException {
    if (group.groupState().filter(WITHOUT_MEMBERS::contains).isPresent()) {
      return Interest.NONE;
    }
    List<String> ids = List.of(group.groupId());
    return switch (group.type().orElse(GroupType.CLASSIC)) {
      case CONSUMER ->
          ask(
              group,
              new ConsumerGroupDescribeRequest.Builder(
                  new ConsumerGroupDescribeRequestData().setGroupIds(ids)),
              ConsumerGroupDescribeResponse.class,
              answer ->
                  Interest.of(
                      answer.data().groups().get(0).members().stream().anyMatch(this::wants)));
      case SHARE ->
          ask(
              group,
              new ShareGroupDescribeRequest.Builder(
                  new ShareGroupDescribeRequestData().setGroupIds(ids)),
              ShareGroupDescribeResponse.class,
              answer ->
                  Interest.of(
                      answer.data().groups().get(0).members().stream()
                          .anyMatch(member -> member.subscribedTopicNames().contains(topic))));
      case STREAMS ->
          ask(
              group,
              new StreamsGroupDescribeRequest.Builder(
                  new StreamsGroupDescribeRequestData().setGroupIds(ids)),
              StreamsGroupDescribeResponse.class,
              answer -> ofStreams(answer.data().groups().get(0).topology()));
      default ->
          // The members of another protocol, such as Kafka Connect's workers, are no consumers.
          group.protocol().equals(ConsumerProtocol.PROTOCOL_TYPE)
              ? ask(
                  group,
                  new DescribeGroupsRequest.Builder(new DescribeGroupsRequestData().setGroups(ids)),
                  DescribeGroupsResponse.class,
                  answer -> ofClassic(answer.data().groups().get(0)))
              : Interest.NONE;
    };
  }

  @Override
  public void close() {
    wire.close();
  }

  /** A group that is not found may have changed its type since it was listed. */
  private <T extends AbstractResponse> Interest ask(
      GroupListing group,
      AbstractRequest.Builder<?> request,
      Class<T> answerType,
      Function<T, Interest> meaning)
      throws IOException {
    return Optional.ofNullable(
            wire.ask(groups.partitionOf(group.groupId()), () -> request, answerType, PATIENCE))
        .filter(answer -> answer.errorCounts().keySet().equals(Set.of(Errors.NONE)))
        .map(meaning)
        .orElse(Interest.UNKNOWN);
  }

  private Interest ofClassic(DescribeGroupsResponseData.DescribedGroup group) {
    return group.members().stream().allMatch(member -> member.memberMetadata().length > 0)
            || GroupState.parse(group.groupState()) == GroupState.STABLE
        ? Interest.of(group.members().stream().anyMatch(this::wants))
        : Interest.UNKNOWN;
  }

  private Interest ofStreams(StreamsGroupDescribeResponseData.Topology topology) {
    if (topology == null || topology.subtopologies() == null) {
      return Interest.UNKNOWN;
    }
    return Interest.of(
        topology.subtopologies().stream()
            .anyMatch(
                part ->
                    part.sourceTopics().contains(topic)
                        || part.repartitionSourceTopics().stream()
                            .anyMatch(source -> source.name().equals(topic))));
  }

  /** Kafka too takes a member whose subscription it cannot read to want every topic. */
  private boolean wants(DescribeGroupsResponseData.DescribedGroupMember member) {
    try {
      return ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(member.memberMetadata()))
          .topics()
          .contains(topic);
    } catch (SchemaException unreadable) {
      return true;
    }
  }

  /** The brokers have checked the pattern, with the same library. */
  private boolean wants(ConsumerGroupDescribeResponseData.Member member) {
    String pattern = member.subscribedTopicRegex();
    return member.subscribedTopicNames().contains(topic)
        || (pattern != null && Pattern.matches(pattern, topic));
  }
}
