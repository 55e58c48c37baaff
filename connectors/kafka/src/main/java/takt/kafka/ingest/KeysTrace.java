package takt.kafka.ingest;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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

  private static final Map<String, String> FOR_GOOD =
      Map.of("cleanup.policy", "delete", "retention.ms", "-1", "retention.bytes", "-1");

  private KeysTrace() {}

  /**
   * Makes the topic of claims, its trace and the {@link TraceNames}, if they are missing, and gives
   * the former's id. Blocks.
   *
   * @throws NotStoredException if keys are lost, or their loss would not show
   */
  static Uuid provide(Topics topics, String inputTopicId) throws IOException {
    String prefix = TraceNames.nameFor(inputTopicId) + "-";
    Deadline deadline = Deadline.after(KeyedCall.PATIENCE);
    try (TraceNames names = new TraceNames(topics.connection(), inputTopicId)) {
      Set<String> named =
          exists(topics, TraceNames.nameFor(inputTopicId)) ? names.read(deadline) : Set.of();
      Set<String> all = find(topics, prefix, named);
      requireKeys(topics, ClaimTopic.nameFor(inputTopicId), prefix, all);
      Uuid id = ClaimTopic.createIfMissing(topics, inputTopicId);
      if (all.isEmpty()) {
        create(topics, prefix + id, Map.of());
      }
      if (!named.contains(prefix + id)) {
        create(topics, TraceNames.nameFor(inputTopicId), FOR_GOOD);
        names.add(prefix + id, deadline);
      }
      return id;
    }
  }

  /** The traces that exist, among those that are listed and those that were named. */
  private static Set<String> find(Topics topics, String prefix, Set<String> named)
      throws IOException {
    Set<String> all = new TreeSet<>(topics.names());
    all.removeIf(name -> !name.startsWith(prefix));
    for (String name : named) {
      if (name.startsWith(prefix) && !all.contains(name) && exists(topics, name)) {
        all.add(name);
      }
    }
    if (all.isEmpty()) {
      // An earlier release named none, so ask whether the login would see one like it.
      boolean unused = exists(topics, prefix + Uuid.ZERO_UUID);
    }
    return all;
  }

  private static void requireKeys(Topics topics, String claims, String prefix, Set<String> traces)
      throws IOException {
    if (traces.isEmpty()) {
      return;
    }
    Uuid now = topics.describe(claims).map(TopicDescription::topicId).orElse(null);
    for (String trace : traces) {
      if (!trace.equals(prefix + now)) {
        throw new NotStoredException(
            ("topic '%s' has been deleted with its idempotency keys, so a request that is sent again"
                    + " would be stored twice. Once no client sends an earlier request again, delete the topic '%s'")
                .formatted(claims, trace));
      }
    }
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

  private static void create(Topics topics, String name, Map<String, String> settings)
      throws NotStoredException {
    try {
      topics.createIfMissing(name, 1, settings);
    } catch (IOException | IllegalArgumentException e) {
      throw new NotStoredException(
          "without topic '%s', a loss of the idempotency keys would not show: %s. If the brokers deny it, %s"
              .formatted(name, e.getMessage(), ACL));
    }
  }
}
