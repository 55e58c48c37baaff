package takt.engine.worker.move;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import takt.base.Roster;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Members;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.batch.Rest;

/**
 * A member that lacks its place's state, and gets it from its partner's {@link PartnerCopy}. It
 * then begins the attempt at the snapshot's batch, and catches up like any late member, from the
 * frames that others have kept. The job neither pauses nor gets a new attempt.
 */
public final class Joining {
  private final WorkerContext node;
  private final Scope scope;
  private final StateCopies copies;
  private final Consumer<Rest> done;
  private AttemptStart start;
  private long number;

  /** When it began to load a snapshot. */
  private long loadsSinceMs = Long.MAX_VALUE;

  /**
   * @param copies must have none
   * @param done called once the lanes have all of the place's key groups
   */
  public Joining(
      WorkerContext node,
      Scope scope,
      AttemptStart start,
      StateCopies copies,
      Consumer<Rest> done) {
    this.node = node;
    this.scope = scope;
    this.start = start;
    this.copies = copies;
    this.done = done;
    number = scope.world().random().nextLong();
    ask();
    scope.every(BalanceTuning.JOIN_ASK_MS, this::ask);
  }

  /** With the latest plan and members. */
  public AttemptStart start() {
    return start;
  }

  public void update(AttemptStart later) {
    start = later;
  }

  public void receive(JoinMessages.Snapshot snapshot) {
    if (snapshot.number() == number && loadsSinceMs == Long.MAX_VALUE) {
      loadsSinceMs = scope.millis();
      List<CopyAhead.Copy> wanted =
          snapshot.pieces().stream().map(CopyAhead.Piece::reached).toList();
      Rest rest = new Rest(snapshot.point(), snapshot.mark());
      Runnable one =
          Countdown.of(
              wanted.size() + 1, scope.guard(() -> loaded(snapshot.number(), wanted, rest)));
      snapshot.pieces().forEach(piece -> copies.receive(piece, one));
      one.run();
    }
  }

  public void close() {
    scope.close();
  }

  /** A late piece of an earlier copy may have replaced a key group meanwhile. */
  private void loaded(long ofNumber, List<CopyAhead.Copy> wanted, Rest rest) {
    if (ofNumber == number && wanted.stream().allMatch(copies::has)) {
      close();
      BitSet groups = new BitSet();
      wanted.forEach(copy -> groups.set(copy.group()));
      copies.dropAllBut(groups);
      done.accept(rest);
    }
  }

  private void ask() {
    if (scope.millis() - BalanceTuning.COPY_STALL_MS > loadsSinceMs && !copies.isLoading()) {
      loadsSinceMs = Long.MAX_VALUE;
      number++;
    }
    Members members = requireNonNull(start.members());
    int seat = node.coordinators().seat();
    int partner = members.seats()[members.slotOf(seat) ^ 1];
    Roster roster = node.coordinators().roster();
    if (partner != Members.NONE && partner < roster.members().size()) {
      node.messenger()
          .send(
              roster.member(partner).address(),
              new JoinMessages.Ask(start.job().id(), start.fence(), seat, number));
    }
  }
}
