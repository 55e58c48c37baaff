package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** A sink that gives rows other logs from some batch on, as after a raised limit of their size. */
class SinkRulesTest {
  /** The sink's check throws at a row that is missing, repeated or out of order. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aPublisherThatSleepsThroughTheChangeWritesNoLaterRow(int worker) {
    Trial trial = Runs.cluster(1, 6);
    var sleeper = trial.cluster().workers().get(worker).machine();
    int[] wanted = {0};
    trial.cluster().loader().wantShifts(() -> wanted[0]);
    var settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, 250, 10), settings);
    SimSink sink = Sinks.add(trial, run.owner(), new SimSink.Layout(3, true, 1_000, 2, 1 << 20));
    sink.setLingerMs(15_000);
    run.until(30);

    sleeper.freeze();
    wanted[0] = 1;
    trial.cluster().workers().forEach(each -> sink.setCutOff(each.machine().address(), true));
    run.until(150);
    assertThat(run.ledger().record().sinkRules()).isOne();
    sleeper.thaw();
    trial.cluster().workers().forEach(each -> sink.setCutOff(each.machine().address(), false));
    run.until(200);
    sink.elect(1, sink.seen(1));
    run.finish();

    assertThat(sink.lacksNothing()).isTrue();
    assertThat(sink.nextListed()).isEqualTo(250);
  }

  @Test
  void aJobTakesNoSuchChangeWhileItsArchiveCannot() {
    ArchivedRun run = new ArchivedRun(1);
    int[] wanted = {0};
    run.trial.cluster().loader().wantShifts(() -> wanted[0]);
    run.until(run.trial, 30);
    run.bucket.setAway(true);
    wanted[0] = 1;
    run.until(run.trial, 130);
    assertThat(run.trial.cluster().job(NAME).sinkRules()).isZero();
    long before = run.archived().decisions();

    run.bucket.setAway(false);
    run.await("the change", () -> run.archived().decisions() != before);
    assertThat(run.trial.cluster().job(NAME).sinkRules()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedJobTakesSuchAChangeBeforeItsNextBatch(boolean isCancelled) {
    ArchivedRun run = new ArchivedRun(1);
    int[] wanted = {0};
    var cluster = run.trial.cluster();
    cluster.loader().wantShifts(() -> wanted[0]);
    run.until(run.trial, 30);
    run.ask(run.trial, admin -> isCancelled ? admin.cancel(NAME) : admin.stop(NAME));
    run.await("its end", () -> !cluster.job(NAME).state().isActive());
    run.runFor(1_000);
    wanted[0] = 1;
    long next = cluster.head(NAME).committed() + 1;

    run.ask(run.trial, admin -> admin.resume(NAME));

    assertThat(cluster.job(NAME).spec().sink().pinned()).endsWith("@" + next);
    assertThat(run.awaitEnd(run.trial)).isEmpty();
    assertThat(run.sink.nextListed()).isGreaterThan(next);
  }

  /** So an operator who has raised a limit knows from when on large rows reach their topic. */
  @Test
  void aReconnectIsAnsweredOnlyOnceTheJobHasTakenSuchAChange() {
    ArchivedRun run = new ArchivedRun(1);
    int[] wanted = {0};
    var cluster = run.trial.cluster();
    cluster.loader().wantShifts(() -> wanted[0]);
    run.until(run.trial, 30);
    wanted[0] = 1;

    run.ask(run.trial, admin -> admin.reconnect(NAME, Map.of(), Map.of("", "sim:sink")));

    assertThat(cluster.job(NAME).sinkRules()).isOne();
    assertThat(run.awaitEnd(run.trial)).isEmpty();
  }

  /** A restored job that did not know of it would write the later rows again. */
  @Test
  void anAcceptedLossTakesEffectOnlyOnceTheArchiveHasIt() {
    ArchivedRun run = new ArchivedRun(1);
    run.ask(run.trial, admin -> admin.retain(NAME, 5_000));
    run.until(run.trial, 300);
    run.sink.elect(1, run.sink.seen(1));
    run.until(run.trial, 330);
    run.bucket.setAway(true);
    run.ask(run.trial, admin -> admin.reconnect(NAME, Map.of(), Map.of("", "sim:sink")));
    run.until(run.trial, 370);
    run.sink.acceptLossBefore(370);
    run.runFor(5_000);
    assertThat(run.sink.skipped(1)).isZero();

    run.bucket.setAway(false);
    run.await("the skip", () -> run.sink.skipped(1) > 0);
  }
}
