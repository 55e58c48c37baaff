package takt.client;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import takt.engine.job.ExportStore;

/** A folder whose files are an export's objects. It does not sync what it writes. */
record FolderStore(Path folder) implements ExportStore {
  @Override
  public OptionalLong sizeOf(String name) throws IOException {
    Path file = folder.resolve(name);
    return Files.isRegularFile(file) ? OptionalLong.of(Files.size(file)) : OptionalLong.empty();
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    byte[] bytes = new byte[(int) Math.max(0, Math.min(length, sizeOf(name).orElse(0) - offset))];
    if (bytes.length > 0) {
      try (RandomAccessFile file = new RandomAccessFile(folder.resolve(name).toFile(), "r")) {
        file.seek(offset);
        file.readFully(bytes);
      }
    }
    return bytes;
  }

  @Override
  public Map<String, Long> list(String prefix) throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    try (Stream<Path> files = Files.walk(folder, 2, FileVisitOption.FOLLOW_LINKS)) {
      for (String name : files.map(file -> folder.relativize(file).toString()).toList()) {
        if (name.startsWith(prefix)) {
          sizeOf(name).ifPresent(size -> sizes.put(name, size));
        }
      }
    }
    return sizes;
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(file, bytes);
  }

  @Override
  public boolean create(String name, byte[] bytes) throws IOException {
    try {
      Files.write(folder.resolve(name), bytes, StandardOpenOption.CREATE_NEW);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
