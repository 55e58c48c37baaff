package takt.kafka.ingest;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.Topics;

/**
 * An empty topic whose name has the id of an input's {@link ClaimTopic}. It tells one that has been
 * deleted from one that was never needed. While it names a topic that is gone, a repeat would look
 * like a new request, so none is taken. An operator accepts that risk by deleting it. See
 * journal/N840-deleted-keys.md.
 *
 * @param exists false if Takt could not create it
 */
record KeysTrace(Uuid claimTopicId, boolean exists) {
  private static final Logger LOG = LoggerFactory.getLogger(KeysTrace.class);

  /**
   * Makes the topic of claims and its trace, if they are missing. Blocks.
   *
   * @param earlier what this process was given before
   * @throws NotStoredException if keys are lost
   */
  static KeysTrace provide(Topics topics, String inputTopicId, @Nullable KeysTrace earlier)
      throws IOException {
    String claims = ClaimTopic.nameFor(inputTopicId);
    String prefix = "takt-keys-" + inputTopicId + "-";
    List<String> all = topics.names().stream().filter(name -> name.startsWith(prefix)).toList();
    if (!all.isEmpty() || earlier != null) {
      Uuid now = topics.describe(claims).map(TopicDescription::topicId).orElse(null);
      for (String trace : all) {
        if (!trace.equals(prefix + now)) {
          throw lost(claims, "delete the topic '" + trace + "'");
        }
      }
      if (earlier != null && !earlier.exists && !earlier.claimTopicId.equals(now)) {
        throw lost(claims, "restart the coordinators and gateways");
      }
    }
    Uuid id = ClaimTopic.createIfMissing(topics, inputTopicId);
    return new KeysTrace(id, !all.isEmpty() || create(topics, prefix + id));
  }

  private static boolean create(Topics topics, String name) {
    try {
      topics.createIfMissing(name, 1, Map.of());
      return true;
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Without '{}', a restart would hide a loss of the keys: {}", name, e.getMessage());
      return false;
    }
  }

  private static NotStoredException lost(String claims, String remedy) {
    return new NotStoredException(
        ("topic '%s' has been deleted with its idempotency keys, so a request that is sent again"
                + " would be stored twice. Once no client sends an earlier request again, %s")
            .formatted(claims, remedy));
  }
}
