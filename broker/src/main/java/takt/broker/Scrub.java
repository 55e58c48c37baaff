package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a log where Kafka's own recovery would: at the first bad checksum from its recovery point
 * on. Left to Kafka, the cut would come after {@link CatchUp} had found the log complete, and if
 * this broker then led, the others would cut their good copies to match.
 */
final class Scrub {
  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);
  private static final Pattern RECOVERY_POINT = Pattern.compile("(?m)^(\\S+) (\\d+) (\\d{1,18})$");

  private final Path root;
  private final Map<String, Long> recoveryPoints = new HashMap<>();

  Scrub(Path root) throws IOException {
    this.root = root;
    Path points = root.resolve("recovery-point-offset-checkpoint");
    if (Files.exists(points)) {
      RECOVERY_POINT
          .matcher(Files.readString(points, ISO_8859_1))
          .results()
          .forEach(
              line ->
                  recoveryPoints.put(
                      line.group(1) + "-" + line.group(2), Long.parseLong(line.group(3))));
    }
  }

  void cutAtDamage(String log) throws IOException {
    List<Path> newestFirst = LogEnd.segmentsNewestFirst(root.resolve(log));
    for (int index = 0; index < newestFirst.size(); index++) {
      Path segment = newestFirst.get(index);
      int intactBytes = LogEnd.intactBytes(segment);
      if (intactBytes < Files.size(segment)) {
        LOG.warn("{} is torn or damaged at byte {}; the log now ends there", segment, intactBytes);
        cut(segment, intactBytes, newestFirst.subList(0, index));
      }
      if (LogEnd.baseOffset(segment) <= recoveryPoints.getOrDefault(log, 0L)) {
        return;
      }
    }
  }

  /** The damage goes last, so that after a crash here it is found again. */
  private void cut(Path segment, int sizeBytes, List<Path> later) throws IOException {
    Files.deleteIfExists(root.resolve(LogFolder.CLEAN_SHUTDOWN));
    for (Path each : later) {
      Files.deleteIfExists(each);
    }
    try (FileChannel file = FileChannel.open(segment, WRITE)) {
      file.truncate(sizeBytes).force(true);
    }
  }
}
