package takt.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a second node out of a folder. The system lets go when the process ends. */
public final class FolderLock implements AutoCloseable {
  /** Stays in the folder when the process has ended. */
  public static final String FILE = "lock";

  /** Closing any channel to a file drops the process's lock on it, so none is opened twice. */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private FolderLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Makes the folder if it is missing. */
  public static FolderLock take(Path folder) throws IOException {
    Path file = PrivateFiles.createFolder(folder).toRealPath().resolve(FILE);
    synchronized (HELD) {
      if (!HELD.contains(file)) {
        FileChannel channel = FileChannel.open(file, CREATE, WRITE);
        if (channel.tryLock() != null) {
          HELD.add(file);
          return new FolderLock(file, channel);
        }
        channel.close();
      }
    }
    throw new SetupException(
        "another node is running in " + folder + "; stop it, or give this one its own folder");
  }

  @Override
  public void close() {
    try {
      if (channel.isOpen()) {
        channel.close();
        HELD.remove(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
