package takt.engine.coordinator.membership;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;
import takt.engine.coordinator.LedJob;
import takt.engine.coordinator.Reign;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.RetirementTuning;
import takt.engine.protocol.Heartbeat;

/**
 * Lets workers leave for good. One that answers hands its work and copies over first, and one that
 * is down is written off once no block needs it.
 */
final class Retirements {
  /** Keeps the roster. */
  interface Keeper {
    /** As it is stored. */
    Roster roster();

    @Nullable Integer seatOf(String worker);

    /** Whether all changes of a seat are stored. */
    boolean isSettled(int seat);

    /** How long the roster has stood as it is. */
    long quietMs();

    void set(int seat, Member member, String what);

    void tellOnce(String event);
  }

  private final Reign reign;
  private final Collection<? extends LedJob> jobs;
  private final Scope scope;
  private final HeartbeatTable heartbeatTable;
  private final List<Member> wanted;
  private final BitSet retiring;
  private final Keeper keeper;

  /** Is open while the census for a write-off runs or rests. Any change of a worker ends it. */
  private Scope census;

  /**
   * @param wanted a view of the members as they are to be stored
   * @param retiring their seats that retire, to which this adds
   */
  Retirements(
      Reign reign,
      Collection<? extends LedJob> jobs,
      List<Member> wanted,
      BitSet retiring,
      Keeper keeper) {
    this.reign = reign;
    this.jobs = jobs;
    this.wanted = wanted;
    this.retiring = retiring;
    this.keeper = keeper;
    scope = reign.scope();
    heartbeatTable = reign.context().heartbeatTable();
    census = scope.child();
    census.close();
  }

  void workerChanged() {
    census.close();
  }

  /** See {@link takt.engine.coordinator.Admin#retire}. */
  void retire(String worker, boolean forced, CompletableFuture<Void> stored) {
    Integer seat = keeper.seatOf(worker);
    if (forced || seat == null || wanted.get(seat).standing() != Standing.DOWN) {
      grant(worker, forced, stored);
      return;
    }
    rules().requireEnoughUp(worker);
    Scope asking = scope.child();
    Consumer<Optional<String>> answer =
        lacking -> {
          asking.close();
          if (lacking.isPresent() && wanted.get(seat).standing() == Standing.DOWN) {
            stored.completeExceptionally(
                new IllegalArgumentException(RetirementRules.lastCopy(worker, lacking.get())));
            return;
          }
          try {
            grant(worker, false, stored);
          } catch (IllegalArgumentException refusal) {
            stored.completeExceptionally(refusal);
          }
        };
    asking.after(RetirementTuning.ANSWER_MS, () -> answer.accept(Optional.empty()));
    takeCensus(asking, answer);
  }

  /**
   * Gives up the retiring workers that are down, once no block needs them. Under one roster, those
   * that answer first confirm that their blocks have all copies, and a census then finds every
   * needed block among those.
   */
  void maybeWriteOff() {
    int[] down = retiring.stream().filter(s -> wanted.get(s).standing() == Standing.DOWN).toArray();
    if (down.length == 0 || census.isOpen() || !rules().areEnoughUp() || !haveAllPlacedBlocks()) {
      return;
    }
    census = scope.child();
    takeCensus(
        census,
        lacking -> {
          if (lacking.isEmpty()) {
            IntStream.of(down).forEach(this::writeOff);
          } else {
            census.after(RetirementTuning.AGAIN_MS, census::close);
            keeper.tellOnce(RetirementRules.lastCopy(wanted.get(down[0]).id(), lacking.get()));
          }
        });
  }

  /**
   * With too few workers up, those that leave are holders themselves, and a block that lacks no
   * confirmation may be with nobody who stays.
   */
  boolean hasHandedOver(int seat, Heartbeat heartbeat) {
    return keeper.isSettled(seat)
        && keeper.roster().canHoldAllCopies()
        && isCurrent(heartbeat)
        && heartbeat.disk().blocksShort() == 0
        && jobs.stream().noneMatch(job -> job.mayNeed(seat));
  }

  private void grant(String worker, boolean forced, CompletableFuture<Void> stored) {
    Integer seat = keeper.seatOf(worker);
    if (seat == null) {
      throw new IllegalArgumentException(
          "there is no worker " + worker + "; `takt status` lists them");
    }
    Member member = wanted.get(seat);
    if (member.standing() == Standing.UP) {
      rules().requireMayLeave(seat);
      retiring.set(seat);
      keeper.set(seat, member.with(Standing.LEAVING), "is leaving");
    } else if (member.standing() == Standing.DOWN && forced) {
      writeOff(seat);
    } else if (member.standing() == Standing.DOWN) {
      retiring.set(seat);
      keeper.set(seat, member, "is written off once its copies are replaced");
    }
    whenSettled(seat, () -> stored.complete(null));
  }

  private void takeCensus(Scope within, Consumer<Optional<String>> answer) {
    List<JobRecord> records = jobs.stream().map(LedJob::record).toList();
    BlockCensus.take(within, reign.context().blocks(), records, answer);
  }

  private void writeOff(int seat) {
    keeper.set(seat, wanted.get(seat).with(Standing.GONE), "is written off");
  }

  private RetirementRules rules() {
    return new RetirementRules(keeper.roster().copies(), wanted, retiring);
  }

  private void whenSettled(int seat, Runnable done) {
    if (keeper.isSettled(seat)) {
      done.run();
    } else {
      scope.after(20, () -> whenSettled(seat, done));
    }
  }

  /** Whether each worker that answers says so under the current roster. */
  private boolean haveAllPlacedBlocks() {
    return wanted.stream()
        .filter(member -> member.standing().answers())
        .map(heartbeatTable::of)
        .allMatch(h -> h != null && isCurrent(h) && h.earlierBlocksPlaced());
  }

  private boolean isCurrent(Heartbeat heartbeat) {
    return heartbeat.rosterVersion() == keeper.roster().version()
        && keeper.quietMs() > 2 * Heartbeat.intervalMs(wanted.size());
  }
}
