package takt.runtime.state;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/**
 * One key group's entries in one state. Entries lie densely in small pages, and move only when the
 * table shrinks. An index with linear probing finds them: a slot holds 32 bits of the key's hash
 * and the entry's address, so growing the index touches no entry.
 */
final class Table {
  /** The first word of an entry that is not in use. The second links to the next such entry. */
  static final long FREE = 0;

  static final int PAGE_ENTRIES = 32;

  /** About what a table's own objects take, and a key in {@link #ordered}. */
  private static final int OBJECT_BYTES = 100;

  private final Arena arena;
  private final int entryWords;

  /**
   * The load at which the index doubles, in 256ths: 45 to 65 percent. Key groups fill at the same
   * pace, and with one limit for all they would all grow in the same batch.
   */
  private final int fullShare;

  long[] index = new long[8];
  private int[] pages = new int[1];
  private int firstFree;

  /** The entries ever taken from the pages, free ones too. */
  int carved;

  int size;

  /** How often an entry has been freed, or the table has shrunk. */
  long moves;

  /** What keys and values of variable size take. */
  long outsideWords;

  /** Bounds on the batches in which the entries were last written. */
  long oldestBatch = Long.MAX_VALUE;

  long oldestTombstone = Long.MAX_VALUE;
  long newestBatch = -1;

  /** Kept by a {@link StoreCursor}. Any other change to the entries drops it. */
  @Nullable DueHeap due;

  /** The keys that have values. Kept and dropped as {@link #due} is, once asked for. */
  @Nullable TimedKeys ordered;

  Table(Arena arena, int entryWords, int group) {
    this.fullShare = 115 + Math.floorMod(Hashes.finish(group), 52);
    this.arena = arena;
    this.entryWords = entryWords;
  }

  /** The address of the entry with this number, below {@link #carved}. */
  int entry(int number) {
    return pages[number / PAGE_ENTRIES] + number % PAGE_ENTRIES * entryWords;
  }

  /** Widens the bounds to cover an entry. */
  void noteStamp(long stamp) {
    long written = KeyedStore.batchOf(stamp);
    oldestBatch = Math.min(oldestBatch, written);
    newestBatch = Math.max(newestBatch, written);
    if (KeyedStore.isCleared(stamp)) {
      oldestTombstone = Math.min(oldestTombstone, written);
    }
  }

  static int hashOf(long slot) {
    return (int) (slot >>> 32);
  }

  /** The first entry with this hash, which almost always is the key's, or zero. */
  int candidate(int hash) {
    long[] slots = index;
    int mask = slots.length - 1;
    for (int i = hash & mask; ; i = (i + 1) & mask) {
      long slot = slots[i];
      if (hashOf(slot) == hash || slot == 0) {
        return (int) slot;
      }
    }
  }

  /** Makes an entry that may hold anything. */
  int insert(int hash) {
    if (++size > (long) index.length * fullShare / 256) {
      resizeIndex(2 * index.length);
    }
    int address = firstFree;
    if (address != 0) {
      firstFree = (int) arena.slab(address)[Arena.place(address) + 1];
    } else {
      address = carve();
    }
    place(slotOf(hash, address));
    return address;
  }

  private void resizeIndex(int slots) {
    long[] old = index;
    index = new long[slots];
    for (long slot : old) {
      if (slot != 0) {
        place(slot);
      }
    }
  }

  private int carve() {
    if (carved % PAGE_ENTRIES == 0) {
      int page = carved / PAGE_ENTRIES;
      if (page == pages.length) {
        pages = Arrays.copyOf(pages, 2 * page);
      }
      pages[page] = arena.pages.allocate(PAGE_ENTRIES * entryWords);
    }
    return entry(carved++);
  }

  private void place(long slot) {
    int mask = index.length - 1;
    int i = hashOf(slot) & mask;
    while (index[i] != 0) {
      i = (i + 1) & mask;
    }
    index[i] = slot;
  }

