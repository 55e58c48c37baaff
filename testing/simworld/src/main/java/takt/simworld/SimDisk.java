package takt.simworld;

import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Disk;
import takt.base.DiskSpace;

/** A machine's disk, and its faults. */
public final class SimDisk {
  /** How many of the latest deletions a power loss may undo. */
  private static final int UNSETTLED_DELETIONS = 8;

  /** The files as they once were. */
  public static final class Snapshot {
    private final Map<String, SimFile> files = new TreeMap<>();

    private Snapshot() {}
  }

  private final Simulation sim;
  private final RandomGenerator random;
  private final TreeMap<String, SimFile> files = new TreeMap<>();
  private final ArrayDeque<Map.Entry<String, SimFile>> deleted = new ArrayDeque<>();
  private long capacityBytes = 1L << 40;
  private double slowdown = 1;
  private long hungUntilNanos;
  private boolean ignoresSync;
  private int writesUntilInterruption;
  private @Nullable Runnable interruption;

  SimDisk(Simulation sim, RandomGenerator random) {
    this.sim = sim;
    this.random = random;
  }

  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  public long usedBytes() {
    long sum = 0;
    for (SimFile file : files.values()) {
      sum += file.size;
    }
    return sum;
  }

  public int sizeBytes(String name) {
    return file(name).size;
  }

  /** An append past this size writes what fits, and throws. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Makes every call take this many times as long; 1 is normal, with syncs of 0.2 to 2 ms. */
  public void slowDown(double factor) {
    slowdown = factor;
  }

  /** No call that is made from now on returns before this time has passed. */
  public void hang(long durationMs) {
    hungUntilNanos = sim.nanos() + durationMs * Simulation.MS;
  }

  /** Makes {@link Disk.File#sync} do nothing, to show that a checker notices. */
  public void ignoreSync() {
    ignoresSync = true;
  }

  /**
   * Runs a fault, such as {@link SimMachine#losePower}, in the middle of a strand's task: after so
   * many more appends, syncs and deletions, just before the next. Replaces an earlier one.
   */
  public void interruptAfter(int writes, Runnable fault) {
    writesUntilInterruption = writes;
    interruption = fault;
  }

  public void cancelInterruption() {
    interruption = null;
  }

  public Snapshot snapshot() {
    Snapshot snapshot = new Snapshot();
    files.forEach((name, file) -> snapshot.files.put(name, file.syncedCopy()));
    return snapshot;
  }

  /** Puts an old disk in. Meant for a machine on which no process runs. */
  public void restore(Snapshot snapshot) {
    wipe();
    snapshot.files.forEach((name, file) -> files.put(name, file.syncedCopy()));
  }

  /** Puts an empty disk in. Meant for a machine on which no process runs. */
  public void wipe() {
    files.clear();
    deleted.clear();
  }

  public void lose(String name) {
    files.remove(name);
  }

  public void flipBit(String name, int position) {
    file(name).bytes[position] ^= (byte) (1 << random.nextInt(8));
  }

  public void truncate(String name, int sizeBytes) {
    SimFile file = file(name);
    file.size = Math.min(file.size, sizeBytes);
    file.syncedSize = Math.min(file.syncedSize, sizeBytes);
  }

