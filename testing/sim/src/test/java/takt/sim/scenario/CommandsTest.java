package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.sim.scenario.Operator.JOB;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Operator.Command;
import takt.sim.scenario.Revised.Kept;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Refit;
import takt.sim.workload.WordCount;

/** An operator's commands, in any order. Every committed row is compared with the model's. */
class CommandsTest {
  private Trial trial;
  private Operator operator;
  private Run run;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("commands.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomCommandsAreEachMadeOnceThoughLeadersDie(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    submit(seed, 450, Pick.of(random, Settings.Twin.OFF, Settings.Twin.ON));
    for (int tag = 1; tag <= 40; tag++) {
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3 ->
            operator.upgrade(
                new Revised(Pick.of(random, Kept.values()), Pick.of(random, 0, 10, 100, 100), tag),
                Pick.of(random, "*", "*", "", "seen.extra,factor"));
        case 4, 5, 6 -> operator.set(Pick.of(random, random.nextLong(2, 10), random.nextLong(100)));
        case 7 -> run.owner().request(Pick.of(random, Owner.Wish.STOP, Owner.Wish.CANCEL));
        default -> run.owner().request(Owner.Wish.RUN);
      }
      if (random.nextInt(4) == 0) {
        SimNode victim =
            random.nextInt(4) == 0
                ? Pick.from(random, trial.cluster().workers())
                : trial.cluster().leader();
        trial
            .sim()
            .afterMicros(
                random.nextLong(Pick.of(random, 40_000L, 400_000L)), victim.machine()::kill);
        trial.sim().after(500, victim::start);
      }
      trial.sim().runFor(Pick.of(random, 0, 10, 100, 1000, 2500));
    }
    run.owner().request(Owner.Wish.RUN);

