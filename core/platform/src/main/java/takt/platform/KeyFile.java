package takt.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of jobs' records that a coordinator has had, so that a new secret locks nobody out. A
 * coordinator must run without its disk, so damage and failed writes are passed over.
 */
record KeyFile(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(KeyFile.class);
  private static final String FORMAT = "format 1";

  List<byte[]> keys() {
    try {
      return lines().stream().map(HexFormat.of()::parseHex).toList();
    } catch (IOException e) {
      LOG.warn("Cannot read the former keys of jobs' records in {}: {}", file, e.toString());
      return List.of();
    }
  }

  /** Adds a key unless it is there. */
  void add(byte[] key) {
    String line = HexFormat.of().formatHex(key);
    try {
      List<String> keys = lines();
      if (!keys.contains(line)) {
        keys.add(line);
        PrivateFiles.write(file, FORMAT + "\n" + String.join("\n", keys) + "\n");
      }
    } catch (IOException e) {
      LOG.warn("Cannot note the key of jobs' records in {}: {}", file, e.toString());
    }
  }

  private List<String> lines() throws IOException {
    List<String> keys = new ArrayList<>();
    if (Files.exists(file)) {
      keys.addAll(Files.readAllLines(file, ISO_8859_1));
      keys.removeIf(each -> !each.matches("[0-9a-f]{64}"));
    }
    return keys;
  }
}
