package takt.runtime.collect;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.state.StoreCursor;

/**
 * Makes one record's writes at once, and remembers what they replaced, so that a throw can take
 * them back.
 */
final class Journal {
  /**
   * @param keyAt where the key starts in {@link #saved}. The old value follows it, if there was
   *     one.
   */
  private record Write(StoreCursor store, int keyAt, int valueAt, int end) {}

  private final List<Write> writes = new ArrayList<>();
  private final Words saved = new Words();
  private long digest;

  /** Sets or clears the entry that the cursor is at. */
  void write(StoreCursor store, @Nullable Words value) {
    int keyAt = saved.size;
    save(store.key());
    int valueAt = saved.size;
    save(store.value());
    writes.add(new Write(store, keyAt, valueAt, saved.size));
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

  private void save(@Nullable Words words) {
    if (words != null) {
      saved.add(words.array, words.at, words.size - words.at);
    }
  }

  /** Lets the writes stand, and returns their part in the work digest. */
  long keep() {
    long kept = digest;
    if (!writes.isEmpty()) {
      writes.clear();
      saved.clearAndTrim();
    }
    digest = 0;
    return kept;
  }

  void takeBack() {
    for (int i = writes.size() - 1; i >= 0; i--) {
      Write write = writes.get(i);
      write.store.seek(new Words(saved.array, write.keyAt, write.valueAt));
      if (write.valueAt == write.end) {
        write.store.clear();
      } else {
        write.store.set(new Words(saved.array, write.valueAt, write.end));
      }
    }
    keep();
  }
}
