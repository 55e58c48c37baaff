package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.PartitionStates.Partition;

/**
 * Clears a stopped broker's folder of what it need not hold any more. Kafka would load those logs
 * unchecked, and cannot free their room on a disk that is too full for it to start.
 *
 * <p>Records are deleted only where something says that they were given up: Kafka's own mark, the
 * serving voters' metadata, or the leader's trimmed log. A log that is merely unknown is kept.
 */
final class Leftovers {
  private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);

  private final LogFolder folder;
  private final int self;

  Leftovers(LogFolder folder, int self) {
    this.folder = folder;
    this.self = self;
  }

  /** Deletes the logs and segments that Kafka has marked, and would delete a minute later. */
  void deleteMarked() throws IOException {
    for (Path log : SmallFiles.list(folder.root(), ".*\\.\\p{XDigit}{32}-delete")) {
      SmallFiles.deleteLog(log);
    }
    for (String log : folder.partitions()) {
      for (Path segment : SmallFiles.list(folder.path(log), "\\d{20}\\.log\\.deleted")) {
        // The name stays, since it tells a deliberate deletion from a loss.
        SmallFiles.empty(segment);
      }
    }
  }

  /**
   * Deletes the logs whose topics have been deleted, or which have been moved to other brokers.
   *
   * @param views of voters that serve, and that are a majority
   */
  void deleteGivenUp(List<PartitionStates> views) throws IOException {
    for (String log : folder.partitions()) {
      Uuid topic = folder.ledger().of(log).topic();
      String named = SmallFiles.text(folder.path(log).resolve(FolderSurvey.TOPIC_ID));
      if (named.equals(PartitionStates.idFile(topic))
          && views.stream().allMatch(view -> view.hasTakenFrom(self, log, topic))) {
        LOG.info("Deleting {}, which has been deleted or moved while this broker was away", log);
        folder.delete(log);
      }
    }
  }

  /** Deletes the segments of a log that end before its leader's starts. */
  void trim(String log, Partition partition, Copy leaders) throws IOException {
    RecordedLogEnd reach = folder.ledger().of(log);
    List<Path> segments = KafkaSegment.list(folder.path(log));
    if (segments.isEmpty()
        || !reach.topic().equals(partition.topicId())
        || !leaders.topic().equals(PartitionStates.idFile(partition.topicId()))) {
      return;
    }
    long start =
        reach.end() > 0 && reach.end() <= leaders.start()
            ? reach.end()
            : segments.stream()
                .mapToLong(KafkaSegment::baseOffset)
                .filter(base -> base <= leaders.start())
                .max()
                .orElse(0);
    if (start > KafkaSegment.baseOffset(segments.get(0))) {
      LOG.info("Trimming {} to offset {}, as its leader has", log, start);
      folder.trim(log, start);
    }
  }

  /** Takes every log but the given ones out of Kafka's sight. */
  void setAsideAllBut(Map<String, Partition> ours) throws IOException {
    for (Path log : SmallFiles.list(folder.root(), ".*\\.\\p{XDigit}{32}-stray")) {
      folder.setAside(log);
    }
    for (String log : folder.partitions()) {
      if (!ours.containsKey(log)) {
        folder.setAside(folder.path(log));
      }
    }
  }
}
