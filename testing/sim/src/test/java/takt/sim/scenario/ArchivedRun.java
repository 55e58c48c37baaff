package takt.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.Admin;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Parameter;
import takt.engine.job.Settings;
import takt.engine.job.SinkRoute;
import takt.engine.log.Archived;
import takt.engine.meta.MetastorePaths;
import takt.sim.archive.ArchiveJudge;
import takt.sim.archive.SimBucket;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimLoader;
import takt.sim.input.SimCuts;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/** A job with a sink and an archive, and the restored jobs that other clusters make of it. */
final class ArchivedRun {
  static final String NAME = "pay";
  static final int BATCHES = 500;

  /** Its runs of empty batches get other entries in a backlog than as they come. */
  private static final Traffic TRAFFIC = Traffic.steady(4, BATCHES / 2, 4).withPauses(5, 5);

  final Trial trial;
  final SimBucket bucket;
  final SimBucket otherBucket;
  final SimSink sink;
  private final @Nullable SimCuts cuts;
  private final List<Trial> awake = new ArrayList<>();
  private Consumer<Trial> restoredJobsSetUp = cluster -> {};
  private Runnable duringImports = () -> {};

  /** Its input stores no cuts, so only the sink and the archive can stop an original job. */
  ArchivedRun(long seed) {
    this(seed, null);
  }

  ArchivedRun(long seed, @Nullable SimCuts cuts) {
    this.cuts = cuts;
    trial = Runs.cluster(seed, 4);
    awake.add(trial);
    bucket = new SimBucket(trial.sim(), "s3://sim/pay");
    otherBucket = new SimBucket(trial.sim(), "s3://sim/other");
    SimJob job = jobOn(trial);
    CommitJudge ledger = new CommitJudge(trial.cluster(), job);
    new ArchiveJudge(bucket, ledger).with(cuts).watch();
    Endpoint endpoint = new Endpoint("sim", "sim:sink", "");
    SinkRoute route = SinkRoute.of(endpoint, SimLoader.compile(job).outputs()).get(0);
    var layout = new SimSink.Layout(3, true, 4, 1, 1 << 20);
    sink = new SimSink(trial.sim(), new SplittableRandom(seed), layout, route, ledger);
    trial.cluster().loader().add(NAME, sink);
    ask(trial, admin -> admin.submit(job.submission()));
  }

  SimJob jobOn(Trial cluster) {
    SimLog log = new SimLog(cluster.sim(), SimLog.Kind.PACED, TRAFFIC, 100, 7);
    if (cuts != null) {
      log.setCuts(cuts);
    }
    Settings settings = Runs.settings(Settings.AUTOMATIC, 4_000, Settings.Shuffling.AUTOMATIC);
    SimJob job = new SimJob(NAME, new Fraud(500), log, settings, 3_000, bucket);
    cluster.cluster().loader().add(job);
    return job;
  }

  /** Starts a cluster, at the same time of day, and has it go on from a description. */
  Trial restoredJobFrom(Export from, Consumer<SimLog> input) {
    return restoredJobFrom(from, input, bucket);
  }

  Trial restoredJobFrom(Export from, Consumer<SimLog> input, SimBucket kept) {
    return restoredJobFrom(from, input, bucket, kept);
  }

  /** The replica is {@link #otherBucket}. */
  void replicate() {
    otherBucket.objects().putAll(bucket.objects());
  }

  Trial restoredJobOfTheReplica() {
    return restoredJobFrom(otherBucket.newestWhole(), log -> {}, otherBucket, otherBucket);
  }

  private Trial restoredJobFrom(
      Export from, Consumer<SimLog> input, SimBucket read, SimBucket kept) {
    sink.share();
    Simulation sim = new Simulation(trial.sim().seed() + 1000L * awake.size());
    sim.runFor(trial.sim().millis());
    Trial restoredJob = new Trial(sim, Shape.of(3));
    awake.add(restoredJob);
    restoredJobsSetUp.accept(restoredJob);
    SimJob job = jobOn(restoredJob);
    input.accept(job.log());
    restoredJob.cluster().loader().add(NAME, sink);
    restoredJob
        .cluster()
        .loader()
        .add(new SimJob("other", job.workload(), job.log(), job.settings(), 0, otherBucket));
    ask(
        restoredJob,
        admin ->
            admin.submit(
                job.with(kept)
                    .submission()
                    .startingFrom(from, read.toString())
                    .withOriginalStopped(saysOriginalStopped)));
    await("the import", Restores.importInto(restoredJob, NAME, from, read.objects()));
    duringImports.run();
    ask(restoredJob, admin -> admin.imported(NAME));
    return restoredJob;
  }

