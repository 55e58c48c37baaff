package takt.runtime.collect;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.runtime.Step;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.KeyList;
import takt.runtime.state.StoreCursor;

/**
 * One list or map, for all keys of a lane. A key has a <em>head</em> while it has elements, and
 * that holds a {@link Page} of them. An element in no page is <em>loose</em>: an entry of its own,
 * under a numbered <em>slot</em>, whose first word is the clock at which it was written. Slots are
 * handed out in rising order, from 1.
 *
 * <p>The head is written once, when the record has passed. Other writes go through the journal.
 */
abstract class Elements {
  // The words of a head.
  static final int FIRST = 1;
  static final int LAST = 2;
  static final int SIZE = 3;
  private static final int SLOTS = 4;
  private static final int NUMBERS = 5;

  final CollectionLayout layout;
  final Stage stage;
  final Journal journal;

  /** The current key. */
  final Words key;

  final Words encoded = new Words();
  final StoreCursor heads;
  final StoreCursor loose;
  private final Words slotKey = new Words();
  private final Words head = new Words(new long[NUMBERS], 0, NUMBERS);

  // The current key's head, after load().
  final Page newest;
  long first;
  long last;
  long size;
  long slotsUsed;

  /** The current key's hash for the work digest, before it is finished. */
  private long keyHash;

  private boolean isLoaded;
  private boolean isChanged;

  /** The keys that have been loaded since the last block began, and how many it had. */
  private int keysUsed;

  private int keysInBlock;

  Elements(Stage stage, CollectionLayout layout, Journal journal, Words key) {
    this.stage = stage;
    this.layout = layout;
    this.journal = journal;
    this.key = key;
    heads =
        StoreCursor.dueByValue(
                stage.state(), layout.heads.shape(), layout.key, layout.heads.value())
            .withoutDigest();
    loose = numbered(stage, layout, layout.loose);
    newest = new Page(layout.columns);
  }

  static StoreCursor numbered(Stage stage, CollectionLayout layout, CollectionLayout.Part part) {
    return StoreCursor.byKeyAndNumber(stage.state(), part.shape(), layout.key, part.value())
        .withoutDigest();
  }

  /**
   * Removes the first element, between {@link #load} and {@link #save}. Runs no code of the user's.
   */
  abstract void dropFirst();

  /** When the first element was written. */
  abstract long oldestMs();

  /** Called when the head's fields have been set anew. */
  void loaded() {}

  /** Lets go of all views of its entries but the head's, and gives the stores that have them. */
  abstract List<StoreCursor> releaseViews();

  /** Called between elements, so that one record may touch more of them than fit in memory. */
  final void maybeMakeRoom() {
    journal.maybeMakeRoom();
  }

  void begin(Step step) {
    heads.begin(step);
    loose.begin(step);
    leave();
  }

  /** Fetches for a block of keys, unless the block before had next to no use for that. */
  final void maybeFetch(KeyList keys) {
    if (isCommon(keysUsed, keysInBlock)) {
      fetch(keys);
    }
    keysUsed = 0;
    keysInBlock = keys.size();
  }

  static boolean isCommon(int uses, int keys) {
    return 8L * uses >= keys;
  }

  void fetch(KeyList keys) {
    heads.fetch(keys);
  }

  /** For keys whose heads have been fetched. */
  void fetchOldest(KeyList keys) {}

