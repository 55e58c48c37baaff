package takt.engine.worker;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import takt.base.Roster;
import takt.engine.commit.PossibleLoss;
import takt.engine.policy.CheckpointTuning;

/**
 * Notes when such workers have lately gone down or restarted that a checkpoint or its lineage may
 * have lost all copies of a block. A job that goes on running reads no checkpoint, so it would not
 * find that out.
 *
 * <p>That takes as many losses as there are copies. It also takes that each of the block's {@link
 * UsualHolders} is lost, or was away when the block was stored. On a large cluster few losses fall
 * like that.
 */
final class DiskDoubts {
  /** About the time after which a lost worker's copies have been made again. */
  private static final long REPAIR_MS = 120_000;

  /** An older suspicion than the latest of so many counts as a doubt. */
  private static final int MAX_SUSPICIONS = 64;

  /** Enough losses for a doubt, if they have hit one of a job's shelves. */
  private static final class Suspicion {
    private final PossibleLoss doubt;
    private final UsualHolders holders;
    private final BitSet away;

    /** The key groups below this are not hit. It is -1 until the lineage is known not to be. */
    private int firstUnclearedGroup = -1;

    Suspicion(PossibleLoss doubt, UsualHolders holders, BitSet away) {
      this.doubt = doubt;
      this.holders = holders;
      this.away = away;
    }

    boolean hits(int keyGroups) {
      while (firstUnclearedGroup < keyGroups) {
        if (firstUnclearedGroup < 0
            ? holders.holdAllOfLineage(away)
            : holders.holdAllOfGroup(away, firstUnclearedGroup)) {
          return true;
        }
        firstUnclearedGroup++;
      }
      return false;
    }
  }

  private final Map<Integer, Long> lostAtMs = new HashMap<>();

  /** By seat, when it was last down or restarted, while it may lack blocks for that. */
  private final Map<Integer, Long> awayAtMs = new HashMap<>();

  /** Those since {@link #latest}, the newest first. */
  private final Deque<Suspicion> suspicions = new ArrayDeque<>();

  private UsualHolders holders = new UsualHolders(Roster.EMPTY);

  /** Until then blocks may lie where a roster put them that had other holders, or was missed. */
  private long anywhereUntilMs;

  private PossibleLoss latest = new PossibleLoss(0, 0);
  private long onOneHostUntilMs = Long.MIN_VALUE;

  /** When the blocks of a job with so many key groups were last in doubt. */
  PossibleLoss latest(int keyGroups) {
    for (Suspicion suspicion : suspicions) {
      if (suspicion.hits(keyGroups)) {
        return suspicion.doubt;
      }
    }
    return latest;
  }

  /** The same for blocks on any shelf. Output lies on too many to tell which were hit. */
  PossibleLoss latestOfAnyBlock() {
    return suspicions.isEmpty() ? latest : suspicions.getFirst().doubt;
  }

  /** Whether blocks may be on one host alone, since the others are down or have just returned. */
  boolean mayBeOnOneHost(long nowMs) {
    return nowMs < onOneHostUntilMs;
  }

  void rosterChanged(Roster before, Roster now, long nowMs) {
    boolean anyLost = noteLosses(before, now, nowMs);
    if (now.version() != before.version() + 1 || !holders.holdUnder(now)) {
      holders = new UsualHolders(now);
      anywhereUntilMs = nowMs + CheckpointTuning.REGAINED_HOST_MS;
    }
    // What was written on one host alone is replaced once another is back.
    boolean regainedHost = before.lacksSecondHost() && !now.lacksSecondHost();
    if (now.lacksSecondHost()) {
      onOneHostUntilMs = Long.MAX_VALUE;
    } else if (regainedHost) {
      onOneHostUntilMs = nowMs + CheckpointTuning.REGAINED_HOST_MS;
    }
    boolean enoughLost = anyLost && lostAtMs.size() >= now.copies();
    if (regainedHost || (enoughLost && nowMs < anywhereUntilMs)) {
      doubtAll(now, nowMs);
    } else if (enoughLost) {
      suspect(new PossibleLoss(now.version(), nowMs));
    }
  }

  /** Doubts all that was stored before this roster. */
  void doubtAll(Roster now, long nowMs) {
    latest = new PossibleLoss(now.version(), nowMs);
    suspicions.clear();
  }

  /** Returns whether a worker has just gone down or restarted. */
  private boolean noteLosses(Roster before, Roster now, long nowMs) {
    boolean anyLost = false;
    for (int seat = 0; seat < before.members().size(); seat++) {
      Roster.Member was = before.member(seat);
      Roster.Member is = now.member(seat);
      boolean isLost =
          is.incarnation() != was.incarnation()
              || (is.standing() == Roster.Standing.DOWN && was.standing().answers());
      if (isLost) {
        lostAtMs.put(seat, nowMs);
        anyLost = true;
      }
      if (isLost || was.standing() != Roster.Standing.UP) {
        awayAtMs.put(seat, nowMs);
      }
    }
    lostAtMs.values().removeIf(atMs -> nowMs - atMs > REPAIR_MS);
    awayAtMs.values().removeIf(atMs -> nowMs - atMs > CheckpointTuning.REGAINED_HOST_MS);
    return anyLost;
  }

  private void suspect(PossibleLoss doubt) {
    BitSet away = new BitSet();
    awayAtMs.keySet().forEach(away::set);
    suspicions.addFirst(new Suspicion(doubt, holders, away));
    if (suspicions.size() > MAX_SUSPICIONS) {
      latest = suspicions.removeLast().doubt;
    }
  }
}
