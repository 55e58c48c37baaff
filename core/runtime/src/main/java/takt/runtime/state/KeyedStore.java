package takt.runtime.state;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * A value for each key, both as words.
 *
 * <p>An entry is a stamp, a key and a value. The stamp holds the batch that last wrote the entry,
 * and whether that write cleared it. It decides whether the entry has expired, whether a delta
 * needs it, and whether a write must first copy it for undo or for a checkpoint under way.
 */
public final class KeyedStore implements Store {
  /** The address of no entry. */
  public static final int ABSENT = 0;

  private static final int LIVE = 1;
  static final int CLEARED = 2;

  private final LaneState lane;
  private final StoreShape shape;
  private final Type valueType;
  private final @Nullable ListTails tails;
  final UndoLog undo;
  final ParkedUndo parkedUndo = new ParkedUndo(this);
  final Compactor compactor;
  private final ArrayDeque<ChunkSegment> spareSegments = new ArrayDeque<>();
  public final Prefetcher prefetcher;
  final Sweeper sweeper;
  final KeyHash keyHash;
  final Arena arena;
  final ColumnPacker packer = new ColumnPacker();
  final ByteWriter packing = new ByteWriter();

  // For the block of entries that a saver scans.
  final long[] stamps = new long[Prefetcher.ENTRY_BLOCK];
  final int[] wantedNumbers = new int[Prefetcher.ENTRY_BLOCK];
  final int[] wanted = new int[Prefetcher.ENTRY_BLOCK];

  final Cell keys;
  final Cell values;
  final @Nullable Table[] tables;

  /** The savers that have not finished, by key group. */
  final @Nullable EntryKeeper[] savers;

  /** Its place among the lane's keyed stores. */
  final int number;

  Due due = Due.NEVER;

  final FirstDueTimes firstDue = new FirstDueTimes();
  private long batch;
  private long expiredBatch;

  /**
   * Where writes put their copies. A replay's go to a log of their own that nobody reads: a branch
   * first taken in a recovery would have every keyed loop compiled again just then.
   */
  UndoLog copies;

  /** The last batch with a patch. In it, an entry's stamp does not say that undo has all of it. */
  private long patchedBatch = -1;

  /** What this batch stamps a value with. */
  long liveStamp;

  /** An entry whose stamp is higher is not new, and no checkpoint under way needs it. */
  long savedStamp;

  KeyedStore(
      LaneState lane,
      int number,
      Arena arena,
      StoreShape shape,
      int keyWords,
      KeyHash keyHash,
      Type valueType) {
    this.number = number;
    this.keyHash = keyHash;
    this.lane = lane;
    this.arena = arena;
    this.shape = shape;
    this.valueType = valueType;
    tails = ListTails.of(shape, valueType);
    Pieces outside = Pieces.ofStore(arena);
    keys = new Cell(arena, outside, 1, keyWords);
    values = new Cell(arena, outside, keys.end(), valueType.words());
    prefetcher = new Prefetcher(this, arena);
    undo = new UndoLog(arena);
    copies = undo;
    tables = new Table[lane.keyGroups()];
    savers = new EntryKeeper[lane.keyGroups()];
    sweeper = new Sweeper(this);
    compactor = new Compactor(this, outside);
  }

  static long batchOf(long stamp) {
    return stamp >> 2;
  }

  static boolean isCleared(long stamp) {
    return (stamp & CLEARED) != 0;
  }

  /**
   * Starts a batch, and frees some entries that nothing can need any more.
   *
   * @param records the size of the batch before, which sets how much to free
   */
  public void begin(long batch, long intervalMs, int records) {
    this.batch = batch;
    lane.runsBatch(batch, intervalMs);
    long lifetime = lifetime();
    expiredBatch = batch - lifetime;
    if (!lane.isReplaying()) {
      copies = undo;
    } else if (copies.equals(undo)) {
      copies = new UndoLog(arena);
    } else {
      copies.forgetUpTo(Long.MAX_VALUE);
    }
    copies.begin(batch);
    liveStamp = batch << 2 | LIVE;
    savedStamp = lane.isCheckpointing() ? stamp(lane.checkpointBatch(), null) : Table.FREE;
    if (!lane.isCheckpointing()) {
      long settled = lane.settledBatch(batch);
      long forgotten = settled - lifetime;
      sweeper.sweep(lane.groups(), forgotten, Math.min(settled, lane.countedBatch()), records);
    }
    compactor.compact(records);
  }

