package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.base.Metastore;
import takt.engine.job.ArchiveStore;
import takt.engine.job.ExportStore;
import takt.engine.job.Pack;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.ArchiveTuning;
import takt.sim.archive.SimBucket;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** What a job's archive has, and what its cluster takes from there. */
class ArchiveTest {
  @Test
  void whileTheStoreIsAwayTheJobGoesOnUnchangedAndSaysHowFarBehindThatIs() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 100);
    run.bucket.setAway(true);
    assertThatThrownBy(() -> run.setWeights(run.trial, 1))
        .hasMessageContainingAll("only once it is in the archive", "out of reach");

    Head head = run.trial.cluster().head(NAME);
    assertThat(run.sink.nextListed()).isGreaterThan(240);
    assertThat(run.trial.cluster().job(NAME).parameters()).isEmpty();
    assertThat(run.archived().lagMs(head, run.trial.sim().unixMs())).isBetween(14_000L, 18_000L);
    assertThat(run.archived().checkpointBatch()).isBetween(0L, 100L);

    run.bucket.setAway(false);
    assertThat(run.awaitEnd(run.trial)).isEmpty();
    run.runFor(3_000);
    assertThat(run.archived().lagMs(run.trial.cluster().head(NAME), run.trial.sim().unixMs()))
        .isZero();
    assertThat(run.archived().trouble()).isEmpty();
  }

  @Test
  void anArchiveThatWaitsForTheSinkSaysSo() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 100);
    run.sink.setAppendTime(20_000);
    run.runFor(15_000);
    assertThat(run.archived().trouble()).contains("waits for the job's sinks");

    run.sink.setAppendTime(0);
    assertThat(run.awaitEnd(run.trial)).isEmpty();
    run.runFor(3_000);
    assertThat(run.archived().trouble()).isEmpty();
  }

  /** Each batch with rows must wait until the long run of empty ones before it is listed. */
  @Test
  void aSparseBacklogReachesTheSinkWithoutPauses() {
    Trial trial = Runs.cluster(1, 3);
    Traffic sparse =
        Traffic.steady(1, 100, 1).withPauses(1, 2 * ArchiveTuning.unlistedBatches(100));
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.UNPACED, sparse, 100, 7);
    Settings settings = Runs.settings(Settings.AUTOMATIC, 4_000, Settings.Shuffling.AUTOMATIC);
    SimBucket bucket = new SimBucket(trial.sim(), "s3://sim/job");
    Owner owner = trial.submit(new SimJob("job", new Fraud(500), log, settings, 3_000, bucket));
    SimSink sink = Sinks.add(trial, owner, new SimSink.Layout(1, true, 1_000, 2, 1 << 20));

    trial.sim().runFor(15_000);
    assertThat(sink.nextListed()).isGreaterThan(sparse.lastBatch());
  }

  @Test
  void aSinkThatLosesRowsLongAfterItsOnlyPublisherBeganGetsThemAgain() {
    Trial trial = Runs.cluster(1, 1);
    Owner owner = submit(trial, new SimBucket(trial.sim(), "s3://sim/job"), 400);
    SimSink sink = Sinks.add(trial, owner, new SimSink.Layout(1, true, 1_000, 2, 1 << 20));
    trial.sim().runFor(20_000);
    sink.elect(0, 3);

    trial.finish(Trial.PATIENCE_MS);
    assertThat(sink.lacksNothing()).isTrue();
  }

  @Test
  void anUpgradeEndsThoughItBeganBeforeTheSinkWasOpened() {
    ArchivedRun run = new ArchivedRun(1);
    run.trial.cluster().workers().forEach(its -> run.sink.setCutOff(its.machine().address(), true));
    run.until(run.trial, 10);
    run.ask(run.trial, admin -> admin.upgrade(NAME, NAME, run.jobOn(run.trial).jar(), Map.of()));
    assertThat(run.archived().openedSinks().isEmpty()).isTrue();
    run.trial
        .cluster()
        .workers()
        .forEach(its -> run.sink.setCutOff(its.machine().address(), false));

    assertThat(run.awaitEnd(run.trial)).isEmpty();
    assertThat(run.bucket.description().growth().revision()).isOne();
    run.assertSinkIsExact(run.trial);
  }

  @Test
  void newCodeGoesIntoTheArchiveWithTheCheckpointBeforeItsFirstBatch() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 100);
    run.ask(run.trial, admin -> admin.upgrade(NAME, NAME, run.jobOn(run.trial).jar(), Map.of()));
    run.await("the new code", () -> run.bucket.description().growth().revision() == 1);

    assertThat(run.bucket.description().descent().checkpointBatch())
        .isEqualTo(run.trial.cluster().head(NAME).committed());
    assertThat(run.awaitEnd(run.trial)).isEmpty();
    run.assertSinkIsExact(run.trial);
  }

  /** The jar and the lineage cannot be made again. */
  @Test
  void aClusterThatHasLostEveryWorkersDiskTakesItsBlocksFromTheArchive() {
    Trial trial = Runs.cluster(1, 4);
    Owner owner = submit(trial, new SimBucket(trial.sim(), "s3://sim/job"), 400);
    trial.sim().runFor(30_000);
    owner.request(Owner.Wish.CANCEL);
    trial.sim().runFor(3_000);
    for (SimNode worker : trial.cluster().workers()) {
      worker.machine().kill();
      worker.machine().disk().wipe();
    }
    trial.cluster().workers().forEach(SimNode::start);
    owner.request(Owner.Wish.RUN);

    trial.finish(Trial.PATIENCE_MS);
    assertThat(Runs.clusterView(trial).events())
        .anyMatch(event -> event.text().endsWith("lost blocks from its archive"));
  }

  @Test
  void onlyDeadPacksAreDeletedAndOneThatHasGoneIsWrittenAgain() {
    Trial trial = Runs.cluster(1, 3);
    SimBucket bucket = new SimBucket(trial.sim(), "s3://sim/job");
    List<String> others = List.of("blocks/notes", "blocks/0000000000000001-0-0000000000000001");
    others.forEach(
        name -> bucket.objects().put(name, new ArchiveStore.Versioned(new byte[1], "1")));
    Owner owner = submit(trial, bucket, 10_000);
    trial.sim().runFor(30_000);
    owner.request(Owner.Wish.STOP);
    trial.sim().runFor(2 * ArchiveTuning.SWEEP_MS);

    List<String> needed = new ArrayList<>(others);
    needed.add(ExportStore.DESCRIPTION);
    bucket.description().packs().forEach(pack -> needed.add(pack.name()));
    assertThat(bucket.description().settled()).isTrue();
    assertThat(bucket.objects()).containsOnlyKeys(needed);

    long written = bucket.writtenBytes();
    Pack gone = bucket.description().packsOf(Pack.STATE).get(0);
    bucket.objects().remove(gone.name());
    trial.cluster().leader().machine().kill();
    trial.sim().runFor(ArchiveTuning.SWEEP_MS + 10_000);
    assertThat(bucket.objects()).containsOnlyKeys(needed);
    assertThat(bucket.writtenBytes())
        .as("the new leader writes no other")
        .isEqualTo(written + gone.sizeBytes());
  }

  @Test
  void aJobWhoseMetastoreIsPutBackLeavesItsArchiveAsItIs() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 20);
    String path = MetastorePaths.archived(run.trial.cluster().job(NAME).id());
    Metastore.Found backup = run.trial.sim().metastore().peek(path);
    run.until(run.trial, 200);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.runFor(1_000);
    Map<String, ArchiveStore.Versioned> before = Map.copyOf(run.bucket.objects());
    run.trial.sim().metastore().plant(path, backup);
    run.trial.cluster().nodes().forEach(SimNode::start);

    assertThat(run.awaitEnd(run.trial))
        .contains("its archive is ahead of it", "--from s3://sim/pay");
    assertThat(run.bucket.objects()).isEqualTo(before);
  }

  private static Owner submit(Trial trial, SimBucket bucket, int batches) {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, batches, 4), 100, 7);
    Settings settings = Runs.settings(Settings.AUTOMATIC, 4_000, Settings.Shuffling.AUTOMATIC);
    return trial.submit(new SimJob("job", new Fraud(500), log, settings, 3_000, bucket));
  }
}
