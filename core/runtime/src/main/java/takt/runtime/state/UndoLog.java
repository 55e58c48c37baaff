package takt.runtime.state;

import java.util.ArrayDeque;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import takt.runtime.codec.Words;

/**
 * For each batch that is not committed, the stamp and value of every entry as the batch first found
 * it. A copy is led by two words: its key group and address, and its stamp and length.
 *
 * <p>A {@link Patch} leaves only its changes, followed by the length that the value had.
 */
final class UndoLog {
  static final int HEADER_WORDS = 2;

  private static final int PAGE_WORDS = 1 << 13;
  private static final int FIRST_PAGE_WORDS = 1 << 7;
  private static final int MAX_SPARE_PAGES = 512;
  private static final int LENGTH_BITS = 21;

  /**
   * Stands for this length or more, which a value reaches only as an upgrade adds fields. Such a
   * copy fills a page of its own.
   */
  private static final int WHOLE_PAGE = (1 << LENGTH_BITS) - 1;

  /** Set in the first word of a patch. */
  private static final long PATCH = Long.MIN_VALUE;

  private static final long[] NONE = {};

  /** Sees a copy. */
  interface Visitor {
    void entry(int group, int address, long stamp, Words value);
  }

  private record Page(long batch, long[] words, int size, long writtenWords) {}

  private final Arena arena;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private final ArrayDeque<long[]> spare = new ArrayDeque<>();

  /** A little more than the batch before took, if that is not committed, as in a backlog. */
  private int expectedWords;

  private long batch = -1;
  private long heldWords;

  /** With the next, what {@link #noteWritten} has heard for the closed pages and the open one. */
  private long writtenWords;

  private long openWrittenWords;

  /** The page that is being filled, up to {@link #size}. It is not yet among the others. */
  long[] page = NONE;

  int size;

  UndoLog(Arena arena) {
    this.arena = arena;
  }

  /** The copies that follow are of this batch. */
  void begin(long next) {
    closePage();
    expectedWords = 0;
    for (var newest = pages.descendingIterator();
        newest.hasNext() && expectedWords < PAGE_WORDS; ) {
      Page each = newest.next();
      if (each.batch() != batch) {
        break;
      }
      expectedWords += each.size() + each.size() / 3;
    }
    batch = next;
  }

  /** Copies an entry, whose value is in this cell. */
  void add(int group, int address, long[] slab, Cell values) {
    int entry = Arena.place(address);
    int words = values.words(slab, entry);
    if (size + HEADER_WORDS + words > page.length) {
      turnPage(HEADER_WORDS + words);
    }
    lead(page, size, group, address, slab[entry], Math.min(words, WHOLE_PAGE));
    size += HEADER_WORDS;
    values.loops.copy(values.array(slab, entry), values.start(slab, entry), page, size, words);
    size += words;
  }

  /** Notes the changes that undo a patch, of an entry that had this stamp and length. */
  void addPatch(int group, int address, long stamp, Words changes, int length) {
    int words = changes.size + 1;
    if (size + HEADER_WORDS + words > page.length) {
      turnPage(HEADER_WORDS + words);
    }
    lead(page, size, group, address, stamp, words);
    page[size] |= PATCH;
    System.arraycopy(changes.array, 0, page, size + HEADER_WORDS, changes.size);
    size += HEADER_WORDS + words;
    page[size - 1] = length;
  }

  private static int groupOf(long lead) {
    return (int) ((lead & ~PATCH) >>> 32);
  }

  static void lead(long[] page, int at, int group, int address, long stamp, int words) {
    page[at] = (long) group << 32 | Integer.toUnsignedLong(address);
    page[at + 1] = stamp << LENGTH_BITS | words;
  }

  /** A batch's pages start small, since there may be thousands of batches with few copies. */
  private void turnPage(int needed) {
    int likely = page.length == 0 ? expectedWords : 8 * page.length;
    int wanted = Math.max(needed, Math.min(PAGE_WORDS, likely + FIRST_PAGE_WORDS));
    arena.takenWords += wanted;
    closePage();
    page = wanted == PAGE_WORDS && !spare.isEmpty() ? spare.pop() : new long[wanted];
  }

  /** The memory that its pages take, but for the one spare that any log has. */
  long sizeBytes() {
    return Long.BYTES * (heldWords + page.length + Math.max(0L, spare.size() - 1) * PAGE_WORDS);
  }

  /** Notes the size of the entry that was copied last, which its copy may not show. */
  void noteWritten(int words) {
    openWrittenWords += words;
  }

