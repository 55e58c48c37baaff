package takt.runtime.state;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Frees a store's expired and cleared entries, a few in each batch. Results never depend on it,
 * since expiry is tested on access.
 */
final class Sweeper {
  private static final int GROUPS_PER_BATCH = 8;
  private static final int MIN_ENTRIES_PER_BATCH = 256;

  private final KeyedStore store;
  private int group;
  private @Nullable Table unfinished;
  private int scanned;

  /** With the next two, what the last sweep was given. */
  private BitSet lastGroups = new BitSet();

  private long lastExpired;
  private long lastSaved;

  Sweeper(KeyedStore store) {
    this.store = store;
  }

  /**
   * Looks at twice as many entries as the batch could add, so that it keeps up.
   *
   * @param expired entries last written up to this batch have expired, whatever is undone
   * @param saved keys cleared up to this batch are gone from every checkpoint that still matters
   */
  void sweep(BitSet groups, long expired, long saved, int records) {
    lastGroups = groups;
    lastExpired = expired;
    lastSaved = saved;
    long budget = MIN_ENTRIES_PER_BATCH + 2L * records;
    for (int visits = GROUPS_PER_BATCH + records / 16; visits > 0 && budget > 0; visits--) {
      Table table = groups.get(group) ? store.tables[group] : null;
      if (table != unfinished) {
        giveUp();
      }
      if (table != null && (table == unfinished || begin(table, expired, saved))) {
        int end = (int) Math.min(table.carved, scanned + budget);
        budget -= Math.max(0, end - scanned);
        scan(table, end, expired, saved);
        if (end < table.carved) {
          unfinished = table;
          return;
        }
        finish(table);
      }
      unfinished = null;
      scanned = 0;
      int next = groups.nextSetBit(group + 1);
      group = Math.max(0, next >= 0 ? next : groups.nextSetBit(0));
      if (next < 0) {
        return;
      }
    }
  }

  /** Whether the last sweep would have freed an entry with this stamp. */
  boolean mayFree(int its, long stamp) {
    return lastGroups.get(its) && isOver(stamp, lastExpired, lastSaved);
  }

  /** Says that a key group may now stand at an earlier batch than at the last sweep. */
  void forgetLastSweep() {
    lastGroups = new BitSet();
  }

  private static boolean isOver(long stamp, long expired, long saved) {
    long written = KeyedStore.batchOf(stamp);
    return written <= expired || (KeyedStore.isCleared(stamp) && written <= saved);
  }

  /** Leaves a table in mid-scan, so that it is scanned again. */
  private void giveUp() {
    if (unfinished != null) {
      unfinished.oldestTombstone = -1;
      unfinished = null;
      scanned = 0;
    }
  }

  /** If the table may hold anything to free, starts to find its bounds anew. */
  private static boolean begin(Table table, long expired, long saved) {
    boolean due = table.oldestBatch <= expired || table.oldestTombstone <= saved;
    if (due) {
      table.oldestBatch = Long.MAX_VALUE;
      table.oldestTombstone = Long.MAX_VALUE;
    }
    return due;
  }

  private void scan(Table table, int end, long expired, long saved) {
    for (; scanned < end; scanned++) {
      int address = table.entry(scanned);
      long stamp = store.arena.slab(address)[Arena.place(address)];
      if (stamp == Table.FREE) {
        continue;
      }
      if (isOver(stamp, expired, saved)) {
        store.remove(table, address);
      } else {
        table.noteStamp(stamp);
      }
    }
  }

  private void finish(Table table) {
    if (table.size == 0) {
      table.freePages();
      store.tables[group] = null;
    }
  }
}
