package takt.runtime.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import takt.runtime.JobFailedException;

/**
 * A lane's memory for keyed state: a few large arrays of words, which the collector neither scans
 * nor, at full size, copies. An address is a slab's number and a place in it, and is never zero.
 * {@link Pieces} cuts slabs up.
 */
final class Arena {
  private static final int PLACE_BITS = 20;
  private static final int MAX_SLABS = 1 << (Integer.SIZE - PLACE_BITS);

  /** With its header, a full slab stays just under 8 MB, so it fills whole heap regions. */
  static final int SLAB_WORDS = (1 << PLACE_BITS) - 4;

  /**
   * No slab takes more than one in so many bytes of a worker's room. In a small heap the unused
   * ends of full slabs would add up, and the collector may find no free regions in a row for one.
   */
  private static final int SLAB_ONE_IN = 128;

  private static final long[] NONE = {};

  /** Address zero reads as an entry of zeros, so that a missing one needs no branch. */
  static final int ZERO_WORDS = 32;

  private long[][] slabs = {new long[ZERO_WORDS]};
  private int slabCount = 1;
  private long sizeWords;
  private long roomBytes = Long.MAX_VALUE;
  private final ArrayDeque<Integer> freeSlabs = new ArrayDeque<>();

  /** All the words that entries and their copies have ever been given. */
  long takenWords;

  /** How often entries may have moved. No address outlasts that. */
  int evictions;

  /** The pages of all tables. */
  final Pieces pages = Pieces.ofLane(this);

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

  /** The memory that all slabs take. */
  long sizeBytes() {
    return Long.BYTES * sizeWords;
  }

  void liesIn(long itsRoomBytes) {
    roomBytes = itsRoomBytes;
  }

  long affordableSlabWords() {
    return Math.max(roomBytes, sizeBytes()) / SLAB_ONE_IN / Long.BYTES;
  }

  static int place(int address) {
    return address & ((1 << PLACE_BITS) - 1);
  }

  static int address(int slabNumber, int place) {
    return slabNumber << PLACE_BITS | place;
  }

  void freeSlab(int number) {
    sizeWords -= slabs[number].length;
    slabs[number] = NONE;
    freeSlabs.push(number);
  }

  /** Returns the slab's number. */
  int addSlab(int words) {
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
    sizeWords += words;
    return number;
  }
}
