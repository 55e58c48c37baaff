package takt.runtime.collect;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.MapState;
import takt.runtime.Step;
import takt.runtime.codec.Codec;
import takt.runtime.codec.KeptKeyCodec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.StoreCursor;

/**
 * A map's entries are linked in the order of their last writes, and an index gives each one's slot.
 * Slot 0 stands for none.
 */
final class StoredMap extends Elements implements MapState<Object, Object> {
  private static final int BEFORE = 1;
  private static final int AFTER = 2;
  private static final int VALUE = 1;
  private static final int KEY = 0;

  private final Codec keyCodec;
  private final StoreCursor index;
  private final Words indexKey = new Words();
  private final Words scratch = new Words();

  StoredMap(Stage stage, CollectionLayout layout, Journal journal, Words key) {
    super(stage, layout, journal, key);
    keyCodec = requireNonNull(layout.mapKey());
    index =
        StoreCursor.byKeyAndSuffix(stage.state(), layout.shapes().get(2), CollectionLayout.SLOT);
  }

  @Override
  void begin(Step step) {
    super.begin(step);
    index.begin(step);
  }

  /** Turns the index to a map's key, and returns its slot. */
  private long find(Object mapKey) {
    startIndexKey();
    keyCodec.write(require(mapKey), indexKey);
    return seekIndex();
  }

  private void startIndexKey() {
    indexKey.clear();
    indexKey.add(key.array, key.at, key.size - key.at);
  }

  private long seekIndex() {
    indexKey.add((long) key.size - key.at);
    index.seek(indexKey);
    Words slot = index.value();
    return slot == null ? 0 : slot.next();
  }

  @Override
  void dropFirst() {
    startIndexKey();
    int start = indexKey.size;
    layout.element().copy(element(first), KEY, indexKey);
    if (keyCodec instanceof KeptKeyCodec kept) {
      kept.recodeLast(indexKey, start);
    }
    unlink(seekIndex());
    journal.write(index, null);
  }

  private void unlink(long slot) {
    Words element = element(slot);
    long before = element.array[element.at + BEFORE];
    long after = element.array[element.at + AFTER];
    write(slot, null);
    link(before, AFTER, after);
    link(after, BEFORE, before);
    first = before == 0 ? after : first;
    last = after == 0 ? before : last;
    size--;
  }

  private void link(long slot, int side, long to) {
    if (slot != 0) {
      Words element = element(slot);
      scratch.clear();
      scratch.add(element.array, element.at, element.size - element.at);
      scratch.array[side] = to;
      write(slot, scratch);
    }
  }

  @Override
  public @Nullable Object get(Object mapKey) {
    long slot = find(mapKey);
    return slot == 0 ? null : layout.element().read(element(slot), VALUE);
  }

  @Override
  public void put(Object mapKey, Object value) {
    long old = find(mapKey);
    layout.element().write(encoded, mapKey, require(value));
    load();
    if (old != 0) {
      unlink(old);
    }
    encoded.array[BEFORE] = last;
    link(last, AFTER, slotsUsed + 1);
    append(encoded);
    scratch.clear();
    scratch.add(last);
    journal.write(index, scratch);
    save();
  }

  @Override
  public void remove(Object mapKey) {
    long slot = find(mapKey);
    if (slot != 0) {
      load();
      unlink(slot);
      journal.write(index, null);
      save();
    }
  }

  @Override
  public Map<Object, Object> toMap() {
    load();
    Map<Object, Object> copy = new LinkedHashMap<>();
    for (long slot = first; slot != 0; ) {
      Words element = element(slot);
      copy.put(layout.element().read(element, KEY), layout.element().read(element, VALUE));
      slot = element.array[element.at + AFTER];
    }
    return copy;
  }
}
