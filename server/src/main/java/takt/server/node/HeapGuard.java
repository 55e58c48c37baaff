package takt.server.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.platform.RealWorld;

/**
 * Keeps a job that fills the heap from taking the worker with it. The JVM gives its {@link
 * OutOfMemoryError} to whichever thread allocates next, and the loop cannot survive one. So when
 * the heap is nearly full the loop stands still, allocating nothing, until the lanes do too: a
 * function that has run away then meets the error alone. If the heap is still full after that, a
 * job has to go.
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
  private final EventLoop loop;
  private final LongConsumer shedJob;
  private final long alarmBytes;
  private final long fullBytes;
  private final GarbageCollectorMXBean[] collectors =
      ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);

  /** What the loop lives on if a job holds all the rest. The world's reserve is for the lanes. */
  private byte @Nullable [] reserve;

  private long lowSinceMs;
  private long lowBytes = Long.MAX_VALUE;

  /**
   * @param shedJob is told how many bytes are in use
   */
  HeapGuard(RealWorld world, int lanes, LongConsumer shedJob) {
    this.world = world;
    loop = world.loop();
    this.shedJob = shedJob;
    long maxBytes = Runtime.getRuntime().maxMemory();
    alarmBytes = alarmBytes(maxBytes);
    fullBytes = fullBytes(maxBytes, lanes);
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
    if (usedBytes() > alarmBytes || isFlooded()) {
      relieve();
    } else if (usedBytes() > alarmBytes / 4 && usedBytes() < fullBytes) {
      world.keepReserve(RESERVE_BYTES);
      reserve = reserve != null ? reserve : new byte[RESERVE_BYTES];
    }
    loop.schedule(Math.max(5, (alarmBytes - usedBytes()) / FILL_BYTES_PER_MS), this::watch);
  }

  /** Arrays of a few megabytes can take all of the heap's regions, and use only half of each. */
  private boolean isFlooded() {
    if (loop.millis() - lowSinceMs > FLOOD_MS || usedBytes() < lowBytes) {
      lowSinceMs = loop.millis();
      lowBytes = usedBytes();
    }
    return usedBytes() - lowBytes > alarmBytes / 3
        && Runtime.getRuntime().totalMemory() > alarmBytes * 9 / 10;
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
    System.gc();
    long usedBytes = usedBytes();
    lowBytes = usedBytes;
    if (usedBytes > fullBytes) {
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
