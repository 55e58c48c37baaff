package takt.runtime.state;

import java.util.ArrayDeque;
import takt.runtime.codec.Words;

/** For each batch that is not committed, a copy of every entry as the batch first found it. */
final class UndoLog {
  private static final int PAGE_WORDS = 1 << 13;
  private static final int MAX_SPARE_PAGES = 512;

  /** Sees a copy of an entry, which starts at {@code at}. */
  interface Visitor {
    void entry(int group, int address, long[] copy, int at);
  }

  private record Page(long batch, Words words) {}

  private final int entryWords;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private final ArrayDeque<Words> spare = new ArrayDeque<>();
  private Words open = new Words();
  private long openBatch = -1;

  UndoLog(int entryWords) {
    this.entryWords = entryWords;
  }

  void add(long batch, int group, int address, long[] slab, int entry) {
    if (batch != openBatch || open.size >= PAGE_WORDS) {
      turnPage(batch);
    }
    int at = open.extend(1 + entryWords);
    open.array[at] = (long) group << 32 | Integer.toUnsignedLong(address);
    long[] copies = open.array;
    // Not arraycopy, whose wide loads reach into the next cache line, which was not fetched.
    for (int i = 0; i < entryWords; i++) {
      copies[at + 1 + i] = slab[entry + i];
    }
  }

  private void turnPage(long batch) {
    open = spare.isEmpty() ? new Words() : spare.pop();
    if (batch == openBatch) {
      open.reserve(PAGE_WORDS + 1 + entryWords);
    }
    openBatch = batch;
    pages.addLast(new Page(batch, open));
  }

  /** Drops the copies up to a batch, showing them first to the visitor if asked to. */
  void forgetUpTo(long batch, boolean visit, Visitor visitor) {
    while (!pages.isEmpty() && pages.getFirst().batch() <= batch) {
      recycle(pages.removeFirst(), visit, visitor);
    }
  }

  /** Shows and drops the copies after a batch, the newest batch first. */
  void unwindTo(long batch, Visitor visitor) {
    while (!pages.isEmpty() && pages.getLast().batch() > batch) {
      recycle(pages.removeLast(), true, visitor);
    }
  }

  /** Shows and drops one group's copies. */
  void forgetGroup(int group, Visitor visitor) {
    for (Page page : pages) {
      long[] words = page.words().array;
      for (int at = 0; at < page.words().size; at += 1 + entryWords) {
        if (words[at] != 0 && words[at] >>> 32 == group) {
          visitor.entry(group, (int) words[at], words, at + 1);
          words[at] = 0;
        }
      }
    }
  }

  private void recycle(Page page, boolean visit, Visitor visitor) {
    long[] words = page.words().array;
    for (int at = 0; visit && at < page.words().size; at += 1 + entryWords) {
      if (words[at] != 0) {
        visitor.entry((int) (words[at] >>> 32), (int) words[at], words, at + 1);
      }
    }
    if (page.batch() == openBatch) {
      openBatch = -1;
    }
    if (spare.size() < MAX_SPARE_PAGES) {
      page.words().clear();
      spare.push(page.words());
    }
  }
}
