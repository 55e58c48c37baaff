package takt.engine.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An attempt's latest {@link Members}, as one of them sees them. */
public final class PlaceMembers {
  private final int seat;
  private final int slot;
  private final List<Runnable> listeners = new ArrayList<>();
  private Members members;
  private int[] rankOfSeat;

  /**
   * @param seat this worker's, which must be a member's
   */
  public PlaceMembers(Members members, int seat) {
    this.members = members;
    this.seat = seat;
    slot = members.slotOf(seat);
    rankOfSeat = ranks(members);
  }

  public Members latest() {
    return members;
  }

  /** Takes a later list, in which this worker keeps its place and its side. */
  public void update(Members next) {
    if (next.isNewerThan(members)) {
      members = next;
      rankOfSeat = ranks(next);
      List.copyOf(listeners).forEach(Runnable::run);
    }
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** This worker's seat. */
  public int seat() {
    return seat;
  }

  /** The rank of this worker's place. */
  public int rank() {
    return slot / Members.SIDES;
  }

  public int side() {
    return slot % Members.SIDES;
  }

  /** The seat of the other member of this worker's place, or {@link Members#NONE}. */
  public int partner() {
    return members.seatAt(rank(), 1 - side());
  }

  /** Whether this worker does what only one member of its place should. */
  public boolean isFirst() {
    return members.first(rank()) == seat;
  }

  public int seatAt(int rank, int side) {
    return members.seatAt(rank, side);
  }

  public int[] seatsOf(int rank) {
    return members.seatsOf(rank);
  }

  /** A place's member on this worker's side if that computes, and otherwise the other. */
  public int preferred(int rank) {
    return members.preferred(rank, side());
  }

  public boolean isJoining(int other) {
    return members.joining().get(other);
  }

  /** The rank of a member's place, or -1 for another seat. */
  public int rankOf(int other) {
    return other >= 0 && other < rankOfSeat.length ? rankOfSeat[other] : -1;
  }

  private static int[] ranks(Members members) {
    int[] ranks = new int[members.all().max().orElseThrow() + 1];
    Arrays.fill(ranks, -1);
    for (int rank = 0; rank < members.places(); rank++) {
      for (int member : members.seatsOf(rank)) {
        ranks[member] = rank;
      }
    }
    return ranks;
  }
}
