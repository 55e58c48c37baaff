package takt.runtime.state;

import org.jspecify.annotations.Nullable;

/**
 * Moves a store's keys and values of variable size into new slabs, a few in each batch, once the
 * old ones are full of holes. Only its entry points to such a piece, since undo and checkpoints
 * take copies, so this may go on at any time between batches, and for any key group.
 */
final class Compactor {
  private static final int MIN_ENTRIES_PER_BATCH = 256;

  /** With a third free, moving the rest costs about as much as freeing it did. */
  private static final int WASTED_ONE_IN = 3;

  private final KeyedStore store;
  private final Pieces pieces;

  /** The number of key groups between passes. */
  private int group;

  private int scanned;

  Compactor(KeyedStore store, Pieces pieces) {
    this.store = store;
    this.pieces = pieces;
    group = store.tables.length;
  }

  /** Does all that is left at once, if evictions have freed so much that it has fallen behind. */
  void catchUp() {
    while (pieces.isMostlyFree()) {
      compact(Integer.MAX_VALUE);
    }
  }

  /** The memory that its slabs take beyond what the tables count, which is a third for holes. */
  long uncountedBytes() {
    return Math.max(0, pieces.spareBytes() - pieces.usedBytes() / 3);
  }

  /**
   * Moves up to twice as many entries as the batch could write, so that it keeps up. Each pass
   * looks at all entries, so one that stays counts for less.
   */
  void compact(int records) {
    @Nullable Table[] tables = store.tables;
    if (group == tables.length) {
      if (!pieces.isRetiring() && pieces.isWasteful(WASTED_ONE_IN)) {
        pieces.retire();
      }
      if (!pieces.isRetiring()) {
        return;
      }
      pieces.beginPass();
      group = 0;
    }
    long budget = Pieces.PASSES * (MIN_ENTRIES_PER_BATCH + 2L * records);
    for (; group < tables.length; group++, scanned = 0) {
      Table table = tables[group];
      for (; table != null && scanned < table.carved; scanned++) {
        if (budget <= 0) {
          return;
        }
        long[] slab = store.arena.slab(table.entry(scanned));
        int entry = Arena.place(table.entry(scanned));
        boolean moved = false;
        if (slab[entry] != Table.FREE) {
          moved = store.keys.maybeMove(slab, entry);
          moved |= store.values.maybeMove(slab, entry);
        }
        budget -= moved ? Pieces.PASSES : 1;
      }
    }
    pieces.endPass();
  }
}
