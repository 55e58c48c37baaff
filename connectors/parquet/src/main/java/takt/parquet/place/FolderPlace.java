package takt.parquet.place;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/** A folder on a file system that has hard links. A file's version is its checksum. */
final class FolderPlace implements Place {
  private static final int READ_BYTES = 128 << 10;

  /** What the system said of a file when it had that checksum. */
  private record Seen(Map<String, Object> stamp, String version) {}

  private final Path root;
  private final Map<String, Seen> seen = new ConcurrentHashMap<>();

  FolderPlace(Path root) {
    this.root = root;
  }

  @Override
  public SortedMap<String, Long> list(String folder) throws IOException {
    if (Files.isRegularFile(root)) {
      throw new IllegalArgumentException(
          root + " is a file; give its folder, and choose a source's files with ?include=NAME");
    }
    SortedMap<String, Long> sizes = new TreeMap<>();
    Map<Object, Path> byKey = new HashMap<>();
    Files.walkFileTree(
        root.resolve(folder),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes found)
              throws IOException {
            boolean isData = file.toString().endsWith(".parquet") && found.isRegularFile();
            Path same = isData ? byKey.put(file.toRealPath(), file) : null;
            if (same != null) {
              throw new IllegalArgumentException(
                  "a link makes %s and %s the same file; remove it".formatted(same, file));
            }
            sizes.put(root.relativize(file).toString(), found.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
    return sizes;
  }

  @Override
  public String versionOf(String name) throws IOException {
    Path file = root.resolve(name);
    Map<String, Object> stamp = stampOf(file);
    Seen before = seen.get(name);
    if (before != null && before.stamp().equals(stamp)) {
      return before.version();
    }
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " is not a file that the cluster can read");
    }
    CRC32C crc = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        crc.update(buffer.flip());
      }
    }
    String version = Long.toHexString(crc.getValue());
    seen.put(name, new Seen(stamp, version));
    return version;
  }

  private static Map<String, Object> stampOf(Path file) throws IOException {
    return Files.readAttributes(file, "unix:size,lastModifiedTime,ctime,ino");
  }

  /** The check comes last, so that it also finds a change during the read. */
  @Override
  public byte[] read(String name, String version, long offset, int length) throws IOException {
    Path file = root.resolve(name);
    try {
      Map<String, Object> stamp = stampOf(file);
      ByteBuffer bytes = ByteBuffer.allocate(length);
      try (FileChannel channel = FileChannel.open(file)) {
        while (bytes.hasRemaining()) {
          if (channel.read(bytes, offset + bytes.position()) < 0) {
            throw changed(name);
          }
        }
      }
      if (!versionOf(name).equals(version)) {
        throw changed(name);
      }
      if (!stamp.equals(stampOf(file))) {
        throw new IOException(file + " was touched while it was read");
      }
      return bytes.array();
    } catch (NoSuchFileException e) {
      throw changed(name);
    }
  }

  @Override
  public Optional<byte[]> readAll(String name) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(root.resolve(name)));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** A link is made whole or not at all, and never replaces a file, also over NFS. */
  @Override
  public boolean create(String name, byte[] bytes) throws IOException {
    Path file = withFolder(name);
    Path draft = file.resolveSibling("." + UUID.randomUUID());
    try {
      try (FileChannel channel = FileChannel.open(draft, CREATE_NEW, WRITE)) {
        for (ByteBuffer left = ByteBuffer.wrap(bytes); left.hasRemaining(); ) {
          channel.write(left);
        }
        channel.force(true);
      }
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException e) {
      return false;
    } finally {
      Files.deleteIfExists(draft);
    }
    syncFolderOf(file);
    return true;
  }

  @Override
  public void write(String name, FileChannel content) throws IOException {
    Path file = withFolder(name);
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      for (long at = 0; at < content.size(); ) {
        at += content.transferTo(at, content.size() - at, channel);
      }
      channel.force(true);
    }
    syncFolderOf(file);
  }

  @Override
  public void move(String from, String to) throws IOException {
    Path source = root.resolve(from);
    Path target = withFolder(to);
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      if (Files.exists(source)) {
        throw e;
      }
    }
    // Whoever has moved it may have died before this.
    syncFolderOf(target);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }

  private Path withFolder(String name) throws IOException {
    Path file = root.resolve(name);
    makeFolder(requireNonNull(file.getParent()));
    return file;
  }

  private static void makeFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      makeFolder(requireNonNull(folder.getParent()));
      Files.createDirectories(folder);
      syncFolderOf(folder);
    }
  }

  private static void syncFolderOf(Path file) throws IOException {
    try (FileChannel folder = FileChannel.open(requireNonNull(file.getParent()))) {
      folder.force(true);
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
