package takt.broker;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.KafkaSegment.Piece;

/** A broker's partitions on disk: one folder, a log, for each. Thread-safe. */
final class LogFolder implements Donor {
  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  private static final String NAME = "[a-zA-Z0-9._-]+-\\d+";
  private static final String STARTS = "log-start-offset-checkpoint";

  /** A log's name can fill the 255 bytes of a file's, so one that is made of it is cut. */
  private static final int LONGEST_PREFIX = 200;

  private final Path root;
  private final Path staging;
  private final Path ready;
  private final Path replaced;
  private final LogEndsFile ledger;

  /** The segments in which damage has been seen, whatever their seals say. */
  private final Set<Path> distrusted = ConcurrentHashMap.newKeySet();

  /** Kept only while Kafka is stopped, since every starting broker asks for them. */
  private final Map<String, FolderSurvey> surveys = new HashMap<>();

  private boolean inUse;

  LogFolder(Path dir) {
    root = dir.toAbsolutePath().normalize().resolve("topics");
    staging = root.resolveSibling("staging");
    ready = root.resolveSibling("ready");
    replaced = root.resolveSibling("replaced");
    ledger = new LogEndsFile(root.resolveSibling(""));
  }

  LogEndsFile ledger() {
    return ledger;
  }

  Path root() {
    return root;
  }

  /** Names come from other brokers too, and must not lead out of the folder. */
  Path path(String log) throws IOException {
    if (!log.matches(NAME)) {
      throw new IOException("'" + log + "' is not the name of a Kafka log");
    }
    return root.resolve(log);
  }

  /** Every log but the metadata's. */
  List<String> partitions() throws IOException {
    return SmallFiles.list(root, NAME).stream()
        .map(SmallFiles::name)
        .filter(log -> !log.equals(MetadataCopy.LOG))
        .toList();
  }

  Set<Path> distrusted() {
    return distrusted;
  }

  /** Has the next survey of a log read these of its segments. */
  void distrust(String log, Set<Path> segments) {
    distrusted.addAll(segments);
    forget(log);
  }

  /** Takes the folder while Kafka is stopped, and finishes what a crash has left half done. */
  synchronized void takeOver() throws IOException {
    ledger.load();
    finishReplacing();
    for (String log : partitions()) {
      finishCompaction(path(log));
    }
    Files.deleteIfExists(root.resolveSibling(Seals.FILE));
    inUse = false;
  }

  /** Puts in place what {@link #replace} had ready when it failed, and drops what it had not. */
  synchronized void finishReplacing() throws IOException {
    Utils.delete(staging.toFile());
    SmallFiles.deleteLog(replaced);
    for (Path log : SmallFiles.list(ready, NAME)) {
      swapIn(SmallFiles.name(log), Set.copyOf(KafkaSegment.list(path(SmallFiles.name(log)))));
    }
  }

  /** Has the next start read every segment. The seals still say which segments there must be. */
  void doubtSeals() throws IOException {
    for (String log : partitions()) {
      Seals seals = Seals.read(path(log));
      if (!seals.bySegment().isEmpty()) {
        seals
            .bySegment()
            .replaceAll(
                (base, seal) ->
                    new Seals.Seal(seal.sizeBytes(), seal.to(), Seals.Seal.DOUBTED, seal.spans()));
        seals.write(path(log));
      }
    }
  }

  /** A crash leaves the whole log or none of it. */
  synchronized void delete(String log) throws IOException {
    SmallFiles.move(path(log), replaced);
    forget(log);
    SmallFiles.deleteLog(replaced);
  }

  /** Deletes the segments before an offset, which is a segment's first or the log's end. */
  synchronized void trim(String log, long start) throws IOException {
    ledger.change(log, reach -> reach.startingAt(start));
    forget(log);
    for (Path segment : KafkaSegment.list(path(log))) {
      if (KafkaSegment.baseOffset(segment) < start) {
        Indexes.delete(segment);
        Path marked = KafkaSegment.beside(segment, ".log.deleted");
        SmallFiles.move(segment, marked);
        SmallFiles.empty(marked);
      }
    }
    if (KafkaSegment.list(path(log)).isEmpty()) {
      Files.createFile(KafkaSegment.path(path(log), start));
    }
    SmallFiles.sync(path(log));
  }

