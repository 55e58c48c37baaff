package takt.engine.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.engine.protocol.Members;
import takt.engine.protocol.Pairing;
import takt.engine.protocol.PlaceMembers;

/** The workers that hold the other places, and which of them send to which. */
final class Peers {
  final PlaceMembers members;
  final boolean isPaired;
  private final Supplier<Roster> roster;
  private final Map<Integer, PeerPaths> bySeat = new HashMap<>();

  Peers(PlaceMembers members, @Nullable Pairing pairing, Supplier<Roster> roster) {
    this.members = members;
    this.roster = roster;
    isPaired = pairing != null;
    if (!isPaired) {
      members.latest().all().forEach(this::of);
    }
    members.onChange(() -> bySeat.keySet().removeIf(seat -> members.rankOf(seat) < 0));
  }

  /**
   * Null for a member that this worker's roster lacks so far. Without pairs a worker keeps its
   * address for the whole attempt, but a member may return with another.
   */
  @Nullable PeerPaths of(int seat) {
    PeerPaths known = bySeat.get(seat);
    if (known != null && !isPaired) {
      return known;
    }
    Roster now = roster.get();
    if (seat == Members.NONE || seat >= now.members().size()) {
      return null;
    }
    String address = now.member(seat).address();
    if (known == null || !known.address.equals(address)) {
      known = new PeerPaths(seat, address);
      bySeat.put(seat, known);
    }
    return known;
  }

  @Nullable PeerPaths at(int rank, int side) {
    return of(members.seatAt(rank, side));
  }

  /** The member of a place that sends to this worker unasked, or the nearer one if both do. */
  @Nullable PeerPaths usual(int rank) {
    return of(members.preferred(rank));
  }

  int senderOf(ShuffleFrame frame) {
    return isPaired ? frame.seat() : members.seatAt(frame.sender(), 0);
  }

  /** Whether only one member of a place sends this frame to each receiver, until that asks. */
  boolean isHedged(long key) {
    return isPaired && FrameKeys.hasRecords(key);
  }

  boolean isLive(int rank, int side) {
    return members.latest().isLive(members.seatAt(rank, side));
  }

  /** Whether both members of a place compute. */
  boolean hasTwo(int rank) {
    return isLive(rank, 0) && isLive(rank, 1);
  }

  boolean reaches(Reach reach, int rank, int side) {
    return reach == Reach.BOTH
        || (reach == Reach.OWN_SIDE) == (side == members.side())
        || !hasTwo(rank)
        || !hasTwo(members.rank());
  }

  /** Whether a {@link PartnerRelay} can bring this worker a place's frames. */
  boolean canBeRelayed(int rank) {
    return isLive(members.rank(), 1 - members.side()) && isLive(rank, 1 - members.side());
  }

  /**
   * Whether this worker sends a frame to one member of its place without an ask.
   *
   * @param fitsRelay whether that one's partner could pass it on
   */
  boolean sendsUnasked(
      long key, boolean fitsRelay, int rank, int side, PeerPaths receiver, long nowMs) {
    boolean isRelayed = fitsRelay && side != members.side() && isLive(rank, members.side());
    return !isHedged(key)
        || (members.latest().preferred(members.rank(), side) == members.seat() && !isRelayed)
        || receiver.isHedging(nowMs);
  }
}
