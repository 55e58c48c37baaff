package takt.engine.worker;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Disk;
import takt.base.DiskSpace;
import takt.base.EventLoop;
import takt.engine.policy.FailureTuning;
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

  private static final class Call {
    final long dueMs;

    Call(long dueMs) {
      this.dueMs = dueMs;
    }
  }

  private final Disk disk;
  private final EventLoop loop;
  private final Set<Call> underWay = ConcurrentHashMap.newKeySet();
  private final Map<Long, Disk.File> open = new ConcurrentHashMap<>();
  private final AtomicLong unmeasuredBytes = new AtomicLong();
  private long lastNumber;

  StateFiles(Disk disk, EventLoop loop) {
    this.disk = disk;
    this.loop = loop;
  }

  /** How long the disk has kept a lane waiting, or 0. */
  long stalledMs() {
    long nowMs = loop.millis();
    return underWay.stream().mapToLong(call -> nowMs - call.dueMs).reduce(0, Math::max);
  }

  StateRoom roomOn(Machine machine) {
    return StateRoom.of(limitBytes(machine.heapBytes()), this);
  }

  /** How much state stays in a heap of this size. */
  public static long limitBytes(long heapBytes) {
    double leastBytes = Math.min(heapBytes / 2, StateTuning.LEAST_ROOM_BYTES);
    double roomBytes = StateTuning.HEAP_SHARE * heapBytes - StateTuning.OTHER_HEAP_BYTES;
    return (long) (StateTuning.MEMORY_SHARE * Math.max(leastBytes, roomBytes));
  }

  @Override
  public synchronized long create() throws IOException {
    access(this::requireRoom);
    long number = ++lastNumber;
    access(() -> disk.delete(PREFIX + number));
    access(() -> open.put(number, disk.open(PREFIX + number)));
    return number;
  }

  @Override
  public void append(long file, ByteBuf bytes) throws IOException {
    if (unmeasuredBytes.addAndGet(bytes.readableBytes()) > StateTuning.UNMEASURED_BYTES) {
      access(this::requireRoom);
    }
    access(() -> file(file).append(bytes));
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
    access(StateTuning.SLOWEST_READ_MS * all.size(), () -> disk.readAll(all));
  }

  @Override
  public void delete(long file) {
    try {
      access(requireNonNull(open.remove(file))::close);
      access(() -> disk.delete(PREFIX + file));
    } catch (IOException e) {
      LOG.warn("A file of state is left until the next start: {}", e.toString());
    }
  }

  private Disk.File file(long number) {
    return requireNonNull(open.get(number));
  }

  private void access(Access access) throws IOException {
    access(0, access);
  }

  private void access(long allowedMs, Access access) throws IOException {
    Call call = new Call(loop.millis() + allowedMs);
    underWay.add(call);
    // A job's code may have left its thread interrupted, which would close the file.
    boolean interrupted = Thread.interrupted();
    try {
      access.run();
    } finally {
      if (loop.millis() - call.dueMs < FailureTuning.DISK_WELL_MS) {
        underWay.remove(call);
      } else {
        // A simulated lane runs ahead of the loop, which would otherwise never see the stall.
        loop.execute(() -> underWay.remove(call));
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
