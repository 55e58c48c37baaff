package takt.runtime.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Words;

/**
 * Saves one table as it stood after a batch, while later batches change it. It scans the entries in
 * place; one that a later batch is about to overwrite is copied first. An entry that was scanned
 * and then copied is saved twice, which does no harm.
 *
 * <p>It reads the key group's runs first, the oldest first. Meanwhile an entry can only move to
 * where the saver has yet to look: into the table, or into a new run.
 */
final class TableSaver implements Store.Saver, EntryKeeper {
  private static final int SCAN_ENTRIES = 4096;

  /** Every table may have a segment open, so in a lane that is short of memory they are small. */
  private static final int SHORT_SEGMENT_WORDS = 1 << 10;

  private final KeyedStore store;
  private final int group;
  private final long since;
  private final long batch;
  private final boolean tombstones;

  /** Full segments, packed at once: a table may wait many seconds for its turn. */
  private final SegmentQueue packed = new SegmentQueue();

  private @Nullable ChunkSegment open;
  private int scanned;
  private boolean hasTurn;
  private boolean hasReadRuns;
  private long lastRun;

  TableSaver(KeyedStore store, int group, long since, long batch, boolean tombstones) {
    this.store = store;
    this.group = group;
    this.since = since;
    this.batch = batch;
    this.tombstones = tombstones;
  }

  @Override
  public void beforeWrite(long writer, long[] slab, int entry) {
    if (writer > batch && isWanted(slab[entry])) {
      keep(slab, entry);
    }
  }

  @Override
  public void beforeLeaving(long[] slab, int entry) {
    if (hasReadRuns && isWanted(slab[entry])) {
      keep(slab, entry);
    }
  }

  @Override
  public long memoryBytes() {
    return packed.memoryBytes() + (open == null ? 0 : open.memoryBytes());
  }

  private boolean isWanted(long stamp) {
    long written = KeyedStore.batchOf(stamp);
    return stamp != Table.FREE
        && written > since
        && written <= batch
        && (tombstones || !KeyedStore.isCleared(stamp));
  }

  /** Scans some entries, or until a segment is full. It fetches them before it copies any. */
  private void keepNext(Table table, int entries) {
    int[] wanted = store.wanted;
    int[] numbers = store.wantedNumbers;
    int count = 0;
    for (int number = scanned, end = scanned + entries; number < end; ) {
      int stop = Math.min(end, (number / Table.PAGE_ENTRIES + 1) * Table.PAGE_ENTRIES);
      tightReadStamps(table.entry(number), number - scanned, stop - number);
      number = stop;
    }
    long[] stamps = store.stamps;
    long unwanted = tombstones ? 0 : KeyedStore.CLEARED;
    for (int i = 0; i < entries; i++) {
      // This is isWanted without its branches, which no processor could predict.
      long stamp = stamps[i];
      long written = KeyedStore.batchOf(stamp);
      long flaws = (stamp - 1) | (written - since - 1) | (batch - written) | -(stamp & unwanted);
      numbers[count] = scanned + i;
      count += (int) (~flaws >>> (Long.SIZE - 1));
    }
    for (int i = 0; i < count; i++) {
      wanted[i] = table.entry(numbers[i]);
    }
    store.prefetcher.fetchOutside(wanted, 0, count);
    int kept = 0;
    for (; kept < count && packed.isEmpty(); kept++) {
      keep(store.arena.slab(wanted[kept]), Arena.place(wanted[kept]));
    }
    scanned = kept < count ? numbers[kept] : scanned + entries;
  }

  /** Reads those of some entries of one page, in a loop so bare that their misses overlap. */
  private void tightReadStamps(int address, int into, int count) {
    long[] slab = store.arena.slab(address);
    long[] stamps = store.stamps;
    int stride = store.values.end();
    for (int i = into, at = Arena.place(address); i < into + count; i++, at += stride) {
      stamps[i] = slab[at];
    }
  }

  private void keep(long[] slab, int entry) {
    long written = KeyedStore.batchOf(slab[entry]);
    boolean cleared = KeyedStore.isCleared(slab[entry]);
    if (!cleared && store.keys.inline && store.values.inline) {
      open().addWhole(written, slab, entry);
    } else {
      Words value = cleared ? null : store.values.view(slab, entry);
      add(written, store.keys.view(slab, entry), value);
    }
    maybePack();
  }

  private void keep(BundleReader entry) {
    if (isWanted(entry.stamp)) {
      add(KeyedStore.batchOf(entry.stamp), entry.key, entry.value());
      maybePack();
    }
  }

  private void add(long written, Words key, @Nullable Words value) {
    open().add(written, key, store.changedPart(key, value, batch == Long.MAX_VALUE ? -1 : since));
  }

  private ChunkSegment open() {
    if (open == null) {
      open = store.newSegment();
    }
    return open;
  }

  private void maybePack() {
    ChunkSegment segment = open();
    boolean parks = !hasTurn && store.isPartlyOnDisk();
    if (segment.isFull() || (parks && segment.words() >= SHORT_SEGMENT_WORDS)) {
      segment.flush(store.packer, store.packing);
      packed.add(store.packing.toArray(), parks ? store.cold().files : null);
      store.packing.clear();
    }
  }

  /** Returns false if no run is left that may have anything to save. */
  private boolean keepNextRun() {
    GroupRuns runs = store.cold().runsOf(group);
    for (Run run : runs == null ? List.<Run>of() : runs.after(lastRun)) {
      lastRun = run.serial;
      if (run.partOf(store).hasWrites(since, batch)) {
        store.cold().forEachEntry(run, store, this::keep);
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean next(ByteWriter out) {
    Table table = store.tables[group];
    hasTurn = true;
    if (!packed.isEmpty()) {
      out.putAll(packed.remove());
      return true;
    }
    if (!hasReadRuns && keepNextRun()) {
      return true;
    }
    hasReadRuns = true;
    if (table != null && table.newestBatch > since && scanned < table.carved) {
      int end = Math.min(table.carved, scanned + SCAN_ENTRIES);
      while (scanned < end && packed.isEmpty()) {
        keepNext(table, Math.min(end - scanned, Prefetcher.ENTRY_BLOCK));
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
    if (equals(store.savers[group])) {
      store.savers[group] = null;
    }
    scanned = Integer.MAX_VALUE;
    packed.clear();
  }
}
