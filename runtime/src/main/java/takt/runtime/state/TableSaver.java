package takt.runtime.state;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteWriter;

/**
 * Saves one table as it stood after a batch, while later batches change it. It scans the entries in
 * place; one that a later batch is about to overwrite is copied first. An entry that was scanned
 * and then copied is saved twice, which does no harm.
 */
final class TableSaver implements Store.Saver {
  private static final int SCAN_ENTRIES = 4096;

  private final KeyedStore store;
  private final int group;
  private final long since;
  private final long batch;
  private final boolean tombstones;

  /** Full segments, packed at once: a table may wait many seconds for its turn. */
  private final ArrayDeque<byte[]> packed = new ArrayDeque<>(2);

  private @Nullable Segment open;
  private int scanned;

  TableSaver(KeyedStore store, int group, long since, long batch, boolean tombstones) {
    this.store = store;
    this.group = group;
    this.since = since;
    this.batch = batch;
    this.tombstones = tombstones;
  }

  /** Called before a batch first writes an entry. */
  void beforeWrite(long writer, long[] slab, int entry) {
    if (writer > batch) {
      keepIfWanted(slab, entry);
    }
  }

  private void keepIfWanted(long[] slab, int entry) {
    long stamp = slab[entry];
    long written = KeyedStore.batchOf(stamp);
    boolean cleared = KeyedStore.isCleared(stamp);
    if (stamp == Table.FREE || written <= since || written > batch || (cleared && !tombstones)) {
      return;
    }
    if (open == null) {
      open = store.newSegment();
    }
    if (!cleared && store.keys.inline && store.values.inline) {
      open.addWhole(written, slab, entry);
    } else {
      open.add(
          written, store.keys.view(slab, entry), cleared ? null : store.values.view(slab, entry));
    }
    if (open.isFull()) {
      open.flush(store.packer, store.packing);
      packed.addLast(store.packing.toArray());
      store.packing.clear();
    }
  }

  @Override
  public boolean next(ByteWriter out) {
    Table table = store.tables[group];
    if (!packed.isEmpty()) {
      out.putAll(packed.removeFirst());
      return true;
    }
    if (table != null && table.newestBatch > since && scanned < table.carved) {
      int end = Math.min(table.carved, scanned + SCAN_ENTRIES);
      for (; scanned < end && packed.isEmpty(); scanned++) {
        int address = table.entry(scanned);
        keepIfWanted(store.arena.slab(address), Arena.place(address));
      }
      return true;
    }
    abandon();
    if (open != null) {
      open.flush(store.packer, out);
      store.recycle(open);
      open = null;
    }
    return false;
  }

  /** Stops the copying. */
  @Override
  public void abandon() {
    store.savers[group] = null;
    scanned = Integer.MAX_VALUE;
  }
}
