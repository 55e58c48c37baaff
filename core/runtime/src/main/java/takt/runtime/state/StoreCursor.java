package takt.runtime.state;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import takt.runtime.Step;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * Reads and writes a keyed store one entry at a time, and finds the entries that are due.
 *
 * <p>Only the entries are state. The heap that orders a key group's entries by time is made from
 * them when it is first needed after an undo or a restore, so neither has to know of it. It may
 * name an entry too early, or one that is gone; that is put right when the name comes to the top.
 */
public final class StoreCursor {
  private static final int SPARE_HEAP_ENTRIES = 64;

  private final KeyedStore store;
  private final Due due;
  private final Words changed = new Words();
  private final Lookahead lookahead;
  private final Words expected = new Words();
  private final int[] comingEntries = new int[Prefetcher.ENTRY_BLOCK];
  private final KeyList comingKeys = new KeyList();
  private @Nullable Consumer<KeyList> beforeDue;
  private long fetchedByMs = Long.MIN_VALUE;
  private int changes;
  private boolean listsChanges;
  private boolean digests = true;
  private long valuesDigest;
  private long clearedDigest;
  private long batch;
  private Words key = new Words();
  private long hash;
  private int address;

  private StoreCursor(KeyedStore store, Due due) {
    this.store = store;
    this.due = due;
    lookahead = new Lookahead(store);
    store.due = due;
  }

  /** Adds a store whose entries are never due, and that can {@link #forEachChanged}. */
  public static StoreCursor byKey(LaneState lane, StoreShape shape, Type key, Type value) {
    StoreCursor made = new StoreCursor(lane.addKeyed(shape, key, value), Due.NEVER);
    made.listsChanges = true;
    return made;
  }

  /** Adds a store whose keys are followed by the time at which their entries are due. */
  public static StoreCursor byKeyAndTime(LaneState lane, StoreShape shape, Type key, Type value) {
    return new StoreCursor(withWord(lane, shape, key, value), Due.LAST_KEY_WORD);
  }

  /** Adds a store whose keys are followed by a number, and whose entries are never due. */
  public static StoreCursor byKeyAndNumber(LaneState lane, StoreShape shape, Type key, Type value) {
    return new StoreCursor(withWord(lane, shape, key, value), Due.NEVER);
  }

  private static KeyedStore withWord(LaneState lane, StoreShape shape, Type key, Type value) {
    int words = key.words() == Type.VARIABLE ? Type.VARIABLE : key.words() + 1;
    return lane.addKeyed(shape, words, KeyHash.WITH_TIME, value);
  }

  /** Adds a store whose keys are followed by any words, and last by their own size. */
  public static StoreCursor byKeyAndSuffix(LaneState lane, StoreShape shape, Type value) {
    return new StoreCursor(
        lane.addKeyed(shape, Type.VARIABLE, KeyHash.WITH_SUFFIX, value), Due.NEVER);
  }

  /** Adds a store whose values start with the time at which they are due. */
  public static StoreCursor dueByValue(LaneState lane, StoreShape shape, Type key, Type value) {
    return new StoreCursor(lane.addKeyed(shape, key, value), Due.FIRST_VALUE_WORD);
  }

  /** Adds a store whose keys are one word: the number of a partition that the lane reads. */
  public static StoreCursor byPartition(LaneState lane, StoreShape shape, Type value) {
    return new StoreCursor(lane.addKeyed(shape, 1, KeyHash.PARTITION, value), Due.NEVER);
  }

  KeyedStore store() {
    return store;
  }

  public void begin(Step step) {
    batch = step.batch();
    store.begin(batch, step.intervalMs(), changes);
    changes = 0;
    changed.clearAndTrim();
    lookahead.clear();
    valuesDigest = 0;
    clearedDigest = 0;
  }

  /** Says that a {@link #seek} of this key of the lane's will soon follow. */
  public void expect(Words sought) {
    lookahead.add(sought);
  }

  /** As above, for a key that a time or a number follows. */
  public void expect(Words sought, long last) {
    expect(expected.setTo(sought, last));
  }

  /** Brings the expected entries into the cache. */
  public void fetchExpected() {
    lookahead.fetch();
  }

  /** Says that the fetched keys will be sought once more. */
  public void expectAgain() {
    lookahead.rewind();
  }

  public void fetch(KeyList keys) {
    for (int i = 0; i < keys.size(); i++) {
      expect(keys.get(i));
    }
    fetchExpected();
  }

  /**
   * Has {@link #seekFirstDue} fetch the entries that are due by this time, in blocks.
   *
   * @param listener first sees each block's keys, without their times
   */
  public void fetchDueBy(long timeMs, @Nullable Consumer<KeyList> listener) {
    fetchedByMs = timeMs;
    beforeDue = listener;
  }