  /** Moves a folder of Kafka's to where it is kept for an operator. */
  synchronized void setAside(Path log) throws IOException {
    Path kept = newDoubtedFolder(SmallFiles.name(log));
    SmallFiles.move(log, kept);
    forget(SmallFiles.name(log));
    LOG.warn("{} is no log of this broker's any more. Its files are in {}", log, kept);
  }

  /** Moves a segment with a log's {@link Remainder} to where it is kept for an operator. */
  void keepRemainder(String log, Path segment, long start) throws IOException {
    Path kept = newDoubtedFolder(log);
    SmallFiles.move(segment, KafkaSegment.path(kept, start));
    SmallFiles.sync(doubted());
    LOG.warn("The records of {} that its other copies have deleted or lost are in {}", log, kept);
  }

  Path doubted() {
    return root.resolveSibling("doubted");
  }

  /**
   * Hands the folder to Kafka, with checkpoint files that say only what the logs confirm. It is
   * marked as cleanly shut down, since its copies are as good as the controller takes them to be.
   * Otherwise Kafka would come to trust one copy alone, and {@link BestCopy} needs a witness after
   * any one loss.
   *
   * @param reaches the new ledger
   * @param registration the broker's last
   */
  synchronized void handOver(Map<String, RecordedLogEnd> reaches, long registration)
      throws IOException {
    ledger.reset(reaches);
    List<String> starts = new ArrayList<>();
    List<String> recoveryPoints = new ArrayList<>();
    for (String log : partitions()) {
      List<Path> segments = KafkaSegment.list(path(log));
      if (!segments.isEmpty()) {
        long start =
            Math.max(KafkaSegment.baseOffset(segments.get(0)), new Epochs(path(log)).start());
        starts.add(key(log) + start);
        recoveryPoints.add(key(log) + KafkaSegment.baseOffset(segments.get(segments.size() - 1)));
      }
    }
    SmallFiles.write(root.resolve(STARTS), SmallFiles.checkpoint(starts));
    SmallFiles.write(
        root.resolve("recovery-point-offset-checkpoint"), SmallFiles.checkpoint(recoveryPoints));
    Files.deleteIfExists(root.resolve("replication-offset-checkpoint"));
    Files.deleteIfExists(root.resolve("cleaner-offset-checkpoint"));
    SmallFiles.write(
        root.resolve(".kafka_cleanshutdown"),
        "{\"version\":0,\"brokerEpoch\":" + registration + "}");
    distrusted.clear();
    surveys.clear();
    inUse = true;
  }

  synchronized FolderSurvey survey(String log, boolean thinned) throws IOException {
    String key = log + " " + thinned;
    FolderSurvey survey = surveys.get(key);
    if (survey == null) {
      var noted =
          Pattern.compile("(?m)^" + Pattern.quote(key(log)) + "(\\d{1,18})$")
              .matcher(SmallFiles.text(root.resolve(STARTS)));
      long trimmedTo = noted.find() ? Long.parseLong(noted.group(1)) : 0;
      survey = new FolderSurvey(path(log), thinned, distrusted, trimmedTo, ledger.of(log));
      if (!inUse) {
        surveys.put(key, survey);
      }
    }
    return survey;
  }

  @Override
  public Copy copy(String log, boolean thinned) throws IOException {
    return survey(log, thinned).copy();
  }

  @Override
  public synchronized MetadataCopy metadata() throws IOException {
    return MetadataCopy.read(path(MetadataCopy.LOG), ledger.of(MetadataCopy.LOG));
  }

  synchronized Vote vote() throws IOException {
    return Vote.read(path(MetadataCopy.LOG));
  }

  @Override
  public long read(String log, long from, long to, OutputStream into) throws IOException {
    Path file = null;
    long endOffset = KafkaSegment.OPEN;
    for (Path segment : KafkaSegment.list(path(log))) {
      if (KafkaSegment.baseOffset(segment) <= from) {
        file = segment;
      } else {
        endOffset = Math.min(endOffset, KafkaSegment.baseOffset(segment));
      }
    }
    if (file == null) {
      return from;
    }
    try (GapList gaps = GapList.of(file);
        KafkaSegment segment = new KafkaSegment(file)) {
      KafkaSegment.Scan scan = segment.scan(endOffset, new Epochs(path(log)), gaps);
      boolean closed = endOffset != KafkaSegment.OPEN;
      if (closed && !scan.whole() && distrusted.add(file)) {
        forget(log);
      }
      long reached = from;
      for (Piece piece : scan.pieces()) {
        if (piece.span().holds(reached)) {
          segment.copy(piece, reached, to, into);
          reached = piece.span().to();
        }
      }
      return Math.min(to, closed && scan.whole() ? endOffset : reached);
    }
  }

