package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.RadixSort;
import takt.runtime.codec.Words;
import takt.runtime.disk.LaneFiles;

/** Makes runs, one at a time, for a lane's files or for a checkpoint. */
final class RunWriter {
  private static final int SIZE_BITS = 22;
  private static final long MOST_SIZE = (1L << SIZE_BITS) - 1;
  private static final long NEVER = Long.MAX_VALUE >>> SIZE_BITS;

  /** A run, whose bytes the taker must release. */
  record Made(ByteBuf bytes, RunSummary summary) {}

  private final LaneFiles<Run> files;
  private final ByteBufAllocator allocator;
  private final BundleWriter bundle = new BundleWriter();

  /** For each entry, the batch after which it is of no use, and its size. */
  private final Words lives = new Words();

  private Words bundles = new Words();
  private Run.Part[] parts = {};
  private int tag;

  RunWriter(LaneFiles<Run> files, ByteBufAllocator allocator) {
    this.files = files;
    this.allocator = allocator;
  }

  void beginRun(int stores) {
    bundle.out.clear();
    lives.clear();
    bundles = new Words();
    parts = new Run.Part[stores];
    Arrays.setAll(parts, store -> new Run.Part());
  }

  boolean isEmpty() {
    return bundle.out.size() == 0;
  }

  boolean isFull() {
    return bundle.out.size() >= BundleIndex.MAX_OFFSET;
  }

  void beginBundle(int itsTag) {
    tag = itsTag;
    bundle.begin(tag);
  }

  void add(KeyedStore store, long stamp, Words key, @Nullable Words value) {
    long written = KeyedStore.batchOf(stamp);
    int start = bundle.out.size();
    bundle.add(store.number, stamp, key, value);
    Run.Part part = parts[store.number];
    part.oldestBatch = Math.min(part.oldestBatch, written);
    part.newestBatch = Math.max(part.newestBatch, written);
    if (value != null && store.due != Due.NEVER) {
      part.noteDue(store.due.timeOf(key, value), tag);
    }
    long last = Math.min(NEVER, written + (value == null ? 0 : Math.min(NEVER, store.lifetime())));
    lives.add(last << SIZE_BITS | Math.min(MOST_SIZE, bundle.out.size() - start));
  }

  /**
   * @param isComplete whether it has all of its tag's entries, and each in full
   */
  void endBundle(boolean isComplete) {
    int sizeBytes = bundle.end();
    if (sizeBytes > 0) {
      bundles.add(RunSummary.bundle(tag, isComplete, sizeBytes));
    }
  }

  Made endRun(long salt) {
    ByteBuf bytes = bundle.out.take(allocator);
    for (int at = 0; at < bytes.writerIndex(); at += BundleReader.sizeAt(bytes, at)) {
      bytes.setIntLE(at, BundleReader.checksum(files, bytes, at, salt, at));
    }
    return new Made(bytes, new RunSummary(salt, halfLife(), parts, bundles));
  }

  private long halfLife() {
    RadixSort.sort(lives.array, lives.size, SIZE_BITS);
    long left = Arrays.stream(lives.array, 0, lives.size).map(life -> life & MOST_SIZE).sum() / 2;
    int i = 0;
    for (; left > (lives.array[i] & MOST_SIZE); i++) {
      left -= lives.array[i] & MOST_SIZE;
    }
    return lives.array[i] >>> SIZE_BITS;
  }
}