  /** Removes what has expired, and returns the next batch in which something does. */
  final long expire() {
    long expiryMs = layout.spec.expiryMs();
    long nowMs = stage.frame.clockMs();
    long oldestMs = Long.MAX_VALUE;
    heads.fetchDueBy(nowMs - expiryMs, this::fetchOldest);
    BitSet groups = stage.state().groups();
    for (int group = groups.nextSetBit(0);
        group >= 0 && expiryMs != StateSpec.NEVER;
        group = groups.nextSetBit(group + 1)) {
      long firstMs = heads.firstDueMs(group, stage.state());
      if (firstMs == Long.MAX_VALUE || nowMs - firstMs < expiryMs) {
        oldestMs = Math.min(oldestMs, firstMs);
        continue;
      }
      stage.state().maybeMakeRoom();
      while (heads.seekFirstDue(group)) {
        if (nowMs - heads.dueMs() < expiryMs) {
          oldestMs = Math.min(oldestMs, heads.dueMs());
          break;
        }
        Words due = heads.key();
        key.clear();
        key.add(due.array, due.at, due.size - due.at);
        load();
        do {
          maybeMakeRoom();
          dropFirst();
          stage.charge(group, 1);
        } while (size > 0 && nowMs - oldestMs() >= expiryMs);
        save();
        keep();
        journal.keep();
      }
    }
    return oldestMs >= Long.MAX_VALUE - expiryMs
        ? Long.MAX_VALUE
        : stage.frame.step().batchesIn(oldestMs + expiryMs);
  }

  final void load() {
    if (!isLoaded) {
      keysUsed++;
      keyHash = 1;
      for (int i = key.at; i < key.size; i++) {
        keyHash = Hashes.step(keyHash, key.array[i]);
      }
      heads.seek(key);
      open(heads.value());
      isLoaded = true;
      journal.enter();
    } else if (size == 0) {
      open(null);
    } else {
      maybeMakeRoom();
    }
  }

  private void open(@Nullable Words stored) {
    first = stored == null ? 0 : stored.array[stored.at + FIRST];
    last = stored == null ? 0 : stored.array[stored.at + LAST];
    size = stored == null ? 0 : stored.array[stored.at + SIZE];
    slotsUsed = stored == null ? 0 : stored.array[stored.at + SLOTS];
    newest.open(stored, NUMBERS);
    loaded();
  }

  /** Ends a change. */
  final void save() {
    isChanged = true;
    long[] numbers = head.array;
    numbers[0] = size == 0 ? 0 : oldestMs();
    numbers[FIRST] = first;
    numbers[LAST] = last;
    numbers[SIZE] = size;
    numbers[SLOTS] = slotsUsed;
    head.size = NUMBERS;
    journal.note(Hashes.finish(keyHash), size == 0 ? null : head);
  }

  /** Writes the current key's head if it has changed, and leaves the key. */
  final void keep() {
    if (isChanged && size == 0) {
      heads.clear();
    } else if (isChanged) {
      writeHead(head);
    }
    leave();
  }

  void writeHead(Words numbers) {
    rewriteHead(numbers, 0);
  }

  final void rewriteHead(Words numbers, int room) {
    if (layout.packs) {
      newest.write(newest.size(), room, numbers);
    }
    heads.set(numbers);
  }

  final void leave() {
    isLoaded = false;
    isChanged = false;
  }

  /** A view of a loose element, valid until the next write. */
  final Words element(long slot) {
    loose.seek(slotKey.setTo(key, slot));
    return requireNonNull(loose.value());
  }

  final void writeLoose(long slot, @Nullable Words element) {
    loose.seek(slotKey.setTo(key, slot));
    journal.write(loose, element);
  }

  /** Adds a slot's change to the work digest. */
  final void note(long slot, @Nullable Words element) {
    journal.note(Hashes.finish(Hashes.step(keyHash, slot)), element);
  }

  /** Counts an element after the last. */
  final void takeSlot() {
    last = ++slotsUsed;
    first = size++ == 0 ? last : first;
  }

  final Object require(@Nullable Object part) {
    if (part == null) {
      throw new RejectedException("State '" + layout.spec.name() + "' cannot hold null");
    }
    return part;
  }

  public final int size() {
    load();
    return Math.toIntExact(size);
  }

  public final void clear() {
    load();
    while (size > 0) {
      maybeMakeRoom();
      dropFirst();
    }
    save();
  }
}
