package takt.client;

import org.jspecify.annotations.Nullable;
import takt.store.BlockRef;

/** What passes from the {@link LogFollower} through the {@link BlockPrefetcher} to the reader. */
sealed interface ReadItem {
  int OVERHEAD_BYTES = 512;

  /** What the item counts against the bound on prefetched bytes. */
  default long weightBytes() {
    return OVERHEAD_BYTES;
  }

  /**
   * A batch, which {@code pieces} items of rows follow; or {@code count} empty batches.
   *
   * @param stepMs the time from one batch's close to the next
   * @param piecesBytes what the pieces weigh together
   * @param seenAtNanos when the follower had read the manifest, on the loop's clock
   */
  record Start(Batch first, long count, long stepMs, int pieces, long piecesBytes, long seenAtNanos)
      implements ReadItem {
    Batch batch(long index) {
      return new Batch(
          first.number() + index,
          first.records(),
          first.rejects(),
          first.lateForWindows(),
          first.digest(),
          first.closedAtMs() + index * stepMs,
          first.committedAtMs(),
          first.holdup());
    }
  }

  /**
   * Rows that are yet to be fetched.
   *
   * @param batch as the log counts them
   */
  record Stored(BlockRef block, long batch) implements ReadItem {
    @Override
    public long weightBytes() {
      return OVERHEAD_BYTES + (long) block.sizeBytes();
    }
  }

  /** Rows that the reader fetches itself, as a {@link LargeBlock}. */
  record Large(BlockRef block) implements ReadItem {}

  /**
   * Rows in hand.
   *
   * @param block null for those that the manifest holds itself
   */
  record Rows(byte[] bytes, @Nullable BlockRef block) implements ReadItem {
    @Override
    public long weightBytes() {
      return OVERHEAD_BYTES + (long) bytes.length;
    }
  }

  /** Nothing follows. */
  record End(@Nullable TaktException failure) implements ReadItem {}
}
