package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.engine.coordinator.Admin;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.runtime.Programs;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/** A replay runs each batch with the code that it had, also if the job's record has no room. */
class ManyUpgradesTest {
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);
  private static final int JAR_BYTES = 1 << 20;

  private final Trial trial = Runs.cluster(1, 3);

  @ParameterizedTest
  @ValueSource(ints = {1_000, 200_000})
  void theCodeOfRetainedBatchesOutlastsManyUpgrades(int optionBytes) {
    Spy.varyDigestsByRevision(trial);
    Run run = submit(1000, SETTINGS);
    upgrade(run, 20, optionBytes);
    assertThat(record(run).earlierCode()).noneMatch(code -> code.revision() == 0);
    trial.sim().runFor(30_000);

    long committed = run.ledger().head().committed();
    LostCopiesTest.restartLosing(trial, n -> n.contains("CHECKPOINT") || n.contains("OUTPUT"));
    stopAndReadAll(run.until(committed + 20));
  }

  @Test
  void jarsGoWithTheLineageOfTheirBatches() {
    Run run = submit(JAR_BYTES, SETTINGS.withRetain(20_000));
    upgrade(run, 6, 200_000);
    assertThat(usedBytes()).isGreaterThan(7L * JAR_BYTES);
    trial.sim().runFor(120_000);
    assertThat(usedBytes()).isLessThan(4L * JAR_BYTES);
  }

  /** After an accepted replay, a revision has the jar that an earlier one stored. */
  @Test
  void theOldestRevisionThatIsNeededKeepsAJarFromBeforeIt() {
    Run run = submit(1000, SETTINGS.withRetain(20_000));
    stop(run);
    granted(admin -> admin.resume("job", true));
    run.owner().request(Owner.Wish.RUN);
    long accepted = run.ledger().head().committed();
    trial.await(() -> run.ledger().head().firstLineage() > accepted, 120_000, () -> "all is kept");
    granted(admin -> admin.retain("job", Settings.DAY_MS));
    upgrade(run, 2, 200_000);
    trial.sim().runFor(60_000);

    stop(run);
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    trial.readAll(run.owner());
  }

  /** The workers free the revision's blocks while its jar or file is still on its way to them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestThatOtherUpgradesOvertakeIsRefused(boolean setsFile) {
    Workload fraud = new Fraud(50);
    Job withAFile =
        (pipeline, options) -> {
          pipeline.fileParameter("model", () -> 0, file -> file.length);
          fraud.job().define(pipeline, options);
        };
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, plain) -> Programs.compile(withAFile, fraud.options(), Simulation::strandNanos));
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(2, 10_000, 1), 100, 7);
    SimJob job = new SimJob("job", fraud, log, SETTINGS.withRetain(5_000), JAR_BYTES);
    Run run = new Run(trial, trial.submit(job), List.of()).until(10);

    Set<ByteBuffer> lost = new HashSet<>();
    trial
        .sim()
        .network()
        .setLost(
            message -> {
              if (message.length > JAR_BYTES) {
                lost.add(ByteBuffer.wrap(message));
              }
              return message.length > JAR_BYTES;
            });
    // The request outlasts the patience of the simulator's asker.
    List<CompletableFuture<?>> asked = new ArrayList<>();
    trial
        .cluster()
        .ask(
            admin -> {
              asked.add(
                  setsFile
                      ? admin.setFile("job", "model", job.jar())
                      : admin.upgrade("job", "job", job.jar(), Map.of()));
              return asked.get(0);
            },
            (value, failure) -> {});
    trial.sim().runFor(5_000);
    trial.sim().network().setLost(message -> lost.contains(ByteBuffer.wrap(message)));
    upgrade(run, 4, 200_000);
    trial.sim().runFor(60_000);
    trial.sim().network().setLost(message -> false);

    trial.await(asked.get(0)::isDone, Trial.PATIENCE_MS, () -> "no answer");
    assertThatThrownBy(asked.get(0)::join).hasMessageContaining("upgraded or deleted meanwhile");
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).isEmpty();
  }

  private Run submit(int jarBytes, Settings settings) {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(2, 10_000, 1), 100, 7);
    Owner owner = trial.submit(new SimJob("job", new Fraud(50), log, settings, jarBytes));
    return new Run(trial, owner, List.of()).until(10);
  }

  /** Each revision runs some batches. */
  private void upgrade(Run run, int times, int optionBytes) {
    Map<String, String> options = Map.of("rules", "x".repeat(optionBytes));
    for (int i = 0; i < times; i++) {
      granted(admin -> admin.upgrade("job", "job", run.owner().job().jar(), options));
      trial.await(
          () -> record(run).upgrade() == null && record(run).spec().predecessors().isEmpty(),
          Trial.PATIENCE_MS,
          () -> "it is pending");
      run.until(run.ledger().head().committed() + 10);
    }
  }

  private void granted(Function<Admin, CompletableFuture<Void>> request) {
    List<Optional<Throwable>> answers = new ArrayList<>();
    trial.cluster().ask(request, (none, failure) -> answers.add(Optional.ofNullable(failure)));
    trial.await(() -> !answers.isEmpty(), Trial.PATIENCE_MS, () -> "no answer");
    assertThat(answers.get(0)).isEmpty();
  }

  private void stop(Run run) {
    run.owner().request(Owner.Wish.STOP);
    trial.await(() -> record(run).state() == JobState.STOPPED, Trial.PATIENCE_MS, () -> "it runs");
  }

  private void stopAndReadAll(Run run) {
    stop(run);
    trial.readAll(run.owner());
  }

  private long usedBytes() {
    return trial.cluster().workers().get(0).machine().disk().usedBytes();
  }

  private static JobRecord record(Run run) {
    return run.ledger().record();
  }
}