  /** Makes the empty folder that {@link #replace} takes. */
  Path stage() throws IOException {
    Utils.delete(staging.toFile());
    return Files.createDirectories(staging);
  }

  /**
   * Puts the staged folder in a log's place. After a crash, the next start goes on with that.
   *
   * @param doubted the old files that are kept for an operator
   */
  void replace(String log, Set<Path> doubted) throws IOException {
    for (Path file : SmallFiles.list(staging, ".*")) {
      SmallFiles.sync(file);
    }
    SmallFiles.sync(staging);
    SmallFiles.move(staging, Files.createDirectories(ready).resolve(log));
    SmallFiles.sync(root.resolveSibling(""));
    swapIn(log, doubted);
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private synchronized void swapIn(String log, Set<Path> doubted) throws IOException {
    SmallFiles.deleteLog(replaced);
    if (!doubted.isEmpty()) {
      Path kept = newDoubtedFolder(log);
      for (Path file : doubted) {
        Files.createLink(kept.resolve(SmallFiles.name(file)), file);
      }
      LOG.warn("{} has been rebuilt. The files that it no longer uses are in {}", log, kept);
    }
    if (ledger.of(log).end() >= 0) {
      ledger.change(log, reach -> reach.endingAt(RecordedLogEnd.NONE.end(), Span.NO_EPOCH));
    }
    if (Files.exists(path(log))) {
      SmallFiles.move(path(log), replaced);
    }
    SmallFiles.move(ready.resolve(log), path(log));
    forget(log);
    SmallFiles.deleteLog(replaced);
  }

  private Path newDoubtedFolder(String log) throws IOException {
    String prefix = log.substring(0, Math.min(log.length(), LONGEST_PREFIX));
    return Files.createTempDirectory(Files.createDirectories(doubted()), prefix + ".");
  }

  private synchronized void forget(String log) {
    surveys.keySet().removeIf(key -> key.startsWith(log + " "));
  }

  /** Kafka would put a compacted segment in its sources' place as it starts, after our checks. */
  private static void finishCompaction(Path log) throws IOException {
    boolean unfinished = !SmallFiles.list(log, ".*\\.log\\.cleaned").isEmpty();
    for (Path swap : SmallFiles.list(log, "\\d{20}\\.log\\.swap")) {
      KafkaSegment.Scan scan = KafkaSegment.scan(swap, KafkaSegment.OPEN - 1, new Epochs());
      if (!unfinished && scan.whole()) {
        long base = KafkaSegment.baseOffset(swap);
        long end = scan.spans().stream().mapToLong(Span::to).max().orElse(base + 1);
        for (Path source : KafkaSegment.list(log)) {
          if (new Span(base, end, 0).holds(KafkaSegment.baseOffset(source))) {
            Indexes.delete(source);
            SmallFiles.move(source, KafkaSegment.beside(source, ".log.deleted"));
          }
        }
        SmallFiles.move(swap, KafkaSegment.path(log, base));
      } else if (!unfinished) {
        // Without the mark of a deliberate deletion, the sources count as lost.
        for (Path source : SmallFiles.list(log, "\\d{20}\\.log\\.deleted")) {
          Files.delete(source);
        }
      }
    }
    for (Path rest : SmallFiles.list(log, ".*\\.swap")) {
      Files.delete(rest);
    }
    // Kafka deletes these, but they may take the room that it needs to start.
    for (Path draft : SmallFiles.list(log, ".*\\.log\\.cleaned")) {
      SmallFiles.empty(draft);
    }
  }

  /** How a line about a log starts in Kafka's checkpoints. */
  private static String key(String log) {
    int dash = log.lastIndexOf('-');
    return log.substring(0, dash) + " " + log.substring(dash + 1) + " ";
  }
}