  private void fetchComing(int count) {
    lookahead.fetchEntries(comingEntries, count);
    if (beforeDue != null) {
      comingKeys.clear();
      for (int i = 0; i < count; i++) {
        if (isLive(comingEntries[i])) {
          Words its = keyOf(comingEntries[i]);
          comingKeys.add(its.array, its.at, its.size - (due == Due.LAST_KEY_WORD ? 1 : 0));
        }
      }
      beforeDue.accept(comingKeys);
    }
  }

  /** Turns to a key, whose words must stay as they are while the cursor is there. */
  public void seek(Words sought) {
    key = sought;
    hash = store.keyHash.of(key.array, key.at, key.size - key.at);
    address = store.find(hash, key.array, key.at, key.size - key.at, lookahead.guess(hash));
  }

  private void moveTo(int entry) {
    address = entry;
    key = keyOf(entry);
    hash = store.keyHash.of(key.array, key.at, key.size - key.at);
  }

  /** A view of the key, valid until the batch ends if the entry exists. */
  public Words key() {
    return new Words(key.array, key.at, key.size);
  }

  /** A view of the value, valid until the next write, or null if there is none. */
  public @Nullable Words value() {
    return store.hasValue(address) ? store.value(address) : null;
  }

  /** Sets the value to the words from {@link Words#at} on. */
  public void set(Words value) {
    boolean had = store.hasValue(address);
    long dueBefore = had && due != Due.NEVER ? dueMs() : Long.MAX_VALUE;
    if (address == KeyedStore.ABSENT) {
      address = store.insert(hash, key.array, key.at, key.size - key.at);
    }
    write(value);
    if (!had && due == Due.LAST_KEY_WORD && table().ordered != null) {
      table().ordered.add(copyOf(key));
    }
    if (due != Due.NEVER && (!had || dueMs() < dueBefore)) {
      schedule();
    }
  }

  /** Changes a value of variable size, which must be there, and must not fall due any earlier. */
  public void patch(Patch patch) {
    noteChange();
    store.patch(hash, address, patch);
  }

  public void clear() {
    if (store.hasValue(address)) {
      write(null);
      if (due == Due.LAST_KEY_WORD && table().ordered != null) {
        table().ordered.remove(copyOf(key));
      }
    }
  }

  private void write(@Nullable Words value) {
    if (!noteChange() && digests) {
      count(value(), -1);
    }
    if (digests) {
      count(value, 1);
    }
    store.put(hash, address, value);
  }

  /** Returns whether this is the batch's first change to the entry. */
  private boolean noteChange() {
    if (due == Due.FIRST_VALUE_WORD) {
      store.firstDue.forget(Hashes.group(hash, store.tables.length));
    }
    long stamp = stampOf(address);
    boolean first = stamp == Table.FREE || KeyedStore.batchOf(stamp) != batch;
    changes += first ? 1 : 0;
    if (first && listsChanges) {
      changed.add(address);
    }
    return first;
  }

  private void count(@Nullable Words value, int sign) {
    if (value == null) {
      clearedDigest += sign * hash;
    } else {
      valuesDigest += sign * Hashes.of(hash, value.array, value.at, value.size - value.at);
    }
  }

  private Table table() {
    return Objects.requireNonNull(store.tables[Hashes.group(hash, store.tables.length)]);
  }

  /** For keys that a time follows: turns to that key's last entry up to the time, if it has one. */
  public boolean seekAtOrBefore(Words timedKey) {
    return seekNear(timedKey, TimedKeys::atOrBefore);
  }

  /** Like {@link #seekAtOrBefore}, for its first entry from the time on. */
  public boolean seekAtOrAfter(Words timedKey) {
    return seekNear(timedKey, TimedKeys::atOrAfter);
  }

  private boolean seekNear(Words sought, BiFunction<TimedKeys, long[], long @Nullable []> near) {
    long itsHash = store.keyHash.of(sought.array, sought.at, sought.size - sought.at);
    int group = Hashes.group(itsHash, store.tables.length);
    Table table = store.table(group);
    TimedKeys ordered = table.ordered;
    if (ordered == null) {
      store.cold().recallAll(store, group);
      TimedKeys made = new TimedKeys();
      scan(table, entry -> made.add(copyOf(keyOf(entry))));
      table.ordered = made;
      ordered = made;
    }
    long[] found = near.apply(ordered, copyOf(sought));
    if (found == null) {
      return false;
    }
    seek(new Words(found, 0, found.length));
    return true;
  }

  private static long[] copyOf(Words words) {
    return Arrays.copyOfRange(words.array, words.at, words.size);
  }

  private void schedule() {
    Table table = table();
    DueHeap heap = table.due;
    if (heap != null && heap.size() > 2 * table.size + SPARE_HEAP_ENTRIES) {
      table.due = null;
    } else if (heap != null) {
      heap.add(dueMs(), address);
    }
  }

