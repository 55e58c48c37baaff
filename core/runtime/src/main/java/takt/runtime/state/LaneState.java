package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.runtime.Drops;
import takt.runtime.JobFailedException;
import takt.runtime.KeyEntries;
import takt.runtime.Lane;
import takt.runtime.codec.Type;
import takt.runtime.disk.Lender;
import takt.runtime.disk.StateRoom;

/** All the stores of one lane. Methods without a comment are those of {@link Lane}. */
public final class LaneState {
  private final int keyGroups;
  private final ByteBufAllocator allocator;
  private final DropCounts drops;
  private final Arena arena = new Arena();
  private final Map<String, Store> stores = new LinkedHashMap<>();
  private final List<KeyedStore> keyedStores = new ArrayList<>();
  private final BitSet heldGroups = new BitSet();
  private final LaneCheckpoint checkpoint;
  private Residency residency;
  private List<Store> loadStores = List.of();
  private boolean loadDropped;
  private BitSet groups = new BitSet();
  private boolean replaying;
  private long checkpointBatch;
  private long committedBatch = -1;
  private long countedBatch = -1;
  private long lastBegunBatch = -1;
  private long restoredBatch = -1;
  private long newestBatch = -1;
  private long intervalMs = 1;
  private long reservedBytes;

  public LaneState(int keyGroups, ByteBufAllocator allocator) {
    this(keyGroups, allocator, DropCounts.NONE);
  }

  public LaneState(int keyGroups, ByteBufAllocator allocator, DropCounts drops) {
    this.drops = drops;
    this.keyGroups = keyGroups;
    this.allocator = allocator;
    checkpoint = new LaneCheckpoint(this, stores.values(), keyedStores, allocator);
    residency = new Residency(this, keyedStores, StateRoom.unlimited(), allocator);
  }

  public void keepIn(StateRoom room) {
    arena.liesIn(room.limitBytes());
    residency = new Residency(this, keyedStores, room, allocator);
  }

  /** Called before each stage. No address of an entry outlasts it. */
  public void beforeStage() {
    requireWhole();
    residency.beforeStage();
  }

  /** Has keyed state leave so much more memory, or less, to what cannot go to disk. */
  public void reserve(long moreBytes) {
    reservedBytes += moreBytes;
  }

  long reservedBytes() {
    return reservedBytes;
  }

  public void makeRoom() {
    requireWhole();
    residency.makeRoom();
  }

  /**
   * Called within a stage, between keys, where nobody holds an address or a view of an entry. So
   * one batch may touch more state than fits.
   */
  public void maybeMakeRoom() {
    residency.maybeMakeRoom();
  }

  /** Like {@link #makeRoom} within a record, where nobody holds an address or a view of these. */
  public void makeRoomIn(List<StoreCursor> cursors) {
    residency.makeRoomIn(cursors.stream().map(StoreCursor::store).toList());
  }

  /** Rises with all memory that entries and their copies take. */
  public long takenWords() {
    return residency.takenWords();
  }

  /** The {@link #takenWords} at which work that begins now must stop and make room. */
  public long nextLookWords() {
    return residency.nextLookWords();
  }

  public Spill spill() {
    return residency.spill;
  }

  /** Throws if the disk has lost any state, whoever has caught that before. */
  public void requireWhole() {
    cold().files.requireWhole();
  }

  Arena arena() {
    return arena;
  }

  ColdState cold() {
    return residency.cold;
  }

  /** The key groups that may have state here. Do not change them. */
  BitSet heldGroups() {
    return heldGroups;
  }

  void runsBatch(long batch, long itsIntervalMs) {
    newestBatch = Math.max(newestBatch, batch);
    intervalMs = itsIntervalMs;
  }

  long newestBatch() {
    return newestBatch;
  }

  long intervalMs() {
    return intervalMs;
  }

  /** Makes and adds a keyed store, unless the code before an upgrade has. */
  public KeyedStore addKeyed(StoreShape shape, Type key, Type value) {
    return addKeyed(shape, key.words(), KeyHash.WHOLE, value);
  }

  /**
   * @param keyWords the size of every key, or {@link Type#VARIABLE}
   */
  KeyedStore addKeyed(StoreShape shape, int keyWords, KeyHash keyHash, Type value) {
    if (stores.get(shape.name()) instanceof KeyedStore inherited
        && inherited.shape().equals(shape)) {
      return inherited;
    }
    KeyedStore made =
        new KeyedStore(this, keyedStores.size(), arena, shape, keyWords, keyHash, value);
    keyedStores.add(made);
    return add(made);
  }

