package takt.broker;

import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.network.Session;
import org.apache.kafka.server.quota.ClientQuotaManager;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Gives topics quotas of their own, which Kafka has only for users and clients. A write to a topic
 * also counts against the quota of the user {@code takt-topic-NAME}, if it has one. See {@link
 * Patches}.
 */
public final class TopicQuotas {
  private static final String USER_PREFIX = "takt-topic-";

  /** The id of Takt's own producers, which no quota slows. Only a node is believed to be one. */
  static final String TAKTS_CLIENT_ID = "takt";

  private TopicQuotas() {}

  /** Replaces {@link ClientQuotaManager#maybeRecordAndGetThrottleTimeMs} for a write. */
  public static int throttleMs(
      ClientQuotaManager quotas,
      Session session,
      String claimed,
      double bytes,
      long nowMs,
      scala.collection.Map<TopicIdPartition, ?> written) {
    boolean poses =
        TAKTS_CLIENT_ID.equals(claimed) && ClientPrincipals.isClient(session.principal.getName());
    String client = poses ? "not-" + TAKTS_CLIENT_ID : claimed;
    int longestMs = quotas.maybeRecordAndGetThrottleTimeMs(session, client, bytes, nowMs);
    if (!quotas.quotasEnabled()) {
      return longestMs;
    }
    Set<String> topics = new HashSet<>();
    CollectionConverters.asJava(written).keySet().forEach(each -> topics.add(each.topic()));
    for (String topic : topics) {
      // A user without a quota of its own gets an operator's default, which has been counted.
      if (!quotas.quota(userOf(topic), client).equals(quotas.quota(userOf(""), client))) {
        var its = new Session(userOf(topic), session.clientAddress);
        longestMs =
            Math.max(longestMs, quotas.recordAndGetThrottleTimeMs(its, client, bytes, nowMs));
      }
    }
    return longestMs;
  }

  private static KafkaPrincipal userOf(String topic) {
    return new KafkaPrincipal(KafkaPrincipal.USER_TYPE, USER_PREFIX + topic);
  }
}
