package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.Utils;

/** Small files and folders. */
final class SmallFiles {
  private SmallFiles() {}

  /** The files whose names have a form, in order. Empty if the folder is missing. */
  static List<Path> list(Path folder, String form) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> name(file).matches(form)).sorted().toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    }
  }

  static String name(Path file) {
    return file.getFileName().toString();
  }

  /** Empty if the file is missing. */
  static byte[] bytes(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException missing) {
      return new byte[0];
    }
  }

  static String text(Path file) throws IOException {
    return new String(bytes(file), ISO_8859_1);
  }

  static void write(Path file, String text) throws IOException {
    write(file, text.getBytes(ISO_8859_1));
  }

  /** Durable on return. A crash leaves the old file or the new one. */
  static void write(Path file, byte[] bytes) throws IOException {
    if (Files.notExists(file) || !Arrays.equals(bytes(file), bytes)) {
      Path unfinished = Files.write(file.resolveSibling(name(file) + ".tmp"), bytes);
      sync(unfinished);
      move(unfinished, file);
    }
  }

  static void move(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    sync(to.toAbsolutePath().resolveSibling(""));
  }

  /** Deletes a log's folder, if it is there, and gives its segments' room back at once. */
  static void deleteLog(Path log) throws IOException {
    for (Path segment : list(log, ".*\\.log(\\.deleted)?")) {
      empty(segment);
    }
    Utils.delete(log.toFile());
  }

  /**
   * Cuts a file to nothing, unless it has another name too. Deleting would not free its room, since
   * a Kafka that has stopped after a failed write leaves its files open in this process.
   */
  static void empty(Path file) throws IOException {
    if (Files.getAttribute(file, "unix:nlink").equals(1)) {
      Files.write(file, new byte[0]);
    }
  }

  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }

  /** The text of one of Kafka's checkpoint files. */
  static String checkpoint(List<String> lines) {
    return "0\n" + lines.size() + "\n" + lines.stream().map(line -> line + "\n").collect(joining());
  }
}
