package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.coordinator.Admin;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.policy.CommitTuning;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;

/**
 * Jobs pause before the disks are full, and go on when there is room. The ledger checks the rest.
 */
class DiskRoomTest {
  private static final long CAPACITY_BYTES = 1_000_000;

  private final Trial trial = Runs.cluster(1, 3);
  private final List<SimDisk> disks =
      trial.cluster().workers().stream().map(worker -> worker.machine().disk()).toList();

  private Run submit(int batches) {
    return Runs.paced(trial, new Fraud(50), Traffic.steady(8, batches, 4), Settings.DEFAULT);
  }

  private Run fillDisks() {
    disks.forEach(disk -> disk.setCapacity(CAPACITY_BYTES));
    Run run = submit(1200).until(10);
    while (waitingFor().isEmpty()) {
      assertThat(run.ledger().head().ended()).isFalse();
      run.sim().runFor(1000);
    }
    return run;
  }

  @Test
  void aJobPausesWithRoomLeftSaysWhyAndGoesOnWhenRoomReturns() {
    Run run = fillDisks();
    assertThat(waitingFor()).contains("room on the disks of 3 nodes", "takt retain");
    long committed = run.ledger().head().committed();
    trial.cluster().coordinators().forEach(node -> node.machine().kill());
    trial.cluster().coordinators().forEach(SimNode::start);
    run.sim().runFor(15_000);
    assertThat(waitingFor()).contains("room on the disks");
    assertThat(run.ledger().head().checkpoint().batch()).isGreaterThanOrEqualTo(committed);
    assertThat(run.ledger().head().firstKept()).isZero();
    assertThat(disks).allMatch(disk -> disk.usedBytes() < CAPACITY_BYTES * 0.95);

    SimJob other = new SimJob("other", new Fraud(5), run.owner().job().log(), Settings.DEFAULT, 0);
    assertThat(ask(admin -> admin.submit(other.submission())).toString())
        .contains("takes no new job");

    disks.forEach(disk -> disk.setCapacity(100 * CAPACITY_BYTES));
    run.finish();
  }

  @Test
  void aShorterRetentionFreesAPausedJob() {
    Run run = fillDisks();
    ask(admin -> admin.retain("job0", 5000));
    assertThat(run.finish().ledger().head().firstKept()).isPositive();
  }

  @Test
  void aShorterRetentionFreesAPausedJobsAnchors() {
    Settings often = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withRetain(20_000);
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(2, 2000, 1), often).until(400);
    disks.forEach(disk -> disk.setCapacity(disk.usedBytes() * 5 / 4));
    run.sim().runFor(3_000);
    assertThat(waitingFor()).contains("room on the disks");
    assertThat(run.ledger().head().anchors()).hasSizeGreaterThan(1);
    long usedBytes = disks.get(0).usedBytes();

