package takt.broker;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import kafka.server.KafkaConfig;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.metadata.ConfigRepository;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a retention or compaction that could take a job's unread input. Other topics may have
 * those, and only the jobs' consumer groups tell them apart. The controller may not wait for those,
 * so the broker that gets the request asks before it passes it on; see {@link Patches}.
 */
public final class HeldInput {
  /** By log folder, since tests run several brokers in a process. */
  static final Map<String, BrokerOptions> BROKERS = new ConcurrentHashMap<>();

  private static final String HOLD_PREFIX = "takt-hold-";
  private static final int ANSWER_WITHIN_MS = 10_000;

  private HeldInput() {}

  /** Adds to the changes that the broker answers by itself. */
  public static IdentityHashMap<Object, ApiError> checkChanges(
      IdentityHashMap<Object, ApiError> answered,
      IncrementalAlterConfigsRequestData request,
      KafkaConfig broker,
      ConfigRepository present) {
    for (var each : request.resources()) {
      Map<String, String> wanted = new HashMap<>();
      each.configs().stream()
          .filter(change -> change.configOperation() != AlterConfigOp.OpType.SUBTRACT.id())
          .filter(change -> change.configOperation() != AlterConfigOp.OpType.DELETE.id())
          .forEach(change -> wanted.put(change.name(), change.value()));
      if (each.resourceType() == ConfigResource.Type.TOPIC.id() && !answered.containsKey(each)) {
        refusal(each.resourceName(), wanted, broker, present)
            .ifPresent(no -> answered.put(each, no));
      }
    }
    return answered;
  }

  /** The same, for the older request that replaces all of a topic's settings. */
  public static IdentityHashMap<Object, ApiError> checkReplacements(
      IdentityHashMap<Object, ApiError> answered,
      AlterConfigsRequestData request,
      KafkaConfig broker,
      ConfigRepository present) {
    for (var each : request.resources()) {
      Map<String, String> wanted = new HashMap<>();
      each.configs().forEach(setting -> wanted.put(setting.name(), setting.value()));
      if (each.resourceType() == ConfigResource.Type.TOPIC.id() && !answered.containsKey(each)) {
        refusal(each.resourceName(), wanted, broker, present)
            .ifPresent(no -> answered.put(each, no));
      }
    }
    return answered;
  }

  /** A setting that is unsafe already was accepted by the submit, and may change. */
  private static Optional<ApiError> refusal(
      String topic, Map<String, String> wanted, KafkaConfig broker, ConfigRepository present) {
    BrokerOptions options = BROKERS.get(broker.logDirs().get(0));
    List<String> unsafe =
        wanted.entrySet().stream()
            .filter(each -> dropsInput(each.getKey(), each.getValue()))
            .filter(
                each -> !dropsInput(each.getKey(), present.topicConfig(topic).get(each.getKey())))
            .map(Object::toString)
            .toList();
    if (options == null || unsafe.isEmpty()) {
      return Optional.empty();
    }
    String refusal = "Takt's brokers refuse %s on topic '%s'".formatted(unsafe, topic);
    try {
      return holder(options, topic)
          .map(
              group ->
                  new ApiError(
                      Errors.POLICY_VIOLATION,
                      "%s, since the job with the group '%s' could lose unread input. To trim it sooner, give the job keep_hours. To take the risk, export and delete the job first"
                          .formatted(refusal, group)));
    } catch (ExecutionException | KafkaException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      return Optional.of(
          new ApiError(
              Errors.POLICY_VIOLATION,
              "%s while they cannot tell whether a job reads it (%s). Try again"
                  .formatted(refusal, e.getMessage())));
    }
  }

  private static boolean dropsInput(String setting, @Nullable Object value) {
    try {
      return value != null
          && SafeSettings.dangerToInput("log." + setting, value.toString().strip()).isPresent();
    } catch (NumberFormatException kafkaWillRefuseIt) {
      return false;
    }
  }

  private static Optional<String> holder(BrokerOptions options, String topic)
      throws ExecutionException, InterruptedException {
    var client = BrokerSettings.client(options.self().clientAddress(), options.tls());
    client.put("default.api.timeout.ms", ANSWER_WITHIN_MS);
    Admin admin = Admin.create(client);
    try {
      Collection<GroupListing> groups = admin.listGroups().all().get();
      for (String group : groups.stream().map(GroupListing::groupId).toList()) {
        if (group.startsWith(HOLD_PREFIX)
            && admin
                .listConsumerGroupOffsets(group)
                .partitionsToOffsetAndMetadata()
                .get()
                .keySet()
                .stream()
                .anyMatch(partition -> partition.topic().equals(topic))) {
          return Optional.of(group);
        }
      }
      return Optional.empty();
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