  /** The batches after which a write has expired. */
  long lifetime() {
    return (shape.expiryMs() - 1) / lane.intervalMs() + 1;
  }

  /**
   * Returns the address of a key's entry, or {@link #ABSENT}. It is valid until the batch ends.
   *
   * @param guess from a {@link Prefetcher} in this batch, or {@link #ABSENT}
   */
  public int find(long hash, long[] key, int at, int words, int guess) {
    // In this order, the calls are made for new keys too, and so compiled in from the start.
    boolean same = keys.holds(arena.slab(guess), Arena.place(guess), key, at, words);
    return same && guess != ABSENT ? guess : search(hash, key, at, words);
  }

  private int search(long hash, long[] key, int at, int words) {
    // Like a prefetcher, it widens the bounds for the write that may follow.
    table(Hashes.group(hash, tables.length)).noteStamp(liveStamp);
    return locate(hash, key, at, words);
  }

  int locate(long hash, long[] key, int at, int words) {
    int found = probe(hash, key, at, words);
    if (found != ABSENT || !isPartlyOnDisk()) {
      return found;
    }
    cold().want(Hashes.group(hash, tables.length), keyHash.tagOf(key, at, words));
    return cold().recallWanted() ? probe(hash, key, at, words) : ABSENT;
  }

  /** Unless this is so, nothing need be recalled. */
  boolean isPartlyOnDisk() {
    return !lane.cold().files.isEmpty();
  }

  ColdState cold() {
    return lane.cold();
  }

  /**
   * Wants the keys for which there is no guess, if their hashes say where they are. Returns how
   * many keys it has passed.
   */
  int wantMissing(long[] hashes, int[] guesses, int count) {
    for (int i = 0; i < count && keyHash != KeyHash.WITH_TIME; i++) {
      if (guesses[i] == ABSENT
          && !cold().wantAhead(Hashes.group(hashes[i], tables.length), KeyHash.tagOf(hashes[i]))) {
        return i;
      }
    }
    return count;
  }

  /** Takes back an entry from the disk. */
  void admit(long stamp, Words key, @Nullable Words value) {
    long hash = keyHash.of(key.array, key.at, key.size - key.at);
    Table table = table(Hashes.group(hash, tables.length));
    int found = probe(hash, key.array, key.at, key.size - key.at);
    int address = found != ABSENT ? found : insert(hash, key.array, key.at, key.size - key.at);
    replace(table, address, batchOf(stamp), whole(found, value));
    if (value != null && table.due != null) {
      table.due.add(due.timeOf(key, value), address);
    }
  }

  /** What a delta since this batch saves of a value. It is valid until the next such call. */
  @Nullable Words changedPart(Words key, @Nullable Words value, long since) {
    return tails == null || value == null || since < 0
        ? value
        : tails.cut(key, value, since * lane.intervalMs());
  }

  boolean isPart(@Nullable Words saved) {
    return tails != null && saved != null && ListTails.isTail(saved);
  }

  /** Undoes {@link #changedPart}, given the entry that the value replaces. */
  private @Nullable Words whole(int address, @Nullable Words saved) {
    return tails == null || saved == null ? saved : tails.join(valueOrNull(address), saved);
  }

  /** Entries about partitions stay in memory. */
  boolean mayGoToDisk() {
    return keyHash != KeyHash.PARTITION;
  }

  long stamp(int address) {
    return arena.slab(address)[Arena.place(address)];
  }

  Words key(int address) {
    return keys.view(arena.slab(address), Arena.place(address));
  }

  /** Null if the entry is cleared. Its value may have expired. */
  @Nullable Words valueOrNull(int address) {
    return (stamp(address) & LIVE) != 0 ? value(address) : null;
  }

  int tagOf(long[] slab, int entry) {
    return keyHash.tagOf(keys.array(slab, entry), keys.start(slab, entry), keys.words(slab, entry));
  }

