package takt.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;

/**
 * An operator's word on whose copy of a compacted log is right, where the brokers cannot tell. Each
 * line of the file has a log and a broker's index. It counts for one start.
 */
final class Rulings {
  static final String FILE = "right-copy";

  private final Path file;

  Rulings(LogFolder folder) {
    file = folder.root().resolveSibling(FILE);
  }

  /** The last line for a log holds. */
  OptionalInt brokerOf(String log) throws IOException {
    return SmallFiles.text(file)
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(words -> words.length == 2 && words[0].equals(log) && words[1].matches("\\d{1,9}"))
        .mapToInt(words -> Integer.parseInt(words[1]))
        .reduce((earlier, later) -> later);
  }

  String howToGive(String log) {
    return "echo %s INDEX >> %s".formatted(log, file);
  }

  /** For when the broker has caught up. */
  void close() throws IOException {
    if (Files.deleteIfExists(file)) {
      SmallFiles.sync(file.resolveSibling(""));
    }
  }
}
