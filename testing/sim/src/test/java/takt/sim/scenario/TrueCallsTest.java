package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.Context;
import takt.api.Job;
import takt.api.Parameter;
import takt.api.StateSpec;
import takt.engine.job.JobRecord;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;

/**
 * A job's functions may keep or act on what they see. So however often they see a record, it is
 * with the batch, the parameters and the state that the job itself has for it.
 */
class TrueCallsTest {
  private final Trial trial = Runs.cluster(1, 3);
  private final Watchful job = new Watchful(new TreeMap<>());
  private final List<String> warmUps = new ArrayList<>();

  /**
   * @param seen for each stage and record, all that its calls were given
   */
  private record Watchful(Map<String, Set<String>> seen) implements Mute {
    /** Equal workloads share a compiled program, also between tests, and so would share notes. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return this == other;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(this);
    }

    @Override
    public Job job() {
      return (pipeline, options) -> {
        Parameter<Long> step = pipeline.parameter("step", Long.class, 1L);
        pipeline
            .source(Key.class)
            .map(
                Key.class,
                (key, at) -> {
                  note(0, at, at.get(step));
                  return key;
                })
            .keyBy(key -> Math.floorMod(key.value(), 5))
            .map(
                StateSpec.of("count", Long.class),
                Boolean.class,
                (key, count, at) -> {
                  note(1, at, count.orElse(0L));
                  count.set(count.orElse(0L) + 1);
                  return false;
                })
            .filter(kept -> kept)
            .output("nothing");
      };
    }

    private void note(int stage, Context at, long value) {
      seen.computeIfAbsent(
              "stage %d of %d:%d".formatted(stage, at.partition(), at.offset()),
              record -> new TreeSet<>())
          .add("%d in batch %d".formatted(value, at.batch()));
    }

    List<String> untrueCalls() {
      return seen.entrySet().stream()
          .filter(record -> record.getValue().size() > 1)
          .map(Object::toString)
          .limit(3)
          .toList();
    }
  }

  @Test
  void inADryRun() {
    Run run = submit(Traffic.steady(6, 12, 500));
    run.sim().runFor(2000);
    assertThat(run.ledger().record().originMs()).isEqualTo(JobRecord.NO_ORIGIN);
    assertThat(job.seen().keySet()).anyMatch(record -> record.startsWith("stage 1"));
    run.finish();

    assertThat(job.untrueCalls()).isEmpty();
  }

  @Test
  void inTheWarmUpOfAWorkerThatJoins() {
    Run run = submit(Traffic.steady(6, 150, 5)).until(40);
    SimNode worker = trial.cluster().workers().get(2);
    worker.machine().kill();
    run.until(55).owner().setParameter("step", "2");
    run.until(65);
    worker.start();
    run.finish();

    assertThat(run.ledger().record().parameters()).hasSize(1);
    assertThat(warmUps).isNotEmpty();
    assertThat(job.untrueCalls()).isEmpty();
  }

  /** As in a rollback, and in a job's own step to a new release's semantics. */
  @Test
  void inAnUpgradeToCodeThatTheJobHasHad() {
    upgrade(Map.of());

    assertThat(job.untrueCalls()).isEmpty();
  }

  @Test
  void anUpgradeIsNotWarmedUpWithAValueThatWasReplaced() {
    Run run = submit(Traffic.steady(6, 120, 5)).until(50);
    run.owner().setParameter("step", "2");
    run.until(60);
    job.seen().clear();
    run.owner().upgrade();
    run.finish();

    assertThat(warmUps).isNotEmpty();
    assertThat(job.seen().entrySet())
        .filteredOn(record -> record.getKey().startsWith("stage 0"))
        .flatMap(Map.Entry::getValue)
        .allMatch(call -> call.toString().startsWith("2 in"));
  }

  @Test
  void inTheTrialOfNewCode() {
    upgrade(Map.of("other", "yes"));

    assertThat(job.untrueCalls()).as("calls of the trial").isEmpty();
  }

  @Test
  void alsoJustAfterAParameterWasSet() {
    Run run = submit(Traffic.steady(6, 120, 5)).until(50);
    run.owner().setParameter("step", "2");
    run.until(54);
    SimJob its = run.owner().job();
    Map<String, String> options = Map.of("other", "yes");
    assertThat(
            Runs.refusalOf(
                trial, admin -> admin.upgrade(its.name(), its.name(), its.jar(), options)))
        .isNull();
    run.finish();

    assertThat(job.untrueCalls()).isEmpty();
  }

  /** Its table gets its only row in the first batches. */
  private record Relying() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) -> {
        var keys = pipeline.source(Key.class);
        var table =
            keys.map(Long.class, (key, at) -> at.offset())
                .filter(offset -> offset == 0)
                .broadcast("table", Long.class, offset -> offset);
        keys.lookUp(table, Long.class, (key, rows) -> requireNonNull(rows.get(0L)))
            .map(Boolean.class, row -> false)
            .filter(kept -> kept)
            .output("nothing");
      };
    }
  }

  @Test
  void newCodeThatReliesOnATableIsNotTriedWithoutIt() {
    Run run =
        Runs.paced(trial, new Relying(), Traffic.steady(6, 200, 50), Runs.ONE_ATTEMPT).until(120);
    String name = run.owner().job().name();

    assertThat(
            Runs.refusalOf(
                trial, admin -> admin.upgrade(name, name, new byte[0], Map.of("other", "yes"))))
        .isNull();
    assertThat(run.finish().ledger().record().spec().code().revision()).isOne();
  }

  private void upgrade(Map<String, String> options) {
    Run run = submit(Traffic.steady(6, 120, 5)).until(50);
    SimJob its = run.owner().job();
    assertThat(
            Runs.refusalOf(
                trial, admin -> admin.upgrade(its.name(), its.name(), its.jar(), options)))
        .isNull();
    run.finish();
    assertThat(warmUps).isNotEmpty();
  }

  private Run submit(Traffic traffic) {
    Spy.onLanes(trial, (call, args) -> true, () -> warmUps.add("a batch"));
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, 100, 7);
    log.offerDryRun();
    return Runs.submit(trial, job, log, Runs.ONE_ATTEMPT);
  }
}
