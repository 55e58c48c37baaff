package takt.runtime.state;

import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import takt.runtime.disk.LaneFiles;
import takt.runtime.disk.StateRoom;

/**
 * Decides what of a lane's state is in memory. It keeps the lane within its share, and has runs
 * recalled that are mostly dead, which is all the compaction that they get: what is still alive in
 * them is evicted again with other keys. Results never depend on it.
 */
final class Residency {
  /** An eviction looks at all of a key group, and takes this much. Less would keep more in use. */
  private static final double EVICTED_SHARE = 1 / 3.0;

  /** Of a small key group it takes up to this much, since each run costs memory too. */
  private static final double MOST_EVICTED_SHARE = 0.9;

  private static final double WANTED_RUN_BYTES = 192 << 10;

  /** About as many key groups are restored side by side. Those before them are complete. */
  private static final int RESTORED_AT_ONCE = 8;

  /** After an eviction that got nowhere, so many turns are left out. */
  private static final int RESTING_TURNS = 8;

  /** Pages that no table has are not counted, so only one in so many may be free. */
  private static final int FREE_PAGES_ONE_IN = 8;

  final ColdState cold;
  private final LaneState lane;
  private final List<KeyedStore> stores;
  private final StateRoom.Share share;
  private final Evictor evictor;

  /** The key groups that were restored since the last batch, the latest last. */
  private final Set<Integer> restored = new LinkedHashSet<>();

  /** The key groups whose tables have yet to shrink. */
  private final BitSet evicted = new BitSet();

  private long lastFreedBytes;
  private int resting;
  private int sweptGroup;

  Residency(LaneState lane, List<KeyedStore> stores, StateRoom room, ByteBufAllocator allocator) {
    this.lane = lane;
    this.stores = stores;
    LaneFiles<Run> files = new LaneFiles<>(room);
    cold = new ColdState(files, stores, lane.keyGroups(), allocator);
    evictor = new Evictor(lane, stores, cold, new RunWriter(files, allocator));
    share = room.newShare();
  }

  void afterChunkOf(int group) {
    restored.remove(group);
    restored.add(group);
    while (restored.size() > RESTORED_AT_ONCE && resting == 0 && excessBytes() > 0) {
      int complete = restored.iterator().next();
      restored.remove(complete);
      resting = evictor.evict(complete, 1) ? 0 : RESTING_TURNS;
      evicted.set(complete);
      shrinkEvicted();
    }
    makeRoom();
  }

  void beforeStage() {
    restored.clear();
    if (!cold.files.isEmpty() && !lane.isReplaying()) {
      recallStaleRun();
    }
    makeRoom();
  }

  /** Nobody may hold an address. */
  void makeRoom() {
    if (resting == 0) {
      clean();
    }
    long excessBytes = excessBytes();
    lastFreedBytes = 0;
    if (resting > 0) {
      resting--;
    } else if (excessBytes > 0) {
      lastFreedBytes = evictFromLargest(excessBytes);
      resting = excessBytes() > excessBytes - excessBytes / 16 ? RESTING_TURNS : 0;
    }
  }

  /** Recalls runs of the emptiest file, a little faster than the evictions write new ones. */
  private void clean() {
    for (long leftBytes = lastFreedBytes + lastFreedBytes / 4; leftBytes >= 0; ) {
      Run run = cold.files.nextToClean();
      if (run == null) {
        return;
      }
      leftBytes -= run.extent.sizeBytes();
      cold.recall(run);
    }
  }

  /** The tables always keep a quarter, however much cannot go to disk. */
  private long excessBytes() {
    long tableBytes = 0;
    long otherBytes = lane.reservedBytes();
    for (int i = 0; i < stores.size(); i++) {
      otherBytes += stores.get(i).copiesBytes();
    }
    BitSet held = lane.heldGroups();
    for (int group = held.nextSetBit(0); group >= 0; group = held.nextSetBit(group + 1)) {
      GroupRuns runs = cold.runsOf(group);
      tableBytes += usedBytes(group);
      otherBytes += runs == null ? 0 : runs.memoryBytes();
    }
    long excessBytes = share.excessBytes(tableBytes + otherBytes);
    return Math.min(excessBytes, tableBytes - (tableBytes + otherBytes - excessBytes) / 4);
  }

  private long usedBytes(int group) {
    return sum(group, Table::usedBytes);
  }

  private long sum(int group, ToLongFunction<Table> ofTable) {
    long sum = 0;
    for (int i = 0; i < stores.size(); i++) {
      Table table = stores.get(i).tables[group];
      sum += table == null ? 0 : ofTable.applyAsLong(table);
    }
    return sum;
  }

  private long evictFromLargest(long wantedBytes) {
    long[] bySize =
        lane.heldGroups().stream().mapToLong(group -> usedBytes(group) << 16 | group).toArray();
    Arrays.sort(bySize);
    long freedBytes = 0;
    boolean taken = true;
    for (int i = bySize.length - 1; i >= 0 && freedBytes < wantedBytes && taken; i--) {
      int group = (int) bySize[i] & 0xFFFF;
      long before = usedBytes(group);
      double part =
          Math.max(EVICTED_SHARE, Math.min(MOST_EVICTED_SHARE, WANTED_RUN_BYTES / before));
      taken = evictor.evict(group, part);
      evicted.set(group);
      freedBytes += before - usedBytes(group) + sum(group, Table::freeBytes);
    }
    shrinkEvicted();
    return freedBytes;
  }

  private void shrinkEvicted() {
    stores.forEach(store -> store.shrink(evicted));
    evicted.clear();
    maybeFreeSlabs();
  }

  /** Free pages serve only this lane's tables of their own size, and others may need the room. */
  private void maybeFreeSlabs() {
    Pieces pages = lane.pages();
    if (pages.isWasteful(FREE_PAGES_ONE_IN)) {
      pages.retire();
      BitSet all = new BitSet();
      all.set(0, lane.keyGroups());
      while (pages.isRetiring()) {
        pages.beginPass();
        stores.forEach(store -> store.shrink(all));
        pages.endPass();
      }
    }
  }

  /** Looks at one key group for a run that has mostly expired. */
  private void recallStaleRun() {
    int next = lane.groups().nextSetBit(sweptGroup);
    GroupRuns runs = next < 0 ? null : cold.runsOf(next);
    sweptGroup = next + 1;
    if (runs != null) {
      for (Run run : runs.all()) {
        if (run.staleBatch <= lane.countedBatch()) {
          sweptGroup = next;
          cold.recall(run);
          return;
        }
      }
    }
  }

  void close() {
    cold.files.clear();
    share.close();
  }
}
