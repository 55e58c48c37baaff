package takt.store.disk;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Substitutes;

/**
 * The index of some blocks of one segment that share a {@link Key}: 20 bytes a block, in rows that
 * keep the order of writing.
 */
public final class IndexRun {
  /** A row is: batch minus the first row's, index, size, checksum, position. */
  private static final int STRIDE = 5;

  private static final int MOST_ROWS = 4096;

  /**
   * How long a block's writer is given to make the other copies itself. After that the block is
   * <em>ripe</em>, and repair offers it.
   */
  public static final long RIPE_MS = 1500;

  public record Key(long job, BlockId.Kind kind, Fence fence, int shelf) {
    static Key of(BlockId id) {
      return new Key(id.job(), id.kind(), id.fence(), id.shelf());
    }
  }

  /** A run as a segment's index file has it. */
  record Stored(Key key, long firstBatch, int[] rows) {
    int count() {
      return rows.length / STRIDE;
    }

    BlockRef ref(int row) {
      int at = row * STRIDE;
      long batch = firstBatch + rows[at];
      BlockId id = new BlockId(key.job, key.fence, key.kind, batch, key.shelf, rows[at + 1]);
      return new BlockRef(id, rows[at + 2], rows[at + 3]);
    }

    int position(int row) {
      return rows[row * STRIDE + 4];
    }
  }

  /** Where one copy of a block lies. */
  public record Place(IndexRun run, int row) {
    public BlockRef ref() {
      return run.stored().ref(row);
    }

    int position() {
      return run.stored().position(row);
    }

    /**
     * Whether its last read failed. It then counts as no copy, but is still tried as a last one.
     */
    public boolean isSuspect() {
      return run.suspect != null && run.suspect.get(row);
    }

    void setSuspect(boolean value) {
      if (run.suspect == null) {
        run.suspect = new BitSet();
      }
      run.suspect.set(row, value);
    }
  }

  public final BlockSegment segment;
  public final Key key;
  private final long firstBatch;
  private int[] rows = new int[STRIDE];
  private int count;
  private long lowestBatch;
  private long highestBatch;

  /** The most by which a row's batch is below that of an earlier row. */
  private long disorder;

  private @Nullable BitSet suspect;
  private int ripe;
  private int ripening;
  private long ripeningUntilMs = Long.MIN_VALUE;
  private long allRipeMs = Long.MIN_VALUE;

  IndexRun(BlockSegment segment, BlockId first) {
    this.segment = segment;
    key = Key.of(first);
    firstBatch = first.batch();
    lowestBatch = firstBatch;
    highestBatch = firstBatch;
  }

  boolean hasRoomFor(long batch) {
    return count < MOST_ROWS && batch - firstBatch == (int) (batch - firstBatch);
  }

  Place add(BlockRef ref, int position) {
    if (rows.length == count * STRIDE) {
      rows = Arrays.copyOf(rows, rows.length * 2);
    }
    long batch = ref.id().batch();
    int at = count * STRIDE;
    rows[at] = (int) (batch - firstBatch);
    rows[at + 1] = ref.id().index();
    rows[at + 2] = ref.sizeBytes();
    rows[at + 3] = ref.checksum();
    rows[at + 4] = position;
    lowestBatch = Math.min(lowestBatch, batch);
    highestBatch = Math.max(highestBatch, batch);
    disorder = Math.max(disorder, highestBatch - batch);
    return new Place(this, count++);
  }

  public int count() {
    return count;
  }

  boolean overlaps(long fromBatch, long toBatch) {
    return Math.max(fromBatch, lowestBatch) <= Math.min(toBatch, highestBatch);
  }

  /** The last row of a block with this run's key, or -1. */
  int find(BlockRef ref) {
    return find(
        ref.id().batch(),
        at ->
            rows[at + 1] == ref.id().index()
                && rows[at + 2] == ref.sizeBytes()
                && rows[at + 3] == ref.checksum());
  }

  /** The last row of this output or of a substitute for it, or -1. */
  int findEquivalent(BlockRef ref) {
    return find(
        ref.id().batch(),
        at -> Substitutes.hasRowsOf(ref, rows[at + 1], rows[at + 2], rows[at + 3]));
  }

  private int find(long batch, IntPredicate matchesAt) {
    if (!overlaps(batch, batch)) {
      return -1;
    }
    // No row is out of order by more than the disorder, so a binary search can rule out all rows
    // beyond that.
    long offset = batch - firstBatch;
    int end = count;
    for (int low = 0; low < end; ) {
      int middle = (low + end) >>> 1;
      if (rows[middle * STRIDE] > offset + disorder) {
        end = middle;
      } else {
        low = middle + 1;
      }
    }
    for (int at = (end - 1) * STRIDE; at >= 0 && rows[at] >= offset - disorder; at -= STRIDE) {
      if (rows[at] == offset && matchesAt.test(at)) {
        return at / STRIDE;
      }
    }
    return -1;
  }

  /** Notes that the last row was written now. Rows that were found on the disk are ripe at once. */
  void grewAt(long nowMs) {
    if (nowMs >= ripeningUntilMs) {
      ripe = nowMs >= allRipeMs ? count - 1 : ripening;
      ripening = count;
      ripeningUntilMs = nowMs + RIPE_MS;
    }
    allRipeMs = nowMs + RIPE_MS;
  }

  /**
   * How many rows, from the first, are known to be {@link #RIPE_MS} old. Every row counts after at
   * most twice that.
   */
  public int ripe(long nowMs) {
    return nowMs >= allRipeMs ? count : nowMs >= ripeningUntilMs ? ripening : ripe;
  }

  /** Ends the run. The result shares its rows, which never change again. */
  Stored seal() {
    rows = Arrays.copyOf(rows, count * STRIDE);
    return stored();
  }

  private Stored stored() {
    return new Stored(key, firstBatch, rows);
  }
}
