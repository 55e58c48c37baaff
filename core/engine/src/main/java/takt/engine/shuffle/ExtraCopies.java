package takt.engine.shuffle;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import takt.base.Message;
import takt.engine.policy.ShuffleTuning;

/**
 * Ends the second ways that a member has asked for a place's frames on: its partner's relay, the
 * sender's partner, or a detour. Each lasts until the usual way has brought a frame in time. So a
 * sender that stands still costs one wait, and one that was late once costs few bytes.
 */
final class ExtraCopies {
  /** Says that the member on this seat needs no second copies of this place's frames. */
  @Message(tag = 29)
  record Enough(int rank, int seat) {}

  private final Peers peers;
  private final RangeFrames ranges;
  private final Collection<AwaitedFrames> waits;
  private final BiConsumer<Integer, Record> toSeat;

  /** By the rank of the frames' place. */
  private final Map<Integer, Set<Integer>> askedSeats = new HashMap<>();

  /**
   * @param waits a view
   */
  ExtraCopies(
      Peers peers,
      RangeFrames ranges,
      Collection<AwaitedFrames> waits,
      BiConsumer<Integer, Record> toSeat) {
    this.waits = waits;
    this.peers = peers;
    this.ranges = ranges;
    this.toSeat = toSeat;
  }

  void asked(int rank, int seat) {
    if (peers.isPaired) {
      askedSeats.computeIfAbsent(rank, unused -> new TreeSet<>()).add(seat);
    }
  }

  /** Call it before the frame is kept. */
  void arrived(ShuffleFrame frame, long nowMs) {
    int rank = frame.sender();
    Set<Integer> asked = askedSeats.get(rank);
    RangeFrames.Arrival first =
        asked != null && frame.isOfRange() && peers.isHedged(frame.key())
            ? ranges.find(frame.key(), rank)
            : null;
    if (asked != null && first != null && wasUsualInTime(first, frame, nowMs) && !isAwaited(rank)) {
      askedSeats.remove(rank);
      asked.forEach(seat -> toSeat.accept(seat, new Enough(rank, peers.members.seat())));
    }
  }

  /** A wait asks only once, so its way must stay open. */
  private boolean isAwaited(int rank) {
    return waits.stream()
        .anyMatch(
            wait -> wait.lacks(rank) && (wait.relayed.containsKey(rank) || !wait.hedged.isEmpty()));
  }

  private boolean wasUsualInTime(RangeFrames.Arrival first, ShuffleFrame second, long nowMs) {
    return isUsual(second) ? nowMs - first.atMs <= ShuffleTuning.HEDGE_MS : isUsual(first.frame);
  }

  private boolean isUsual(ShuffleFrame frame) {
    return !frame.detoured() && frame.seat() == peers.members.preferred(frame.sender());
  }
}
