package takt.engine.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Disk;
import takt.base.DiskSpace;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * The files in which a publisher sorts batches that do not fit its memory. Each is deleted as soon
 * as it is open, so it goes with the process. Thread-safe, and blocks.
 */
final class Spills {
  private static final Logger LOG = LoggerFactory.getLogger(Spills.class);

  private record Open(Scope user, Disk.File file) {}

  private final Disk disk;
  private final AtomicLong nextName;
  private final List<Open> open = new ArrayList<>();

  Spills(Disk disk, long firstName) {
    this.disk = disk;
    nextName = new AtomicLong(firstName);
  }

  /** Deletes the files whose deletion a crash has prevented or undone. */
  static void deleteLeftovers(Disk disk) {
    try {
      for (String name : disk.list()) {
        if (name.startsWith(Publishing.SORTING_PREFIX)) {
          disk.delete(name);
        }
      }
    } catch (IOException e) {
      LOG.debug("Files for sorting are left until the next start", e);
    }
  }

  /** Null if the disk is short of room, or fails. The file is closed once its user's scope is. */
  @Nullable SpilledRows write(Scope user, SortedRun rows, int level) {
    Open made = null;
    try {
      DiskSpace space = disk.space();
      if (space.freeBytes() < Math.min(space.totalBytes() / 4, PublishTuning.SPARED_DISK_BYTES)) {
        return null;
      }
      String name = Publishing.SORTING_PREFIX + Long.toHexString(nextName.getAndIncrement());
      Open file = new Open(user, disk.open(name));
      made = file;
      synchronized (this) {
        open.add(file);
      }
      disk.delete(name);
      long sizeBytes = SpilledRows.write(rows, file.file());
      return new SpilledRows(file.file(), sizeBytes, level, () -> close(file));
    } catch (IOException e) {
      LOG.debug("Rows are sorted without the disk", e);
      if (made != null) {
        close(made);
      }
      return null;
    }
  }

  synchronized boolean isInUse() {
    return !open.isEmpty();
  }

  /** Closes the files of passes that were given up. */
  void sweep() {
    List<Open> abandoned;
    synchronized (this) {
      abandoned = open.stream().filter(each -> !each.user().isOpen()).toList();
    }
    abandoned.forEach(this::close);
  }

  private void close(Open file) {
    synchronized (this) {
      if (!open.remove(file)) {
        return;
      }
    }
    try {
      file.file().close();
    } catch (IOException e) {
      LOG.debug("A file for sorting did not close", e);
    }
  }
}
