package takt.client;

import java.util.function.Consumer;
import takt.base.Roster;
import takt.base.Roster.Standing;

/** Follows in the roster how a worker leaves. */
record Retirement(MetastoreReads catalog, String worker) {
  private static final long POLL_MS = 50;

  /** A worker that only has to copy its blocks is not remarked on for this long. */
  private static final long QUIET_MS = 15_000;

  /** Whether the roster has the request. */
  boolean isStored() {
    Roster roster = catalog.roster();
    return isOver(roster) || roster.isRetiring(roster.seatOf(worker));
  }

  /** Whether it has left, or answers and is leaving. */
  boolean isUnderWay() {
    Roster roster = catalog.roster();
    return isOver(roster) || roster.member(roster.seatOf(worker)).standing() == Standing.LEAVING;
  }

  /** Returns once the worker has left, and says meanwhile what that waits for. */
  void await(Consumer<String> notices) {
    String told = "";
    boolean wasRetiring = false;
    for (long waitedMs = 0; ; waitedMs += POLL_MS) {
      Roster roster = catalog.roster();
      if (isOver(roster)) {
        return;
      }
      boolean isRetiring = roster.isRetiring(roster.seatOf(worker));
      if (!isRetiring && (wasRetiring || waitedMs >= QUIET_MS)) {
        throw new TaktException(
            worker + " has left, but was started again and has joined anew; retire it once more");
      }
      wasRetiring = isRetiring;
      String why = waitsFor(roster, waitedMs);
      if (!why.isEmpty() && !why.equals(told)) {
        notices.accept(why);
      }
      told = why;
      Waits.sleep(POLL_MS);
    }
  }

  private boolean isOver(Roster roster) {
    int seat = roster.seatOf(worker);
    return seat < 0 || roster.member(seat).standing() == Standing.GONE;
  }

  private String waitsFor(Roster roster, long waitedMs) {
    if (roster.member(roster.seatOf(worker)).standing() == Standing.DOWN) {
      return "waiting for the others to replace the copies of %s, which is down; start the workers that are down, or give it up with --force"
          .formatted(worker);
    } else if (!roster.canHoldAllCopies()) {
      return "waiting for enough workers that stay, on enough hosts, to take %d copies; start those that are down, or add some"
          .formatted(roster.copies());
    }
    return waitedMs < QUIET_MS
        ? ""
        : "waiting for %s to hand over its work and its copies; 'takt status' shows the blocks that lack a copy"
            .formatted(worker);
  }
}
