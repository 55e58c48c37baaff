package takt.store.repair;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.store.disk.IndexRun;

/** One incarnation of another holder, as repair sees it. */
public final class RepairPeer {
  final int seat;
  final Roster.Member member;
  final Set<PendingReplicas.Debt> debts = new LinkedHashSet<>();

  /** The generation to which its confirmations belong, once it has been heard from. */
  @Nullable Long generation;

  /** The one offer whose reply still counts. */
  Repair.@Nullable Pending pending;

  /** Whether it has yet to learn that this worker lost a block. */
  boolean mustHear;

  /** Whether the last offer left work that should not wait for the routine round. */
  boolean hasBacklog;

  long hurryUntilMs = Long.MIN_VALUE;
  long nextOfferMs = Long.MIN_VALUE;
  long lastOfferMs = Long.MIN_VALUE / 2;
  int unanswered;
  int fruitless;

  RepairPeer(int seat, Roster.Member member) {
    this.seat = seat;
    this.member = member;
  }

  /** Disregards the offer under way, and hurries until all blocks written by then are ripe. */
  void startOver(long fromMs) {
    pending = null;
    hurryUntilMs = Math.max(hurryUntilMs, fromMs + 3 * IndexRun.RIPE_MS);
    hasBacklog = true;
  }

  boolean isOwed() {
    return debts.stream().anyMatch(debt -> !debt.owed.isEmpty());
  }
}
