package takt.tools.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import takt.client.TaktException;
import takt.commands.SettingsOptions;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Settings;
import takt.tools.bench.Recording.Event;

/** {@code takt bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Measures rate, latency, catch-up, CPU and memory, and checks every answer.")
@SuppressWarnings("NullAway.Init")
public final class BenchCommand extends TrialCommand {
  private static final long PROGRESS_MS = 5000;

  private static final int MAX_STAND_INS = 2000;

  @Mixin WorkloadOptions options;
  @Mixin SettingsOptions settingsOptions;

  @Option(
      names = "--cluster",
      paramLabel = "C",
      description = "A running cluster to use, in place of the next four options.")
  @Nullable String cluster;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 4.")
  @Nullable Integer workers;

  @Option(
      names = "--replicas",
      paramLabel = "R",
      description = "Copies of stored data. Default: 3.")
  int replicas;

  @Option(names = "--cores", paramLabel = "N", description = "For each worker. Default: a share.")
  int cores;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A new folder for the cluster, which is kept. Default: a temporary one.")
  @Nullable Path folder;

  @Option(
      names = "--rows",
      negatable = true,
      description =
          "Whether latency runs until the reader has the rows. Default: if the sink keeps any.")
  @Nullable Boolean rows;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      split = ",",
      description = "Strikes the busiest worker or a leader: ${COMPLETION-CANDIDATES}.")
  List<FaultInjector.Fault> faults = new ArrayList<>();

  @Option(names = "--times", paramLabel = "N", description = "Each fault this often. Default: 1.")
  int times = 1;

  @Option(
      names = "--place-in-group",
      paramLabel = "N",
      description = "Strikes after this many batches of a group.")
  @Nullable Integer placeInGroup;

  // Gains the worst case of catch-up; how much worse it is was not measured. Off because each fault
  // then waits for its moment. Turn it on to report catch-up. No journal entry covers it.
  @Option(names = "--before-checkpoint", description = "Strikes when the checkpoint is oldest.")
  boolean beforeCheckpoint;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Writes what was seen to a file, and leaves the plain loop to --check.")
  @Nullable Path recordTo;

  @Option(
      names = "--check",
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "Runs nothing: checks a recording, or those of all shards, and prints the figures.")
  List<Path> check = new ArrayList<>();

  @Option(names = "--name", paramLabel = "NAME", description = "The job's. Default: a new one.")
  @Nullable String jobName;

  // Gains a rate of rows beyond one machine's link and cores. Off because each shard needs a
  // process. Turn it on when a lone reader falls behind. See
  // journal/decisions/readers-that-share.md.
  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "Reads share I of N of the rows. Shard 0 submits the job, and the others wait for it.")
  String shard = Shard.ALL.toString();

  @Option(
      names = "--fault-at",
      paramLabel = "UNIX_MS",
      split = ",",
      description = "With --check: when faults were injected from outside.")
  List<Long> faultsAtMs = new ArrayList<>();

  // Gains the cost of scheduling alone, and speeds nothing up. Off because it replaces the fraud
  // job and its latency. Turn it on after a change to planning. See
  // journal/decisions/group-size.md.
  @Option(
      names = "--scheduling",
      description =
          "Runs no profile: measures what scheduling costs a batch, at several group sizes.")
  boolean scheduling;

  // Gains a figure for 600 workers on one machine of 8 cores; what it saves was not measured. Off
  // because stand-ins do no work. Turn it on for more workers than the machine can run. See
  // journal/decisions/group-size.md.
  @Option(
      names = "--stand-ins",
      description = "With --scheduling: the workers are stand-ins in this process, and do no work.")
  boolean standIns;

  @Override
  protected Verdict run(BenchCluster benchCluster) throws IOException {
    if (scheduling) {
      int count = workers == null ? 4 : workers;
      require("--workers", count, 1, MAX_STAND_INS);
      return new SchedulingBench(benchCluster, count, standIns, standIns ? 20 : 6).run();
    }
    if (standIns) {
      throw new IllegalArgumentException("--stand-ins needs --scheduling");
    }
    Recording recording = check.isEmpty() ? record(benchCluster) : recorded();
    if (recordTo != null) {
      recording.write(recordTo);
    } else {
      benchCluster.tell(
          "checking " + recording.batches().size() + " batches against the plain loop");
    }
    List<Event> outside =
        faultsAtMs.stream().map(ms -> new Event(ms * 1000, "outside fault", "at " + ms)).toList();
    return Report.of(recording.with(outside), recordTo == null, Reread.Result.NONE);
  }

  private Recording recorded() throws IOException {
    List<Recording> parts = new ArrayList<>();
    for (Path file : check) {
      parts.add(Recording.read(file));
    }
    return JoinedRecordings.of(parts);
  }

  private Recording record(BenchCluster benchCluster) throws IOException {
    boolean openEnd = !faults.isEmpty() && options.isOpenEnded();
    refuse(
        !Shard.parse(shard).equals(Shard.ALL) && seed == null && options.profileFile == null,
        "--shard needs --profile or --seed, the same for every reader");
    Settings settings = settingsOptions.settings();
    BenchWorkload workload = options.workload(seed(), settings.intervalMs(), openEnd);
    refuseContradictions(workload, settings);
    if (recordTo != null) {
      // A file that cannot be written should fail now, not after the run.
      Files.newOutputStream(recordTo, StandardOpenOption.CREATE).close();
    }
    if (cluster != null) {
      benchCluster.borrow(cluster);
    } else {
      int count = workers == null ? 4 : workers;
      benchCluster.start(
          folder, LocalCluster.Options.workers(count).withReplicas(replicas).withCores(cores));
    }
    if (!faults.isEmpty()) {
      benchCluster.awaitWhole();
    }
    String name =
        jobName != null
            ? jobName
            : "bench-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    if (readsRows() && workload.paced() && Shard.parse(shard).count() > 1) {
      benchCluster.rehearseReading();
    }
    benchCluster.tell("job " + name + " reads synthetic:" + workload.profile());
    try (BenchRun run =
        new BenchRun(
            benchCluster,
            name,
            workload,
            options.sink,
            settings,
            readsRows(),
            Shard.parse(shard))) {
      run.watch(PROGRESS_MS);
      try {
        strikeAll(benchCluster, run);
        if (!openEnd) {
          run.awaitEnd();
        }
      } catch (TaktException e) {
        run.problem(String.valueOf(e.getMessage()));
      }
      Recording recording = run.finish(!openEnd);
      benchCluster.stop();
      return recording;
    }
  }

  private void strikeAll(BenchCluster benchCluster, BenchRun run) {
    FaultInjector faultInjector = new FaultInjector(benchCluster, run);
    FaultInjector.Moment moment = new FaultInjector.Moment(placeInGroup, beforeCheckpoint);
    int all = faults.size() * times;
    for (int done = 0; done < all; done++) {
      if (!run.await(run::isWarm) || !faultInjector.cycle(faults.get(done / times), moment)) {
        throw new TaktException(
            "the job ended after %d of %d faults; leave --seconds out, or lengthen the log"
                .formatted(done, all));
      }
    }
    if (all > 0) {
      faultInjector.settle();
    }
  }

  private void refuseContradictions(BenchWorkload workload, Settings settings) {
    require("--times", times, 1, 1000);
    if (placeInGroup != null) {
      int size = settings.group() == Settings.AUTOMATIC ? Integer.MAX_VALUE : settings.group();
      require("--place-in-group", placeInGroup, 0, size - 1);
    }
    refuse(
        cluster != null && (workers != null || replicas != 0 || cores != 0 || folder != null),
        "--cluster takes the place of --workers, --replicas, --cores and --dir");
    refuse(!faults.isEmpty() && !workload.paced(), "catch-up is measured on a paced fraud job");
    refuse(
        faults.isEmpty() && (placeInGroup != null || beforeCheckpoint || times != 1),
        "--times, --place-in-group and --before-checkpoint need a --fault");
    refuse(readsRows() && !keepsRows(), "the sink 'discard' keeps no rows for --rows");
    if (!Shard.parse(shard).equals(Shard.ALL)) {
      refuse(
          cluster == null || jobName == null || recordTo == null,
          "--shard needs --cluster, --name and --record");
      refuse(!readsRows(), "--shard divides rows, and this run reads none");
      refuse(
          !faults.isEmpty(), "with --shard, inject faults yourself and give --check their times");
    }
  }

  private boolean readsRows() {
    return rows == null ? keepsRows() : rows;
  }

  private boolean keepsRows() {
    return !options.sink.equals("discard");
  }

  private static void refuse(boolean wrong, String why) {
    if (wrong) {
      throw new IllegalArgumentException(why);
    }
  }
}
