package takt.engine.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.job.EarlierValues;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Control;

/**
 * Prepares every new attempt, once the fence is raised and the committed batch is known. It has
 * each worker return to the {@link ResumePoint} and say what it holds. It then works out what must
 * be rebuilt and where, reads the lineage for that, and writes each worker's {@link AttemptStart}.
 */
public final class Recovery {
  private final LeaderTerm term;
  private final Scope scope;
  private final FencedJob fenced;
  private final JobRecord job;
  private final Head head;
  private final ResumePoint resume;
  private final RestartRequest request;
  private final long[] weights;
  private final UnaryOperator<BitSet> sidelined;
  private final Map<Integer, Long> sessions;
  private final @Nullable EarlierAttempt earlier;
  private final Control.Plan plan;
  private final BiConsumer<AttemptLayout, Map<Integer, AttemptStart>> done;
  private final RebuildLineage rebuildLineage;
  private final NavigableMap<Integer, Control.Stopped> answers = new TreeMap<>();
  private final Runnable arrived;
  private final long begunAtMs;
  private @Nullable Manifest last;

  /**
   * @param sidelined given the seats that hold key groups, gives those that should take none
   */
  public Recovery(
      LeaderTerm term,
      Scope scope,
      FencedJob fenced,
      RestartRequest request,
      long[] weights,
      UnaryOperator<BitSet> sidelined,
      Map<Integer, Long> sessions,
      @Nullable EarlierAttempt earlier,
      Control.Plan plan,
      BiConsumer<AttemptLayout, Map<Integer, AttemptStart>> done) {
    this.term = term;
    this.scope = scope;
    this.fenced = fenced;
    this.request = request;
    this.weights = weights;
    this.sidelined = sidelined;
    this.sessions = sessions;
    this.earlier = earlier;
    this.plan = plan;
    this.done = done;
    job = fenced.job();
    head = fenced.head();
    resume = fenced.resume();
    begunAtMs = scope.millis();
    LogReader log = LogReader.ofLineage(scope, term.context().blocks(), job.id());
    rebuildLineage = new RebuildLineage(log, fenced, sessions.size());
    arrived = Countdown.of(sessions.size() + 1, this::place);
    sendStops();
    scope.every(
        resendMs(sessions.size()),
        () -> {
          sendStops();
          unanswered().forEach(term.membership()::inquire);
        });
    log.readAll(
        head,
        Math.max(0, resume.batch()),
        resume.batch(),
        manifests -> {
          last = manifests.isEmpty() ? null : manifests.get(0);
          arrived.run();
        });
    if (earlier != null
        && !Arrays.stream(earlier.layout().places()).allMatch(sessions::containsKey)) {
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
    if (answer.fence().equals(job.fence())
        && Long.valueOf(answer.session()).equals(sessions.get(answer.seat()))
        && answers.putIfAbsent(answer.seat(), answer) == null) {
      arrived.run();
    }
  }

  private List<Integer> unanswered() {
    return sessions.keySet().stream().filter(seat -> !answers.containsKey(seat)).toList();
  }

  private void sendStops() {
    Control.Stop stop =
        new Control.Stop(
            job.id(),
            job.fence(),
            head.committed(),
            resume.batch(),
            resume.ranBy(),
            job.state() == JobState.STOPPING,
            Control.Stop.hashOf(job),
            head.basis());
    unanswered().forEach(seat -> term.send(seat, stop));
  }

  private void place() {
    RebuildPlanner rebuildPlanner =
        new RebuildPlanner(
            answers.values(),
            job.spec().settings().keyGroups(),
            fenced.base().batch(),
            resume.batch());
    KeyGroupPlacement placement =
        new KeyGroupPlacement(
            term,
            fenced,
            rebuildPlanner,
            sidelined.apply(rebuildPlanner.holders()),
            weights,
            request,
            earlier == null ? null : earlier.layout());
    StartWriter starts =
        new StartWriter(
            fenced,
            term.roster(),
            head.shownCommitted(job.mode()),
            placement.layout(),
            placement.moves(),
            plan,
            earlier,
            last);
    if (head.ended() || rebuildPlanner.rebuilt().isEmpty()) {
      finish(placement, starts);
      return;
    }
    rebuildLineage.whenRead(
        (indexes, manifests) -> {
          fenced.fallback().loads(indexes);
          starts.rebuildFrom(indexes, manifests, rebuildPlanner, scope.world().recordScale());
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

  private void finish(KeyGroupPlacement placement, StartWriter writer) {
    AttemptLayout layout = placement.layout();
    Map<Integer, AttemptStart> starts = new TreeMap<>();
    List<Control.Stopped> workers =
        Arrays.stream(layout.places()).mapToObj(seat -> requireNonNull(answers.get(seat))).toList();
    CheckpointOrder unfinished = CheckpointResumption.checkpoint(fenced, layout, workers);
    workers.forEach(worker -> starts.put(worker.seat(), writer.startOf(worker, unfinished)));
    done.accept(layout, starts);
    int rebuilt = head.ended() || resume.batch() < 0 ? 0 : layout.rebuilt().cardinality();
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
                + (resume.batch() + 1)
                + " on "
                + starts.size()
                + " workers"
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
