package takt.engine.log;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.base.Since;
import takt.runtime.Counts;
import takt.store.BlockRef;

/**
 * A committed batch, or a run of empty ones: its output and its lineage.
 *
 * @param lastBatch equal to {@code batch} but for a run
 * @param closedAtMs when the batch was cut; for a paced source, when its interval was due to end
 * @param committedAtMs the cluster's time when the commit was sent
 * @param digest of the output
 * @param blocks the workers' rows
 * @param rows those that are in no block: rows made of the carry, and a lone worker's if it has few
 * @param cuts where each partition stood after the batch; none for an iteration
 * @param carry what the next batch gets
 * @param revision of the code that ran it
 * @param inputEnded whether the source had no record after it
 * @param owners packed {@link Owners} of this batch and those after it; may be empty unless it is
 *     the first after another attempt's commit, or after a checkpoint
 * @param splitKeys the hot keys whose rows were made by helpers, and not by their owners; see
 *     {@link SplitKeys}
 * @param committedBy the attempt; 0 before the commit, and if an earlier release made that
 * @param counts the job's own counters, summed up to and with this batch; none before the commit
 */
public record Manifest(
    long batch,
    long lastBatch,
    long closedAtMs,
    long committedAtMs,
    Totals totals,
    long digest,
    List<BlockRef> blocks,
    byte[] rows,
    List<Position> cuts,
    byte[] carry,
    Digests replay,
    Holdup holdup,
    int revision,
    boolean inputEnded,
    @Since(2) byte[] owners,
    @Since(2) long[] splitKeys,
    @Since(3) long committedBy,
    @Since(4) Counts counts) {
  /** Whether this stands for batches that were never run, because they would have done nothing. */
  public boolean isSkipped() {
    return lastBatch > batch;
  }

  /**
   * At most how many bytes a committed batch gives a worker that runs this share of it again.
   * Releases before 0.3.0 did not count them, so their batches may be of any size.
   */
  public double bytesOfAWorker(double share) {
    return committedBy > 0 ? totals.bytesOfAWorker(share) : Double.POSITIVE_INFINITY;
  }

  /**
   * What a reader asks the block store for. A substitute of 0.2.0 names no checksum of its
   * original, so it is taken only for batches that are as old as it may be.
   */
  public List<BlockRef> blocksToRead() {
    return committedBy > 0 ? blocks : blocks.stream().map(BlockRef::orSubstitute).toList();
  }

  public Manifest committed(long attempt, long timeMs, Holdup wait) {
    return edit(
        draft -> {
          draft.committedBy = attempt;
          draft.committedAtMs = timeMs;
          draft.holdup = holdup.max(wait);
        });
  }

  /** See {@link Holdup#following}. */
  public Manifest following(@Nullable Holdup before) {
    return edit(draft -> draft.holdup = holdup.following(before));
  }

  public Manifest withCounts(Counts sums) {
    return edit(draft -> draft.counts = sums);
  }

  public Manifest withCarry(byte[] next) {
    return edit(draft -> draft.carry = next);
  }

  public Manifest withOwners(byte[] packed) {
    return edit(draft -> draft.owners = packed);
  }

  /** A copy with only what a replay needs. */
  public Manifest lineage() {
    return edit(
        draft -> {
          draft.blocks = List.of();
          draft.rows = new byte[0];
          draft.holdup = Holdup.NONE;
          draft.owners = new byte[0];
          draft.splitKeys = SplitKeys.areBySums(splitKeys) ? splitKeys : new long[0];
        });
  }

  /**
   * About the memory that a recovery takes for a {@link #lineage}. Each worker's start has the
   * carry again.
   */
  public static long lineageBytes(int cuts, int carryBytes, int workers) {
    return 600 + 100L * cuts + (1L + workers) * carryBytes;
  }

  /** The run of empty batches from the one after this to {@code last}. */
  public Manifest emptyUntil(long last) {
    return empty(lastBatch + 1, last);
  }

  /** Empty batches with this one's cuts, carry and counts. */
  public Manifest empty(long first, long last) {
    return new Manifest(
        first,
        last,
        closedAtMs,
        0,
        Totals.ZERO,
        0,
        List.of(),
        new byte[0],
        cuts,
        carry,
        new Digests(0, new long[replay.work().length]),
        Holdup.NONE,
        revision,
        inputEnded,
        new byte[0],
        new long[0],
        0,
        counts);
  }

  private Manifest edit(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return draft.finish();
  }

  /** A copy whose components can be changed. */
  private final class Draft {
    long batch = Manifest.this.batch;
    long lastBatch = Manifest.this.lastBatch;
    long closedAtMs = Manifest.this.closedAtMs;
    long committedAtMs = Manifest.this.committedAtMs;
    Totals totals = Manifest.this.totals;
    long digest = Manifest.this.digest;
    List<BlockRef> blocks = Manifest.this.blocks;
    byte[] rows = Manifest.this.rows;
    List<Position> cuts = Manifest.this.cuts;
    byte[] carry = Manifest.this.carry;
    Digests replay = Manifest.this.replay;
    Holdup holdup = Manifest.this.holdup;
    int revision = Manifest.this.revision;
    boolean inputEnded = Manifest.this.inputEnded;
    byte[] owners = Manifest.this.owners;
    long[] splitKeys = Manifest.this.splitKeys;
    long committedBy = Manifest.this.committedBy;
    Counts counts = Manifest.this.counts;

    Manifest finish() {
      return new Manifest(
          batch,
          lastBatch,
          closedAtMs,
          committedAtMs,
          totals,
          digest,
          blocks,
          rows,
          cuts,
          carry,
          replay,
          holdup,
          revision,
          inputEnded,
          owners,
          splitKeys,
          committedBy,
          counts);
    }
  }
}
