package takt.runtime.state;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Cuts pieces from slabs of its own. Freed pieces wait in a list for their size, and are never
 * merged. If too many wait in vain, a {@link Compactor} has the slabs retired, moves what is in use
 * out of them, and lets them go. It takes a part of them in each pass, since both copies of what it
 * moves are held until the pass ends.
 */
final class Pieces {
  static final int PASSES = 4;

  /** A larger piece is a slab of its own. */
  private static final int SHARED_WORDS = 1 << 15;

  /** Less than this is not worth moving anything for. */
  private static final int LEAST_WASTE_WORDS = 1 << 12;

  /** With their headers, four of these fill a heap region. */
  private static final int SMALL_SLAB_WORDS = (1 << 17) - 4;

  private final Arena arena;
  private final boolean startsSmall;
  private final int[] freeLists = new int[sizeClass(SHARED_WORDS) + 1];
  private final BitSet slabs = new BitSet();
  private final BitSet retired = new BitSet();

  /** The retired slabs that this pass empties. */
  private final BitSet emptying = new BitSet();

  private long wordsAPass;
  private int open;
  private int openWords;
  private int used;

  /** What has been cut from the slabs that are not retired, and how much of it is in the lists. */
  private long cutWords;

  private long freeWords;

  /** The size of all its slabs, retired ones too, and how much of that is in use. */
  private long slabWords;

  private long usedWords;

  /** What was in use when the slabs were last retired. */
  private long movedWords;

  private Pieces(Arena arena, boolean startsSmall) {
    this.arena = arena;
    this.startsSmall = startsSmall;
  }

  /** For all of a lane's stores together. It soon takes full slabs, which are never copied. */
  static Pieces ofLane(Arena arena) {
    return new Pieces(arena, false);
  }

  /** A lane may have dozens of stores, so each takes a full slab only once it holds two. */
  static Pieces ofStore(Arena arena) {
    return new Pieces(arena, true);
  }

  /** Sizes are exact up to 16 words. From there, there are eight for each doubling. */
  private static int sizeClass(int words) {
    int shift = coarseness(words);
    return (shift << 3) + ((words - 1) >>> shift);
  }

  private static int coarseness(int words) {
    return Math.max(0, Integer.SIZE - 4 - Integer.numberOfLeadingZeros(words - 1));
  }

  /** The words that a piece of this size really takes. */
  static int rounded(int words) {
    return ((words - 1) | ((1 << coarseness(words)) - 1)) + 1;
  }

  /** The piece may hold anything. */
  int allocate(int words) {
    int size = rounded(words);
    arena.takenWords += size;
    if (size > SHARED_WORDS) {
      return Arena.address(arena.addSlab(size), 0);
    }
    usedWords += size;
    int address = freeLists[sizeClass(size)];
    if (address != 0) {
      freeLists[sizeClass(size)] = (int) arena.slab(address)[Arena.place(address)];
      freeWords -= size;
      return address;
    }
    if (size > openWords - used) {
      openWords = nextSlabWords(size);
      open = arena.addSlab(openWords);
      slabs.set(open);
      slabWords += openWords;
      used = 0;
    }
    used += size;
    cutWords += size;
    return Arena.address(open, used - size);
  }

  private int nextSlabWords(int size) {
    int words = Math.min(Arena.SLAB_WORDS, Math.max(4 * openWords, 8 * size + 1024));
    long affordable = arena.affordableSlabWords();
    if (affordable < Arena.SLAB_WORDS) {
      return Math.min(
          Math.min(words, SMALL_SLAB_WORDS), (int) Math.max(affordable, 8 * size + 1024));
    }
    if (!startsSmall || words <= SMALL_SLAB_WORDS) {
      return words;
    }
    boolean isLarge = Math.max(cutWords, movedWords) >= 2L * Arena.SLAB_WORDS;
    return isLarge ? Arena.SLAB_WORDS : SMALL_SLAB_WORDS;
  }

  void free(int address, int words) {
    if (words > SHARED_WORDS) {
      arena.freeSlab(Arena.slabNumber(address));
      return;
    }
    usedWords -= rounded(words);
    if (!retired.get(Arena.slabNumber(address))) {
      arena.slab(address)[Arena.place(address)] = freeLists[sizeClass(words)];
      freeLists[sizeClass(words)] = address;
      freeWords += rounded(words);
    }
  }

  /** Whether over one in so many words is free. */
  boolean isWasteful(int oneIn) {
    return freeWords > LEAST_WASTE_WORDS && oneIn * freeWords > cutWords;
  }

  /** Whether holes take as much as what is in use, and moving that would free them. */
  boolean isMostlyFree() {
    return (isRetiring() || isWasteful(2)) && slabWords - (openWords - used) > 2 * usedWords;
  }

  long usedBytes() {
    return Long.BYTES * usedWords;
  }

  long spareBytes() {
    return Long.BYTES * (slabWords - usedWords);
  }

  /** Cuts no more pieces from the present slabs. */
  void retire() {
    retired.or(slabs);
    slabs.clear();
    wordsAPass = cutWords / PASSES;
    movedWords = cutWords - freeWords;
    Arrays.fill(freeLists, 0);
    openWords = (int) Math.min(Arena.SLAB_WORDS, movedWords / 4);
    used = openWords;
    cutWords = 0;
    freeWords = 0;
  }

  boolean isRetiring() {
    return !retired.isEmpty();
  }

  void beginPass() {
    long words = 0;
    for (int slab : retired.stream().toArray()) {
      words += arena.slabByNumber(slab).length;
      emptying.set(slab, emptying.isEmpty() || words <= wordsAPass);
    }
  }

  boolean mustMove(int address) {
    return emptying.get(Arena.slabNumber(address));
  }

  /** Nothing may point into the pass's slabs any more. */
  void endPass() {
    slabWords -= emptying.stream().mapToLong(slab -> arena.slabByNumber(slab).length).sum();
    emptying.stream().forEach(arena::freeSlab);
    retired.andNot(emptying);
    emptying.clear();
  }
}
