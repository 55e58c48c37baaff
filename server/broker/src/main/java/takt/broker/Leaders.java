package takt.broker;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives partitions back to their first leaders, but only once this broker leads nearly all.
 *
 * <p>Kafka would do so after each broker's return. Moving a live leader stalls its partitions.
 */
final class Leaders implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Leaders.class);
  private static final Duration EVERY = Duration.ofMinutes(1);

  /** More than the two thirds that one of three brokers may lead after another has failed. */
  private static final double TOO_LARGE_A_SHARE = 0.85;

  private final BrokerOptions options;
  private final Thread thread = new Thread(this::run, "leaders");

  Leaders(BrokerOptions options) {
    this.options = options;
  }

  void start() {
    if (options.ensemble().members().size() > 1) {
      thread.setDaemon(true);
      thread.start();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  static boolean leadsTooMuch(int broker, List<TopicPartitionInfo> partitions) {
    List<TopicPartitionInfo> led =
        partitions.stream()
            .filter(each -> each.leader() != null && each.leader().id() == broker)
            .toList();
    return led.size() > TOO_LARGE_A_SHARE * partitions.size()
        && led.stream().anyMatch(Leaders::canGoBack);
  }

  /** Every partition of the cluster. */
  private static List<TopicPartitionInfo> partitions(Admin admin)
      throws ExecutionException, InterruptedException {
    var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
    return admin.describeTopics(names).allTopicNames().get().values().stream()
        .flatMap(topic -> topic.partitions().stream())
        .toList();
  }

  private static boolean canGoBack(TopicPartitionInfo partition) {
    int first = partition.replicas().get(0).id();
    return partition.leader().id() != first
        && partition.isr().stream().anyMatch(node -> node.id() == first);
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(EVERY.toMillis());
        try {
          look();
        } catch (ExecutionException | KafkaException e) {
          LOG.debug("Could not look at the leaders", e);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void look() throws ExecutionException, InterruptedException {
    Admin admin =
        Admin.create(BrokerSettings.client(options.self().clientAddress(), options.tls()));
    try {
      if (leadsTooMuch(options.index(), partitions(admin))) {
        LOG.info("This broker leads nearly all partitions, and gives the others theirs back");
        admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