  /** When the current entry, which must have a value, is due. */
  public long dueMs() {
    return dueOf(address);
  }

  /**
   * When the entry of {@link #seekFirstDue} is due, or {@link Long#MAX_VALUE} without one. Only for
   * a store that is {@link #dueByValue}. It may turn to that entry, and make room before.
   */
  public long firstDueMs(int group, LaneState lane) {
    long timeMs = store.firstDue.of(group);
    if (timeMs == FirstDueTimes.UNKNOWN) {
      lane.maybeMakeRoom();
      timeMs = seekFirstDue(group) ? dueMs() : Long.MAX_VALUE;
      store.firstDue.note(group, timeMs);
    }
    return timeMs;
  }

  /** Turns to the entry of a key group that is due first. Returns false if it has none. */
  public boolean seekFirstDue(int group) {
    return store.cold().runsOf(group) == null
        ? seekFirstDueInMemory(group)
        : seekFirstDueAnywhere(group);
  }

  private boolean seekFirstDueAnywhere(int group) {
    while (store.cold().recallDue(store, group, fetchedByMs, fetchedByMs)) {
      // Only what is sorted with the rest gets fetched ahead.
      store.table(group).due = null;
    }
    boolean found = seekFirstDueInMemory(group);
    while (store
        .cold()
        .recallDue(store, group, found ? dueMs() - 1 : Long.MAX_VALUE, fetchedByMs)) {
      found = seekFirstDueInMemory(group);
    }
    return found;
  }

  private boolean seekFirstDueInMemory(int group) {
    Table table = store.tables[group];
    if (table == null) {
      return false;
    }
    DueHeap heap = table.due;
    if (heap == null) {
      DueHeap made = new DueHeap();
      scan(table, entry -> made.add(dueOf(entry), entry));
      table.due = made;
      heap = made;
    }
    while (heap.size() > 0) {
      int coming = heap.preview(fetchedByMs, comingEntries);
      if (coming > 0) {
        fetchComing(coming);
      }
      int first = heap.firstAddress();
      if (!isLive(first)) {
        heap.removeFirst();
      } else if (dueOf(first) > heap.firstTime()) {
        heap.removeFirst();
        heap.add(dueOf(first), first);
      } else {
        moveTo(first);
        return true;
      }
    }
    return false;
  }

  /**
   * For keys that a time follows: once the entry that was due first has been cleared, turns to
   * another of the same time, if one is at hand. That takes far fewer steps than {@link
   * #seekFirstDue}.
   */
  public boolean seekTied() {
    long timeMs = key.array[key.size - 1];
    DueHeap heap = table().due;
    int next = heap == null ? KeyedStore.ABSENT : heap.nextTiedWith(address);
    if (!store.hasValue(next)) {
      return false;
    }
    moveTo(next);
    return key.array[key.size - 1] == timeMs;
  }

  /** Turns to each of a key group's entries that has a value. */
  public void forEach(int group, Runnable visitor) {
    store.cold().recallAll(store, group);
    Table table = store.tables[group];
    if (table != null) {
      scan(
          table,
          entry -> {
            moveTo(entry);
            visitor.run();
          });
    }
  }

  /** Turns to each entry that this batch has written. No room may have been made meanwhile. */
  public void forEachChanged(Runnable visitor) {
    for (int i = 0; i < changed.size; i++) {
      moveTo((int) changed.array[i]);
      visitor.run();
    }
  }

  /**
   * The batch's part in the work digest. It covers only each entry's last value, since the steps on
   * the way there may depend on the placement.
   */
  public long digest() {
    return valuesDigest + clearedDigest;
  }

  /** Like {@link #digest}, without the entries that end the batch cleared. */
  public long digestOfValues() {
    return valuesDigest;
  }

  /** Spares writes their hashing, for an owner that digests its changes itself. Returns this. */
  public StoreCursor withoutDigest() {
    digests = false;
    return this;
  }

  private void scan(Table table, IntConsumer visitor) {
    for (int number = 0; number < table.carved; number++) {
      if (isLive(table.entry(number))) {
        visitor.accept(table.entry(number));
      }
    }
  }

  private boolean isLive(int entry) {
    return stampOf(entry) != Table.FREE && store.hasValue(entry);
  }

  private long stampOf(int entry) {
    return store.arena.slab(entry)[Arena.place(entry)];
  }

  private Words keyOf(int entry) {
    return store.keys.view(store.arena.slab(entry), Arena.place(entry));
  }

  private long dueOf(int entry) {
    if (due == Due.FIRST_VALUE_WORD) {
      return store.value(entry).next();
    }
    Words words = keyOf(entry);
    return words.array[words.size - 1];
  }
}
