package takt.connectors.files;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;

/**
 * Makes sure that a file has the content that it had at submit. A size and a modification time
 * prove nothing, since both can be set. So the content is checked once, and again whenever the path
 * leads to another inode or to one that has been written. Thread-safe.
 */
final class FileGuard {
  private final Path path;
  private final PinnedFile pinned;

  /** The file's {@link #stamp} when its content was last found right. */
  private @Nullable Map<String, Object> trusted;

  private boolean unpacks;

  FileGuard(Path path, PinnedFile pinned) {
    this.path = path;
    this.pinned = pinned;
  }

  /** For a file that has only just been pinned. */
  static FileGuard trusting(Path path, PinnedFile pinned) throws IOException {
    FileGuard guard = new FileGuard(path, pinned);
    guard.trusted = guard.stamp();
    return guard;
  }

  /** Returns the file's stamp, for {@link #requireStill}. */
  synchronized Map<String, Object> requireUnchanged() throws IOException {
    try {
      Map<String, Object> now = stamp();
      if (!now.equals(trusted)) {
        compareWithPinned(now);
        trusted = now;
      }
      return now;
    } catch (NoSuchFileException e) {
      throw missing();
    }
  }

  /**
   * To be called after a read. A file that is right again may have been wrong meanwhile, as while
   * {@code cp} writes over it, so the read is then done again by a recovery.
   */
  void requireStill(Map<String, Object> before) throws IOException {
    if (!requireUnchanged().equals(before)) {
      throw new IOException("the input file " + path + " was touched while it was read");
    }
  }

  /** Unpacks a gzip file once to its end, where the checksum stands that covers all its text. */
  synchronized void requireUnpacks() throws IOException {
    if (!unpacks) {
      try (InputStream text = new GzipText(open(), 0, path)) {
        text.transferTo(OutputStream.nullOutputStream());
      }
      unpacks = true;
    }
  }

  FileChannel open() throws IOException {
    try {
      return FileChannel.open(path);
    } catch (NoSuchFileException e) {
      throw missing();
    }
  }

  private Map<String, Object> stamp() throws IOException {
    return Files.readAttributes(path, "unix:size,lastModifiedTime,ctime,ino");
  }

  private void compareWithPinned(Map<String, Object> now) throws IOException {
    if (!Objects.equals(now.get("size"), pinned.sizeBytes())) {
      throw lost("has " + now.get("size") + " bytes, and had " + pinned.sizeBytes() + " at submit");
    }
    if (pinned.checksum() == PinnedFile.NO_CHECKSUM) {
      throw lost(
          "has no checksum, since the release that took the job kept none. If its content is as"
              + " at submit, give 'takt reconnect' the source's address, which takes checksums,"
              + " and resume the job");
    }
    if (PinnedFile.checksumOf(path) != pinned.checksum()) {
      throw lost("has other content than at submit");
    }
  }

  private InputLostException missing() {
    return lost("is missing on a worker; every worker needs it at that path");
  }

  private InputLostException lost(String what) {
    return new InputLostException(
        "the input file " + path + " " + what + ". Input must not change while its job runs");
  }
}
