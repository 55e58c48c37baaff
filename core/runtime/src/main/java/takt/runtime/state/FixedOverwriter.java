package takt.runtime.state;

import java.lang.invoke.MethodHandles;
import takt.runtime.codec.ClassCopies;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/**
 * The usual write in a straight line, for values of one size, while the undo log has room for the
 * old one. The size is this {@linkplain ClassCopies copy's} data.
 */
final class FixedOverwriter extends Overwriter {
  private static final int WORDS = ClassCopies.data(MethodHandles.lookup(), Integer.class);

  private final Arena arena;
  private final int valueAt;

  FixedOverwriter(KeyedStore store) {
    super(store);
    arena = store.arena;
    valueAt = store.keys.end();
  }

  @Override
  public long write(long hash, int address, Words value) {
    long[] slab = arena.slab(address);
    int entry = Arena.place(address);
    int start = entry + valueAt;
    long old = slab[entry];
    if (old != store.liveStamp) {
      UndoLog undo = store.copies;
      long[] page = undo.page;
      int at = undo.size;
      int group = Hashes.group(hash, store.savers.length);
      if (old > store.liveStamp || at > page.length - (UndoLog.HEADER_WORDS + WORDS)) {
        return store.write(hash, address, value);
      }
      if (old == Table.FREE) {
        // A new entry is in no cache, and only a read would wait for it.
        undo.size = at + UndoLog.HEADER_WORDS;
        UndoLog.lead(page, at, group, address, old, 0);
        undo.noteWritten(valueAt + WORDS);
      } else {
        if (old <= store.savedStamp) {
          store.beforeWrite(group, slab, entry);
        }
        undo.size = at + UndoLog.HEADER_WORDS + WORDS;
        UndoLog.lead(page, at, group, address, old, WORDS);
        for (int i = 0; i < WORDS; i++) {
          page[at + UndoLog.HEADER_WORDS + i] = slab[start + i];
        }
      }
      slab[entry] = store.liveStamp;
    }
    long[] words = value.array;
    long digest = hash;
    for (int i = 0; i < WORDS; i++) {
      long word = words[i];
      slab[start + i] = word;
      digest = Hashes.step(digest, word);
    }
    return Hashes.finish(digest);
  }
}
