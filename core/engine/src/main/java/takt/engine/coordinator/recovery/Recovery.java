package takt.engine.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.PairTeam;
import takt.engine.coordinator.balance.Partners;
import takt.engine.coordinator.job.ReadyWorkers;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.job.EarlierValues;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.PairTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Members;

/**
 * Prepares every new attempt, once the fence is raised and the committed batch is known. It has
 * each worker return to the committed batch and say what it holds. It then works out what must be
 * rebuilt and where, reads the lineage for that, and writes each worker's {@link AttemptStart}.
 */
public final class Recovery {
  /** Gets the new attempt, with each member's start by its seat. */
  public interface Listener {
    void planned(AttemptLayout layout, Members members, Map<Integer, AttemptStart> starts);
  }

  private final LeaderTerm term;
  private final Scope scope;
  private final FencedJob fenced;
  private final JobRecord job;
  private final Head head;
  private final RestartRequest request;
  private final long[] weights;
  private final ReadyWorkers readyWorkers;
  private final Map<Integer, Long> sessions;
  private final @Nullable EarlierAttempt earlier;
  private final Control.Plan plan;
  private final Listener done;
  private final RebuildLineage rebuildLineage;
  private final NavigableMap<Integer, Control.Stopped> answers = new TreeMap<>();
  private final Runnable arrived;
  private final long begunAtMs;
  private @Nullable Manifest last;
  private boolean awaitsPartners;
  private boolean hasEnough;

  public Recovery(
      LeaderTerm term,
      Scope scope,
      FencedJob fenced,
      RestartRequest request,
      long[] weights,
      ReadyWorkers readyWorkers,
      Map<Integer, Long> sessions,
      @Nullable EarlierAttempt earlier,
      Control.Plan plan,
      Listener done) {
    this.term = term;
    this.scope = scope;
    this.fenced = fenced;
    this.request = request;
    this.weights = weights;
    this.readyWorkers = readyWorkers;
    this.sessions = sessions;
    this.earlier = earlier;
    this.plan = plan;
    this.done = done;
    job = fenced.job();
    head = fenced.head();
    begunAtMs = scope.millis();
    LogReader log = LogReader.ofLineage(scope, term.context().blocks(), job.id());
    rebuildLineage = new RebuildLineage(log, fenced, sessions.size());
    arrived = Countdown.of(2, this::place);
    if (isFirst()) {
      scope.execute(
          () -> sessions.keySet().stream().map(this::emptyHanded).toList().forEach(this::stopped));
    } else {
      sendStops();
    }
    scope.every(
        resendMs(sessions.size()),
        () -> {
          sendStops();
          unanswered().forEach(term.membership()::inquire);
        });
    log.readAll(
        head,
        Math.max(0, head.committed()),
        head.committed(),
        manifests -> {
          last = manifests.isEmpty() ? null : manifests.get(0);
          arrived.run();
        });
    if (earlier != null
        && !IntStream.range(0, earlier.members().places())
            .allMatch(
                rank ->
                    IntStream.of(earlier.members().seatsOf(rank))
                        .anyMatch(sessions::containsKey))) {
      rebuildLineage.read();
    }
  }

  public static long resendMs(int workers) {
    return 200L + workers / 2;
  }

  public String waitingFor() {
    List<String> ids =
        unanswered().stream().limit(5).map(seat -> term.roster().member(seat).id()).toList();
    return ids.isEmpty()
        ? "the lineage to be read"
        : String.join(", ", ids) + " to stop the last attempt";
  }

  public void stopped(Control.Stopped answer) {
    if (!hasEnough
        && answer.fence().equals(job.fence())
        && Long.valueOf(answer.session()).equals(sessions.get(answer.seat()))
        && answers.putIfAbsent(answer.seat(), answer) == null) {
      if (answers.size() == sessions.size()) {
        goOn();
      } else if (!awaitsPartners && hasEachPlace() && hasEachComer()) {
        awaitsPartners = true;
        scope.after(PairTuning.PARTNERS_MS, this::goOn);
      }
    }
  }

  /**
   * Whether each place of a paired attempt before has answered through a member with state, or has
   * no member left to wait for.
   */
  private boolean hasEachPlace() {
    EarlierAttempt before = earlier;
    return before != null
        && before.isPaired()
        && IntStream.range(0, before.members().places())
            .mapToObj(before.members()::seatsOf)
            .allMatch(
                seats ->
                    IntStream.of(seats).anyMatch(this::hasAnsweredWithState)
                        || IntStream.of(seats).noneMatch(this::isAwaited));
  }

  /**
   * Whether all have answered that are to get their first key groups. One that was left out would
   * soon be let in by another attempt, and that would lose the key groups that are on their way.
   */
  private boolean hasEachComer() {
    AttemptLayout before = requireNonNull(earlier).onFirsts();
    BitSet holders = before.holders();
    return request.moves().values().stream()
        .map(lane -> lane / before.laneStride())
        .noneMatch(seat -> !holders.get(seat) && isAwaited(seat));
  }

  private boolean hasAnsweredWithState(int seat) {
    Control.Stopped answer = answers.get(seat);
    return answer != null && answer.groups().length > 0;
  }

  private boolean isAwaited(int seat) {
    return !hasEnough && sessions.containsKey(seat) && !answers.containsKey(seat);
  }

  private void goOn() {
    if (!hasEnough) {
      hasEnough = true;
      arrived.run();
    }
  }

