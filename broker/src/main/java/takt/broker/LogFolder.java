package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.server.common.KRaftVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's partitions on disk: one folder, a log, for each. */
final class LogFolder implements Mender.Donor {
  static final String METADATA_LOG = "__cluster_metadata-0";

  /** Without this file Kafka checks its logs, and the controller doubts this broker's copies. */
  static final String CLEAN_SHUTDOWN = ".kafka_cleanshutdown";

  static final String TOPIC_ID = "partition.metadata";

  private static final Logger LOGGER = LoggerFactory.getLogger(LogFolder.class);
  private static final String VOTE = "quorum-state";
  private static final int TAIL_BYTES = 64 << 10;
  private static final Pattern LOG = Pattern.compile("[a-zA-Z0-9._-]+-\\d+");

  /** The files that make a log. Kafka builds the indexes anew when they are missing. */
  private static final Pattern PART =
      Pattern.compile(
          "[\\d-]+\\.(log|snapshot|checkpoint)|partition\\.metadata|leader-epoch-checkpoint");

  /**
   * One broker's copy of a log.
   *
   * @param topic tells a topic from an earlier one of the same name
   */
  record Copy(String topic, LogEnd end) {}

  private final Path root;
  private final Path staging;

  LogFolder(Path dir) {
    root = dir.resolve("topics");
    staging = dir.resolve("staging");
  }

  Path root() {
    return root;
  }

  List<String> logs() throws IOException {
    return names(root, LOG);
  }

  /** Every log but the metadata's. */
  List<String> partitions() throws IOException {
    return logs().stream().filter(log -> !log.equals(METADATA_LOG)).toList();
  }

  /** Makes a log count as empty. Its files are kept, in case no other broker has them. */
  void setAside(String log, String reason) throws IOException {
    Path kept = Files.createDirectories(root.resolveSibling("doubted"));
    Path target = Files.createTempDirectory(kept, log + ".");
    LOGGER.warn("{} counts as empty, since {}. Its files are now in {}", log, reason, target);
    forgetCleanShutdown();
    Files.move(root.resolve(log), target, StandardCopyOption.ATOMIC_MOVE);
    if (Files.exists(target.resolve(VOTE))) {
      Path vote = Files.createDirectory(root.resolve(log)).resolve(VOTE);
      write(vote, Files.readAllBytes(target.resolve(VOTE)));
    }
    sync(root);
  }

  void forgetCleanShutdown() throws IOException {
    if (Files.deleteIfExists(root.resolve(CLEAN_SHUTDOWN))) {
      sync(root);
    }
  }

  /** The broker is then like one on an empty disk, which {@link CatchUp} provides for. */
  void forgetUnreadableVote() throws IOException {
    try {
      votes().readElectionState();
    } catch (RuntimeException e) {
      LOGGER.warn("{} is damaged, and is dropped: {}", VOTE, e.toString());
      Files.delete(root.resolve(METADATA_LOG).resolve(VOTE));
    }
  }

  /** The gaps that compaction cannot explain, in a log's folder here or in one that is staged. */
  List<Gaps.Gap> losses(String log, Path folder) throws IOException {
    List<Gaps.Gap> gaps = Gaps.in(folder);
    return gaps.isEmpty() || new KnownTopics(this).mayHaveThinned(log) ? List.of() : gaps;
  }

  /** The logs here, by name; only the metadata log unless {@code all}. */
  Map<String, Copy> copies(boolean all) throws IOException {
    Map<String, Copy> copies = new TreeMap<>();
    for (String log : logs()) {
      if (all || log.equals(METADATA_LOG)) {
        String topic = log.equals(METADATA_LOG) ? "" : topicIn(root.resolve(log));
        copies.put(log, new Copy(topic, LogEnd.of(root.resolve(log))));
      }
    }
    return copies;
  }

  /** The last election for the metadata's leader that this broker has heard of. */
  int electionEpoch() {
    return votes().readElectionState().map(ElectionState::epoch).orElse(0);
  }

