package takt.runtime.state;

import takt.runtime.codec.Type;
import takt.runtime.codec.WordLoops;
import takt.runtime.codec.Words;

/**
 * Where an entry keeps its key, or its value. One of fixed size lies in the entry. Any other lies
 * elsewhere in the arena, and the entry has a word with its length and address, or zero for none.
 */
final class Cell {
  private final Arena arena;
  private final Pieces pieces;
  private final int offset;
  final int fixedWords;
  final boolean inline;
  final WordLoops loops;

  Cell(Arena arena, Pieces pieces, int offset, int fixedWords) {
    this.arena = arena;
    this.pieces = pieces;
    this.offset = offset;
    this.fixedWords = fixedWords;
    this.inline = fixedWords != Type.VARIABLE;
    loops = WordLoops.of(fixedWords);
  }

  /** The words of an entry up to the end of this cell. */
  int end() {
    return offset + (inline ? fixedWords : 1);
  }

  long[] array(long[] slab, int entry) {
    return inline ? slab : arena.slab((int) slab[entry + offset]);
  }

  int start(long[] slab, int entry) {
    return inline ? entry + offset : Arena.place((int) slab[entry + offset]);
  }

  int words(long[] slab, int entry) {
    return inline ? fixedWords : length(slab[entry + offset]);
  }

  Words view(long[] slab, int entry) {
    int start = start(slab, entry);
    return new Words(array(slab, entry), start, start + words(slab, entry));
  }

  boolean holds(long[] slab, int entry, long[] words, int start, int count) {
    if (fixedWords == 1) {
      return slab[entry + offset] == words[start];
    }
    if (words(slab, entry) != count || slab[entry] == Table.FREE) {
      return false;
    }
    long[] own = array(slab, entry);
    int first = start(slab, entry);
    long differing = 0;
    for (int i = 0; i < count; i++) {
      differing |= own[first + i] ^ words[start + i];
    }
    return differing == 0;
  }

  /** Empties the cell of a new entry. */
  void init(long[] slab, int entry) {
    if (!inline) {
      slab[entry + offset] = 0;
    }
  }

  /** Overwrites in place if the size allows. Returns how many more words the cell now takes. */
  int fill(long[] slab, int entry, long[] words, int start, int count) {
    int growth = 0;
    if (!inline) {
      int address = (int) slab[entry + offset];
      if (address == 0 || Pieces.rounded(words(slab, entry)) != Pieces.rounded(count)) {
        growth = Pieces.rounded(count) - free(slab, entry);
        address = pieces.allocate(count);
      }
      slab[entry + offset] = (long) count << 32 | Integer.toUnsignedLong(address);
    }
    loops.copy(words, start, array(slab, entry), start(slab, entry), words(slab, entry));
    return growth;
  }

  /** Like {@link #fill}, but it keeps the words that still fit, and any new ones hold anything. */
  int resize(long[] slab, int entry, int count) {
    int address = (int) slab[entry + offset];
    int had = words(slab, entry);
    int growth = Pieces.rounded(count) - Pieces.rounded(had);
    if (growth != 0) {
      int old = address;
      address = pieces.allocate(count);
      System.arraycopy(
          arena.slab(old),
          Arena.place(old),
          arena.slab(address),
          Arena.place(address),
          Math.min(had, count));
      pieces.free(old, had);
    }
    slab[entry + offset] = (long) count << 32 | Integer.toUnsignedLong(address);
    return growth;
  }

  /** Gives back what the cell took from the arena, and returns how many words that was. */
  int free(long[] slab, int entry) {
    long reference = slab[entry + offset];
    if (inline || reference == 0) {
      return 0;
    }
    pieces.free((int) reference, length(reference));
    slab[entry + offset] = 0;
    return Pieces.rounded(length(reference));
  }

  /** Returns whether the cell lay in a slab that is being emptied. */
  boolean maybeMove(long[] slab, int entry) {
    long reference = inline ? 0 : slab[entry + offset];
    boolean moves = reference != 0 && pieces.mustMove((int) reference);
    if (moves) {
      Words old = view(slab, entry);
      free(slab, entry);
      fill(slab, entry, old.array, old.at, length(reference));
    }
    return moves;
  }

  /** The length and address of what lies outside an entry, or zero if there is no entry. */
  long reference(int entryAddress) {
    return entryAddress == 0 ? 0 : arena.slab(entryAddress)[Arena.place(entryAddress) + offset];
  }

  static int length(long reference) {
    return (int) (reference >>> 32);
  }
}
