package takt.broker;

import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;

/**
 * Shows what a classic group's members have subscribed to, also while it rebalances. Otherwise one
 * that never settles might read any topic, and none could be trimmed. See {@link Patches}.
 */
public final class GroupMembers {
  private GroupMembers() {}

  /** A consumer names the same topics for each of its protocols. */
  public static DescribedGroupMember withSubscription(
      DescribedGroupMember member, JoinGroupRequestProtocolCollection protocols) {
    return protocols.isEmpty()
        ? member
        : member.setMemberMetadata(protocols.iterator().next().metadata());
  }
}
