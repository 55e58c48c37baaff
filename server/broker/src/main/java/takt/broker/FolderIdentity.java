package takt.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.storage.Formatter;

/** The files that say whose a folder is, and those with which Kafka formats it. */
final class FolderIdentity {
  private static final String FILE = "meta.properties";

  /** Holds the cluster's id once more, with a checksum, and the id that it was confirmed for. */
  private static final String CHECKED_FILE = "identity";

  /** Earlier releases drop this line, and leave the checked file as it is. */
  private static final String HAS_CHECKED_FILE = "identity=true\n";

  /**
   * The cluster that a folder names.
   *
   * @param clusterId empty if it names none
   * @param confirmed whether it is known to be the one that the options mean
   */
  record Found(String clusterId, boolean confirmed) {}

  private final BrokerOptions options;
  private final LogFolder folder;

  FolderIdentity(BrokerOptions options, LogFolder folder) {
    this.options = options;
    this.folder = folder;
  }

  /** Throws if the folder is plainly another broker's. */
  Found read() throws IOException {
    String found = SmallFiles.text(folder.root().resolve(FILE));
    Found cluster = cluster(found);
    if (options.derivedId().isEmpty() && !cluster.clusterId.isEmpty() && !cluster.confirmed) {
      throw new IOException(isForeign(cluster.clusterId, options.givenId()));
    }
    String node = value(found, "node.id", "\\d{1,9}");
    int index = node.isEmpty() ? options.index() : Integer.parseInt(node);
    if (index != options.index() && found.contains(directoryId(index))) {
      throw new IOException(
          "%s belongs to broker %d, not to broker %d. Check --index"
              .formatted(folder, index, options.index()));
    }
    return cluster;
  }

  String isForeign(String folders, String wanted) {
    return ("%s belongs to the Kafka cluster %s, not to %s. Check --dir and --brokers, and keep"
            + " that folder's records")
        .formatted(folder, folders, wanted);
  }

  /** Writes whose folder this is, unless it is plainly another broker's. */
  void establish() throws IOException {
    read();
    Path file = Files.createDirectories(folder.root()).resolve(FILE);
    String found = SmallFiles.text(file);
    // A folder of 0.1.0 lacks the first line, and has never had a ledger to lose.
    if (found.startsWith("version=1\n")
        && Files.notExists(folder.root().resolveSibling(LogEndsFile.FILE))) {
      folder.ledger().reset(Map.of());
    }
    String clusterId = options.ensemble().clusterId();
    SmallFiles.write(checkedFile(), checked(clusterId, options.givenId()));
    String identity =
        "ledger=true\n%sversion=1\ncluster.id=%s\nnode.id=%d\ndirectory.id=%s\n"
            .formatted(HAS_CHECKED_FILE, clusterId, options.index(), directoryId(options.index()));
    if (!found.equals(identity)) {
      SmallFiles.write(file, identity);
      SmallFiles.sync(folder.root().resolve(".."));
    }
  }

  /** Gives a staged metadata log the snapshot from which a new cluster starts. */
  void found(Path log) throws IOException {
    Path fresh = log.resolve("formatted");
    try {
      new Formatter()
          .setPrintStream(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8))
          .setClusterId(options.ensemble().clusterId())
          .setNodeId(options.index())
          .setControllerListenerName(BrokerSettings.CONTROLLER_LISTENER)
          .setMetadataLogDirectory(fresh.toString())
          .addDirectory(fresh.toString())
          .run();
    } catch (Exception e) {
      throw new IOException("cannot format " + fresh + ": " + e.getMessage(), e);
    }
    for (Path snapshot : MetadataCopy.snapshots(fresh.resolve(MetadataCopy.LOG))) {
      Files.move(snapshot, log.resolve(SmallFiles.name(snapshot)));
    }
    Utils.delete(fresh.toFile());
  }

  /** Whether two random ids differ in one character at most. They are then the same id, damaged. */
  static boolean nearlyEqual(String one, String other) {
    return one.length() == other.length()
        && IntStream.range(0, one.length()).filter(at -> one.charAt(at) != other.charAt(at)).count()
            <= 1;
  }

  private Found cluster(String properties) throws IOException {
    String given = options.givenId();
    String plain = value(properties, "cluster.id", Ensemble.CLUSTER_ID.pattern());
    String text = SmallFiles.text(checkedFile());
    String checked = value(text, "cluster.id", Ensemble.CLUSTER_ID.pattern());
    String confirmedFor = value(text, "confirmed.for", Ensemble.CLUSTER_ID.pattern());
    if (text.equals(checked(checked, confirmedFor))
        && (plain.isEmpty()
            || plain.equals(checked)
            || (properties.contains(HAS_CHECKED_FILE) && nearlyEqual(plain, checked)))) {
      return new Found(checked, checked.equals(given) || confirmedFor.equals(given));
    }
    // Another count of voters is no damage, but the same secret with another list of brokers.
    boolean same =
        nearlyEqual(plain, given) && Ensemble.votersOf(plain) == Ensemble.votersOf(given);
    return new Found(same ? given : plain, same);
  }

  private Path checkedFile() {
    return folder.root().resolveSibling(CHECKED_FILE);
  }

  private static String checked(String clusterId, String confirmedFor) {
    String text = "version=1\ncluster.id=%s\nconfirmed.for=%s\n".formatted(clusterId, confirmedFor);
    return text
        + "crc=%08x\n".formatted(SmallFiles.checksum(text.getBytes(UTF_8), 0, text.length()));
  }

  /** The cluster knows replicas by their folder's id, so a refilled disk must keep it. */
  private static String directoryId(int index) {
    return new Uuid(1, index).toString();
  }

  private static String value(String properties, String name, String form) {
    Matcher line = Pattern.compile("(?m)^" + name + "=(" + form + ")$").matcher(properties);
    return line.find() ? line.group(1) : "";
  }
}
