package takt.engine.coordinator.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;
import takt.engine.policy.SpaceTuning;
import takt.engine.protocol.Heartbeat;

/**
 * Finds a newcomer's seat, in a roster that must fit one write. A worker that is down may lose its
 * seat and nothing else: if it returns, it joins anew with all its blocks.
 *
 * @param silentMs how long a worker has sent no heartbeat
 */
record SeatChoice(List<Member> members, ToLongFunction<Member> silentMs) {
  /** The most that a member's numbers, and the lengths of its texts, take. */
  private static final int FIXED_BYTES = 24;

  /**
   * A seat that is free, or the next new one, or the longest unused; empty if the roster is full.
   */
  OptionalInt seatFor(Member newcomer) {
    OptionalInt free = unused(Standing.GONE).filter(seat -> fits(seat, newcomer)).findFirst();
    if (free.isPresent()) {
      return free;
    }
    if (members.size() < SpaceTuning.MOST_SEATS && fits(members.size(), newcomer)) {
      return OptionalInt.of(members.size());
    }
    return unused(Standing.DOWN)
        .boxed()
        .max(Comparator.comparingLong(seat -> silentMs.applyAsLong(members.get(seat))))
        .filter(seat -> fits(seat, newcomer))
        .map(OptionalInt::of)
        .orElse(OptionalInt.empty());
  }

  boolean fits(int seat, Member member) {
    if (seat < members.size()
        && sizeBytes(List.of(member)) <= sizeBytes(List.of(members.get(seat)))) {
      return true;
    }
    List<Member> next = new ArrayList<>(members);
    if (seat < next.size()) {
      next.remove(seat);
    }
    next.add(member);
    return sizeBytes(next) <= SpaceTuning.MOST_ROSTER_BYTES;
  }

  private IntStream unused(Standing standing) {
    return IntStream.range(0, members.size())
        .filter(seat -> members.get(seat).standing() == standing)
        .filter(
            seat ->
                silentMs.applyAsLong(members.get(seat)) > 3 * Heartbeat.intervalMs(members.size()));
  }

  /** Leaves out that incarnations differ in length, so that a worker which restarts always fits. */
  private static long sizeBytes(List<Member> some) {
    return some.stream()
        .mapToLong(
            one -> FIXED_BYTES + (one.id() + one.address() + one.host()).getBytes(UTF_8).length)
        .sum();
  }
}
