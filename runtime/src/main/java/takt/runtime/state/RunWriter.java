package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.TrimmedWords;
import takt.runtime.codec.Words;
import takt.runtime.disk.LaneFiles;

/** Makes runs, one at a time. {@link BundleReader} has their bytes. */
final class RunWriter {
  private static final int SIZE_BITS = 22;
  private static final long MOST_SIZE = (1L << SIZE_BITS) - 1;
  private static final long NEVER = Long.MAX_VALUE >>> SIZE_BITS;

  private final LaneFiles<Run> files;
  private final ByteBufAllocator allocator;
  private final ByteWriter out = new ByteWriter();

  /** For each entry, the batch after which it is of no use, and its size. */
  private final Words lives = new Words();

  private Run.Part[] parts = {};
  private int bundleStart;
  private long serial;

  RunWriter(LaneFiles<Run> files, ByteBufAllocator allocator) {
    this.files = files;
    this.allocator = allocator;
  }

  void beginRun(int stores) {
    out.clear();
    lives.clear();
    parts = new Run.Part[stores];
    Arrays.setAll(parts, store -> new Run.Part());
  }

  boolean isFull() {
    return out.size() >= BundleIndex.MAX_OFFSET;
  }

  void beginBundle(int tag) {
    bundleStart = out.size();
    out.putLow(0, BundleReader.TAG_AT);
    out.putLow(tag, Integer.BYTES);
  }

  /** A bundle's entries come in the order of their stores. */
  void add(KeyedStore store, int address) {
    long[] slab = store.arena.slab(address);
    int entry = Arena.place(address);
    long written = KeyedStore.batchOf(slab[entry]);
    boolean cleared = KeyedStore.isCleared(slab[entry]);
    int start = out.size();
    out.putUnsigned(store.number + 1L);
    out.putUnsigned(slab[entry]);
    Words key = store.keys.view(slab, entry);
    TrimmedWords.write(key, out);
    Run.Part part = parts[store.number];
    part.oldestBatch = Math.min(part.oldestBatch, written);
    part.newestBatch = Math.max(part.newestBatch, written);
    if (!cleared) {
      Words value = store.values.view(slab, entry);
      TrimmedWords.write(value, out);
      if (store.due != Due.NEVER) {
        part.hasDue = true;
        part.firstDueMs = Math.min(part.firstDueMs, store.due.timeOf(key, value));
      }
    }
    long last = Math.min(NEVER, written + (cleared ? 0 : Math.min(NEVER, store.lifetime())));
    lives.add(last << SIZE_BITS | Math.min(MOST_SIZE, out.size() - start));
  }

  void endBundle() {
    out.putLow(0, -out.size() & (Long.BYTES - 1));
    out.setInt(bundleStart + BundleReader.SIZE_AT, out.size() - bundleStart);
  }

  /** Stores the run and lists its bundles. Returns null if there is no room for it. */
  @Nullable Run endRun(int group, GroupRuns runs) {
    int number = runs.freeNumber();
    ByteBuf bytes = out.take(allocator);
    try {
      serial++;
      for (int at = 0; at < bytes.writerIndex(); at += BundleReader.sizeAt(bytes, at)) {
        bytes.setIntLE(at, BundleReader.checksum(files, bytes, at, serial, at));
      }
      LaneFiles<Run>.Extent extent = number < BundleIndex.MAX_RUNS ? files.append(bytes) : null;
      if (extent == null) {
        return null;
      }
      Run run = new Run(group, number, serial, extent, parts);
      run.staleBatch = halfLife();
      extent.belongTo(run);
      runs.add(run);
      for (int at = 0; at < bytes.writerIndex(); at += BundleReader.sizeAt(bytes, at)) {
        runs.index.add(BundleReader.slotAt(bytes, at, run));
      }
      return run;
    } finally {
      bytes.release();
    }
  }

  private long halfLife() {
    Arrays.sort(lives.array, 0, lives.size);
    long left = Arrays.stream(lives.array, 0, lives.size).map(life -> life & MOST_SIZE).sum() / 2;
    int i = 0;
    for (; left > (lives.array[i] & MOST_SIZE); i++) {
      left -= lives.array[i] & MOST_SIZE;
    }
    return lives.array[i] >>> SIZE_BITS;
  }
}