  /** Moves on to an election in which this broker has neither voted nor led. */
  void enterElection(int epoch, Set<Integer> voters) throws IOException {
    Files.createDirectories(root.resolve(METADATA_LOG));
    votes()
        .writeElectionState(
            ElectionState.withUnknownLeader(epoch, voters), KRaftVersion.KRAFT_VERSION_0);
  }

  List<String> parts(String log) throws IOException {
    return names(root.resolve(checked(log, LOG)), PART);
  }

  /** Names come from other brokers, and must not lead out of the folder. */
  Path part(String log, String name) throws IOException {
    return root.resolve(checked(log, LOG)).resolve(checked(name, PART));
  }

  @Override
  public void batches(String log, String topic, long from, long to, OutputStream into)
      throws IOException {
    Path folder = root.resolve(checked(log, LOG));
    if (!log.equals(METADATA_LOG) && !topicIn(folder).equals(topic)) {
      throw new IOException(log + " is of another topic here");
    }
    List<Path> segments = Segment.list(folder);
    for (int index = 0; index < segments.size(); index++) {
      boolean before =
          index + 1 < segments.size() && Segment.baseOffset(segments.get(index + 1)) <= from;
      if (!before && Segment.baseOffset(segments.get(index)) < to) {
        try (Segment segment = new Segment(segments.get(index))) {
          segment.copy(from, to, Channels.newChannel(into));
        }
      }
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }

  /** Makes the empty folder that {@link #replace} takes. */
  Path stage() throws IOException {
    delete(staging);
    return Files.createDirectories(staging).toAbsolutePath();
  }

  /** Puts the staged files in a log's place. A crash leaves the old log, the new one or none. */
  void replace(String log) throws IOException {
    Path target = root.resolve(checked(log, LOG));
    if (Files.exists(target.resolve(VOTE))) {
      Files.copy(target.resolve(VOTE), staging.resolve(VOTE));
    }
    forgetCleanShutdown();
    publish(target);
  }

  /** A checksum of the bytes before a position, where two segments that agree agree throughout. */
  static int tailChecksum(FileChannel file, long end) throws IOException {
    ByteBuffer tail = ByteBuffer.allocate((int) Math.min(end, TAIL_BYTES));
    int read = 0;
    while (tail.hasRemaining() && read >= 0) {
      read = file.read(tail, end - tail.remaining());
    }
    CRC32C crc = new CRC32C();
    crc.update(tail.flip());
    return (int) crc.getValue();
  }

  private void publish(Path target) throws IOException {
    try (Stream<Path> files = Files.walk(staging)) {
      for (Path file : files.toList()) {
        sync(file);
      }
    }
    Path replaced = staging.resolveSibling("replaced");
    delete(replaced);
    if (Files.exists(target)) {
      Files.move(target, replaced, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.move(staging, target, StandardCopyOption.ATOMIC_MOVE);
    sync(target.resolve(".."));
    delete(replaced);
  }

  private FileQuorumStateStore votes() {
    return new FileQuorumStateStore(root.resolve(METADATA_LOG).resolve(VOTE).toFile());
  }

  /** The id of the topic that a log's folder belongs to; empty while Kafka has not noted it. */
  static String topicIn(Path log) throws IOException {
    return textOf(log.resolve(TOPIC_ID));
  }

  /** Empty if the file is missing. */
  static String textOf(Path file) throws IOException {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException missing) {
      return "";
    }
  }

  /** A crash leaves the old file or the new one. */
  static void write(Path file, byte[] bytes) throws IOException {
    Path unfinished = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), bytes);
    sync(unfinished);
    Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.toAbsolutePath().resolveSibling(""));
  }

  private static String checked(String name, Pattern form) throws IOException {
    if (!form.matcher(name).matches()) {
      throw new IOException("'" + name + "' is no part of a Kafka log");
    }
    return name;
  }

  static List<String> names(Path folder, Pattern form) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(form.asMatchPredicate())
          .sorted()
          .toList();
    }
  }

  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
