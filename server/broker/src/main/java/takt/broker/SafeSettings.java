package takt.broker;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.server.policy.AlterConfigPolicy;

/**
 * Refuses a change of settings after which a fault could take acknowledged records. A job checks
 * its topics at the submit, and would notice such a change only after it had taken more input.
 *
 * <p>A topic may be created with any settings, since no job relies on it yet. {@link HeldInput}
 * guards a topic's own retention.
 */
public final class SafeSettings implements AlterConfigPolicy {
  /** By log folder, since tests run several brokers in a process. */
  static final Map<String, Supplier<MetadataImage>> METADATA = new ConcurrentHashMap<>();

  private static final Duration LEAST_RETENTION = Duration.ofDays(1);

  private String folder = "";

  @Override
  public void configure(Map<String, ?> settings) {
    folder = String.valueOf(settings.get("log.dirs"));
  }

  /** Kafka has checked that the values can be parsed. A null value removes a setting. */
  @Override
  public void validate(RequestMetadata change) {
    if (isCreation()) {
      return;
    }
    MetadataImage metadata = METADATA.getOrDefault(folder, () -> MetadataImage.EMPTY).get();
    Map<String, String> defaults = metadata.configs().configMapForResource(Growth.DEFAULTS);
    boolean isTopic = change.resource().type() == ConfigResource.Type.TOPIC;
    for (var each : change.configs().entrySet()) {
      String name = each.getKey();
      String ofBrokers =
          isTopic && name.equals("flush.messages") ? "log.flush.interval.messages" : name;
      String value = each.getValue() == null && isTopic ? defaults.get(ofBrokers) : each.getValue();
      Optional<String> danger =
          value == null
              ? Optional.empty()
              : danger(ofBrokers, value.strip(), metadata.cluster().brokers().size());
      if (danger.isPresent()) {
        throw new PolicyViolationException(
            "Takt's brokers refuse %s=%s, since %s. To take that risk, create a topic with the setting"
                .formatted(name, value, danger.get()));
      }
    }
  }

  @Override
  public void close() {}

  /** Kafka asks about a new topic's settings too, and does not say so. */
  private static boolean isCreation() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("createTopics")));
  }

  /**
   * @param brokers 0 if that is not known yet
   */
  private static Optional<String> danger(String name, String value, int brokers) {
    return switch (name) {
      case Growth.MIN_IN_SYNC ->
          when(brokers != 1 && Long.parseLong(value) < 2, "one copy could acknowledge a record");
      case "log.flush.interval.messages" ->
          when(Long.parseLong(value) != 1, "a record would be acknowledged before it is on disk");
      case "unclean.leader.election.enable" ->
          when(Boolean.parseBoolean(value), "a replica that lacks records could become the leader");
      default -> dangerToInput(name, value);
    };
  }

  /** For a setting under its name on the brokers. */
  static Optional<String> dangerToInput(String name, String value) {
    return switch (name) {
      case "log.cleanup.policy" -> when(value.contains("compact"), "all input would be compacted");
      case "log.retention.bytes" ->
          when(Long.parseLong(value) >= 0, "a burst could push out unread input");
      case "log.retention.ms" ->
          when(
              Long.parseLong(value) >= 0 && Long.parseLong(value) < LEAST_RETENTION.toMillis(),
              "input could expire unread");
      default -> Optional.empty();
    };
  }

  private static Optional<String> when(boolean holds, String danger) {
    return holds ? Optional.of(danger) : Optional.empty();
  }
}
