package takt.kafka.ingest;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;

/**
 * An empty topic whose name has the id of an input's {@link ClaimTopic}. It tells one that has been
 * deleted from one that was never needed. While it names a topic that is gone, a repeat would look
 * like a new request, so none is taken. An operator accepts that risk by deleting it. See
 * journal/bugs/N840-deleted-keys.md.
 */
final class KeysTrace {
  private static final String ACL =
      "give Takt's login an ACL to create, read and write topics with the prefix takt-";

  private KeysTrace() {}

  /**
   * Makes the topic of claims and its trace, if they are missing, and gives the former's id.
   * Blocks.
   *
   * @throws NotStoredException if keys are lost, or their loss would not show
   */
  static Uuid provide(Topics topics, String inputTopicId) throws IOException {
    String claims = ClaimTopic.nameFor(inputTopicId);
    String prefix = "takt-keys-" + inputTopicId + "-";
    List<String> all = topics.names().stream().filter(name -> name.startsWith(prefix)).toList();
    if (all.isEmpty()) {
      // A trace's name may be lost with the keys, so ask whether the login would see one like it.
      boolean unused = exists(topics, prefix + Uuid.ZERO_UUID);
    } else {
      Uuid now = topics.describe(claims).map(TopicDescription::topicId).orElse(null);
      for (String trace : all) {
        if (!trace.equals(prefix + now)) {
          throw new NotStoredException(
              ("topic '%s' has been deleted with its idempotency keys, so a request that is sent again"
                      + " would be stored twice. Once no client sends an earlier request again, delete the topic '%s'")
                  .formatted(claims, trace));
        }
      }
    }
    Uuid id = ClaimTopic.createIfMissing(topics, inputTopicId);
    if (all.isEmpty()) {
      create(topics, prefix + id);
    }
    return id;
  }

  /** Asks by name, since a list leaves out what the login may not see. */
  static boolean exists(Topics topics, String name) throws IOException {
    try {
      return topics.describeAtOnce(name).isPresent();
    } catch (KafkaFailure e) {
      if (!e.is(AuthorizationException.class)) {
        throw e;
      }
      throw new NotStoredException(
          "Takt may not see topic '%s', so it cannot tell which idempotency keys there are; %s"
              .formatted(name, ACL));
    }
  }

  private static void create(Topics topics, String name) throws NotStoredException {
    try {
      topics.createIfMissing(name, 1, Map.of());
    } catch (IOException | IllegalArgumentException e) {
      throw new NotStoredException(
          "without topic '%s', a loss of the idempotency keys would not show: %s. If the brokers deny it, %s"
              .formatted(name, e.getMessage(), ACL));
    }
  }
}
