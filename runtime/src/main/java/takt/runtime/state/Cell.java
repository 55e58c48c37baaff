package takt.runtime.state;

import java.util.Arrays;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * Where an entry keeps its key, or its value. One of fixed size lies in the entry. Any other lies
 * elsewhere in the arena, and the entry has a word with its length and address, or zero for none.
 */
final class Cell {
  private final Arena arena;
  private final int offset;
  final int fixedWords;
  final boolean inline;

  Cell(Arena arena, int offset, int fixedWords) {
    this.arena = arena;
    this.offset = offset;
    this.fixedWords = fixedWords;
    this.inline = fixedWords != Type.VARIABLE;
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
    Words own = view(slab, entry);
    return Arrays.equals(own.array, own.at, own.size, words, start, start + count);
  }

  /** Fills a cell that owns nothing. Returns the words that it took from the arena. */
  int fill(long[] slab, int entry, long[] words, int start, int count) {
    if (inline) {
      System.arraycopy(words, start, slab, entry + offset, count);
      return 0;
    }
    int address = arena.allocate(count);
    System.arraycopy(words, start, arena.slab(address), Arena.place(address), count);
    slab[entry + offset] = (long) count << 32 | Integer.toUnsignedLong(address);
    return Arena.rounded(count);
  }

  /** Fills an inline cell, and returns {@link Hashes#of} its words. */
  long fillAndDigest(long[] slab, int entry, long[] words, int start, long seed) {
    long hash = seed;
    for (int i = 0; i < fixedWords; i++) {
      long word = words[start + i];
      slab[entry + offset + i] = word;
      hash = Hashes.step(hash, word);
    }
    return Hashes.finish(hash);
  }

  /** The words that the cell has taken from the arena. */
  int owned(long[] slab, int entry) {
    return inline || slab[entry + offset] == 0 ? 0 : Arena.rounded(length(slab[entry + offset]));
  }

  /** Gives back what the cell took from the arena. */
  void free(long[] slab, int entry) {
    if (!inline && slab[entry + offset] != 0) {
      arena.free((int) slab[entry + offset], length(slab[entry + offset]));
    }
    disown(slab, entry);
  }

  /** Forgets what the cell took from the arena, because a copy of the entry now owns it. */
  void disown(long[] slab, int entry) {
    if (!inline) {
      slab[entry + offset] = 0;
    }
  }

  /** Reads the cell's first word outside the entry, to bring it into the cache. */
  long touch(long[] slab, int entry) {
    int address = (int) slab[entry + offset];
    return address == 0 ? 0 : arena.slab(address)[Arena.place(address)];
  }

  private static int length(long reference) {
    return (int) (reference >>> 32);
  }
}
