package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;
import takt.store.placement.BlockPlacement;

/** Whether the cluster can do without a worker. The components are as in the {@link Roster}. */
record RetirementRules(
    int copies, List<Member> members, BitSet retiring, BitSet emptied, List<BitSet> fewHolders) {
  /** For a worker that is up. */
  void requireMayLeave(int seat) {
    String worker = members.get(seat).id();
    requireOthers(worker, count(Standing.UP) - 1, "add a worker first");
    List<Member> without = new ArrayList<>(members);
    without.set(seat, members.get(seat).with(Standing.LEAVING));
    if (lacksSecondHost(without) && !lacksSecondHost(members)) {
      throw new IllegalArgumentException(
          "without %s, only one host would have workers up; first start or retire those that are down"
              .formatted(worker));
    }
  }

  /** For a worker that is down. */
  void requireDispensable(String worker) {
    String force = "or give it up with --force if it is lost for good";
    requireOthers(worker, count(Standing.UP), "add a worker first, " + force);
    if (count(Standing.DOWN) >= copies) {
      throw new IllegalArgumentException(
          "%s is down, and the workers that are down (%d) may have every copy of a block; start them first, %s"
              .formatted(worker, count(Standing.DOWN), force));
    } else if (lacksAllOfFewHolders()) {
      throw new IllegalArgumentException(
          "%s is down, and those that are down may have the last copy of a block that was written while too few workers were up; start them first, %s"
              .formatted(worker, force));
    } else if (mayLackLastCopy()) {
      throw new IllegalArgumentException(
          "%s is down and may have the last copy of a block, since other workers (%d) came back with an empty or old disk, or were given up by force; start those that are down first, %s"
              .formatted(worker, emptiedNotDown(), force));
    }
  }

  boolean canDoWithoutThoseDown() {
    return count(Standing.UP) >= copies && !mayLackLastCopy();
  }

  /** Whether only workers that are down may have some block. */
  private boolean mayLackLastCopy() {
    long down = count(Standing.DOWN);
    return (down > 0 && down + emptiedNotDown() >= copies) || lacksAllOfFewHolders();
  }

  private boolean lacksAllOfFewHolders() {
    return fewHolders.stream()
        .anyMatch(
            seats ->
                seats.stream().anyMatch(this::isDown)
                    && seats.stream().allMatch(seat -> isDown(seat) || emptied.get(seat)));
  }

  private boolean isDown(int seat) {
    return members.get(seat).standing() == Standing.DOWN;
  }

  /**
   * Adds the seats that answer in a roster, if they are too few for all copies and yet enough to
   * make a block durable. No set is listed twice.
   */
  static List<BitSet> withHoldersOf(Roster roster, List<BitSet> fewHolders) {
    BitSet holders = new BitSet();
    IntStream.of(roster.seats(Standing::answers)).forEach(holders::set);
    int count = holders.cardinality();
    boolean areFew = count < roster.copies() && count >= BlockPlacement.quorumOf(roster);
    return areFew && !fewHolders.contains(holders)
        ? Stream.concat(fewHolders.stream(), Stream.of(holders)).toList()
        : fewHolders;
  }

  private long emptiedNotDown() {
    return emptied.stream().filter(seat -> !isDown(seat)).count();
  }

  private void requireOthers(String worker, long others, String remedy) {
    if (others < copies) {
      throw new IllegalArgumentException(
          "without %s, %d workers would be up to hold %d copies; %s"
              .formatted(worker, others, copies, remedy));
    }
  }

  private boolean lacksSecondHost(List<Member> some) {
    return new Roster(0, copies, some, new BitSet(), retiring, emptied, fewHolders)
        .lacksSecondHost();
  }

  private long count(Standing standing) {
    return members.stream().filter(member -> member.standing() == standing).count();
  }
}
