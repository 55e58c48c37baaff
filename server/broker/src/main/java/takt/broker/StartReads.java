package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import takt.broker.FolderSurvey.Sound;
import takt.broker.Seals.Seal;

/**
 * Checks the sealed segments of one log that Kafka will read as it starts, since it ends the
 * process at their damage. Before it indexes a segment, it drops all later snapshots of its
 * producers, and it then reads on from the last sound one to the log's end. Usually that is only
 * the newest segment. For one thread.
 */
final class StartReads {
  private final Path log;
  private final Set<Path> passed = new HashSet<>();

  StartReads(Path log) {
    this.log = log;
  }

  /**
   * The damaged ones among those that Kafka will read, and that only their seals vouch for.
   *
   * @param kept the segments that the log keeps, by base offset. Any others are made anew.
   * @param start the log's first offset
   */
  Set<Path> damaged(NavigableMap<Long, Sound> kept, long start) throws IOException {
    long from = lastSnapshotUpTo(firstUnindexed(kept, start), start);
    Set<Path> damaged = new HashSet<>();
    for (Sound segment : kept.values()) {
      Seal seal = segment.seal();
      if (seal.to() > from && seal.indexes() != Seal.DERIVED && !passed.contains(segment.path())) {
        boolean isWhole = KafkaSegment.scan(segment.path(), seal.to(), new Epochs(log)).whole();
        (isWhole ? passed : damaged).add(segment.path());
      }
    }
    return damaged;
  }

  private static long firstUnindexed(NavigableMap<Long, Sound> kept, long start) {
    long next = start;
    for (var each : kept.entrySet()) {
      Seal seal = each.getValue().seal();
      if (each.getKey() > next || seal.indexes() == Seal.DERIVED) {
        return Math.min(next, each.getKey());
      }
      next = Math.max(next, seal.to());
    }
    return next;
  }

  /** The log's start if there is none. */
  private long lastSnapshotUpTo(long offset, long start) throws IOException {
    var snapshots = new TreeMap<Long, Path>();
    SmallFiles.list(log, "\\d{20}\\.snapshot")
        .forEach(file -> snapshots.put(KafkaSegment.baseOffset(file), file));
    for (var each : snapshots.headMap(offset, true).descendingMap().entrySet()) {
      if (each.getKey() > start && isSound(each.getValue())) {
        return each.getKey();
      }
    }
    return start;
  }

  private static boolean isSound(Path snapshot) {
    try {
      var unused = ProducerStateManager.readSnapshot(snapshot.toFile());
      return true;
    } catch (IOException | RuntimeException kafkaWillDeleteIt) {
      return false;
    }
  }
}