  /** Rises whenever an address in a key group's table ceases to be valid. */
  long movesIn(int group) {
    Table table = tables[group];
    return table == null ? 0 : table.moves;
  }

  /** Frees an entry that the disk has taken. */
  void evicted(int group, int address) {
    EntryKeeper saver = savers[group];
    if (saver != null) {
      saver.beforeLeaving(arena.slab(address), Arena.place(address));
    }
    Table table = table(group);
    table.due = null;
    remove(table, address);
  }

  /** An entry that was last written in this batch or later must stay in memory. */
  long firstUndoableBatch() {
    return undo.firstBatch();
  }

  /** Returns whether any more entries can go to disk now. */
  boolean parkUndo() {
    if (!copies.equals(undo)) {
      copies.forgetUpTo(Long.MAX_VALUE);
    }
    return parkedUndo.takeFrom(undo);
  }

  long pinnedBytes() {
    return undo.pinnedBytes();
  }

  long undoBytes() {
    return undo.sizeBytes() + (copies.equals(undo) ? 0 : copies.sizeBytes());
  }

  /** The memory that the copies for undo and for a checkpoint under way take. */
  long copiesBytes() {
    long sum = undoBytes();
    if (lane.isCheckpointing()) {
      BitSet held = lane.heldGroups();
      for (int group = held.nextSetBit(0); group >= 0; group = held.nextSetBit(group + 1)) {
        EntryKeeper saver = savers[group];
        sum += saver == null ? 0 : saver.memoryBytes();
      }
    }
    return sum;
  }

  /** Gives back the memory of some key groups' free entries. Only undo may hold an address. */
  void shrink(BitSet groups) {
    BitSet shrunk = new BitSet();
    Words emptied = new Words();
    for (int group : groups.stream().toArray()) {
      Table table = tables[group];
      if (table != null && (table.size < table.carved || arena.pages.isRetiring())) {
        table.shrink(address -> beforeRenumbering(group, address), emptied);
        compactor.compact(table.size);
        shrunk.set(group);
      }
    }
    compactor.catchUp();
    if (!shrunk.isEmpty()) {
      undo.forward(
          (group, address) -> shrunk.get(group) ? table(group).forwarded(address) : address);
    }
    for (int i = 0; i < emptied.size; i++) {
      arena.pages.free((int) emptied.array[i], Table.PAGE_ENTRIES * values.end());
    }
  }

  /** Those who scan the table may have passed the entry's new place, so it has its turn now. */
  private void beforeRenumbering(int group, int address) {
    long[] slab = arena.slab(address);
    EntryKeeper saver = savers[group];
    if (saver != null) {
      saver.beforeLeaving(slab, Arena.place(address));
    }
    table(group).noteStamp(slab[Arena.place(address)]);
    keys.maybeMove(slab, Arena.place(address));
    values.maybeMove(slab, Arena.place(address));
  }

  private int probe(long hash, long[] key, int at, int words) {
    long[] index = table(Hashes.group(hash, tables.length)).index;
    int mask = index.length - 1;
    for (int i = (int) hash & mask; index[i] != 0; i = (i + 1) & mask) {
      int address = (int) index[i];
      if (Table.hashOf(index[i]) == (int) hash
          && keys.holds(arena.slab(address), Arena.place(address), key, at, words)) {
        return address;
      }
    }
    return ABSENT;
  }

  /** Whether there is an entry, and it is neither cleared nor expired. */
  public boolean hasValue(int address) {
    long stamp = arena.slab(address)[Arena.place(address)];
    return (stamp & LIVE) != 0 && batchOf(stamp) > expiredBatch;
  }

  /** A view of an entry's value, valid until the next write. */
  public Words value(int address) {
    return values.view(arena.slab(address), Arena.place(address));
  }

  /** With the next two, gives {@link #value} in parts. */
  public long[] valueArray(int address) {
    return values.array(arena.slab(address), Arena.place(address));
  }

  public int valueStart(int address) {
    return values.start(arena.slab(address), Arena.place(address));
  }

  public int valueWords(int address) {
    return values.words(arena.slab(address), Arena.place(address));
  }

