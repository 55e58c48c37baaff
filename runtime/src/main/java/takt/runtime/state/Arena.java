package takt.runtime.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import takt.runtime.JobFailedException;

/**
 * A lane's memory for keyed state: a few large arrays of words, which the collector neither scans
 * nor, at full size, copies. An address is a slab's number and a place in it, and is never zero.
 * Freed pieces wait in a list for their size.
 */
final class Arena {
  private static final int PLACE_BITS = 20;
  private static final int MAX_SLABS = 1 << (Integer.SIZE - PLACE_BITS);

  /** With its header, a full slab stays just under 8 MB, so it fills whole heap regions. */
  private static final int SLAB_WORDS = (1 << PLACE_BITS) - 4;

  /** A larger piece is a slab of its own. */
  private static final int SHARED_WORDS = 1 << 15;

  private static final long[] NONE = {};

  /** Address zero reads as an entry of zeros, so that a missing one needs no branch. */
  static final int ZERO_WORDS = 32;

  private long[][] slabs = {new long[ZERO_WORDS]};
  private int slabCount = 1;
  private final ArrayDeque<Integer> freeSlabs = new ArrayDeque<>();
  private final int[] freePieces = new int[sizeClass(SHARED_WORDS) + 1];
  private int open;
  private int used = ZERO_WORDS;

  long[] slab(int address) {
    return slabs[slabNumber(address)];
  }

  long[] slabByNumber(int number) {
    return slabs[number];
  }

  /** Above the number of every slab. */
  int slabCount() {
    return slabs.length;
  }

  static int slabNumber(int address) {
    return address >>> PLACE_BITS;
  }

  static int place(int address) {
    return address & ((1 << PLACE_BITS) - 1);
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
    if (size > SHARED_WORDS) {
      return addSlab(size) << PLACE_BITS;
    }
    int address = freePieces[sizeClass(size)];
    if (address != 0) {
      freePieces[sizeClass(size)] = (int) slab(address)[place(address)];
      return address;
    }
    if (size > slabs[open].length - used) {
      open = addSlab(Math.min(SLAB_WORDS, Math.max(4 * slabs[open].length, 8 * size + 1024)));
      used = 0;
    }
    used += size;
    return open << PLACE_BITS | (used - size);
  }

  void free(int address, int words) {
    if (words > SHARED_WORDS) {
      slabs[address >>> PLACE_BITS] = NONE;
      freeSlabs.push(address >>> PLACE_BITS);
    } else {
      slab(address)[place(address)] = freePieces[sizeClass(words)];
      freePieces[sizeClass(words)] = address;
    }
  }

  private int addSlab(int words) {
    if (freeSlabs.isEmpty() && slabCount == MAX_SLABS) {
      throw new JobFailedException(
          "One thread's state is over its limit of 32 GB, or of 4,000 values larger than 256 KB."
              + " Add workers or cores, or let the state expire.");
    }
    int number = freeSlabs.isEmpty() ? slabCount++ : freeSlabs.pop();
    if (number == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * number);
    }
    slabs[number] = new long[words];
    return number;
  }
}