  /** Makes a store part of undo, checkpoints and moves. */
  public <S extends Store> S add(S store) {
    stores.put(store.shape().name(), store);
    return store;
  }

  /** The store that was added under this name. */
  public Store store(String name) {
    Store store = stores.get(name);
    if (store == null) {
      throw new JobFailedException("The job has no state '" + name + "', but its checkpoint does");
    }
    return store;
  }

  public DropCounts drops() {
    return drops;
  }

  public int keyGroups() {
    return keyGroups;
  }

  /** The key groups that batches now run on. Do not change them. */
  public BitSet groups() {
    return groups;
  }

  /** If so, writes need no undo. */
  public boolean isReplaying() {
    return replaying;
  }

  boolean isCheckpointing() {
    return !checkpoint.isEmpty();
  }

  long checkpointBatch() {
    return checkpointBatch;
  }

  /** The last batch before the running one that cannot be undone. */
  long settledBatch(long running) {
    return replaying ? running - 1 : Math.min(running - 1, committedBatch);
  }

  long countedBatch() {
    return countedBatch;
  }

  public void assign(BitSet assigned, boolean replay) {
    groups = (BitSet) assigned.clone();
    heldGroups.or(assigned);
    replaying = replay;
    loadDropped = false;
  }

  /** Notes that the keyed stores added so far serve only the batches that read the source. */
  public void markLoadStores() {
    loadStores = stores.values().stream().filter(KeyedStore.class::isInstance).toList();
  }

  /**
   * Frees the load's keyed state, once no undo and no checkpoint can go back into the load. No
   * iteration reads it, and it is often larger than the cache.
   */
  public void maybeDropLoadStores(long firstIterationBatch, long runningBatch) {
    if (!loadDropped && !isCheckpointing() && settledBatch(runningBatch) >= firstIterationBatch) {
      loadDropped = true;
      groups.stream().forEach(this::forgetFirstDue);
      groups.stream().forEach(group -> loadStores.forEach(store -> store.drop(group)));
    }
  }

  public KeyEntries readKey(String state, long[] key, long batch) {
    KeyEntries entries = new CommittedKey(stores, state, key, batch).read();
    requireWhole();
    return entries;
  }

  public void committed(long batch) {
    committedBatch = Math.max(committedBatch, batch);
    stores.values().forEach(store -> store.committed(batch));
    residency.countPinned();
  }

  public void undoAfter(long batch) {
    lastBegunBatch = Math.min(lastBegunBatch, batch);
    // A lane that drops all its state may join a partner that is behind it.
    committedBatch = Math.min(committedBatch, batch);
    if (checkpointBatch > batch) {
      abandonCheckpoint();
    }
    stores.values().forEach(store -> store.undoAfter(batch));
    keyedStores.forEach(store -> store.firstDue.forgetAll());
    residency.countPinned();
  }

  public void beginCheckpoint(long batch, IntToLongFunction sinceBatch) {
    checkpoint.abandon(group -> batch != checkpointBatch || groups.get(group));
    checkpointBatch = batch;
    for (int group : groups.stream().toArray()) {
      checkpoint.add(group, sinceBatch.applyAsLong(group), batch, residency.savesAsRuns(group));
    }
  }

  public boolean continueCheckpoint(Lane.ChunkSink into) {
    requireWhole();
    long recalls = cold().recalls();
    checkpoint.proceed(into);
    if (cold().recalls() != recalls) {
      residency.makeRoom();
    }
    return checkpoint.isEmpty();
  }

  public void finishCheckpoint(int group, Lane.ChunkSink into) {
    requireWhole();
    checkpoint.finish(group, into);
  }

  public void abandonCheckpoint() {
    checkpoint.abandon(group -> true);
  }

  /** Says that no later checkpoint builds on one before this batch. */
  public void checkpointCounted(long batch) {
    countedBatch = Math.max(countedBatch, batch);
  }

  public void handOver(int group, long sinceBatch, Lane.ChunkSink into) {
    requireNotSaving(group);
    if (copy(group, sinceBatch, into).sinceBatch() != sinceBatch) {
      throw new IllegalStateException("The changes since batch " + sinceBatch + " are forgotten");
    }
    drop(group);
  }

  /** Notes that a stage of this batch is about to run. */
  public void begins(long batch) {
    lastBegunBatch = Math.max(lastBegunBatch, batch);
  }

