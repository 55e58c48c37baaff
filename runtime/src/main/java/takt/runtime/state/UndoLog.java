package takt.runtime.state;

import java.util.ArrayDeque;
import takt.runtime.codec.Words;

/**
 * For each batch that is not committed, the stamp and value of every entry as the batch first found
 * it. A copy is led by two words: its group and address, and its stamp and length.
 */
final class UndoLog {
  private static final int PAGE_WORDS = 1 << 13;
  private static final int MAX_SPARE_PAGES = 512;
  private static final int LENGTH_BITS = 21;

  /** Sees a copy. */
  interface Visitor {
    void entry(int group, int address, long stamp, Words value);
  }

  private record Page(long batch, Words words) {}

  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private final ArrayDeque<Words> spare = new ArrayDeque<>();
  private Words open = new Words();
  private long openBatch = -1;

  /** Copies an entry, whose value is in this cell. */
  void add(long batch, int group, int address, long[] slab, Cell values) {
    int entry = Arena.place(address);
    int words = values.words(slab, entry);
    if (batch != openBatch || open.size + 2 + words > PAGE_WORDS) {
      turnPage(batch);
    }
    int at = open.extend(2 + words);
    long[] copies = open.array;
    copies[at] = (long) group << 32 | Integer.toUnsignedLong(address);
    copies[at + 1] = slab[entry] << LENGTH_BITS | words;
    values.loops.copy(values.array(slab, entry), values.start(slab, entry), copies, at + 2, words);
  }

  private void turnPage(long batch) {
    open = spare.isEmpty() ? new Words() : spare.pop();
    if (batch == openBatch) {
      open.reserve(PAGE_WORDS);
    }
    openBatch = batch;
    pages.addLast(new Page(batch, open));
  }

  void forgetUpTo(long batch) {
    while (!pages.isEmpty() && pages.getFirst().batch() <= batch) {
      recycle(pages.removeFirst());
    }
  }

  /** Shows and drops the copies after a batch, the newest batch first. */
  void unwindTo(long batch, Visitor visitor) {
    while (!pages.isEmpty() && pages.getLast().batch() > batch) {
      Page page = pages.removeLast();
      long[] words = page.words().array;
      for (int at = 0; at < page.words().size; at = next(words, at)) {
        if (words[at] != 0) {
          Words value = new Words(words, at + 2, next(words, at));
          long stamp = words[at + 1] >>> LENGTH_BITS;
          visitor.entry((int) (words[at] >>> 32), (int) words[at], stamp, value);
        }
      }
      recycle(page);
    }
  }

  void forgetGroup(int group) {
    for (Page page : pages) {
      long[] words = page.words().array;
      for (int at = 0; at < page.words().size; at = next(words, at)) {
        if (words[at] >>> 32 == group) {
          words[at] = 0;
        }
      }
    }
  }

  private static int next(long[] words, int at) {
    return at + 2 + ((int) words[at + 1] & ((1 << LENGTH_BITS) - 1));
  }

  private void recycle(Page page) {
    if (page.batch() == openBatch) {
      openBatch = -1;
    }
    if (spare.size() < MAX_SPARE_PAGES && page.words().array.length <= 2 * PAGE_WORDS) {
      page.words().clear();
      spare.push(page.words());
    }
  }
}
