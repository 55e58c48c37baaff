package takt.broker;

import static takt.broker.Folders.TOPIC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;

/** Brokers that answer each other, on folders that a test fills. Kafka is not started. */
final class StoppedBrokers implements AutoCloseable {
  final Ensemble ensemble;
  private final Path root;
  private final List<LogFolder> folders = new ArrayList<>();
  private final List<CatchUpServer> servers = new ArrayList<>();

  StoppedBrokers(Path root, int count) throws IOException {
    this.root = root;
    ensemble = BrokerProcesses.onFreePorts(count);
    for (int index = 0; index < count; index++) {
      LogFolder folder = new LogFolder(dir(index));
      new FolderIdentity(options(index), folder).establish();
      folders.add(folder);
      servers.add(new CatchUpServer(options(index), folder));
    }
  }

  Path dir(int broker) {
    return root.resolve("" + broker);
  }

  LogFolder folder(int broker) {
    return folders.get(broker);
  }

  CatchUpServer server(int broker) {
    return servers.get(broker);
  }

  BrokerOptions options(int broker) {
    return new BrokerOptions(dir(broker), broker, ensemble, Optional.empty(), false);
  }

  /** Gives brokers metadata with one partition, which the first two replicas have in sync. */
  void createTopic(String name, List<Integer> replicas, int... brokers) throws IOException {
    commit(0, new TopicRecord().setName(name).setTopicId(TOPIC), brokers);
    commit(
        1,
        new PartitionRecord()
            .setPartitionId(0)
            .setTopicId(TOPIC)
            .setReplicas(replicas)
            .setIsr(replicas.subList(0, 2))
            .setLeader(replicas.get(0))
            .setLeaderEpoch(3),
        brokers);
  }

  /** Adds a record to the brokers' metadata, and notes in their ledgers that it is committed. */
  void commit(long offset, ApiMessage record, int... brokers) throws IOException {
    commit(offset, List.of(record), brokers);
  }

  /** Does so with several records in one batch. */
  void commit(long offset, List<ApiMessage> batch, int... brokers) throws IOException {
    long end = offset + batch.size();
    for (int broker : brokers) {
      LogFolder folder = folder(broker);
      Folders.addMetadata(folder, offset, batch.toArray(ApiMessage[]::new));
      if (Files.notExists(dir(broker).resolve(LogEndsFile.FILE))) {
        folder.ledger().reset(Map.of());
      }
      var reach = new RecordedLogEnd(Uuid.METADATA_TOPIC_ID, 0, end, 1, end, -1);
      folder.ledger().change(MetadataCopy.LOG, old -> reach);
    }
  }

  void catchUp(int... brokers) throws IOException {
    for (int broker : brokers) {
      new CatchUp(options(broker), folder(broker)).attempt();
    }
  }

  void acceptLoss(int broker) throws IOException {
    Files.move(dir(broker).resolve(Losses.FOUND), dir(broker).resolve(Losses.ACCEPTED));
  }

  @Override
  public void close() throws IOException {
    for (CatchUpServer server : servers) {
      server.close();
    }
  }
}
