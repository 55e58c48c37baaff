package takt.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Segment.Batch;

/** The snapshots of the metadata log. Each stands for all records before the offset in its name. */
final class Snapshots {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
  private static final Pattern NAME = Pattern.compile("\\d{20}-\\d{10}\\.checkpoint");

  private Snapshots() {}

  /** Oldest first. */
  static List<Path> list(Path log) throws IOException {
    return LogFolder.names(log, NAME).stream().map(log::resolve).toList();
  }

  /** Zero if there is none. */
  static long newestOffset(Path log) throws IOException {
    List<String> names = LogFolder.names(log, NAME);
    return names.isEmpty() ? 0 : Long.parseLong(names.get(names.size() - 1).substring(0, 20));
  }

  static void dropDamaged(Path log) throws IOException {
    for (Path snapshot : list(log)) {
      if (!isWhole(snapshot)) {
        LOG.warn("{} is damaged, and is no longer used", snapshot);
        Files.move(snapshot, Path.of(snapshot + ".damaged"), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  /** Whether the newest snapshot and the segments together hold every record. */
  static boolean leadIntoLog(Path log) throws IOException {
    List<Path> segments = Segment.list(log);
    long covered = newestOffset(log);
    return segments.isEmpty()
        || (Segment.baseOffset(segments.get(0)) <= covered
            && Gaps.in(log).stream().allMatch(Gaps.Gap::leading));
  }

  /** Its batches follow each other from a header to a footer. */
  private static boolean isWhole(Path snapshot) throws IOException {
    try (Segment file = new Segment(snapshot)) {
      Batch last = new Batch(0, 0, 0, 0, LogEnd.NO_EPOCH, 0);
      for (Batch next = file.at(0); next != null; next = file.at(last.end())) {
        if (next.offset() != last.nextOffset() || !file.matchesChecksum(next)) {
          return false;
        }
        last = next;
      }
      return last.position() > 0 && last.end() == file.sizeBytes && file.isControl(last);
    }
  }
}
