package takt.runtime.state;

import java.util.List;
import takt.runtime.codec.RadixSort;
import takt.runtime.codec.Words;

/**
 * Moves the keys of a key group that were written longest ago to disk. Entries with one tag go
 * together and are as old as the youngest, so a list's early pages stay while its key is in use.
 */
final class Evictor {
  private final LaneState lane;
  private final List<KeyedStore> stores;
  private final ColdState cold;
  private final RunWriter writer;

  /** For each of the key group's entries, its store's number and its address. */
  private final Words entries = new Words();

  /** For each of those, its tag and its place there, sorted. */
  private final Words byTag = new Words();

  /** For each tag that may go, its last write less the oldest of all, and its first place above. */
  private final Words tags = new Words();

  Evictor(LaneState lane, List<KeyedStore> stores, ColdState cold, RunWriter writer) {
    this.lane = lane;
    this.stores = stores;
    this.cold = cold;
    this.writer = writer;
  }

  /**
   * Evicts a share of the key group's tags, but none that an undo may need. Nobody may hold an
   * address in the movable stores, and a tag with an entry in any other stays. Returns false if the
   * disk did not take them all.
   */
  boolean evict(int group, double share, List<KeyedStore> movable) {
    listEntries(group, movable);
    int chosen = (int) Math.ceil(share * listTags(movable));
    RadixSort.sort(tags.array, tags.size, Integer.SIZE);
    tags.size = Math.min(tags.size, chosen);
    boolean taken = true;
    while (taken && tags.at < tags.size) {
      taken = writeRun(group);
    }
    entries.clearAndTrim();
    byTag.clearAndTrim();
    tags.clearAndTrim();
    return taken;
  }

  private void listEntries(int group, List<KeyedStore> movable) {
    for (KeyedStore store : stores) {
      Table table = store.tables[group];
      if (table == null || !store.mayGoToDisk()) {
        continue;
      }
      for (int number = 0; number < table.carved; number++) {
        int address = table.entry(number);
        long[] slab = store.arena.slab(address);
        int entry = Arena.place(address);
        if (slab[entry] == Table.FREE) {
          continue;
        }
        if (store.sweeper.mayFree(group, slab[entry]) && movable.contains(store)) {
          store.remove(table, address);
        } else {
          long tag = store.tagOf(slab, entry);
          byTag.add(tag << 32 | entries.size);
          entries.add((long) store.number << 32 | Integer.toUnsignedLong(address));
        }
      }
    }
    RadixSort.sort(byTag.array, byTag.size, Integer.SIZE);
  }

  /** Returns the number of all tags, with those that must stay. */
  private int listTags(List<KeyedStore> movable) {
    long[] undoable =
        stores.stream()
            .mapToLong(
                store -> movable.contains(store) ? store.firstUndoableBatch() : Long.MIN_VALUE)
            .toArray();
    long origin = lane.newestBatch() - Integer.MAX_VALUE;
    int all = 0;
    for (int first = 0, end; first < byTag.size; first = end, all++) {
      end = endOfTag(first);
      long newest = origin;
      boolean stays = false;
      for (int i = first; i < end; i++) {
        KeyedStore store = storeAt(i);
        int address = addressAt(i);
        long written = KeyedStore.batchOf(store.stamp(address));
        newest = Math.max(newest, written);
        stays |= written >= undoable[store.number];
      }
      if (!stays) {
        tags.add(Math.min(Integer.MAX_VALUE, newest - origin) << 32 | first);
      }
    }
    return all;
  }

  /** Entries leave their tables only once the disk has them. */
  private boolean writeRun(int group) {
    int firstTag = tags.at;
    writer.beginRun(stores.size());
    while (tags.at < tags.size && !writer.isFull()) {
      int first = (int) tags.next();
      writer.beginBundle(tagAt(first));
      for (int i = first, end = endOfTag(first); i < end; i++) {
        KeyedStore store = storeAt(i);
        int address = addressAt(i);
        writer.add(store, store.stamp(address), store.key(address), store.valueOrNull(address));
      }
      writer.endBundle(true);
    }
    Run run = cold.store(group, writer);
    if (run == null) {
      return false;
    }
    run.staleBatch = Math.max(run.staleBatch, lane.countedBatch() + 1);
    for (int tag = firstTag; tag < tags.at; tag++) {
      int first = (int) tags.array[tag];
      for (int i = first, end = endOfTag(first); i < end; i++) {
        storeAt(i).evicted(group, addressAt(i));
      }
    }
    return true;
  }

  private int endOfTag(int first) {
    int end = first + 1;
    while (end < byTag.size && tagAt(end) == tagAt(first)) {
      end++;
    }
    return end;
  }

  private int tagAt(int place) {
    return (int) (byTag.array[place] >>> 32);
  }

  private KeyedStore storeAt(int place) {
    return stores.get((int) (entries.array[(int) byTag.array[place]] >>> 32));
  }

  private int addressAt(int place) {
    return (int) entries.array[(int) byTag.array[place]];
  }
}
