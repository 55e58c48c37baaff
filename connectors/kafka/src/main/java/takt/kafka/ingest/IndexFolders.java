package takt.kafka.ingest;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Says where this process keeps its indexes of idempotency keys. They are copies of what the
 * brokers have, so to delete one costs only time. Thread-safe.
 */
public final class IndexFolders {
  private static final Duration UNUSED_KEPT = Duration.ofDays(1);
  private static final Set<Path> IN_USE = new HashSet<>();
  private static final Set<Path> TEMPORARY = new HashSet<>();

  private static @Nullable Path root;

  private IndexFolders() {}

  /** Has indexes kept in a folder of the node's, where they outlast the process. */
  public static synchronized void keepIn(Path folder) {
    root = folder;
  }

  /** A folder for one index of a topic, until it is given back. Two logins need two. */
  static synchronized Path take(String topic) throws IOException {
    Path parent = root;
    if (parent == null) {
      Path folder = Files.createTempDirectory("takt-keys-").resolve(topic);
      TEMPORARY.add(folder);
      return folder;
    }
    Path folder = Files.createDirectories(parent).resolve(topic);
    deleteUnused();
    for (int copy = 2; !IN_USE.add(folder); copy++) {
      folder = parent.resolve(topic + "." + copy);
    }
    return folder;
  }

  static synchronized void giveBack(Path folder) throws IOException {
    IN_USE.remove(folder);
    if (TEMPORARY.remove(folder)) {
      Utils.delete(folder.toFile().getParentFile());
    }
  }

  /** Deletes the indexes of topics that have long had no request. */
  static synchronized void deleteUnused() throws IOException {
    if (root == null) {
      return;
    }
    Instant since = Instant.now().minus(UNUSED_KEPT);
    try (DirectoryStream<Path> all = Files.newDirectoryStream(root, Files::isDirectory)) {
      for (Path each : all) {
        if (!IN_USE.contains(each) && Files.getLastModifiedTime(each).toInstant().isBefore(since)) {
          Utils.delete(each.toFile());
        }
      }
    }
  }
}