  public Lane.Copied copy(int group, long sinceBatch, Lane.ChunkSink into) {
    requireWhole();
    long since = sinceBatch < countedBatch ? -1 : sinceBatch;
    Chunks chunks = new Chunks(allocator, drops);
    for (Store store : stores.values()) {
      // No batch runs meanwhile, so this saver need not take the place of a checkpoint's.
      Store.Saver saver =
          store instanceof KeyedStore keyed
              ? new TableSaver(keyed, group, since, Long.MAX_VALUE, true)
              : store.save(group, since, Long.MAX_VALUE, true);
      for (boolean more = true; more; ) {
        more = chunks.advance(group, store.shape(), Long.MAX_VALUE, saver, into);
      }
    }
    return new Lane.Copied(since, lastBegunBatch);
  }

  public void restoresAfter(long batch, long itsIntervalMs) {
    restoredBatch = batch;
    runsBatch(batch, itsIntervalMs);
  }

  long expiredInChunk(StoreShape stored) {
    return stored.expiredAt(restoredBatch, intervalMs);
  }

  public void restore(int group, ByteBuf chunk) {
    requireNotSaving(group);
    forgetFirstDue(group);
    Chunks.Opened opened = Chunks.open(chunk, group, drops);
    heldGroups.set(group);
    Restorer restorer = new Restorer(residency, group);
    List<Chunks.@Nullable Target> targets = new ArrayList<>();
    for (StoreShape stored : opened.shapes()) {
      Store store = storeFor(stored);
      Chunks.Target target = null;
      if (store instanceof KeyedStore keyed) {
        target = keyed.restoring(group, stored, opened.body());
        target = cold().runsOf(group) == null ? target : restorer.inBlocks(keyed, target);
      } else if (store != null && opened.kind() == Chunks.Kind.COLUMNS) {
        store.restore(group, stored, opened.batch(), opened.body());
      }
      targets.add(target);
    }
    Chunks.readAll(opened, targets);
    restorer.flush();
    residency.afterChunkOf(group);
  }

  /** The upgrade has checked that the user meant to drop what has no place here. */
  private @Nullable Store storeFor(StoreShape stored) {
    Store store = stores.get(stored.name());
    try {
      if (store != null) {
        store.shape().checkReplaces(stored, Drops.ALL);
      }
      return store;
    } catch (IllegalArgumentException e) {
      throw new JobFailedException("The job cannot load its checkpoint. " + e.getMessage(), e);
    }
  }

  public boolean borrow(int group, ByteBuf directory, Lender lender, long[] chunks) {
    requireNotSaving(group);
    forgetFirstDue(group);
    Chunks.Opened opened = Chunks.open(directory, group, drops);
    if (opened.kind() != Chunks.Kind.DIRECTORY
        || !opened.shapes().equals(keyedStores.stream().map(Store::shape).toList())) {
      return false;
    }
    List<RunChunks.Listed> runs = RunChunks.readDirectory(opened);
    int listedChunks = 1 + runs.stream().mapToInt(RunChunks.Listed::chunk).max().orElse(-1);
    if (listedChunks != chunks.length || !residency.prepareToBorrow(group, runs.size())) {
      return false;
    }
    heldGroups.set(group);
    cold().borrow(group, runs, lender, chunks);
    residency.makeRoom();
    return true;
  }

  public List<Long> borrowedChunks() {
    return cold().files.borrowedChunks();
  }

  public boolean keepBorrowed(long chunk, ByteBuf bytes) {
    return cold().files.copyHere(chunk, bytes);
  }

  public void drop(int group) {
    forgetFirstDue(group);
    checkpoint.abandonGroup(group);
    stores.values().forEach(store -> store.drop(group));
    heldGroups.clear(group);
  }

  public void dropAll() {
    abandonCheckpoint();
    Arrays.stream(heldGroups.stream().toArray()).forEach(this::drop);
    keyedStores.forEach(store -> store.committed(Long.MAX_VALUE));
    spill().clear();
    cold().files.clear();
  }

  /** Deletes the lane's files, and gives up its share of the memory. */
  public void close() {
    residency.close();
    keepIn(StateRoom.unlimited());
  }

  private void forgetFirstDue(int group) {
    keyedStores.forEach(store -> store.firstDue.forget(group));
  }

  private void requireNotSaving(int group) {
    if (checkpoint.has(group)) {
      throw new IllegalStateException("Group " + group + " is in a checkpoint under way");
    }
  }

  public long bytes(int group) {
    GroupRuns runs = cold().runsOf(group);
    return stores.values().stream().mapToLong(store -> store.bytes(group)).sum()
        + (runs == null ? 0 : runs.liveBytes());
  }
}