    ask(admin -> admin.retain("job0", 1_000));
    // What is freed is taken away, since a job that goes on has anchors again.
    trial.await(
        () -> {
          disks.forEach(disk -> disk.setCapacity(disk.usedBytes() * 5 / 4));
          return run.ledger().head().anchors().isEmpty();
        },
        10_000,
        () -> "anchors are kept");
    run.sim().runFor(2_000);
    assertThat(disks.get(0).usedBytes()).isLessThan(usedBytes * 3 / 4);
  }

  @Test
  void aStoppedJobsOutputGoesOnceItHasExpiredAndTheJobStillResumes() {
    Run run = submit(900).until(300);
    ask(admin -> admin.retain("job0", 60_000));
    run.owner().request(Owner.Wish.STOP);
    run.sim().runFor(10_000);
    assertThat(run.ledger().record().state()).isEqualTo(JobState.STOPPED);
    long usedBytes = disks.get(0).usedBytes();
    assertThat(run.ledger().head().firstKept()).isZero();

    run.sim().runFor(60_000);
    assertThat(run.ledger().head().firstKept()).isGreaterThan(290);
    assertThat(disks).allMatch(disk -> disk.usedBytes() < usedBytes / 4);
    run.owner().request(Owner.Wish.RUN);
    run.finish();
  }

  @Test
  void aFinishedJobKeepsItsOutputUntilItsRetentionIsSetAgain() {
    SimLog.Kind kind = SimLog.Kind.PACED;
    Settings brief = Settings.DEFAULT.withRetain(60_000);
    Run run = Runs.submit(trial, new Fraud(50), kind, Traffic.steady(8, 300, 1), brief).finish();
    run.sim().runFor(120_000);
    assertThat(run.ledger().head().firstKept()).isZero();
    ask(admin -> admin.retain("job0", 60_000));
    run.sim().runFor(3000);
    assertThat(run.ledger().head().firstKept()).isPositive();
  }

  @Test
  void aShorterRetentionFreesAJobThatFinishedBeforeItsFirstCheckpoint() {
    assertThat(firstKeptOfAFinishedJobAfterRetain(1_000)).isPositive();
    assertThat(firstKeptOfAFinishedJobAfterRetain(600_000))
        .as("the first kept batch without a checkpoint")
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 30_000})
  void aFinishedJobIsFreedAlsoIfAPageEndsWithItsLastBatch(long retainMs) {
    Traffic onePage = Traffic.steady(2, CommitTuning.SEAL_ENTRIES, 1);
    Run run =
        Runs.paced(trial, new Fraud(50), onePage, Settings.DEFAULT)
            .until(CommitTuning.SEAL_ENTRIES - 2);
    // The page is sealed while no leader can end the job.
    trial.cluster().coordinators().forEach(node -> node.machine().kill());
    run.sim().runFor(1_000);
    trial.cluster().coordinators().forEach(SimNode::start);

    assertFreedThoughAPageEndsIt(run.finish(), retainMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 30_000})
  void soIsAStoppedJob(long retainMs) {
    Run run =
        Runs.paced(trial, new Fraud(50), Traffic.steady(2, 200, 1), Settings.DEFAULT)
            .until(CommitTuning.SEAL_ENTRIES - 2);
    run.owner().request(Owner.Wish.STOP);

    assertFreedThoughAPageEndsIt(run, retainMs);
    run.owner().request(Owner.Wish.RUN);
    trial.readAll(run.finish().owner());
  }

  private void assertFreedThoughAPageEndsIt(Run run, long retainMs) {
    run.sim().runFor(5_000);
    assertThat(run.ledger().head().tail()).as("the entries after the page").isEmpty();

    ask(admin -> admin.retain("job0", retainMs));
    run.sim().runFor(60_000);

    assertThat(run.ledger().head().firstKept())
        .as("the first kept batch")
        .isEqualTo(run.ledger().head().committed());
    trial.readAll(run.owner());
  }

  @Test
  void aFinishedJobsNewRetentionOutlivesTheLeaderAndAppliesLaterToo() {
    Run run =
        Runs.paced(trial, new Fraud(50), Traffic.steady(2, 200, 1), Settings.DEFAULT).finish();
    ask(admin -> admin.retain("job0", 60_000));
    run.sim().runFor(3_000);
    assertThat(run.ledger().head().firstKept()).isZero();
    trial.cluster().coordinators().forEach(node -> node.machine().kill());
    trial.cluster().coordinators().forEach(SimNode::start);

    run.sim().runFor(120_000);
    assertThat(run.ledger().head().firstKept()).isGreaterThan(190);
    trial.readAll(run.owner());
  }

  @Test
  void aRetentionFromBeforeAShortLastRunLeavesAFinishedJobItsOutput() {
    for (int job = 0; job < 5; job++) {
      Run run =
          Runs.paced(trial, new Fraud(50), Traffic.steady(2, 60, 1), Settings.DEFAULT).until(40);
      String name = run.ledger().record().spec().name();
      run.owner().request(Owner.Wish.STOP);
      run.sim().runFor(5_000 + 200 * job);
      ask(admin -> admin.retain(name, 60_000));
      run.owner().request(Owner.Wish.RUN);
      run.finish().sim().runFor(90_000);

      assertThat(run.ledger().head().firstKept()).isZero();
    }
  }

  private long firstKeptOfAFinishedJobAfterRetain(long checkpointMs) {
    Settings settings = Runs.settings(50, checkpointMs, Settings.Shuffling.DIRECT);
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(2, 200, 1), settings).finish();
    run.sim().runFor(10_000);
    ask(admin -> admin.retain(run.ledger().record().spec().name(), 1_000));
    run.sim().runFor(30_000);
    return run.ledger().head().firstKept();
  }

  private String waitingFor() {
    return ask(admin -> admin.clusterView().thenApply(all -> all.jobs().get(0).waitingFor()))
        .toString();
  }

  /** The leader's answer, or its refusal. */
  private <T> Object ask(Function<Admin, CompletableFuture<T>> request) {
    List<Object> answers = new ArrayList<>();
    trial
        .cluster()
        .ask(request, (value, failure) -> answers.add(failure != null ? failure : "" + value));
    trial.await(() -> !answers.isEmpty(), 1000, () -> "the leader did not answer");
    return answers.get(0);
  }
}
