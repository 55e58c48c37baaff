package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;

/** Whether the cluster can do without a worker. The components are as in the {@link Roster}. */
record RetirementRules(int copies, List<Member> members, BitSet retiring, BitSet emptied) {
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
  boolean mayLackLastCopy() {
    long down = count(Standing.DOWN);
    return down > 0 && down + emptiedNotDown() >= copies;
  }

  private long emptiedNotDown() {
    return emptied.stream().filter(seat -> members.get(seat).standing() != Standing.DOWN).count();
  }

  private void requireOthers(String worker, long others, String remedy) {
    if (others < copies) {
      throw new IllegalArgumentException(
          "without %s, %d workers would be up to hold %d copies; %s"
              .formatted(worker, others, copies, remedy));
    }
  }

  private boolean lacksSecondHost(List<Member> some) {
    return new Roster(0, copies, some, new BitSet(), retiring, emptied).lacksSecondHost();
  }

  private long count(Standing standing) {
    return members.stream().filter(member -> member.standing() == standing).count();
  }
}
