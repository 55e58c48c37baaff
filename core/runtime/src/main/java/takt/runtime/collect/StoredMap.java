package takt.runtime.collect;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.MapState;
import takt.runtime.Step;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.KeptKeyCodec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.StoreCursor;

/**
 * A small map is its head's page, and has no slots. One that outgrows that has only loose entries,
 * until it is empty again. They are linked in the order of their last writes, and an index gives
 * each one's slot. Slot 0 stands for none.
 */
final class StoredMap extends Elements implements MapState<Object, Object> {
  private static final int BEFORE = 1;
  private static final int AFTER = 2;
  private static final int VALUE = 1;
  private static final int KEY = 0;

  /** Beyond this, to copy the page for each change costs more than loose entries do. */
  private static final int MAX_PAGE_WORDS = 512;

  private final Codec keyCodec;
  private final StoreCursor index;
  private final Words indexKey = new Words();
  private final Words scratch = new Words();

  // What the user has passed.
  private final Words givenKey = new Words();
  private final Words givenValue = new Words();

  StoredMap(Stage stage, CollectionLayout layout, Journal journal, Words key) {
    super(stage, layout, journal, key);
    keyCodec = requireNonNull(layout.mapKey);
    CollectionLayout.Part part = requireNonNull(layout.index);
    index = StoreCursor.byKeyAndSuffix(stage.state(), part.shape(), part.value()).withoutDigest();
  }

  @Override
  void begin(Step step) {
    super.begin(step);
    index.begin(step);
  }

  @Override
  List<StoreCursor> releaseViews() {
    return List.of(loose, index);
  }

  private boolean isLinked() {
    return slotsUsed > 0;
  }

  private void encodeKey(Object mapKey) {
    givenKey.clear();
    keyCodec.write(require(mapKey), givenKey);
  }

  /** Turns the index to a map's key, and returns its slot. */
  private long find(Words mapKey) {
    int keyWords = key.size - key.at;
    indexKey.clear();
    indexKey.add(key.array, key.at, keyWords);
    indexKey.add(mapKey.array, mapKey.at, mapKey.size - mapKey.at);
    if (layout.indexedKey instanceof KeptKeyCodec kept) {
      kept.recodeLast(indexKey, keyWords);
    }
    indexKey.add(keyWords);
    index.seek(indexKey);
    Words slot = index.value();
    return slot == null ? 0 : slot.next();
  }

  private void writeIndex(@Nullable Words slot) {
    journal.note(Hashes.of(1, indexKey.array, 0, indexKey.size), slot);
    journal.write(index, slot);
  }

  private void write(long slot, @Nullable Words element) {
    note(slot, element);
    writeLoose(slot, element);
  }

  @Override
  long oldestMs() {
    return isLinked() ? element(first).next() : newest.clocks.word(0);
  }

  @Override
  void dropFirst() {
    if (isLinked()) {
      scratch.clear();
      layout.element.copy(element(first), KEY, scratch);
      unlink(find(scratch));
      writeIndex(null);
    } else {
      note(0, newest.keys.view(0));
      newest.dropFirst(1);
      size--;
    }
  }

  /** Returns whether the page had the key. */
  private boolean removeFromPage() {
    int at = newest.keys.indexOf(givenKey);
    if (at >= 0) {
      note(0, givenKey);
      newest.remove(at);
      size--;
    }
    return at >= 0;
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
      note(slot, scratch);
      journal.write(loose, scratch);
    }
  }

  @Override
  public @Nullable Object get(Object mapKey) {
    encodeKey(mapKey);
    load();
    if (isLinked()) {
      long slot = find(givenKey);
      return slot == 0 ? null : layout.element.read(element(slot), VALUE);
    }
    int at = newest.keys.indexOf(givenKey);
    return at < 0 ? null : layout.value.read(newest.values.view(at));
  }

  @Override
  public void put(Object mapKey, Object value) {
    encodeKey(mapKey);
    givenValue.clear();
    layout.value.write(require(value), givenValue);
    int words = givenKey.size + givenValue.size;
    if (words > MAX_PAGE_WORDS) {
      Words.checkSize(layout.element.assemble(encoded, givenKey, givenValue).size);
    }
    load();
    boolean unused = removeFromPage();
    if (layout.packs
        && !isLinked()
        && size < Column.MAX_SIZE
        && newest.keys.words() + newest.values.words() + words <= MAX_PAGE_WORDS) {
      note(Hashes.ofKey(givenKey.array, 0, givenKey.size), givenValue);
      newest.clocks.add(stage.frame.clockMs());
      newest.keys.add(givenKey.array, 0, givenKey.size);
      newest.values.add(givenValue.array, 0, givenValue.size);
      size++;
    } else {
      loosenPage();
      putLoose(stage.frame.clockMs(), givenKey, givenValue);
    }
    save();
  }

  private void loosenPage() {
    size -= newest.size();
    for (int i = 0; i < newest.size(); i++) {
      putLoose(newest.clocks.word(i), newest.keys.view(i), newest.values.view(i));
    }
    newest.clear();
  }

  private void putLoose(long clockMs, Words mapKey, Words value) {
    long old = find(mapKey);
    layout.element.assemble(encoded, mapKey, value);
    encoded.array[0] = clockMs;
    if (old != 0 && layout.packs) {
      replace(old);
      return;
    } else if (old != 0) {
      unlink(old);
    }
    encoded.array[BEFORE] = last;
    link(last, AFTER, slotsUsed + 1);
    takeSlot();
    write(last, encoded);
    scratch.clear();
    scratch.add(last);
    writeIndex(scratch);
  }

  /** Makes an entry the last. Since semantics V4 it keeps its slot, so the index stays as it is. */
  private void replace(long slot) {
    Words element = element(slot);
    long before = element.array[element.at + BEFORE];
    long after = element.array[element.at + AFTER];
    encoded.array[BEFORE] = after == 0 ? before : last;
    write(slot, encoded);
    if (after != 0) {
      loose.expect(key, before);
      loose.expect(key, after);
      loose.expect(key, last);
      loose.fetchExpected();
      link(before, AFTER, after);
      link(after, BEFORE, before);
      link(last, AFTER, slot);
      first = before == 0 ? after : first;
      last = slot;
    }
  }

  @Override
  public void remove(Object mapKey) {
    encodeKey(mapKey);
    load();
    long slot = isLinked() ? find(givenKey) : 0;
    if (slot != 0) {
      unlink(slot);
      writeIndex(null);
      save();
    } else if (removeFromPage()) {
      save();
    }
  }

  @Override
  public Map<Object, Object> toMap() {
    Map<Object, Object> copy = new LinkedHashMap<>(size() / 3 * 4 + 4);
    for (int i = 0; i < newest.size(); i++) {
      copy.put(keyCodec.read(newest.keys.view(i)), layout.value.read(newest.values.view(i)));
    }
    for (long slot = first; slot != 0; ) {
      maybeMakeRoom();
      Words element = element(slot);
      copy.put(layout.element.read(element, KEY), layout.element.read(element, VALUE));
      slot = element.array[element.at + AFTER];
    }
    return copy;
  }
}