  private List<Integer> unanswered() {
    return sessions.keySet().stream().filter(this::isAwaited).toList();
  }

  /** Whether no worker can hold anything, so that none need be asked and waited for. */
  private boolean isFirst() {
    return earlier == null
        && term.roster().hasLevel(6)
        && fenced.isBeforeClock(term.context().clock().millis());
  }

  private Control.Stopped emptyHanded(int seat) {
    Heartbeat.Job state = readyWorkers.stateOn(seat);
    return new Control.Stopped(
        job.id(),
        job.fence(),
        seat,
        requireNonNull(sessions.get(seat)),
        Fence.NONE,
        new int[0],
        new int[0],
        List.of(),
        List.of(),
        null,
        state == null ? 0 : state.hotRecordsPerMs());
  }

  private void sendStops() {
    Control.Stop stop =
        new Control.Stop(
            job.id(),
            job.fence(),
            head.committed(),
            head.committed(),
            head.writtenBy(),
            job.state() == JobState.STOPPING,
            Control.Stop.hashOf(job),
            head.basis());
    unanswered().forEach(seat -> term.send(seat, stop));
  }

  private Placement placement() {
    int keyGroups = job.spec().settings().keyGroups();
    PlaceHolders holders =
        new PlaceHolders(
            answers.values(),
            keyGroups,
            fenced.base().batch(),
            earlier == null ? null : earlier.members());
    Roster roster = readyWorkers.pairs().roster();
    Placement single = singles(holders.answers(), roster);
    PairTeam.Choice team = readyWorkers.pairTeam(RebuildPlanner.holdersAmong(holders.answers()));
    return team == null || head.ended()
        ? single
        : new PairedPlacement(
                roster,
                new Partners(roster, term.context().heartbeatTable()),
                fenced,
                single,
                holders,
                team.all(),
                earlier)
            .make(term.epoch(), job.spec().settings().shuffling());
  }

  /** A first attempt keeps the dry run's places, unless it should have more or fewer by now. */
  private Placement asInDryRun(Placement fresh) {
    EarlierAttempt dry = fenced.dryRun();
    return dry != null
            && earlier == null
            && head.committed() < 0
            && dry.isPaired() == fresh.layout().isPaired()
            && dry.members().places() == fresh.members().places()
            && fresh.moves().isEmpty()
            && dry.members().all().allMatch(answers::containsKey)
        ? new Placement(dry.layout(), dry.members(), List.of(), seat -> new long[0])
        : fresh;
  }

  private Placement singles(Collection<Control.Stopped> workers, Roster roster) {
    RebuildPlanner rebuildPlanner =
        new RebuildPlanner(
            workers, job.spec().settings().keyGroups(), fenced.base().batch(), head.committed());
    return new KeyGroupPlacement(
            term,
            roster,
            fenced,
            rebuildPlanner,
            readyWorkers.sidelined(RebuildPlanner.holdersAmong(workers)),
            weights,
            request,
            earlier == null ? null : earlier.onFirsts())
        .placement();
  }

  private void place() {
    Placement placement = asInDryRun(placement());
    StartWriter starts =
        new StartWriter(
            fenced, term.roster(), head.shownCommitted(job.mode()), placement, plan, earlier, last);
    if (head.ended() || placement.layout().rebuilt().isEmpty()) {
      finish(placement, starts);
      return;
    }
    rebuildLineage.whenRead(
        (indexes, manifests) -> {
          fenced.fallback().loads(indexes);
          starts.rebuildFrom(indexes, manifests, scope.world().recordScale());
          EarlierValues.find(
              scope,
              term.context().blocks(),
              job,
              fenced.base().batch() + 1,
              Long.MAX_VALUE,
              values -> {
                starts.replayWith(values);
                finish(placement, starts);
              });
        });
  }

  private void finish(Placement placement, StartWriter writer) {
    AttemptLayout layout = placement.layout();
    Map<Integer, AttemptStart> starts = new TreeMap<>();
    List<Control.Stopped> workers =
        placement.members().all().mapToObj(seat -> requireNonNull(answers.get(seat))).toList();
    CheckpointOrder unfinished = CheckpointResumption.checkpoint(fenced, layout, workers);
    workers.forEach(worker -> starts.put(worker.seat(), writer.startOf(worker, unfinished)));
    done.planned(layout, placement.members(), starts);
    if (job.spec().isDry()) {
      return;
    }
    int rebuilt = head.ended() || head.committed() < 0 ? 0 : layout.rebuilt().cardinality();
    String rebuilding =
        rebuilt == 0
            ? ""
            : ", rebuilding " + rebuilt + " key groups from batch " + (fenced.base().batch() + 1);
    String moving =
        placement.moves().isEmpty() ? "" : ", moving " + placement.moves().size() + " key groups";
    term.context()
        .events()
        .add(
            moving.isEmpty() ? ClusterView.Kind.RECOVERY : ClusterView.Kind.MOVE,
            job.spec().name(),
            request.reason()
                + "; attempt "
                + job.fence()
                + " goes on at batch "
                + (head.committed() + 1)
                + " on "
                + starts.size()
                + " workers"
                + (layout.isPaired() ? " in " + layout.places().length + " places" : "")
                + rebuilding
                + moving
                + (unfinished == null
                    ? ""
                    : ", finishing the checkpoint after " + unfinished.batch())
                + " (planned in "
                + (scope.millis() - begunAtMs)
                + " ms)");
  }
}
