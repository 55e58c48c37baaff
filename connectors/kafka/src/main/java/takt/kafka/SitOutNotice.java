package takt.kafka;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;

/** Tells which of Takt's brokers sit out, because the others have found them slow. */
public final class SitOutNotice {
  /** The name of a leader's verdict, among the settings of all brokers. */
  private static final Pattern VERDICT = Pattern.compile("takt\\.slow\\.(\\d{1,9})\\..+");

  private SitOutNotice() {}

  /** A sentence for the status of a job that uses this topic. */
  public static Optional<String> of(Topics topics, TopicDescription topic) throws IOException {
    List<Node> outOfSync =
        topic.partitions().stream()
            .flatMap(each -> each.replicas().stream().filter(copy -> !each.isr().contains(copy)))
            .filter(copy -> !copy.isEmpty())
            .distinct()
            .toList();
    if (outOfSync.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> slow =
        settingsOfAll(topics).stream()
            .map(each -> VERDICT.matcher(each.name()))
            .filter(Matcher::matches)
            .map(name -> Integer.valueOf(name.group(1)))
            .toList();
    return outOfSync.stream()
        .filter(copy -> slow.contains(copy.id()))
        .map(
            copy ->
                "Broker %d at %s:%d is slow, and sits out until it keeps up. The job goes on, with two copies of new records; check that broker's disk, network and CPU."
                    .formatted(copy.id(), copy.host(), copy.port()))
        .sorted()
        .reduce((one, other) -> one + " " + other);
  }

  /** Empty for a login without DescribeConfigs on the cluster. */
  private static Collection<ConfigEntry> settingsOfAll(Topics topics) throws IOException {
    var all = new ConfigResource(ConfigResource.Type.BROKER, "");
    try {
      return topics
          .askAnyBroker(
              "read the brokers' settings",
              any -> any.describeConfigs(List.of(all)).all().thenApply(found -> found.get(all)))
          .entries();
    } catch (KafkaFailure e) {
      if (e.is(AuthorizationException.class)) {
        return List.of();
      }
      throw e;
    }
  }
}
