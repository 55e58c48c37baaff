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

/** The files with which Kafka formats a folder. They follow from the broker's options. */
final class Identity {
  private static final String FILE = "meta.properties";

  private final BrokerOptions options;
  private final LogFolder folder;

  Identity(BrokerOptions options, LogFolder folder) {
    this.options = options;
    this.folder = folder;
  }

  /** Writes whose folder this is, unless it is plainly another broker's. */
  void establish() throws IOException {
    Path file = Files.createDirectories(folder.root()).resolve(FILE);
    String found = SmallFiles.text(file);
    String cluster = value(found, "cluster.id", "takt\\d-\\p{XDigit}{16}");
    if (!cluster.isEmpty() && !nearlyEqual(cluster, options.ensemble().clusterId())) {
      throw new IOException(
          "%s belongs to the Kafka cluster %s, not to %s. Give this broker another folder"
              .formatted(folder, cluster, options.ensemble().clusterId()));
    }
    String node = value(found, "node.id", "\\d{1,9}");
    int index = node.isEmpty() ? options.index() : Integer.parseInt(node);
    if (index != options.index() && found.contains(directoryId(index))) {
      throw new IOException(
          "%s belongs to broker %d, not to broker %d. Check --index"
              .formatted(folder, index, options.index()));
    }
    // A folder of 0dc1a56 lacks the first line, and has never had a ledger to lose.
    if (found.startsWith("version=1\n")
        && Files.notExists(folder.root().resolveSibling(LogEndsFile.FILE))) {
      folder.ledger().reset(Map.of());
    }
    String identity =
        "ledger=true\nversion=1\ncluster.id=%s\nnode.id=%d\ndirectory.id=%s\n"
            .formatted(
                options.ensemble().clusterId(), options.index(), directoryId(options.index()));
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
    for (Path snapshot : Metadata.snapshots(fresh.resolve(Metadata.LOG))) {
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

  /** The cluster knows replicas by their folder's id, so a refilled disk must keep it. */
  private static String directoryId(int index) {
    return new Uuid(1, index).toString();
  }

  private static String value(String properties, String name, String form) {
    Matcher line = Pattern.compile("(?m)^" + name + "=(" + form + ")$").matcher(properties);
    return line.find() ? line.group(1) : "";
  }
}
