package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;

/**
 * Whether enough workers stay without one. The components are as in the {@link Roster}. Whether a
 * worker that is down has a last copy is for a {@link BlockCensus} to say.
 */
record RetirementRules(int copies, List<Member> members, BitSet retiring) {
  private static final String OR_FORCE = "or give it up with --force if it is lost for good";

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
  void requireEnoughUp(String worker) {
    requireOthers(worker, count(Standing.UP), "add a worker first, " + OR_FORCE);
  }

  boolean areEnoughUp() {
    return count(Standing.UP) >= copies;
  }

  /** Why a worker that is down must stay, if a census has not found this. */
  static String lastCopy(String worker, String lacking) {
    return "%s is down and may have the last copy of %s, which no worker that is up has shown; start those that are down first, %s"
        .formatted(worker, lacking, OR_FORCE);
  }

  private void requireOthers(String worker, long others, String remedy) {
    if (others < copies) {
      throw new IllegalArgumentException(
          "without %s, %d workers would be up to hold %d copies; %s"
              .formatted(worker, others, copies, remedy));
    }
  }

  private boolean lacksSecondHost(List<Member> some) {
    return new Roster(0, copies, some, new BitSet(), retiring).lacksSecondHost();
  }

  private long count(Standing standing) {
    return members.stream().filter(member -> member.standing() == standing).count();
  }
}