  /** With the next two, finds a value of fixed size in fewer steps. */
  public long[] entryArray(int address) {
    return arena.slab(address);
  }

  public static int entryStart(int address) {
    return Arena.place(address);
  }

  public int valueOffset() {
    return keys.end();
  }

  /** Makes an entry for a key that has none. The caller must {@link #write} it next. */
  public int insert(long hash, long[] key, int at, int words) {
    Table table = table(Hashes.group(hash, tables.length));
    int address = table.insert((int) hash);
    long[] slab = arena.slab(address);
    int entry = Arena.place(address);
    slab[entry] = Table.FREE;
    keys.init(slab, entry);
    values.init(slab, entry);
    table.outsideWords += keys.fill(slab, entry, key, at, words);
    return address;
  }

  /**
   * Sets an entry's value to the words from {@link Words#at} on, or clears it.
   *
   * @return the write's part in the work digest
   */
  public long write(long hash, int address, @Nullable Words value) {
    put(hash, address, value);
    int words = valueWords(address);
    return value == null ? hash : values.loops.hash(hash, value.array, value.at, words);
  }

  /** Does {@link #write} without the digest. */
  void put(long hash, int address, @Nullable Words value) {
    long[] slab = arena.slab(address);
    int entry = Arena.place(address);
    int group = Hashes.group(hash, tables.length);
    if (beginWrite(group, slab, entry) || patchedBatch == batch) {
      copies.add(group, address, slab, values);
      copies.noteWritten(values.end() + (value == null ? 0 : value.size - value.at));
    }
    replace(table(group), address, batch, value);
  }

  /** Changes the value of an entry that has one, of variable size. It spoils the patch. */
  void patch(long hash, int address, Patch patch) {
    long[] slab = arena.slab(address);
    int entry = Arena.place(address);
    int group = Hashes.group(hash, tables.length);
    boolean isFirst = beginWrite(group, slab, entry);
    int length = values.words(slab, entry);
    Table table = table(group);
    table.outsideWords += values.resize(slab, entry, length + patch.appended.size);
    long[] array = values.array(slab, entry);
    int start = values.start(slab, entry);
    System.arraycopy(patch.appended.array, 0, array, start + length, patch.appended.size);
    Patch.swap(patch.changes, array, start);
    copies.addPatch(group, address, slab[entry], patch.changes, length);
    copies.noteWritten(isFirst ? length : 0);
    patchedBatch = batch;
    slab[entry] = liveStamp;
    table.noteStamp(liveStamp);
  }

  private static long stamp(long written, @Nullable Words value) {
    return written << 2 | (value == null ? CLEARED : LIVE);
  }

  /** Lets a checkpoint under way copy an entry. Returns whether this batch has yet to write it. */
  private boolean beginWrite(int group, long[] slab, int entry) {
    if (slab[entry] != Table.FREE && batchOf(slab[entry]) == batch) {
      return false;
    }
    beforeWrite(group, slab, entry);
    return true;
  }

  /** For an entry that this batch has yet to write. */
  void beforeWrite(int group, long[] slab, int entry) {
    EntryKeeper saver = savers[group];
    if (saver != null) {
      saver.beforeWrite(batch, slab, entry);
    }
  }

  private void setValue(Table table, long[] slab, int entry, @Nullable Words value) {
    table.outsideWords +=
        value == null
            ? -values.free(slab, entry)
            : values.fill(slab, entry, value.array, value.at, value.size - value.at);
  }

  /** Sets an entry as a batch left it, with no copy. */
  private void replace(Table table, int address, long written, @Nullable Words value) {
    long[] slab = arena.slab(address);
    slab[Arena.place(address)] = stamp(written, value);
    table.noteStamp(stamp(written, value));
    setValue(table, slab, Arena.place(address), value);
  }

  Table table(int group) {
    Table table = tables[group];
    if (table == null) {
      table = new Table(arena, values.end(), group);
      tables[group] = table;
    }
    return table;
  }

  /** Frees an entry and all that it owns. */
  void remove(Table table, int address) {
    long[] slab = arena.slab(address);
    int entry = Arena.place(address);
    Words key = keys.view(slab, entry);
    long hash = keyHash.of(key.array, key.at, key.size - key.at);
    table.outsideWords -= keys.free(slab, entry) + (long) values.free(slab, entry);
    table.remove((int) hash, address);
  }

