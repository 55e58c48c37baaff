package takt.broker;

import static java.util.Comparator.comparingInt;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives every topic of a cluster that was founded with one or two brokers a replica on each of up
 * to three. The metadata's leader works out each step from the metadata alone, so a crash or a new
 * leader loses nothing.
 *
 * <p>A topic's {@code min.insync.replicas} rises only once its replicas have caught up. Any sooner,
 * its writes would wait for the whole copy.
 */
final class Growth implements AutoCloseable {
  static final String MIN_IN_SYNC = "min.insync.replicas";
  static final ConfigResource DEFAULTS = new ConfigResource(ConfigResource.Type.BROKER, "");

  private static final Logger LOG = LoggerFactory.getLogger(Growth.class);
  private static final Duration EVERY = Duration.ofMillis(250);

  /** Further partitions wait, since the copies share disks and fetchers with running jobs. */
  private static final int MOST_COPIED_AT_ONCE = 32;

  /**
   * @param replicas the new lists of some partitions
   * @param ready the topics, or the defaults, whose writes can now wait for two replicas
   */
  private record Step(
      Map<TopicPartition, Optional<NewPartitionReassignment>> replicas,
      List<ConfigResource> ready) {}

  private final BrokerOptions options;
  private final Supplier<Optional<MetadataImage>> ledMetadata;
  private final Thread thread = Daemons.of("growth", this::run);

  /**
   * @param ledMetadata is empty unless this broker leads the metadata's quorum
   */
  Growth(BrokerOptions options, Supplier<Optional<MetadataImage>> ledMetadata) {
    this.options = options;
    this.ledMetadata = ledMetadata;
  }

  void start() {
    if (options.ensemble().voters() < Replicas.MOST) {
      thread.start();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(EVERY.toMillis());
        Optional<Step> step = ledMetadata.get().flatMap(this::nextStep);
        try {
          if (step.isPresent()) {
            take(step.get());
          }
        } catch (ExecutionException | KafkaException e) {
          LOG.info("Adding replicas is tried again: {}", e.toString());
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<Step> nextStep(MetadataImage metadata) {
    int wanted = Math.min(Replicas.MOST, metadata.cluster().brokers().size());
    if (wanted <= options.ensemble().voters()) {
      return Optional.empty();
    }
    List<ConfigResource> ready = new ArrayList<>();
    boolean allAreCopied = true;
    for (TopicImage topic : metadata.topics().topicsById().values()) {
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
      boolean isCopied =
          topic.partitions().values().stream()
              .allMatch(each -> each.replicas.length >= wanted && !isMoving(each));
      allAreCopied &= isCopied;
      if (isCopied && minInSync(metadata, resource) < 2) {
        ready.add(resource);
      }
    }
    if (allAreCopied && minInSync(metadata, DEFAULTS) < 2) {
      ready.add(DEFAULTS);
    }
    return Optional.of(new Step(longerLists(metadata, wanted), ready))
        .filter(step -> !step.replicas.isEmpty() || !step.ready.isEmpty());
  }

  /** The leader stays first, since moving it would stall the partition. */
  private static Map<TopicPartition, Optional<NewPartitionReassignment>> longerLists(
      MetadataImage metadata, int wanted) {
    Map<Integer, Integer> held = new HashMap<>();
    Map<TopicPartition, PartitionRegistration> lacking = new HashMap<>();
    int moving = 0;
    for (TopicImage topic : metadata.topics().topicsById().values()) {
      for (var each : topic.partitions().entrySet()) {
        PartitionRegistration state = each.getValue();
        IntStream.of(state.replicas).forEach(broker -> held.merge(broker, 1, Integer::sum));
        if (isMoving(state)) {
          moving++;
        } else if (state.replicas.length < wanted) {
          lacking.put(new TopicPartition(topic.name(), each.getKey()), state);
        }
      }
    }
    Map<TopicPartition, Optional<NewPartitionReassignment>> lists = new HashMap<>();
    for (var each : lacking.entrySet()) {
      List<Integer> list = new ArrayList<>(IntStream.of(each.getValue().replicas).boxed().toList());
      List<Integer> added =
          metadata.cluster().brokers().values().stream()
              .filter(broker -> !broker.fenced() && !list.contains(broker.id()))
              .map(BrokerRegistration::id)
              .sorted(comparingInt(broker -> held.getOrDefault(broker, 0)))
              .limit(wanted - list.size())
              .toList();
      if (!added.isEmpty() && moving + lists.size() < MOST_COPIED_AT_ONCE) {
        added.forEach(broker -> held.merge(broker, 1, Integer::sum));
        list.addAll(added);
        lists.put(each.getKey(), Optional.of(new NewPartitionReassignment(list)));
      }
    }
    return lists;
  }

  private static boolean isMoving(PartitionRegistration state) {
    return state.addingReplicas.length + state.removingReplicas.length > 0;
  }

  private int minInSync(MetadataImage metadata, ConfigResource resource) {
    String value = metadata.configs().configMapForResource(resource).get(MIN_IN_SYNC);
    if (value != null) {
      return Integer.parseInt(value.strip());
    }
    return resource.equals(DEFAULTS) ? options.ensemble().voters() : minInSync(metadata, DEFAULTS);
  }

  private void take(Step step) throws ExecutionException, InterruptedException {
    Admin admin =
        Admin.create(BrokerSettings.client(options.self().clientAddress(), options.tls()));
    try {
      if (!step.ready.isEmpty()) {
        var two = new AlterConfigOp(new ConfigEntry(MIN_IN_SYNC, "2"), AlterConfigOp.OpType.SET);
        Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
        step.ready.forEach(each -> changes.put(each, List.of(two)));
        admin.incrementalAlterConfigs(changes).all().get();
      }
      if (!step.replicas.isEmpty()) {
        LOG.info("Brokers were added, so {} get more replicas", step.replicas.keySet());
        admin.alterPartitionReassignments(step.replicas).all().get();
      }
      if (step.ready.contains(DEFAULTS)) {
        LOG.info("Every topic now has its replicas on the added brokers");
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
