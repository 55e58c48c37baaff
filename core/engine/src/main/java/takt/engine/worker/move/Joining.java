package takt.engine.worker.move;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import takt.base.Roster;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Members;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.batch.Rest;
import takt.engine.worker.host.LocalJobState;

/**
 * A member that lacks its place's state, and gets it from its partner's {@link PartnerCopy}. It
 * then begins the attempt at the snapshot's batch, and catches up like any late member, from the
 * frames that others have kept. The job neither pauses nor gets a new attempt.
 */
public final class Joining {
  /** What a member goes on from, beside its key groups. */
  public record Joined(Rest rest, long[] tables) {}

  private final WorkerContext node;
  private final Scope scope;
  private final StateCopies copies;
  private final LocalJobState localState;
  private final Consumer<Joined> done;
  private final AttemptStart start;
  private final IntSupplier partner;
  private long number;

  /** When it began to load a snapshot. */
  private long loadsSinceMs = Long.MAX_VALUE;

  /**
   * @param partner gives its seat, or {@link Members#NONE}
   * @param done called once the lanes have all of the place's key groups
   */
  public Joining(
      WorkerContext node,
      Scope scope,
      AttemptStart start,
      LocalJobState localState,
      IntSupplier partner,
      Consumer<Joined> done) {
    this.localState = localState;
    copies = localState.copies();
    this.partner = partner;
    copies.dropAllBut(new BitSet());
    this.node = node;
    this.scope = scope;
    this.start = start;
    this.done = done;
    number = scope.world().random().nextLong();
    ask();
    scope.every(BalanceTuning.JOIN_ASK_MS, this::ask);
  }

  /** One of code that this worker has yet to hear of is left, and another asked for in time. */
  public void receive(JoinMessages.Snapshot snapshot) {
    if (snapshot.number() == number && loadsSinceMs == Long.MAX_VALUE) {
      loadsSinceMs = scope.millis();
      List<CopyAhead.Copy> wanted =
          snapshot.pieces().stream().map(CopyAhead.Piece::reached).toList();
      Joined joined = new Joined(snapshot.rest(), snapshot.tables());
      Runnable one =
          Countdown.of(
              wanted.size() + 1, scope.guard(() -> loaded(snapshot.number(), wanted, joined)));
      snapshot.pieces().forEach(piece -> copies.receive(piece, one));
      one.run();
    }
  }

  /** A late piece of an earlier copy may have replaced a key group meanwhile. */
  private void loaded(long ofNumber, List<CopyAhead.Copy> wanted, Joined joined) {
    long batch = joined.rest().point().batch();
    if (ofNumber == number
        && wanted.stream().allMatch(copies::has)
        && localState.revisions().at(batch).number() == joined.rest().revision()) {
      scope.close();
      localState.joinAt(batch, wanted);
      done.accept(joined);
    }
  }

  private void ask() {
    if (scope.millis() - BalanceTuning.COPY_STALL_MS > loadsSinceMs && !copies.isLoading()) {
      loadsSinceMs = Long.MAX_VALUE;
      number++;
    }
    int seat = node.coordinators().seat();
    int giver = partner.getAsInt();
    Roster roster = node.coordinators().roster();
    if (giver != Members.NONE && giver < roster.members().size()) {
      node.messenger()
          .send(
              roster.member(giver).address(),
              new JoinMessages.Ask(start.job().id(), start.fence(), seat, number));
    }
  }
}
