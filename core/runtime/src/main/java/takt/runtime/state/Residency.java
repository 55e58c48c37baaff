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

  /** Pages that no table has take room from those that do, so only one in so many may be free. */
  private static final int FREE_PAGES_ONE_IN = 4;

  /**
   * A look at the memory visits every table. A lane that had room, and has since taken next to
   * nothing, looks only before one stage in so many.
   */
  private static final int CALM_STAGES = 16;

  private static final int FEW_WORDS = 1024;

  /** Work may always take so much before it must stop to make room. */
  static final int LEAST_RANGE_BYTES = 4 << 20;

  final ColdState cold;
  final Spill spill;
  private final LaneState lane;
  private final List<KeyedStore> stores;
  private final StateRoom.Share share;
  private final Evictor evictor;

  /** The key groups that were restored since the last batch, the latest last. */
  private final Set<Integer> restored = new LinkedHashSet<>();

  /** The key groups whose tables have yet to shrink. */
  private final BitSet evicted = new BitSet();

  /** The stores whose entries may move or leave. */
  private List<KeyedStore> movable;

  private long lastFreedBytes;
  private int resting;

  /** What the arena will have given out when a stage should next look at the memory. */
  private long lookAtWords;

  private int sweptGroup;
  private long sweptForBatch = Long.MIN_VALUE;
  private long storedBytesAtLook;

  // Of the last look at the memory.
  private boolean hadRoom;
  private long wordsAtLook;
  private int calmStages;

  Residency(LaneState lane, List<KeyedStore> stores, StateRoom room, ByteBufAllocator allocator) {
    this.lane = lane;
    this.stores = stores;
    LaneFiles<Run> files = new LaneFiles<>(room);
    cold = new ColdState(files, stores, lane.keyGroups(), allocator);
    evictor = new Evictor(lane, stores, cold, new RunWriter(files, allocator));
    share = room.newShare();
    spill = new Spill(files);
    movable = stores;
  }

  void afterChunkOf(int group) {
    restored.remove(group);
    restored.add(group);
    while (restored.size() > RESTORED_AT_ONCE && resting == 0 && excessBytes() > 0) {
      int complete = restored.iterator().next();
      restored.remove(complete);
      resting = evictor.evict(complete, 1, stores) ? 0 : RESTING_TURNS;
      evicted.set(complete);
      shrinkEvicted();
    }
    makeRoom();
  }

  /**
   * Whether a key group's checkpoints should be runs. Columns take a pass over the disk for each
   * store, and cannot merge layers. Runs repeat the shapes of all stores twice.
   */
  boolean savesAsRuns(int group) {
    GroupRuns runs = cold.runsOf(group);
    if (runs == null || stores.size() > GroupSaver.MOST_STORES) {
      return false;
    }
    long shapeBytes =
        stores.stream()
            .map(Store::shape)
            .mapToLong(shape -> shape.key().length() + shape.value().length())
            .sum();
    return runs.hasLayers()
        || runs.liveBytes() > Math.max(usedBytes(group) / stores.size(), 2 * shapeBytes);
  }

  /**
   * Empties a key group's tables, since borrowed runs can replace only what is on disk. Returns
   * false if that fails, or if the index has no room for more layers.
   */
  boolean prepareToBorrow(int group, int runs) {
    if (!cold.hasRoomFor(group, runs) || !share.hasRoomForIndex(indexBytes())) {
      return false;
    }
    stores.forEach(store -> store.beforeRestoring(group));
    if (hasEntries(group)) {
      evictor.evict(group, 1, stores);
      evicted.set(group);
      shrinkEvicted();
    }
    return !hasEntries(group) && cold.hasRoomFor(group, runs);
  }

  private boolean hasEntries(int group) {
    return stores.stream().anyMatch(store -> store.mayGoToDisk() && store.bytes(group) > 0);
  }

  private long indexBytes() {
    long sum = 0;
    BitSet held = lane.heldGroups();
    for (int group = held.nextSetBit(0); group >= 0; group = held.nextSetBit(group + 1)) {
      GroupRuns runs = cold.runsOf(group);
      sum += runs == null ? 0 : runs.memoryBytes();
    }
    return sum;
  }

  void beforeStage() {
    restored.clear();
    spill.clear();
    countPinned();
    if (!cold.files.isEmpty() && !lane.isReplaying()) {
      recallStaleRuns();
    }
    boolean isCalm = hadRoom && cold.files.isEmpty() && takenWords() - wordsAtLook < FEW_WORDS;
    if (!isCalm || ++calmStages >= CALM_STAGES) {
      makeRoom();
    }
  }

  /** Nobody may hold an address. */
  void makeRoom() {
    if (resting == 0) {
      clean();
    }
    maybeParkUndo();
    long excessBytes = excessBytes();
    lastFreedBytes = 0;
    hadRoom = excessBytes <= 0 && resting == 0;
    wordsAtLook = takenWords();
    calmStages = 0;
    if (excessBytes > share.slackBytes() && share.canEvict()) {
      relieve(excessBytes);
    } else if (resting > 0) {
      resting--;
    } else if (excessBytes > 0) {
      lastFreedBytes = evictFromLargest(excessBytes);
      resting = excessBytes() > excessBytes - excessBytes / 16 ? RESTING_TURNS : 0;
    }
    lookAtWords = lane.arena().takenWords + share.slackBytes() / 2 / Long.BYTES;
    cold.aheadBytes = Math.max(LEAST_RANGE_BYTES, share.slackBytes() / 2);
  }

  /** Nobody may hold an address in these stores. */
  void makeRoomIn(List<KeyedStore> some) {
    movable = some;
    try {
      maybeParkUndo();
      relieve(excessBytes());
    } catch (StackOverflowError e) {
      // It runs on the job's own stack, and the job may go on after that.
      throw cold.files.lose("an eviction was broken off by " + e);
    } finally {
      movable = stores;
    }
  }

  long takenWords() {
    return lane.arena().takenWords;
  }

  long nextLookWords() {
    return takenWords() + cold.aheadBytes / Long.BYTES;
  }

  /** The copies of removed entries can fill the room while the tables have nothing to give. */
  private void maybeParkUndo() {
    if (share.isOverfull()
        && movable.stream().mapToLong(KeyedStore::undoBytes).sum() > share.partBytes() / 2) {
      parkUndo();
    }
  }

  /** Like {@link #makeRoom} in the middle of a stage. It costs nothing unless that takes much. */
  void maybeMakeRoom() {
    if (lane.arena().takenWords >= lookAtWords) {
      makeRoom();
    }
  }

  /**
   * Gets back within the slack at any price. If uncommitted batches have written more than fits,
   * their undo goes to disk, so that their entries can.
   */
  private void relieve(long firstExcessBytes) {
    long excessBytes = firstExcessBytes;
    while (excessBytes > share.slackBytes() && share.canEvict()) {
      long beforeBytes = excessBytes;
      lastFreedBytes += evictFromLargest(excessBytes);
      excessBytes = excessBytes();
      boolean hasParked = excessBytes > beforeBytes / 2 && parkUndo();
      if (!hasParked && excessBytes > beforeBytes - beforeBytes / 16) {
        return;
      }
    }
    resting = 0;
  }

  private boolean parkUndo() {
    boolean any = false;
    for (KeyedStore store : movable) {
      any |= store.parkUndo();
    }
    countPinned();
    return any;
  }

  /** Recalls runs of the emptiest file, a little faster than the evictions write new ones. */
  private void clean() {
    long fullAtWords = takenWords() + 2 * share.slackBytes() / Long.BYTES;
    for (long leftBytes = Math.min(lastFreedBytes + lastFreedBytes / 4, 2 * share.slackBytes());
        leftBytes >= 0 && takenWords() < fullAtWords; ) {
      Run run = cold.files.nextToClean();
      if (run == null) {
        return;
      }
      leftBytes -= run.extent.sizeBytes();
      cold.recall(run);
    }
  }

  /** Called when uncommitted batches may hold more memory than before, or less. */
  void countPinned() {
    long sum = 0;
    boolean hasParked = false;
    for (int i = 0; i < stores.size(); i++) {
      sum += stores.get(i).pinnedBytes();
      hasParked |= !stores.get(i).parkedUndo.isEmpty();
    }
    // One written entry keeps all of its tag in memory, which shows only when evictions fail.
    boolean isStuck = sum > 0 && resting > 0 && share.canEvict();
    share.pins(hasParked ? share.roomBytes() : isStuck ? sum + lane.arena().sizeBytes() : sum);
  }

  private long excessBytes() {
    long tableBytes = 0;
    long otherBytes = lane.reservedBytes() + lane.arena().pages.spareBytes();
    for (int i = 0; i < stores.size(); i++) {
      otherBytes += stores.get(i).copiesBytes() + stores.get(i).compactor.uncountedBytes();
    }
    BitSet held = lane.heldGroups();
    for (int group = held.nextSetBit(0); group >= 0; group = held.nextSetBit(group + 1)) {
      GroupRuns runs = cold.runsOf(group);
      tableBytes += usedBytes(group);
      otherBytes += runs == null ? 0 : runs.memoryBytes();
    }
    return share.excessBytes(tableBytes, otherBytes);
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
      taken = evictor.evict(group, part, movable);
      evicted.set(group);
      freedBytes += before - usedBytes(group) + sum(group, Table::freeBytes);
    }
    shrinkEvicted();
    return freedBytes;
  }

  private void shrinkEvicted() {
    lane.arena().evictions++;
    movable.forEach(store -> store.shrink(evicted));
    evicted.clear();
    if (movable.size() == stores.size()) {
      maybeFreeSlabs();
    }
  }

  /** Free pages serve only this lane's tables of their own size, and others may need the room. */
  private void maybeFreeSlabs() {
    Pieces pages = lane.arena().pages;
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

  /**
   * Recalls runs that have mostly expired. Half of each may be written again, so it takes three
   * times what evictions have written since the last look, and at least one.
   */
  private void recallStaleRuns() {
    long leftBytes = 3 * (cold.storedBytes() - storedBytesAtLook);
    storedBytesAtLook = cold.storedBytes();
    // Runs turn stale when a checkpoint counts, so until then a round without any is not repeated.
    int visits = lane.countedBatch() == sweptForBatch ? 1 : lane.groups().cardinality() + 1;
    for (; visits > 0; visits--) {
      int next = lane.groups().nextSetBit(sweptGroup);
      GroupRuns runs = next < 0 ? null : cold.runsOf(next);
      for (Run run : runs == null ? List.<Run>of() : runs.staleBy(lane.countedBatch())) {
        if (leftBytes >= 0 && run.extent.liveBytes() > 0) {
          leftBytes -= run.extent.sizeBytes();
          cold.recall(run);
          maybeMakeRoom();
        }
      }
      if (leftBytes < 0) {
        break;
      }
      sweptGroup = next + 1;
    }
    sweptForBatch = visits == 0 ? lane.countedBatch() : Long.MIN_VALUE;
  }

  void close() {
    cold.files.clear();
    share.close();
  }
}
