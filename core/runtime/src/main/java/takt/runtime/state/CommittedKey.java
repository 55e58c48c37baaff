package takt.runtime.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.runtime.KeyEntries;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * One read of a key in a lane that may have run later batches. What those have changed is undone on
 * a copy, so reads cost a job nothing until one is made.
 */
final class CommittedKey {
  /** So many copies for undo are passed in the time of a look-up. */
  private static final int STEPS_A_LOOK_UP = 32;

  /** This also keeps an answer under 8 MB. */
  private static final int WORDS_A_LOOK_UP = 8;

  /** Unless it is a patch, the words are the whole value. */
  private record Undo(boolean isPatch, long stamp, Words words) {}

  private final Map<String, Store> stores;
  private final String state;
  private final long[] key;
  private final long batch;
  private final List<KeyEntries.Entry> found = new ArrayList<>();

  /** By store and address, what undoes the key group's later changes, the oldest first. */
  private final Map<String, Map<Integer, List<Undo>>> undos = new HashMap<>();

  private int work;
  private int undoWork;

  CommittedKey(Map<String, Store> stores, String state, long[] key, long batch) {
    this.stores = stores;
    this.state = state;
    this.key = key;
    this.batch = batch;
  }

  KeyEntries read() {
    long[] head = take("", 0);
    Store heads = stores.get(state);
    Store loose = stores.get(state + KeyLookup.ELEMENTS);
    if (head != null && heads != null && loose != null) {
      long first = field(heads, "first").get(head, 0);
      if (heads.shape().key().endsWith(KeyLookup.WITH_LIST)) {
        takeList(first, field(heads, "last").get(head, 0));
      } else {
        takeChain(first, field(loose, "after"));
      }
    }
    return new KeyEntries(hasRoom() ? found : List.of(), hasRoom(), work + undoWork);
  }

  private void takeList(long first, long last) {
    for (long page = (first - 1) / KeyLookup.PAGE_SLOTS;
        page * KeyLookup.PAGE_SLOTS < last && hasRoom();
        page++) {
      take(KeyLookup.PAGES, page);
    }
    for (long slot = first; slot <= last && hasRoom(); slot++) {
      take(KeyLookup.ELEMENTS, slot);
    }
  }

  private void takeChain(long first, Type.Field after) {
    long[] element = take(KeyLookup.ELEMENTS, first);
    while (element != null && hasRoom()) {
      element = take(KeyLookup.ELEMENTS, after.get(element, 0));
    }
  }

  private boolean hasRoom() {
    return work <= KeyEntries.MAX_WORK;
  }

  private static Type.Field field(Store store, String name) {
    return ((Type.Struct) Shapes.parse(store.shape().value()))
        .fields().stream().filter(field -> field.name().equals(name)).findAny().orElseThrow();
  }

  /** Adds an entry to the result and returns its value, if it had one. */
  private long @Nullable [] take(String part, long suffix) {
    work++;
    if (!(stores.get(state + part) instanceof KeyedStore store)) {
      return null;
    }
    long[] own = key;
    if (!part.isEmpty()) {
      own = Arrays.copyOf(key, key.length + 1);
      own[key.length] = suffix;
    }
    long hash = store.keyHash.of(own, 0, own.length);
    int address = store.locate(hash, own, 0, own.length);
    if (address == KeyedStore.ABSENT) {
      return null;
    }
    long stamp = store.entryArray(address)[KeyedStore.entryStart(address)];
    long[] value = KeyedStore.isCleared(stamp) ? new long[0] : copyOf(store.value(address));
    List<Undo> later =
        KeyedStore.batchOf(stamp) > batch
            ? undos
                .computeIfAbsent(part, unused -> undosOf(store, hash))
                .getOrDefault(address, List.of())
            : List.of();
    for (int i = later.size() - 1; i >= 0; i--) {
      stamp = later.get(i).stamp;
      value = undone(value, later.get(i));
    }
    if (KeyedStore.batchOf(stamp) > batch) {
      throw new IllegalStateException("The state after batch " + batch + " is gone");
    }
    if (stamp == Table.FREE || KeyedStore.isCleared(stamp)) {
      return null;
    }
    work += value.length / WORDS_A_LOOK_UP;
    found.add(new KeyEntries.Entry(part, suffix, KeyedStore.batchOf(stamp), value));
    return value;
  }

  private Map<Integer, List<Undo>> undosOf(KeyedStore store, long hash) {
    Map<Integer, List<Undo>> byAddress = new HashMap<>();
    int passed =
        store.undo.showAfter(
            batch,
            Hashes.group(hash, store.tables.length),
            collecting(false, byAddress),
            collecting(true, byAddress));
    undoWork += passed / STEPS_A_LOOK_UP;
    return byAddress;
  }

  private static UndoLog.Visitor collecting(boolean isPatch, Map<Integer, List<Undo>> byAddress) {
    return (group, address, stamp, words) ->
        byAddress
            .computeIfAbsent(address, unused -> new ArrayList<>())
            .add(new Undo(isPatch, stamp, words));
  }

  private static long[] undone(long[] value, Undo undo) {
    Words words = undo.words;
    if (!undo.isPatch) {
      return copyOf(words);
    }
    for (int i = words.at; i < words.size - 1; i += 2) {
      value[(int) words.array[i]] = words.array[i + 1];
    }
    int length = (int) words.array[words.size - 1];
    return length == value.length ? value : Arrays.copyOf(value, length);
  }

  private static long[] copyOf(Words view) {
    return Arrays.copyOfRange(view.array, view.at, view.size);
  }
}
