package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a checksum of each closed segment's indexes. Kafka trusts them, though a wrong one skips
 * records and a missing one shows aborted records. Making them all anew would take hours, so a
 * start does that only where no seal vouches for them. A lost seal costs time and nothing else.
 */
final class Seals implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Seals.class);
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(10);
  private static final String VERSION = "version 1\n";
  private static final Pattern LINE = Pattern.compile("(?m)^(\\S+ \\d+) (\\d{1,10})$");
  private static final Pattern PRODUCERS = Pattern.compile("\\d+\\.snapshot");

  private final LogFolder folder;
  private final Path file;
  private final Thread thread = new Thread(this::run, "seals");

  /** By a segment's name and size, since compaction and truncation keep the name. */
  private Map<String, Long> checksums = new TreeMap<>();

  /** The segments whose indexes Kafka makes anew at this start. They need no {@link IndexCheck}. */
  private final Set<String> derived = new HashSet<>();

  /** Those that failed it, and stay without a seal until the next start. */
  private final Set<String> doubted = new HashSet<>();

  Seals(LogFolder folder) throws IOException {
    this.folder = folder;
    file = folder.root().resolveSibling("seals");
    String text = LogFolder.textOf(file);
    LINE.matcher(text.startsWith(VERSION) ? text : "")
        .results()
        .forEach(line -> checksums.put(line.group(1), Long.valueOf(line.group(2))));
  }

  /** Kafka must have loaded the logs by now. */
  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
    round();
  }

  synchronized boolean vouchFor(Path segment) throws IOException {
    Long sealed = checksums.get(key(segment));
    return sealed != null && sealed == Indexes.checksum(segment);
  }

  /** Makes sure of a segment that Kafka is about to index anew. */
  interface Check {
    void closedSegment(String log, Path segment, long endOffset) throws IOException;
  }

  /** Has Kafka derive anew, as it starts, whatever is not vouched for. */
  synchronized void dropUnsealed(Check check) throws IOException {
    for (String log : folder.partitions()) {
      Path path = folder.root().resolve(log);
      List<Path> segments = Segment.list(path);
      // After a clean shutdown, Kafka takes the lack of snapshots for a lack of producers.
      if (LogFolder.names(path, PRODUCERS).isEmpty() && LogEnd.of(path).offset() > 0) {
        folder.forgetCleanShutdown();
      }
      for (int index = 0; index < segments.size(); index++) {
        Path segment = segments.get(index);
        if (vouchFor(segment)) {
          continue;
        }
        checksums.remove(key(segment));
        if (index + 1 < segments.size()) {
          check.closedSegment(log, segment, Segment.baseOffset(segments.get(index + 1)));
          Indexes.delete(segment);
          derived.add(key(segment));
        } else {
          // After a crash Kafka indexes the newest segment by itself, if it can read the aborts.
          folder.forgetCleanShutdown();
          Files.deleteIfExists(Segment.beside(segment, Indexes.ABORTS));
        }
      }
    }
  }

  /** Seals what has been closed since. A clean shutdown closes the newest segments too. */
  synchronized void round() {
    try {
      int open = Files.exists(folder.root().resolve(LogFolder.CLEAN_SHUTDOWN)) ? 0 : 1;
      Map<String, Long> now = new TreeMap<>();
      for (String log : folder.partitions()) {
        List<Path> segments = Segment.list(folder.root().resolve(log));
        for (int index = 0; index + open < segments.size(); index++) {
          seal(segments.get(index), now);
        }
      }
      if (!now.equals(checksums)) {
        StringBuilder text = new StringBuilder(VERSION);
        now.forEach((key, checksum) -> text.append(key + " " + checksum + "\n"));
        LogFolder.write(file, text.toString().getBytes(ISO_8859_1));
        checksums = now;
      }
    } catch (IOException e) {
      LOG.debug("Could not seal the segments; Kafka may have deleted one meanwhile", e);
    }
  }

  private void seal(Path segment, Map<String, Long> into) throws IOException {
    String key = key(segment);
    if (checksums.containsKey(key)) {
      into.put(key, checksums.get(key));
    } else if (!doubted.contains(key)) {
      long checksum = Indexes.checksum(segment);
      if (derived.remove(key) || IndexCheck.passes(segment)) {
        into.put(key, checksum);
      } else {
        LOG.info("The indexes of {} are in doubt, so the next start makes them anew", segment);
        doubted.add(key);
      }
    }
  }

  private void run() {
    while (!thread.isInterrupted()) {
      round();
      LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
    }
  }

  private String key(Path segment) throws IOException {
    return folder.root().relativize(segment) + " " + Files.size(segment);
  }
}