    assertThat(operator.requireEachMadeOnce()).isPositive();
    run.finish();
  }

  @ParameterizedTest
  @CsvSource({
    "STOP, NOTHING, COUNT_AND_EXTRA",
    "STOP, NOTHING, COUNT_AS_TEXT",
    "STOP, COUNT, COUNT_AND_EXTRA",
    "CANCEL, NOTHING, COUNT"
  })
  void whatIsDroppedStartsEmptyThoughNoBatchRanWithoutIt(Owner.Wish rest, Kept without, Kept with) {
    submit();
    granted(operator.set(7));
    run.owner().request(rest);
    trial.finish(Trial.PATIENCE_MS);
    granted(operator.upgrade(new Revised(without, 0, 1), "*"));
    granted(operator.upgrade(new Revised(with, 5, 2), "*"));
    run.owner().request(Owner.Wish.RUN);
    run.finish();
  }

  @Test
  void anIterativeJobThatIsResumedDuringAnUpgradesTrialKeepsItsCode() {
    trial = Runs.cluster(1, 3);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.UNPACED, Runs.uneven(5), 100, 7);
    trial.cluster().workers().forEach(worker -> log.cutOff(worker.machine()));
    run = Runs.submit(trial, new Refit(12, 5), log, Settings.DEFAULT);
    run.owner().request(Owner.Wish.CANCEL);
    trial.finish(Trial.PATIENCE_MS);
    SimJob job = run.owner().job();
    List<String> answers = new ArrayList<>();

    trial
        .cluster()
        .ask(
            admin -> {
              var upgrade =
                  admin.upgrade(job.name(), job.name(), job.jar(), job.workload().options());
              var unused = admin.resume(job.name());
              return upgrade;
            },
            (none, failure) -> answers.add(String.valueOf(failure)));
    trial.await(() -> !answers.isEmpty(), 30_000, () -> "the upgrade is not answered");

    assertThat(answers.get(0)).contains("resumed");
  }

  @Test
  void aParameterThatHasBeenSetGoesOnlyWithADrop() {
    submit();
    granted(operator.set(7));
    Revised without = new Revised(Kept.COUNT_AND_EXTRA, 0, 1);

    assertThat(operator.await(operator.upgrade(without, "")).refusal)
        .hasMessageContaining("--drop factor");
    granted(operator.upgrade(without, "factor"));
    assertThat(trial.cluster().job(JOB).latestCode().options()).doesNotContainKey("takt.drop");
    run.finish();
  }

  @Test
  void aValueThatOnlyTheNewCodeTakesMayBeSetOnceTheUpgradeIsAnswered() {
    submit();
    Revised wider = new Revised(Kept.COUNT_AND_EXTRA, 1000, 1);
    Command upgrade = operator.upgrade(wider, "");
    trial.sim().runUntil(() -> upgrade.answered, Trial.PATIENCE_MS);
    granted(operator.set(500));
    run.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100, 300})
  void ofAnUpgradeAndAValueThatItWouldRefuseOnlyOneIsMade(int apartMs) {
    submit();
    operator.upgrade(new Revised(Kept.COUNT_AND_EXTRA, 10, 1), "");
    trial.sim().runFor(apartMs);
    operator.set(50);

    assertThat(operator.requireEachMadeOnce()).isOne();
    run.finish();
  }

  @Test
  void longOptionsLeaveTheRevisionBeforeToGoBackTo() {
    submit();
    Revised same = Revised.FIRST;
    granted(operator.upgrade(same, "", "x".repeat(50_000)));
    granted(operator.upgrade(same, ""));

    assertThat(trial.cluster().job(JOB).earlierCode())
        .extracting(Code::revision)
        .containsExactly(0, 1);
  }

  @Test
  void theLeaderShowsTheCodeOfALiveUpgrade() {
    submit();
    granted(operator.upgrade(new Revised(Kept.COUNT_AND_EXTRA, 100, 1), ""));

    assertThat(trial.cluster().job(JOB).spec().predecessors()).hasSize(1);
    assertThat(Runs.clusterView(trial).jobs().get(0).record()).isEqualTo(trial.cluster().job(JOB));
  }

  @Test
  void aRequestThatRacesADeleteIsAnswered() {
    submit();
    run.owner().request(Owner.Wish.CANCEL);
    trial.await(() -> run.ledger().record().state() == JobState.CANCELLED, 1000, () -> "it runs");
    List<CompletableFuture<?>> requests = new ArrayList<>();
    trial
        .cluster()
        .ask(
            admin -> {
              requests.add(admin.upgrade(JOB, JOB, new byte[0], Map.of()));
              requests.add(admin.setParameter(JOB, "factor", "2"));
              return admin.delete(JOB);
            },
            (none, failure) -> {});
    trial.sim().runFor(5000);

    assertThat(requests).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aRepeatChangesNothingThoughTheFirstHadNothingToChange() {
    trial = Runs.cluster(1, 3);
    run =
        Runs.paced(trial, new WordCount(300, 60_000), Traffic.steady(3, 100, 2), Runs.ONE_ATTEMPT)
            .until(20);
    ChangeToken token = ChangeToken.of("resume");
    Fence running = trial.cluster().job(JOB).fence();
    assertThat(Runs.refusalOf(trial, admin -> admin.once(token).resume(JOB))).isNull();
    assertThat(trial.cluster().job(JOB).fence()).isEqualTo(running);
    run.until(40).owner().request(Owner.Wish.CANCEL);
    trial.finish(Trial.PATIENCE_MS);
    JobRecord cancelled = trial.cluster().job(JOB);

    assertThat(Runs.refusalOf(trial, admin -> admin.once(token).resume(JOB))).isNull();

    assertThat(trial.cluster().job(JOB)).isEqualTo(cancelled);
  }

  /** Only a write tells a leader that its record of the job is still the stored one. */
  @Test
  void aLeaderThatCannotWriteConfirmsNothing() {
    submit();
    List<Throwable> answers = new ArrayList<>();
    trial.sim().metastore().setReachable(trial.cluster().leader().machine(), false);

    trial.cluster().ask(admin -> admin.resume(JOB), (none, failure) -> answers.add(failure));

    trial.await(() -> !answers.isEmpty(), Trial.PATIENCE_MS, () -> "no answer");
    assertThat(answers.get(0)).isInstanceOf(NotLeaderException.class);
  }

  private void granted(Command command) {
    assertThat(operator.await(command).refusal).isNull();
  }

  private void submit() {
    submit(1, 100, Settings.Twin.OFF);
  }

  private void submit(long seed, int batches, Settings.Twin twin) {
    trial = Runs.cluster(seed, 4);
    operator = new Operator(trial);
    Traffic traffic = Traffic.steady(3, batches, 2).withPauses(30, 8);
    run = Runs.paced(trial, operator, traffic, Settings.DEFAULT.withTwin(twin)).until(20);
  }
}
