package takt.platform;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings a collection of the young generation forward, to a moment at which nothing waits for this
 * process. Left alone, one begins when something is allocated, and so always within a batch. Java
 * has no call for that, so this fills the last few megabytes with garbage. Used on the loop. See
 * journal/decisions/calm-path.md.
 */
final class EarlyCollector {
  /** G1 counts whole regions, and a worker's have 4 MiB. */
  private static final long LEAST_ROOM_BYTES = 12 << 20;

  /** No more of the young generation than one part in this many is given up. */
  private static final int YOUNG_TO_ROOM = 8;

  private static final int PIECE_BYTES = 256 << 10;

  /** Keeps the compiler from leaving the garbage out. */
  @SuppressWarnings("unused")
  private static volatile byte @Nullable [] garbage;

  private final long youngBytes;
  private final LongSupplier usedBytes;
  private final IntConsumer allocate;
  private long lastUsedBytes;

  /**
   * @param youngBytes 0 if the collector chooses the size itself
   */
  EarlyCollector(long youngBytes, LongSupplier usedBytes, IntConsumer allocate) {
    this.youngBytes = youngBytes;
    this.usedBytes = usedBytes;
    this.allocate = allocate;
  }

  static EarlyCollector ofThisProcess() {
    List<MemoryPoolMXBean> young =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> List.of("G1 Eden Space", "G1 Survivor Space").contains(pool.getName()))
            .toList();
    return new EarlyCollector(
        young.isEmpty() || flag("NewSize") != flag("MaxNewSize") ? 0 : flag("MaxNewSize"),
        () -> young.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum(),
        sizeBytes -> garbage = new byte[sizeBytes]);
  }

  private static long flag(String name) {
    var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Long.parseLong(flags.getVMOption(name).getValue());
  }

  /** Collects if the room may not last until the next call. */
  void maybeCollect() {
    if (youngBytes == 0) {
      return;
    }
    long used = usedBytes.getAsLong();
    long grownBytes = Math.max(0, used - lastUsedBytes);
    long roomBytes = youngBytes - used;
    if (roomBytes <= Math.min(LEAST_ROOM_BYTES + grownBytes, youngBytes / YOUNG_TO_ROOM)) {
      for (long filled = 0; filled <= roomBytes && usedBytes.getAsLong() >= used; ) {
        allocate.accept(PIECE_BYTES);
        filled += PIECE_BYTES;
      }
      used = usedBytes.getAsLong();
    }
    lastUsedBytes = used;
  }
}