  /** About what the copies take, with the entries that they keep in memory. */
  long pinnedBytes() {
    long copiedWords = heldWords + size;
    return Long.BYTES * (copiedWords + Math.max(copiedWords, writtenWords + openWrittenWords));
  }

  private void closePage() {
    if (size > 0) {
      pages.addLast(new Page(batch, page, size, openWrittenWords));
      writtenWords += openWrittenWords;
      openWrittenWords = 0;
      heldWords += page.length;
    }
    page = NONE;
    size = 0;
  }

  /** No copy is of an entry that was last written before this batch. */
  long firstBatch() {
    return !pages.isEmpty() ? pages.getFirst().batch() : size > 0 ? batch : Long.MAX_VALUE;
  }

  /** Shows the copies and patches in the oldest page, the newest first. */
  void showFirstPage(Visitor ofCopies, Visitor ofPatches) {
    closePage();
    showBackwards(pages.getFirst(), ofCopies, ofPatches);
  }

  /** Frees its memory, and that of the spare pages. */
  void dropFirstPage() {
    recycle(pages.removeFirst());
    spare.clear();
  }

  void forgetUpTo(long last) {
    closePage();
    while (!pages.isEmpty() && pages.getFirst().batch() <= last) {
      recycle(pages.removeFirst());
    }
  }

  /** Shows and drops the copies and patches after a batch, the newest first. */
  void unwindTo(long kept, Visitor ofCopies, Visitor ofPatches) {
    closePage();
    while (!pages.isEmpty() && pages.getLast().batch() > kept) {
      Page last = pages.removeLast();
      showBackwards(last, ofCopies, ofPatches);
      recycle(last);
    }
  }

  /**
   * Shows one key group's copies and patches after a batch, the oldest first.
   *
   * @return how many it has passed, of all key groups
   */
  int showAfter(long kept, int group, Visitor ofCopies, Visitor ofPatches) {
    closePage();
    int passed = 0;
    for (Page each : pages) {
      long[] words = each.words();
      for (int at = 0; each.batch() > kept && at < each.size(); at = next(words, at), passed++) {
        if (groupOf(words[at]) == group && words[at] != 0) {
          show(words, at, ofCopies, ofPatches);
        }
      }
    }
    return passed;
  }

  private static void showBackwards(Page shown, Visitor ofCopies, Visitor ofPatches) {
    long[] words = shown.words();
    int[] starts = IntStream.iterate(0, at -> at < shown.size(), at -> next(words, at)).toArray();
    for (int i = starts.length - 1; i >= 0; i--) {
      int at = starts[i];
      if (words[at] != 0) {
        show(words, at, ofCopies, ofPatches);
      }
    }
  }

  private static void show(long[] words, int at, Visitor ofCopies, Visitor ofPatches) {
    Words value = new Words(words, at + HEADER_WORDS, next(words, at));
    Visitor visitor = (words[at] & PATCH) == 0 ? ofCopies : ofPatches;
    visitor.entry(groupOf(words[at]), (int) words[at], words[at + 1] >>> LENGTH_BITS, value);
  }

  void forgetGroup(int group) {
    closePage();
    for (Page each : pages) {
      long[] words = each.words();
      for (int at = 0; at < each.size(); at = next(words, at)) {
        if (groupOf(words[at]) == group) {
          words[at] = 0;
        }
      }
    }
  }

  /** Follows entries that have moved, given a function of key group and old address. */
  void forward(IntBinaryOperator toNew) {
    pages.forEach(each -> forward(each.words(), each.size(), toNew));
    forward(page, size, toNew);
  }

  private static void forward(long[] words, int end, IntBinaryOperator toNew) {
    for (int at = 0; at < end; at = next(words, at)) {
      if (words[at] != 0) {
        int address = (int) words[at];
        words[at] ^=
            Integer.toUnsignedLong(address ^ toNew.applyAsInt(groupOf(words[at]), address));
      }
    }
  }

  private static int next(long[] words, int at) {
    int length = (int) words[at + 1] & WHOLE_PAGE;
    return length == WHOLE_PAGE ? words.length : at + HEADER_WORDS + length;
  }

  private void recycle(Page done) {
    heldWords -= done.words().length;
    writtenWords -= done.writtenWords();
    if (spare.size() < MAX_SPARE_PAGES && done.words().length == PAGE_WORDS) {
      spare.push(done.words());
    }
  }
}
