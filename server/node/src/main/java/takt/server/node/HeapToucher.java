package takt.server.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import takt.platform.Daemons;

/**
 * Touches the old generation's part of a new worker's heap, until a job comes. A virtual machine
 * takes up to 3 ms to supply a megabyte. The collector would wait for that within its pauses, as it
 * moves growing state there. See journal/measurements/large-workers.md.
 */
final class HeapToucher {
  /** Fills four of the collector's regions, so it never lies among young objects. */
  private static final int PIECE_BYTES = (16 << 20) - 64;

  private HeapToucher() {}

  static void start(BooleanSupplier hasJobs) {
    Runtime heap = Runtime.getRuntime();
    // JvmFlags gives the young generation a third. A user's larger heap is not ours to fill.
    if (heap.totalMemory() < heap.maxMemory() * 2 / 5) {
      long oldBytes = heap.totalMemory() * 2 / 3;
      Daemons.start("heap-toucher", () -> touch(oldBytes, hasJobs));
    }
  }

  private static void touch(long bytes, BooleanSupplier hasJobs) {
    List<byte[]> pieces = new ArrayList<>();
    while (pieces.size() < bytes / PIECE_BYTES && !hasJobs.getAsBoolean()) {
      pieces.add(new byte[PIECE_BYTES]);
    }
    pieces.clear();
    if (!hasJobs.getAsBoolean()) {
      System.gc(); // The heap may have grown meanwhile, and this shrinks it again.
    }
  }
}
