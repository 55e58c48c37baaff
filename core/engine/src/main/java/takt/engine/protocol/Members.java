package takt.engine.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The workers that hold an attempt's places. A place has two <em>sides</em>, with a member on one
 * or on both. The list changes while the attempt runs. Any member's frames are as good as its
 * partner's, so no answer depends on when a worker hears of that.
 *
 * @param epoch of the leader that made this list
 * @param version rises with each change within an epoch
 * @param seats at twice a place's rank plus the side, that member's seat, or {@link #NONE}
 * @param joining the seats of those that are not in step with their place yet
 * @param swapped the ranks whose {@linkplain #first first} member is on side 1
 */
public record Members(long epoch, long version, int[] seats, BitSet joining, BitSet swapped) {
  public static final int NONE = -1;
  public static final int SIDES = 2;

  /** Those of a layout without pairs. */
  public static Members single(int[] seatByRank) {
    int[] seats = new int[SIDES * seatByRank.length];
    Arrays.setAll(seats, slot -> slot % SIDES == 0 ? seatByRank[slot / SIDES] : NONE);
    return new Members(0, 0, seats, new BitSet(), new BitSet());
  }

  public boolean isNewerThan(Members other) {
    return epoch != other.epoch ? epoch > other.epoch : version > other.version;
  }

  public int places() {
    return seats.length / SIDES;
  }

  public int seatAt(int rank, int side) {
    return seats[SIDES * rank + side];
  }

  /** A place's members, joining or not. */
  public int[] seatsOf(int rank) {
    return Arrays.stream(seats, SIDES * rank, SIDES * (rank + 1))
        .filter(seat -> seat != NONE)
        .toArray();
  }

  /** Whether this is the seat of a member that computes. */
  public boolean isLive(int seat) {
    return seat != NONE && !joining.get(seat);
  }

  /** Whether two members compute each place. */
  public boolean areAllPaired() {
    return IntStream.of(seats).allMatch(this::isLive);
  }

  /** The member of a place on one side if that computes, and otherwise the other. */
  public int preferred(int rank, int side) {
    return isLive(seatAt(rank, side)) ? seatAt(rank, side) : seatAt(rank, 1 - side);
  }

  /**
   * The member that does what only one of a place should. It keeps that role when a partner comes,
   * since it has the warm code and the checkpoint under way.
   */
  public int first(int rank) {
    return preferred(rank, swapped.get(rank) ? 1 : 0);
  }

  /** The other member of a member's place, or {@link #NONE}. */
  public int partnerOf(int seat) {
    return seats[slotOf(seat) ^ 1];
  }

  /** The list that follows this one, with a seat or {@link #NONE} at this index of the seats. */
  public Members with(int slot, int seat, boolean isJoining) {
    int[] nextSeats = seats.clone();
    BitSet nextJoining = (BitSet) joining.clone();
    if (seats[slot] != NONE) {
      nextJoining.clear(seats[slot]);
    }
    nextSeats[slot] = seat;
    if (seat != NONE) {
      nextJoining.set(seat, isJoining);
    }
    Members next = new Members(epoch, version + 1, nextSeats, nextJoining, swapped);
    return next.isLive(seat) ? next : next.ledBy(slot ^ 1);
  }

  /** The list that follows this one, with the member at this index as its place's first. */
  public Members ledBy(int slot) {
    BitSet nextSwapped = (BitSet) swapped.clone();
    nextSwapped.set(slot / SIDES, slot % SIDES == 1);
    return new Members(epoch, version + 1, seats, joining, nextSwapped);
  }

  /** The seats of all members. */
  public IntStream all() {
    return Arrays.stream(seats).filter(seat -> seat != NONE);
  }

  /** A seat's index in {@link #seats}, or -1 if it is no member's. */
  public int slotOf(int seat) {
    return IntStream.range(0, seats.length).filter(s -> seats[s] == seat).findFirst().orElse(-1);
  }
}