  /** Frees an entry, and closes the gap in the index. */
  void remove(int hash, int address) {
    int mask = index.length - 1;
    int gap = hash & mask;
    while ((int) index[gap] != address) {
      if (index[gap] == 0) {
        throw new IllegalStateException("An entry is missing from its index");
      }
      gap = (gap + 1) & mask;
    }
    for (int i = (gap + 1) & mask; index[i] != 0; i = (i + 1) & mask) {
      if (((i - hashOf(index[i])) & mask) >= ((i - gap) & mask)) {
        index[gap] = index[i];
        gap = i;
      }
    }
    index[gap] = 0;
    listAsFree(address);
    size--;
    moves++;
  }

  private void listAsFree(int address) {
    long[] slab = arena.slab(address);
    slab[Arena.place(address)] = FREE;
    slab[Arena.place(address) + 1] = firstFree;
    firstFree = address;
  }

  /**
   * Moves the last entries into the free places. Pages also leave the slabs that are being emptied.
   *
   * @param beforeRenumbering sees the address of each entry that gets a lower number
   * @param emptied gets the pages to free. Until then {@link #forwarded} knows the old addresses.
   */
  void shrink(IntConsumer beforeRenumbering, Words emptied) {
    for (int from = size, to = 0; from < carved; from++) {
      if (!isFree(from)) {
        while (!isFree(to)) {
          to++;
        }
        beforeRenumbering.accept(entry(from));
        move(entry(from), entry(to));
      }
    }
    int[] old = Arrays.copyOf(pages, (carved + PAGE_ENTRIES - 1) / PAGE_ENTRIES);
    boolean hasRenumbered = size < carved;
    moves++;
    carved = size;
    firstFree = 0;
    leaveEmptyingSlabs();
    for (int i = 0; i < index.length; i++) {
      if (index[i] != 0 && (hasRenumbered || arena.pages.mustMove((int) index[i]))) {
        index[i] = slotOf(hashOf(index[i]), forwarded((int) index[i]));
      }
    }
    for (int page = 0; page < old.length; page++) {
      if (page * PAGE_ENTRIES >= carved || old[page] != pages[page]) {
        emptied.add(old[page]);
      }
    }
    int slots = Math.max(8, 4 * Integer.highestOneBit(size));
    if (slots < index.length) {
      resizeIndex(slots);
    }
    due = null;
  }

  private void leaveEmptyingSlabs() {
    for (int first = 0; first < carved; first += PAGE_ENTRIES) {
      int from = entry(first);
      if (arena.pages.mustMove(from)) {
        pages[first / PAGE_ENTRIES] = arena.pages.allocate(PAGE_ENTRIES * entryWords);
        for (int i = 0; i < Math.min(PAGE_ENTRIES, carved - first); i++) {
          move(from + i * entryWords, entry(first + i));
        }
      }
    }
  }

  private void move(int from, int to) {
    long[] slab = arena.slab(from);
    System.arraycopy(slab, Arena.place(from), arena.slab(to), Arena.place(to), entryWords);
    slab[Arena.place(from)] = FREE;
    slab[Arena.place(from) + 1] = to;
  }

  /** Where an entry is that had this address before the table began to shrink. */
  int forwarded(int address) {
    long[] slab = arena.slab(address);
    int entry = Arena.place(address);
    return slab[entry] == FREE ? forwarded((int) slab[entry + 1]) : address;
  }

  private static long slotOf(int hash, int address) {
    return (long) hash << 32 | Integer.toUnsignedLong(address);
  }

  private boolean isFree(int number) {
    return arena.slab(entry(number))[Arena.place(entry(number))] == FREE;
  }

  void freePages() {
    for (int first = 0; first < carved; first += PAGE_ENTRIES) {
      arena.pages.free(entry(first), PAGE_ENTRIES * entryWords);
    }
  }

  long bytes() {
    return Long.BYTES * ((long) carved * entryWords + index.length + outsideWords);
  }

  /** Like {@link #bytes}, with its orders and the usual holes between pieces. */
  long usedBytes() {
    return bytes()
        + Long.BYTES * outsideWords / 3
        + (due == null ? 0 : due.sizeBytes())
        + OBJECT_BYTES * (ordered == null ? 1L : 1L + ordered.size());
  }

  long freeBytes() {
    return (long) Long.BYTES * (carved - size) * entryWords;
  }

  void forgetOrders() {
    due = null;
    ordered = null;
  }
}
