package takt.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.FolderLock;
import takt.platform.PrivateFiles;

/** What a node's folder tells of the processes that ran on it before. */
record NodeFolder(Path dir) {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFolder.class);

  /** 0 if there is none. */
  long incarnation() {
    try {
      return Long.parseLong(Files.readString(Nodes.incarnationFile(dir)));
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }

  void noteIncarnation(long incarnation) {
    try {
      Files.writeString(Nodes.incarnationFile(dir), Long.toString(incarnation));
    } catch (IOException e) {
      LOG.warn("Cannot write in {}: {}", dir, e.toString()); // A full disk can still be read.
    }
  }

  /**
   * Whether a release without cluster ids has used the folder. A new folder gets a file that tells
   * it from those, so this comes before the node's world is opened.
   */
  boolean isOfAnEarlierRelease() {
    Path format = dir.resolve("format");
    // A new folder may have data/ too, as a volume of its own, but only a node leaves a lock.
    if (Files.exists(dir.resolve("data")) && Files.exists(dir.resolve(FolderLock.FILE))) {
      return !Files.exists(format);
    }
    try {
      PrivateFiles.createFolder(dir);
      PrivateFiles.write(format, "2\n");
    } catch (IOException e) {
      LOG.warn("Cannot write in {}: {}", dir, e.toString());
    }
    return false;
  }
}
