package takt.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a running broker's closed segments slowly, round after round, and mends them. Kafka never
 * looks at them again, and a start would take hours if it read them all.
 */
final class Patrol implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Patrol.class);
  private static final long BYTES_A_SECOND = 8 << 20;

  /** What a small batch counts for, since each costs two system calls. */
  private static final int LEAST_BYTES = 1 << 10;

  private static final long BYTES_A_PAUSE = 256 << 10;
  private static final Duration BETWEEN_ROUNDS = Duration.ofMinutes(10);

  private final LogFolder folder;
  private final Mender mender;
  private final Thread thread = new Thread(this::run, "patrol");
  private long unpaidBytes;

  Patrol(LogFolder folder, Mender mender) {
    this.folder = folder;
    this.mender = mender;
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Goes in a random order, so that a broker which is often restarted still gets everywhere. */
  void round() throws IOException {
    List<Path> segments = new ArrayList<>();
    for (String log : folder.logs()) {
      segments.addAll(listIfThere(folder.root().resolve(log)));
      reportLosses(log);
    }
    Collections.shuffle(segments);
    for (Path segment : segments) {
      long endOffset = endOf(segment);
      try {
        if (endOffset >= 0) {
          String log = segment.resolveSibling("").getFileName().toString();
          mender.mend(log, segment, endOffset, true, this::pace);
        }
      } catch (IOException e) {
        // Kafka may have trimmed or compacted it meanwhile.
        if (!thread.isInterrupted() && endOf(segment) == endOffset) {
          LOG.error(
              "{}. If other brokers hold the topic, start this one on an empty folder",
              e.getMessage());
        }
      }
    }
  }

  /** Kafka still serves a segment that went missing, since it holds the file open. */
  private void reportLosses(String log) {
    try {
      for (Gaps.Gap gap : folder.losses(log, folder.root().resolve(log))) {
        if (!gap.leading()) {
          LOG.error("The files of {} lack {}. Restart this broker to refill them", log, gap);
        }
      }
    } catch (IOException e) {
      LOG.debug("Kafka changed {} while it was read", log, e);
    }
  }

  private void run() {
    while (!thread.isInterrupted()) {
      try {
        round();
      } catch (IOException e) {
        LOG.warn("Could not check the logs in {}: {}", folder.root(), e.toString());
      }
      LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
    }
  }

  /** Where the next segment starts; -1 if this is the newest, or gone. */
  private static long endOf(Path segment) throws IOException {
    List<Path> all = listIfThere(segment.resolveSibling(""));
    int index = all.indexOf(segment);
    return (index < 0 || index == all.size() - 1) ? -1 : Segment.baseOffset(all.get(index + 1));
  }

  private static List<Path> listIfThere(Path log) throws IOException {
    return Files.isDirectory(log) ? Segment.list(log) : List.of();
  }

  private void pace(int readBytes) {
    unpaidBytes += Math.max(LEAST_BYTES, readBytes);
    if (unpaidBytes >= BYTES_A_PAUSE) {
      LockSupport.parkNanos(unpaidBytes * 1_000_000_000 / BYTES_A_SECOND);
      unpaidBytes = 0;
    }
  }
}
