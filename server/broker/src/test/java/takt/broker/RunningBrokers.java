package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import kafka.cluster.Partition;
import kafka.server.BrokerServer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.loader.MetadataLoader;
import org.apache.kafka.queue.EventQueue;

/**
 * Brokers in this process, whose insides a test may look at. Its own methods must not name Kafka's
 * server, since JUnit would load those classes before the {@link Patches}.
 */
final class RunningBrokers implements AutoCloseable {
  final Ensemble ensemble;
  private final List<Broker> brokers = new ArrayList<>();

  RunningBrokers(Path root, int count)
      throws IOException, ExecutionException, InterruptedException {
    ensemble = BrokerProcesses.onFreePorts(count);
    List<FutureTask<Broker>> starts = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      var options =
          new BrokerOptions(root.resolve("" + index), index, ensemble, Optional.empty(), false);
      starts.add(new FutureTask<>(() -> Broker.start(options, Map.of())));
      Daemons.of("start", starts.get(index)).start();
    }
    for (var start : starts) {
      brokers.add(start.get());
    }
  }

  Partition partition(int broker, TopicPartition name) {
    return server(broker).replicaManager().getPartitionOrException(name);
  }

  /** Returns once a broker acts on no further metadata, which lasts until the latch opens. */
  void holdUpMetadata(int broker, CountDownLatch until) throws InterruptedException {
    var loader = server(broker).sharedServer().loader();
    var queue = (EventQueue) HiddenFields.get(loader, MetadataLoader.class, "eventQueue");
    CountDownLatch held = new CountDownLatch(1);
    queue.append(
        () -> {
          held.countDown();
          until.await();
        });
    held.await();
  }

  private BrokerServer server(int broker) {
    Object running = HiddenFields.get(brokers.get(broker), Broker.class, "kafka");
    return (BrokerServer) HiddenFields.get(running, RunningKafka.class, "broker");
  }

  /** How far a broker's ledger says that its copy is synced. */
  long notedEnd(int broker, TopicPartition name) {
    String folder = partition(broker, name).localLogOrException().parentDir();
    return Guards.OWNERS.get(folder).ledger().of(name.toString()).end();
  }

  @Override
  public void close() throws IOException {
    for (Broker broker : brokers) {
      broker.close();
    }
  }
}
