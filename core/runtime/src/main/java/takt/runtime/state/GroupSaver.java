package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.runtime.Lane;
import takt.runtime.codec.RadixSort;
import takt.runtime.codec.Words;

/**
 * Saves a key group that is mostly on disk as runs, which a new owner can use where they lie. It
 * reads the key group's runs first, the oldest first, and then takes the tables' entries in the
 * order of their tags.
 *
 * <p>An entry that a later batch overwrites is copied first, and joins its tag's other entries in
 * one bundle. That is <em>complete</em> if nothing of the tag is left out.
 */
final class GroupSaver {
  /** Copies wait on disk in pieces of this size. */
  private static final int PARKED_BYTES = 8 << 10;

  /** Further copies are saved in bundles of their own. */
  private static final int JOINED_BYTES = 1 << 20;

  /** Sets of tags go by this many of their bits, and so hold some others too. */
  private static final int SPLIT_BITS = 13;

  private static final int WANTED_BITS = 18;

  /** An item is a tag, a store's number and a place in {@link #sources}. */
  private static final int PLACE_BITS = 27;

  static final int MOST_STORES = 1 << (Long.SIZE - 1 - BundleIndex.TAG_BITS - PLACE_BITS);

  private final List<KeyedStore> stores;
  private final ColdState cold;
  private final int group;
  private final long since;
  private final long batch;
  private final BundleWriter copies = new BundleWriter();
  private final SegmentQueue parked = new SegmentQueue();

  /** The tags of which something is not in the tables, and not among the joined copies. */
  private final BitSet split = new BitSet(0);

  private final BundleReader reader = new BundleReader();
  private final ByteBuf joined = Unpooled.buffer(0);

  /** Each is an entry's address, or the complement of a place in {@link #joined}. */
  private final Words sources = new Words();

  private final Words items = new Words();
  private long lastRun;
  private boolean isAtTables;
  private long listedAtMoves = -1;

  /** The tables' entries with a lower tag have been saved. */
  private int nextTag;

  GroupSaver(List<KeyedStore> stores, ColdState cold, int group, long since, long batch) {
    this.stores = stores;
    this.cold = cold;
    this.group = group;
    this.since = since;
    this.batch = batch;
    boolean isFirst = true;
    for (KeyedStore store : stores) {
      if (store.mayGoToDisk()) {
        store.savers[group] = new Keeper(store, isFirst);
        isFirst = false;
      }
    }
  }

  /** Saves about a run. Returns whether more is left. */
  boolean advance(RunChunks out, Lane.ChunkSink into) {
    out.turnTo(group, batch, into);
    if (!isAtTables && (saveNextRun(out) || takeNextCopies(out))) {
      return true;
    }
    isAtTables = true;
    if (saveFromTables(out) || takeNextCopies(out)) {
      return true;
    }
    out.finish();
    abandon();
    return false;
  }

  /** Stops the copying. */
  void abandon() {
    stores.stream().filter(KeyedStore::mayGoToDisk).forEach(store -> store.savers[group] = null);
    parked.clear();
  }

  private boolean isWanted(long stamp) {
    return isOld(stamp) && !isUnchanged(stamp) && (since >= 0 || !KeyedStore.isCleared(stamp));
  }

  /** Whether an entry is as it was after the checkpoint's batch. */
  private boolean isOld(long stamp) {
    return stamp != Table.FREE && KeyedStore.batchOf(stamp) <= batch;
  }

  private boolean isUnchanged(long stamp) {
    return stamp != Table.FREE && KeyedStore.batchOf(stamp) <= since;
  }

