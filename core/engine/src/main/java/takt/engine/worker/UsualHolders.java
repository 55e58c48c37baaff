package takt.engine.worker;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

/**
 * Who holds checkpoints and lineage while no worker is down. Others stand in only for those that
 * are down, so a block is on each of its usual holders that was up when it was stored.
 */
final class UsualHolders {
  private final Roster allUp;

  /** Only a committer needs it. */
  private @Nullable BlockPlacement placement;

  UsualHolders(Roster roster) {
    allUp = allUp(roster);
  }

  /** Whether a roster differs only in who is down or has restarted. */
  boolean holdUnder(Roster roster) {
    return allUp.equals(allUp(roster));
  }

  /** Whether these seats include all holders of a key group's checkpoint, on either side. */
  boolean holdAllOfGroup(BitSet seats, int group) {
    return IntStream.range(0, Shelves.SIDES)
        .anyMatch(side -> holdAll(seats, Shelves.ofGroup(group, side)));
  }

  /** The same for any committer's lineage and indexes. */
  boolean holdAllOfLineage(BitSet seats) {
    return IntStream.range(0, allUp.members().size())
        .anyMatch(seat -> holdAll(seats, Shelves.wide(seat)));
  }

  private boolean holdAll(BitSet seats, int shelf) {
    if (placement == null) {
      placement = new BlockPlacement(allUp);
    }
    return Arrays.stream(placement.holders(shelf)).allMatch(seats::get);
  }

  private static Roster allUp(Roster roster) {
    List<Member> members =
        roster.withNoneDown().members().stream().map(UsualHolders::anyProcess).toList();
    return new Roster(0, roster.copies(), members, roster.spares(), roster.retiring());
  }

  private static Member anyProcess(Member member) {
    return new Member(
        member.id(), member.address(), member.host(), member.lanes(), 0, member.standing());
  }
}