  /** Flips a bit of a random file, or cuts it short. Does nothing if all files are empty. */
  public void damage() {
    List<String> names = files.keySet().stream().filter(name -> sizeBytes(name) > 0).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      int position = random.nextInt(sizeBytes(name));
      if (random.nextBoolean()) {
        sim.log("flip a bit of " + name + " at " + position);
        flipBit(name, position);
      } else {
        sim.log("cut " + name + " short at " + position);
        truncate(name, position);
      }
    }
  }

  void losePower() {
    for (Map.Entry<String, SimFile> entry : deleted) {
      if (random.nextBoolean()) {
        files.putIfAbsent(entry.getKey(), entry.getValue());
      }
    }
    deleted.clear();
    files.values().removeIf(file -> !file.nameIsDurable && random.nextBoolean());
    files.values().forEach(file -> file.tear(random));
    hungUntilNanos = 0;
  }

  Disk mount(SimProcess process) {
    return new Mounted(process);
  }

  private SimFile file(String name) {
    SimFile file = files.get(name);
    if (file == null) {
      throw new IllegalArgumentException("no file is called " + name);
    }
    return file;
  }

  private final class Mounted implements Disk {
    private final SimProcess process;

    Mounted(SimProcess process) {
      this.process = process;
    }

    @Override
    public List<String> list() {
      take(20_000);
      return names();
    }

    @Override
    public File open(String name) {
      take(20_000);
      return new Opened(name, files.computeIfAbsent(name, unused -> new SimFile()));
    }

    @Override
    public void delete(String name) {
      beforeWrite(20_000);
      SimFile file = files.remove(name);
      if (file != null) {
        deleted.add(Map.entry(name, file));
        if (deleted.size() > UNSETTLED_DELETIONS) {
          deleted.remove();
        }
      }
    }

    @Override
    public DiskSpace space() {
      take(5_000);
      return new DiskSpace(Math.max(0, capacityBytes - usedBytes()), capacityBytes);
    }

    private void beforeWrite(long durationNanos) {
      Runnable fault = interruption;
      if (fault != null && process.isAlive() && writesUntilInterruption-- == 0) {
        interruption = null;
        fault.run();
      }
      take(durationNanos);
    }

    private void take(long durationNanos) {
      if (!process.isAlive()) {
        throw new SimProcess.Stopped();
      }
      SimStrand strand = sim.currentStrand;
      if (strand != null) {
        strand.waitUntil(hungUntilNanos);
        strand.waitUntil(strand.nanos() + (long) (durationNanos * slowdown));
      } else if (sim.current != null) {
        throw new AssertionError("the disk blocks, so it must not be used on the loop");
      }
    }

    private final class Opened implements File {
      private final String name;
      private final SimFile file;
      private boolean closed;

      Opened(String name, SimFile file) {
        this.name = name;
        this.file = file;
      }

      @Override
      public long size() throws IOException {
        take(1_000);
        requireOpen();
        return file.size;
      }

      @Override
      public void append(ByteBuf bytes) throws IOException {
        int length = bytes.readableBytes();
        beforeWrite(10_000 + copy(length));
        requireOpen();
        int fits = (int) Math.min(length, Math.max(0, capacityBytes - usedBytes()));
        file.makeRoom(fits);
        bytes.getBytes(bytes.readerIndex(), file.bytes, file.size, fits);
        file.size += fits;
        if (fits < length) {
          throw new IOException(name + ": No space left on device");
        }
      }

      @Override
      public void read(long position, int length, ByteBuf into) throws IOException {
        take(20_000 + copy(length));
        requireOpen();
        if (position + length > file.size) {
          throw new EOFException(
              name + " ends at " + file.size + ", before " + (position + length));
        }
        into.writeBytes(file.bytes, (int) position, length);
      }

      @Override
      public void sync() throws IOException {
        Simulation.charge(Work.DISK, Costs::syncNanos);
        beforeWrite(random.nextLong(200_000, 2_000_000));
        requireOpen();
        if (!ignoresSync) {
          file.sync();
        }
      }

      @Override
      public void close() {
        closed = true;
      }

      /** Charges for bytes, and returns how long the disk takes for them, at 1 GB a second. */
      private long copy(int length) {
        long realBytes = sim.scale.inFile(name, length);
        Simulation.charge(Work.DISK, costs -> realBytes * costs.diskByteNanos());
        return realBytes;
      }

      private void requireOpen() throws IOException {
        if (closed) {
          throw new IOException(name + " is closed");
        }
      }
    }
  }
}