  @Override
  public StoreShape shape() {
    return shape;
  }

  @Override
  public void committed(long committed) {
    undo.forgetUpTo(committed);
    parkedUndo.forgetUpTo(committed);
  }

  @Override
  public void undoAfter(long kept) {
    undo.unwindTo(kept, this::putBack, this::unpatch);
    parkedUndo.unwindTo(kept, this::putBack, this::unpatch, lane::maybeMakeRoom);
  }

  private void unpatch(int group, int address, long stamp, Words changes) {
    Table table = Objects.requireNonNull(tables[group]);
    table.forgetOrders();
    long[] slab = arena.slab(address);
    int entry = Arena.place(address);
    table.outsideWords += values.resize(slab, entry, (int) changes.array[--changes.size]);
    Patch.swap(changes, values.array(slab, entry), values.start(slab, entry));
    slab[entry] = stamp;
    table.noteStamp(stamp);
  }

  private void putBack(int group, int address, long stamp, Words value) {
    Table table = Objects.requireNonNull(tables[group]);
    table.forgetOrders();
    if (stamp == Table.FREE) {
      remove(table, address);
    } else {
      replace(table, address, batchOf(stamp), isCleared(stamp) ? null : value);
    }
  }

  @Override
  public Saver save(int group, long since, long upTo, boolean tombstones) {
    // The batch may not have reached this stage yet, so a table that is missing now may yet appear.
    TableSaver saver = new TableSaver(this, group, since, upTo, tombstones);
    savers[group] = saver;
    return saver;
  }

  ChunkSegment newSegment() {
    return spareSegments.isEmpty()
        ? new ChunkSegment(keys.fixedWords, values.fixedWords)
        : spareSegments.pop();
  }

  void recycle(ChunkSegment empty) {
    if (spareSegments.size() < 2) {
      spareSegments.push(empty);
    }
  }

  @Override
  public void restore(int group, StoreShape stored, long upTo, ByteReader chunk) {
    ChunkSegment.readAll(
        chunk, keys.fixedWords, stored, valueType, restoring(group, stored, chunk).visitor());
  }

  /** Called before entries of a key group come from elsewhere. */
  void beforeRestoring(int group) {
    sweeper.forgetLastSweep();
    Table table = tables[group];
    if (table != null) {
      table.forgetOrders();
    }
  }

  Chunks.Target restoring(int group, StoreShape stored, ByteReader chunk) {
    beforeRestoring(group);
    // Expired keys are freed at no fixed time, so a longer expiry must bring none of them back.
    long expired = stored.expiryMs() < shape.expiryMs() ? lane.expiredInChunk(stored) : -1;
    return new Chunks.Target(
        keys.fixedWords,
        valueType,
        (written, key, value) -> {
          int words = key.size - key.at;
          long hash = keyHash.of(key.array, key.at, words);
          if (Hashes.group(hash, tables.length) != group) {
            throw chunk.damaged("a key is not of group " + group + " of " + tables.length);
          }
          int found = locate(hash, key.array, key.at, words);
          int address = found != ABSENT ? found : insert(hash, key.array, key.at, words);
          replace(table(group), address, written, written <= expired ? null : whole(found, value));
        });
  }

  @Override
  public void drop(int group) {
    cold().drop(this, group);
    parkedUndo.forgetGroup(group);
    sweeper.forgetLastSweep();
    Table table = tables[group];
    if (table == null) {
      return;
    }
    undo.forgetGroup(group);
    for (int number = 0; table.outsideWords > 0 && number < table.carved; number++) {
      long[] slab = arena.slab(table.entry(number));
      int entry = Arena.place(table.entry(number));
      if (slab[entry] != Table.FREE) {
        table.outsideWords -= keys.free(slab, entry) + (long) values.free(slab, entry);
      }
    }
    table.freePages();
    tables[group] = null;
    compactor.compact(0);
  }

  @Override
  public long bytes(int group) {
    Table table = tables[group];
    return table == null || table.size == 0 ? 0 : table.bytes();
  }
}
