package takt.server.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.platform.RealWorld;
import takt.runtime.disk.StateRoom;

/**
 * Keeps a job that fills the heap from taking the worker with it. It tells the {@link StateRoom}
 * what the heap really holds, and state gives way.
 *
 * <p>Where that is not enough, the JVM gives its {@link OutOfMemoryError} to whichever thread
 * allocates next, and the loop cannot survive one. So the loop stands still, allocating nothing,
 * until the lanes do too: a function that has run away then meets the error alone. If the heap is
 * still full after that, a job has to go.
 */
final class HeapGuard {
  private static final long LEAST_MARGIN_BYTES = 64 << 20;
  private static final int RESERVE_BYTES = 7 << 20;

  /** The fastest that a heap is taken to fill. */
  private static final long FILL_BYTES_PER_MS = 4 << 20;

  private static final long FLOOD_MS = 3000;
  private static final long QUIET_MS = 200;
  private static final long MOST_STILL_MS = 120_000;

  private final RealWorld world;
  private final StateRoom room;
  private final EventLoop loop;
  private final LongConsumer shedJob;
  private final long alarmBytes;
  private final long fullBytes;

  /** What the heap should hold at most. */
  private final long aimBytes;

  private final GarbageCollectorMXBean[] collectors =
      ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);

  /** What the loop lives on if a job holds all the rest. The world's reserve is for the lanes. */
  private byte @Nullable [] reserve;

  private final Reprieves reprieves;
  private long lowSinceMs;
  private long lowBytes = Long.MAX_VALUE;

  /**
   * @param shedJob is told how many bytes are in use
   */
  HeapGuard(RealWorld world, int lanes, StateRoom room, LongConsumer shedJob) {
    this.room = room;
    reprieves = new Reprieves(room);
    this.world = world;
    loop = world.loop();
    this.shedJob = shedJob;
    long maxBytes = Runtime.getRuntime().maxMemory();
    alarmBytes = alarmBytes(maxBytes);
    fullBytes = fullBytes(maxBytes, lanes);
    aimBytes = fullBytes - maxBytes / 20;
    collections(); // The first call links native code, and so allocates.
  }

  private static long alarmBytes(long maxBytes) {
    return maxBytes - Math.min(maxBytes / 4, Math.max(LEAST_MARGIN_BYTES, maxBytes / 20));
  }

  /** With less room than this leaves, the usual garbage would raise the alarm again and again. */
  static long fullBytes(long maxBytes, int lanes) {
    return alarmBytes(maxBytes) - (JvmFlags.youngMb(maxBytes >> 20, lanes) << 20) - maxBytes / 50;
  }

  static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Call it once, on the loop. */
  void watch() {
    room.heapHasRoomForAtLeast(aimBytes - usedBytes());
    if (usedBytes() < fullBytes) {
      reprieves.heapHasRoom();
    }
    if (usedBytes() > alarmBytes || isFlooded()) {
      if (!canStateGiveWay()) {
        relieve();
      }
    } else if (usedBytes() > alarmBytes / 4 && usedBytes() < fullBytes) {
      world.keepReserve(RESERVE_BYTES);
      reserve = reserve != null ? reserve : new byte[RESERVE_BYTES];
    }
    loop.schedule(Math.max(5, (alarmBytes - usedBytes()) / FILL_BYTES_PER_MS), this::watch);
  }

  /** Arrays of a few megabytes can take all of the heap's regions, and use only half of each. */
  private boolean isFlooded() {
    long otherBytes = usedBytes() - room.memoryBytes();
    if (loop.millis() - lowSinceMs > FLOOD_MS || otherBytes < lowBytes) {
      lowSinceMs = loop.millis();
      lowBytes = otherBytes;
    }
    return otherBytes - lowBytes > alarmBytes / 3
        && Runtime.getRuntime().totalMemory() > alarmBytes * 9 / 10;
  }

  /** A lane in a long batch never stands still, so the loop must not wait for it without need. */
  private boolean canStateGiveWay() {
    if (room.evictableBytes() == 0) {
      return false;
    }
    long usedBytes = collect();
    return usedBytes < alarmBytes && !isFlooded() && !isHopeless(usedBytes);
  }

  /** Returns what is in use afterwards. */
  private long collect() {
    System.gc();
    long usedBytes = usedBytes();
    room.heapHasRoomFor(aimBytes - usedBytes);
    return usedBytes;
  }

  private boolean isHopeless(long usedBytes) {
    if (usedBytes <= fullBytes) {
      reprieves.heapHasRoom();
      return false;
    }
    return usedBytes - room.evictableBytes() > fullBytes || reprieves.areUsedUp(loop.millis());
  }

  private void relieve() {
    long giveUpMs = loop.millis() + MOST_STILL_MS;
    long before;
    do {
      before = collections();
      // A park may end early.
      for (long endMs = loop.millis() + QUIET_MS; loop.millis() < endMs; ) {
        LockSupport.parkNanos(10_000_000);
      }
    } while (collections() != before && loop.millis() < giveUpMs);
    reserve = null;
    long usedBytes = collect();
    lowBytes = usedBytes - room.memoryBytes();
    if (isHopeless(usedBytes)) {
      shedJob.accept(usedBytes);
    }
  }

  private long collections() {
    long sum = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      sum += collector.getCollectionCount();
    }
    return sum;
  }
}