  /** Returns false if no run is left that may have anything to save. */
  private boolean saveNextRun(RunChunks out) {
    GroupRuns runs = cold.runsOf(group);
    if (runs == null) {
      return false;
    }
    for (Run run : runs.after(lastRun)) {
      if (run.hasWrites(since, batch)) {
        ByteBuf bytes = run.extent.readAll();
        // A delta may pass a tag's layers on in their order, but a base has each entry once.
        if (since >= 0 || !cold.mergeSome(run, bytes)) {
          cold.forEachAlive(run, bytes, at -> saveBundle(runs, run, bytes, at, out));
          lastRun = run.serial;
        }
        return true;
      }
      lastRun = run.serial;
    }
    return false;
  }

  private void saveBundle(GroupRuns runs, Run run, ByteBuf bytes, int at, RunChunks out) {
    int tag = BundleReader.tagAt(bytes, at);
    boolean isComplete = !runs.hasLayers() || runs.index.count(tag) == 1;
    out.beginBundle(tag);
    for (reader.open(bytes, at); reader.next(); ) {
      KeyedStore store = stores.get(reader.store);
      if (!run.partOf(store).isEmpty()) {
        isComplete &= save(store, reader.stamp, reader.key, reader.value(), out);
      }
    }
    out.endBundle(isComplete);
  }

  /** Returns false if a reader would need another bundle to know the entry. */
  private boolean save(
      KeyedStore store, long stamp, Words key, @Nullable Words value, RunChunks out) {
    if (!isWanted(stamp)) {
      return isOld(stamp) && !isUnchanged(stamp);
    }
    Words saved = store.changedPart(key, value, since);
    out.add(store, stamp, key, saved);
    return !store.isPart(saved);
  }

  /** Returns false if there are none. */
  private boolean takeNextCopies(RunChunks out) {
    int takenBytes = 0;
    while (takenBytes < BundleIndex.MAX_OFFSET && (copies.out.size() > 0 || !parked.isEmpty())) {
      byte[] next = copies.out.size() > 0 ? copies.out.toArray() : parked.remove();
      copies.out.clear();
      takenBytes += next.length;
      if (!isAtTables && joined.writerIndex() + next.length <= JOINED_BYTES) {
        joined.writeBytes(next);
      } else {
        saveApart(Unpooled.wrappedBuffer(next), out);
      }
    }
    return takenBytes > 0;
  }

  private void saveApart(ByteBuf bundles, RunChunks out) {
    for (int at = 0; at < bundles.writerIndex(); at += BundleReader.sizeAt(bundles, at)) {
      noteSplit(BundleReader.tagAt(bundles, at));
      out.beginBundle(BundleReader.tagAt(bundles, at));
      saveCopy(bundles, at, out);
      out.endBundle(false);
    }
  }

  private boolean saveCopy(ByteBuf bundles, int at, RunChunks out) {
    reader.open(bundles, at);
    reader.next();
    return save(stores.get(reader.store), reader.stamp, reader.key, reader.value(), out);
  }

  /** Returns whether more is left. */
  private boolean saveFromTables(RunChunks out) {
    long moves = stores.stream().mapToLong(store -> store.movesIn(group)).sum();
    if (moves != listedAtMoves && nextTag < Integer.MAX_VALUE) {
      listedAtMoves = moves;
      list();
    }
    for (long runs = out.runs(); items.at < items.size && out.runs() == runs; ) {
      int tag = tagOf(items.array[items.at]);
      boolean isComplete = !split.get(tag & ((1 << SPLIT_BITS) - 1));
      boolean isInTables = false;
      out.beginBundle(tag);
      while (items.at < items.size && tagOf(items.array[items.at]) == tag) {
        long item = items.next();
        long source = sources.array[(int) item & ((1 << PLACE_BITS) - 1)];
        isInTables |= source >= 0;
        isComplete &=
            source >= 0
                ? saveEntry(
                    stores.get((int) (item >>> PLACE_BITS) & (MOST_STORES - 1)), (int) source, out)
                : saveCopy(joined, (int) ~source, out);
      }
      out.endBundle(isComplete && isInTables);
      nextTag = tag + 1;
    }
    nextTag = items.at < items.size ? nextTag : Integer.MAX_VALUE;
    return items.at < items.size;
  }

