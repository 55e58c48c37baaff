package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The files in which Kafka notes one offset for each log. It halts if it cannot read one, and
 * believes whatever it can read. An offset that is too low or missing costs only time.
 */
final class Checkpoints {
  static final String RECOVERY_POINTS = "recovery-point-offset-checkpoint";
  private static final Pattern LINE = Pattern.compile("(?m)^(\\S+) (\\d+) (\\d{1,18})$");

  private interface Limit {
    long of(Path log) throws IOException;
  }

  private Checkpoints() {}

  /** By log, as far as it can be read. */
  static Map<String, Long> read(Path file) throws IOException {
    Map<String, Long> offsets = new HashMap<>();
    LINE.matcher(LogFolder.textOf(file))
        .results()
        .forEach(
            line ->
                offsets.merge(
                    line.group(1) + "-" + line.group(2), Long.valueOf(line.group(3)), Math::min));
    return offsets;
  }

  /** Leaves only what Kafka can read and the logs bear out. */
  static void rewrite(LogFolder folder) throws IOException {
    rewrite(folder, RECOVERY_POINTS, log -> Long.MAX_VALUE);
    rewrite(folder, "replication-offset-checkpoint", log -> Long.MAX_VALUE);
    // Kafka deletes what lies before a log's start, and the followers do as their leader does.
    rewrite(folder, "log-start-offset-checkpoint", Checkpoints::startByEpochs);
    Files.deleteIfExists(folder.root().resolve("cleaner-offset-checkpoint"));
  }

  private static long startByEpochs(Path log) throws IOException {
    long first = new Epochs(log).firstOffset();
    return first == Long.MAX_VALUE ? 0 : first;
  }

  private static void rewrite(LogFolder folder, String name, Limit limit) throws IOException {
    Path file = folder.root().resolve(name);
    Map<String, Long> offsets = read(file);
    List<String> lines = new ArrayList<>();
    for (String log : folder.partitions()) {
      Long noted = offsets.get(log);
      if (noted != null) {
        int dash = log.lastIndexOf('-');
        long offset = Math.min(noted, limit.of(folder.root().resolve(log)));
        lines.add(log.substring(0, dash) + " " + log.substring(dash + 1) + " " + offset);
      }
    }
    write(file, lines);
  }

  /** In the form that Kafka's lists of epochs have too. */
  static void write(Path file, List<String> lines) throws IOException {
    LogFolder.write(file, text(lines).getBytes(ISO_8859_1));
  }

  static String text(List<String> lines) {
    StringBuilder text = new StringBuilder("0\n" + lines.size() + "\n");
    lines.forEach(line -> text.append(line).append('\n'));
    return text.toString();
  }
}