  /** Submits a job without a sink or an archive to the original's cluster, as from a folder. */
  void submitCopyOf(Export from) {
    SimJob job = jobOn(trial);
    SimJob copy = new SimJob("copy", job.workload(), job.log(), job.settings(), 0, null);
    trial.cluster().loader().add(copy);
    ask(trial, admin -> admin.submit(copy.submission().startingFrom(from, "")));
  }

  /** Whether the submits of restored jobs say that the original is stopped, true or not. */
  boolean saysOriginalStopped = true;

  void setUpRestoredJobs(Consumer<Trial> setUp) {
    restoredJobsSetUp = setUp;
  }

  void duringImports(Runnable step) {
    duringImports = step;
  }

  Trial restoredJob() {
    return restoredJobFrom(bucket.description(), log -> {});
  }

  /** Gives the first batch with the new weights. */
  long setWeights(Trial cluster, int which) {
    var value = new Fraud(500).someParameter(new SplittableRandom(which)).orElseThrow();
    return ask(cluster, admin -> admin.setParameter(NAME, value.getKey(), value.getValue()));
  }

  /** Throws a refusal. */
  <T> T ask(Trial cluster, Function<Admin, CompletableFuture<T>> request) {
    List<CompletableFuture<T>> asked = new ArrayList<>();
    cluster
        .cluster()
        .ask(
            admin -> {
              asked.add(request.apply(admin));
              return asked.get(0);
            },
            (value, failure) -> {});
    await("the answer", asked.get(0)::isDone);
    return asked.get(0).join();
  }

  void until(Trial cluster, long batch) {
    await("batch " + batch, () -> cluster.cluster().head(NAME).committed() >= batch);
  }

  /** Gives why it has failed, if it has. */
  String awaitEnd(Trial cluster) {
    await("the end", () -> !cluster.cluster().job(NAME).state().isActive());
    return cluster.cluster().job(NAME).failure();
  }

  void await(String what, BooleanSupplier condition) {
    for (long ms = 0; !condition.getAsBoolean(); ms++) {
      assertThat(ms)
          .as(
              () ->
                  what
                      + ": "
                      + Runs.clusterView(awake.get(awake.size() - 1)).jobs().get(0).waitingFor())
          .isLessThan(200_000);
      runFor(1);
    }
  }

  void runFor(long millis) {
    for (long ms = 0; ms < millis; ms++) {
      awake.forEach(cluster -> cluster.sim().runFor(1));
    }
  }

  /** Holds the sink against the plain loop, with the parameters of the job that has finished. */
  void assertSinkIsExact(Trial last) {
    assertSinkIsExact(last, last.cluster().job(NAME).parameters());
  }

  void assertSinkIsExact(Trial last, List<Parameter> values) {
    SimLog input = jobOn(last).log();
    Workload.PlainLoop loop = new Fraud(500).newLoop(100);
    List<List<String>> expected = Stream.<List<String>>generate(ArrayList::new).limit(6).toList();
    long[] offsets = new long[TRAFFIC.partitions()];
    for (long batch = 0; batch <= TRAFFIC.lastBatch(); batch++) {
      List<Workload.Input> records = new ArrayList<>();
      for (int p = 0; p < offsets.length; p++) {
        for (; TRAFFIC.batchOf(p, offsets[p]) == batch; offsets[p]++) {
          records.add(new Workload.Input(p, offsets[p], input.record(p, offsets[p])));
        }
      }
      for (Row row : loop.run(batch, records, Parameter.valuesAt(values, batch))) {
        int partition = Math.floorMod(Arrays.hashCode(row.toString().getBytes(UTF_8)), 3);
        expected.get(partition + (row.output().equals(Row.REJECTS) ? 3 : 0)).add(row.toString());
      }
    }
    for (int log = 0; log < expected.size(); log++) {
      assertThat(sink.entries(log)).isEqualTo(expected.get(log));
    }
    long next = 0;
    for (String entry : sink.entries(expected.size())) {
      assertThat(entry).contains("[batch=" + next + ",");
      next = Long.parseLong(entry.replaceAll(".*lastBatch=([0-9]+).*", "$1")) + 1;
    }
    assertThat(next).isEqualTo(TRAFFIC.lastBatch() + 1);
  }

  Archived archived() {
    String path = MetastorePaths.archived(trial.cluster().job(NAME).id());
    return Archived.FORMAT.decode(trial.sim().metastore().peek(path).data());
  }
}
