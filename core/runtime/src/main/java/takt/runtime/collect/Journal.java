package takt.runtime.collect;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.state.LaneState;
import takt.runtime.state.StoreCursor;

/**
 * Makes one record's writes at once, and remembers what they replaced, so that a throw can take
 * them back.
 */
final class Journal {
  /** Each write leaves its key, the old value if there was one, their sizes, and its store. */
  private final Words saved = new Words();

  private final List<StoreCursor> stores = new ArrayList<>();
  private final LaneState state;
  private final Supplier<List<StoreCursor>> releaseViews;
  private long fullAtWords = Long.MAX_VALUE;
  private long digest;

  /**
   * @param releaseViews does {@link Elements#releaseViews} for all that share it
   */
  Journal(LaneState state, Supplier<List<StoreCursor>> releaseViews) {
    this.releaseViews = releaseViews;
    this.state = state;
  }

  /** Sets or clears the entry that the cursor is at. */
  void write(StoreCursor store, @Nullable Words value) {
    if (!stores.contains(store)) {
      stores.add(store);
    }
    Words key = store.key();
    Words old = store.value();
    int keyWords = key.size - key.at;
    int oldWords = old == null ? 0 : old.size - old.at;
    int number = stores.indexOf(store);
    // The job's stack may overflow in any call, so the copy counts only once it is whole.
    int at = saved.extend(keyWords + oldWords + 2);
    saved.size = at;
    System.arraycopy(key.array, key.at, saved.array, at, keyWords);
    if (old != null) {
      System.arraycopy(old.array, old.at, saved.array, at + keyWords, oldWords);
    }
    saved.size += keyWords + oldWords;
    saved.array[saved.size++] = (long) keyWords << Integer.SIZE | oldWords;
    saved.array[saved.size++] = number;
    if (value == null) {
      store.clear();
    } else {
      store.set(value);
    }
  }

  /** Adds a change to the work digest. */
  void note(long keyHash, @Nullable Words value) {
    digest +=
        value == null ? keyHash : Hashes.of(keyHash, value.array, value.at, value.size - value.at);
  }

  /** Lets the writes stand, and returns their part in the work digest. */
  long keep() {
    long kept = digest;
    saved.clearAndTrim();
    state.spill().clear();
    fullAtWords = Long.MAX_VALUE;
    digest = 0;
    return kept;
  }

  /** Hears that the record uses a list or a map. */
  void enter() {
    fullAtWords = Math.min(fullAtWords, state.nextLookWords());
  }

  /** Once the record has taken much memory, its elements and their copies here may go to disk. */
  void maybeMakeRoom() {
    if (state.takenWords() >= fullAtWords) {
      if (saved.size > 0) {
        state.spill().push(saved);
      }
      state.makeRoomIn(releaseViews.get());
      fullAtWords = state.nextLookWords();
    }
  }

  void takeBack() {
    takeBackSaved();
    while (state.spill().pop(saved)) {
      state.makeRoomIn(stores);
      takeBackSaved();
    }
    keep();
  }

  private void takeBackSaved() {
    while (saved.size > 0) {
      StoreCursor store = stores.get((int) saved.array[saved.size - 1]);
      int end = saved.size - 2;
      int valueAt = end - (int) saved.array[end];
      saved.size = valueAt - (int) (saved.array[end] >>> Integer.SIZE);
      store.seek(new Words(saved.array, saved.size, valueAt));
      if (valueAt == end) {
        store.clear();
      } else {
        store.set(new Words(saved.array, valueAt, end));
      }
    }
  }
}
