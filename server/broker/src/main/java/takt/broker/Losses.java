package takt.broker;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs that a broker cannot prove to hold all that was acknowledged. An operator accepts that
 * by renaming the file that lists them, which counts for those logs and for one start.
 */
final class Losses {
  static final String FOUND = "loss";
  static final String ACCEPTED = "loss.accepted";
  private static final Logger LOG = LoggerFactory.getLogger(Losses.class);

  private final Path found;
  private final Path accepted;
  private final Map<String, String> byLog = new TreeMap<>();

  Losses(LogFolder folder) {
    found = folder.root().resolveSibling(FOUND);
    accepted = folder.root().resolveSibling(ACCEPTED);
  }

  void add(String log, String loss) {
    byLog.put(log, log + " " + loss);
  }

  boolean isEmpty() {
    return byLog.isEmpty();
  }

  void requireAccepted() throws IOException {
    List<String> logs =
        SmallFiles.text(accepted).lines().map(line -> line.split(" ", 2)[0]).toList();
    if (!logs.containsAll(byLog.keySet())) {
      SmallFiles.write(found, byLog.values().stream().collect(joining("\n", "", "\n")));
      throw new IOException(
          ("acknowledged records may be lost, since too many disks are damaged or empty: %s."
                  + " Put the files back and start again, or accept the loss: mv %s %s")
              .formatted(String.join("; ", byLog.values()), found, accepted));
    }
    byLog.values().forEach(loss -> LOG.warn("An operator has accepted that {}", loss));
  }

  /** For when the broker has caught up. */
  void close() throws IOException {
    Files.deleteIfExists(found);
    if (Files.deleteIfExists(accepted)) {
      SmallFiles.sync(accepted.resolveSibling(""));
    }
  }
}
