package takt.engine.worker;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Disk;
import takt.base.DiskSpace;
import takt.engine.policy.StateTuning;
import takt.engine.protocol.Machine;
import takt.engine.publish.Publishing;
import takt.runtime.disk.StateDisk;
import takt.runtime.disk.StateRoom;

/** The files in a worker's folder that hold state. They are never synced. Thread-safe. */
public final class StateFiles implements StateDisk {
  /** By this name, a worker that starts deletes them with its files for sorting. */
  public static final String PREFIX = Publishing.SORTING_PREFIX + "state-";

  private static final Logger LOG = LoggerFactory.getLogger(StateFiles.class);

  private interface Access {
    void run() throws IOException;
  }

  private final Disk disk;
  private final Map<Long, Disk.File> open = new ConcurrentHashMap<>();
  private final AtomicLong unmeasuredBytes = new AtomicLong();
  private long lastNumber;

  public StateFiles(Disk disk) {
    this.disk = disk;
  }

  StateRoom roomOn(Machine machine) {
    double limitBytes = StateTuning.MEMORY_SHARE * Machine.roomForState(machine.heapBytes());
    return StateRoom.of((long) limitBytes, this);
  }

  @Override
  public synchronized long create() throws IOException {
    requireRoom();
    long number = ++lastNumber;
    disk.delete(PREFIX + number);
    uninterrupted(() -> open.put(number, disk.open(PREFIX + number)));
    return number;
  }

  @Override
  public void append(long file, ByteBuf bytes) throws IOException {
    if (unmeasuredBytes.addAndGet(bytes.readableBytes()) > StateTuning.UNMEASURED_BYTES) {
      requireRoom();
    }
    uninterrupted(() -> file(file).append(bytes));
  }

  private void requireRoom() throws IOException {
    DiskSpace space = disk.space();
    long sparedBytes = (long) (StateTuning.SPARED_DISK_SHARE * space.totalBytes());
    if (space.freeBytes() <= Math.min(sparedBytes, StateTuning.MOST_SPARED_BYTES)) {
      throw new IOException("it has only %d MB free".formatted(space.freeBytes() >> 20));
    }
    unmeasuredBytes.set(0);
  }

  @Override
  public void read(List<Read> reads) throws IOException {
    List<Disk.Read> all = new ArrayList<>(reads.size());
    for (Read read : reads) {
      all.add(new Disk.Read(file(read.file()), read.position(), read.length(), read.into()));
    }
    uninterrupted(() -> disk.readAll(all));
  }

  @Override
  public void delete(long file) {
    try {
      requireNonNull(open.remove(file)).close();
      disk.delete(PREFIX + file);
    } catch (IOException e) {
      LOG.warn("A file of state is left until the next start: {}", e.toString());
    }
  }

  private Disk.File file(long number) {
    return requireNonNull(open.get(number));
  }

  /** A job's code may have left its thread interrupted, which would close the file. */
  private static void uninterrupted(Access access) throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      access.run();
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