  /** One that has been written since was copied then, or its tag counts as split. */
  private boolean saveEntry(KeyedStore store, int address, RunChunks out) {
    long stamp = store.stamp(address);
    return !isOld(stamp) || save(store, stamp, store.key(address), store.valueOrNull(address), out);
  }

  /** Lists the copies and the wanted entries, and then the other entries of their tags. */
  private void list() {
    sources.clear();
    items.clear();
    BitSet tags = new BitSet();
    for (int at = 0; at < joined.writerIndex(); at += BundleReader.sizeAt(joined, at)) {
      int tag = BundleReader.tagAt(joined, at);
      tags.set(tag & ((1 << WANTED_BITS) - 1));
      reader.open(joined, at);
      list(tag, reader.nextStore(), ~at);
    }
    stores.forEach(store -> list(store, true, tags));
    stores.forEach(store -> list(store, false, tags));
    RadixSort.sort(items.array, items.size, PLACE_BITS);
  }

  private void list(KeyedStore store, boolean wanted, BitSet tags) {
    Table table = store.mayGoToDisk() ? store.tables[group] : null;
    if (table == null || (wanted ? table.newestBatch <= since : tags.isEmpty())) {
      return;
    }
    for (int number = 0; number < table.carved; number++) {
      int address = table.entry(number);
      long stamp = store.stamp(address);
      if (stamp != Table.FREE && isWanted(stamp) == wanted) {
        int tag = store.tagOf(store.arena.slab(address), Arena.place(address));
        if (wanted || tags.get(tag & ((1 << WANTED_BITS) - 1))) {
          tags.set(tag & ((1 << WANTED_BITS) - 1));
          list(tag, store.number, Integer.toUnsignedLong(address));
        }
      }
    }
  }

  private void list(int tag, int store, long source) {
    if (tag >= nextTag) {
      items.add(
          ((long) tag * MOST_STORES + store) << PLACE_BITS
              | Objects.checkIndex(sources.size, 1 << PLACE_BITS));
      sources.add(source);
    }
  }

  private static int tagOf(long item) {
    return (int) ((item >>> PLACE_BITS) / MOST_STORES);
  }

  private void noteSplit(int tag) {
    split.set(tag & ((1 << SPLIT_BITS) - 1));
  }

  private final class Keeper implements EntryKeeper {
    private final KeyedStore store;
    private final boolean tellsMemory;

    Keeper(KeyedStore store, boolean tellsMemory) {
      this.store = store;
      this.tellsMemory = tellsMemory;
    }

    @Override
    public void beforeWrite(long writer, long[] slab, int entry) {
      if (writer > batch) {
        keep(slab, entry);
      }
    }

    @Override
    public void beforeLeaving(long[] slab, int entry) {
      if (isAtTables) {
        keep(slab, entry);
      }
    }

    private void keep(long[] slab, int entry) {
      long stamp = slab[entry];
      int tag = isOld(stamp) ? store.tagOf(slab, entry) : -1;
      if (tag < nextTag) {
        return;
      }
      if (isAtTables || isUnchanged(stamp)) {
        noteSplit(tag);
      }
      if (isWanted(stamp)) {
        Words key = store.keys.view(slab, entry);
        Words value = KeyedStore.isCleared(stamp) ? null : store.values.view(slab, entry);
        copies.begin(tag);
        copies.add(store.number, stamp, key, store.changedPart(key, value, since));
        copies.end();
      }
      if (copies.out.size() >= PARKED_BYTES) {
        parked.add(copies.out.toArray(), cold.files);
        copies.out.clear();
      }
    }

    @Override
    public long memoryBytes() {
      return tellsMemory
          ? parked.memoryBytes()
              + copies.out.capacity()
              + joined.capacity()
              + split.size() / Byte.SIZE
              + (long) Long.BYTES * (sources.array.length + items.array.length)
          : 0;
    }
  }
}
