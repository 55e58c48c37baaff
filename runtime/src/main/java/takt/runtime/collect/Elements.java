package takt.runtime.collect;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.runtime.Step;
import takt.runtime.codec.Tuple;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.StoreCursor;

/**
 * One list or map, for all keys of a lane. A key has a <em>head</em> while it has elements, and
 * each element lies in a numbered <em>slot</em>. Slots are handed out in rising order, from 1. An
 * element's first word is the clock at which it was written.
 */
abstract class Elements {
  static final Tuple HEAD = new Tuple(List.of("oldest_ms", "first", "last", "size", "slots"));

  final CollectionLayout layout;
  final Stage stage;
  final Journal journal;

  /** The current key. */
  final Words key;

  final Words encoded = new Words();
  final StoreCursor slots;
  private final StoreCursor heads;
  private final Words slotKey = new Words();
  private final Words head = new Words(new long[HEAD.type.words()], 0, HEAD.type.words());

  // The current key's head, after load().
  long first;
  long last;
  long size;
  long slotsUsed;

  Elements(Stage stage, CollectionLayout layout, Journal journal, Words key) {
    this.stage = stage;
    this.layout = layout;
    this.journal = journal;
    this.key = key;
    heads = StoreCursor.dueByValue(stage.state(), layout.shapes().get(0), layout.key(), HEAD.type);
    slots =
        StoreCursor.byKeyAndTime(
            stage.state(), layout.shapes().get(1), layout.key(), layout.element().type);
  }

  /**
   * Removes the first element, between {@link #load} and {@link #save}. Runs no code of the user's.
   */
  abstract void dropFirst();

  void begin(Step step) {
    heads.begin(step);
    slots.begin(step);
  }

  /** Removes what has expired, and returns the next batch in which something does. */
  final long expire() {
    long expiryMs = layout.spec().expiryMs();
    long nowMs = stage.frame.clockMs();
    long oldestMs = Long.MAX_VALUE;
    BitSet groups = stage.state().groups();
    for (int group = groups.nextSetBit(0);
        group >= 0 && expiryMs != StateSpec.NEVER;
        group = groups.nextSetBit(group + 1)) {
      while (heads.seekFirstDue(group)) {
        if (nowMs - heads.dueMs() < expiryMs) {
          oldestMs = Math.min(oldestMs, heads.dueMs());
          break;
        }
        Words due = heads.key();
        key.clear();
        key.add(due.array, due.at, due.size - due.at);
        load();
        dropFirst();
        save();
        journal.keep();
        stage.charge(group, 1);
      }
    }
    return oldestMs >= Long.MAX_VALUE - expiryMs
        ? Long.MAX_VALUE
        : stage.frame.step().batchesIn(oldestMs + expiryMs);
  }

  final void load() {
    heads.seek(key);
    Words stored = heads.value();
    first = stored == null ? 0 : stored.array[stored.at + 1];
    last = stored == null ? 0 : stored.array[stored.at + 2];
    size = stored == null ? 0 : stored.array[stored.at + 3];
    slotsUsed = stored == null ? 0 : stored.array[stored.at + 4];
  }

  final void save() {
    head.array[0] = size == 0 ? 0 : element(first).next();
    head.array[1] = first;
    head.array[2] = last;
    head.array[3] = size;
    head.array[4] = slotsUsed;
    journal.write(heads, size == 0 ? null : head);
  }

  /** A view, valid until the next write. */
  final Words element(long slot) {
    seek(slot);
    return requireNonNull(slots.value());
  }

  final void write(long slot, @Nullable Words element) {
    seek(slot);
    journal.write(slots, element);
  }

  private void seek(long slot) {
    slotKey.clear();
    slotKey.add(key.array, key.at, key.size - key.at);
    slotKey.add(slot);
    slots.seek(slotKey);
  }

  /** Stores an element after the last. */
  final void append(Words element) {
    element.array[0] = stage.frame.clockMs();
    last = ++slotsUsed;
    first = size++ == 0 ? last : first;
    write(last, element);
  }

  final Object require(@Nullable Object part) {
    if (part == null) {
      throw new RejectedException("State '" + layout.spec().name() + "' cannot hold null");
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
      dropFirst();
    }
    save();
  }
}
