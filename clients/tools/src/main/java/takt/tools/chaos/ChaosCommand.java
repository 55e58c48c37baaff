package takt.tools.chaos;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.TaktException;
import takt.commands.cluster.LocalCluster;
import takt.connectors.synthetic.Profile;
import takt.engine.job.Settings;
import takt.platform.SetupException;
import takt.tools.bench.BenchCluster;
import takt.tools.bench.BenchProfiles;
import takt.tools.bench.BenchRun;
import takt.tools.bench.BenchWorkload;
import takt.tools.bench.Recording;
import takt.tools.bench.Report;
import takt.tools.bench.Reread;
import takt.tools.bench.TrialCommand;
import takt.tools.bench.Verdict;

/** {@code takt chaos}. */
@Command(
    name = "chaos",
    sortOptions = false,
    description =
        "Kills, freezes and wipes the nodes of a local cluster under load, and checks what a"
            + " reader saw.")
public final class ChaosCommand extends TrialCommand {
  private static final long WARM_UP_MS = 3000;
  private static final long PROGRESS_MS = 5000;
  private static final long CHECKPOINT_MS = 4000;

  @Option(names = "--seconds", paramLabel = "S", description = "The log's length. Default: 120.")
  int seconds = 120;

  @Option(names = "--rate", paramLabel = "N", description = "Events a second. Default: 50000.")
  long rate = 50_000;

  @Option(names = "--workers", paramLabel = "N", description = "At least 3. Default: 5.")
  int workers = 5;

  @Option(names = "--shuffle", paramLabel = "WAY", description = "As for 'takt submit'.")
  Settings.Shuffling shuffling = Settings.DEFAULT.shuffling();

  // Gains a check of iterative jobs under faults; its cost was not measured. Off because refits
  // take cores from the fraud job. Turn it on after a change to iteration. No journal entry covers
  // it.
  @Option(names = "--refit", description = "Also runs refits beside the fraud job, one by one.")
  boolean refit;

  // Gains a check of the brokers and of the Kafka source and sink under faults; its cost was not
  // measured. Off because it needs three more processes. Turn it on after a change to any of those.
  // No journal entry covers it.
  @Option(
      names = "--kafka",
      description = "Reads from and writes to three brokers, and strikes them too.")
  boolean kafka;

  @Option(names = "--shards", paramLabel = "N", description = "Of the Kafka sink. Default: 2.")
  int shards = 2;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A new folder for the cluster, which is kept. Default: a temporary one.")
  @Nullable Path folder;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Also writes what the reader saw to a file, for 'takt bench --check'.")
  @Nullable Path recordTo;

  @Override
  protected Verdict run(BenchCluster benchCluster) throws IOException {
    require("--seconds", seconds, 10, 86_400);
    require("--rate", rate, 1, 10_000_000);
    require("--workers", workers, 3, 100);
    benchCluster.tell(
        "seed " + seed() + ": --seed " + seed() + " repeats the traffic and the faults");
    int lanes = Math.max(1, Math.min(2, Runtime.getRuntime().availableProcessors() / workers));
    if (kafka && (refit || recordTo != null)) {
      throw new IllegalArgumentException("--kafka goes with neither --refit nor --record");
    }
    benchCluster.start(
        folder, LocalCluster.Options.workers(workers).withCores(lanes).withKafka(kafka ? 3 : 0));
    if (kafka) {
      return KafkaChaos.run(benchCluster, traffic(), settings(), shards, seed());
    }
    BenchWorkload workload =
        BenchWorkload.fraud(traffic(), true, settings().intervalMs(), WARM_UP_MS);
    try (BenchRun run = new BenchRun(benchCluster, "chaos", workload, "store", settings(), true)) {
      run.watch(PROGRESS_MS);
      List<BenchRun> refits = new ArrayList<>();
      boolean survived = torment(benchCluster, run, refits);
      for (BenchRun one : refits) {
        Report report = Report.of(one.finish(survived), true, Reread.Result.NONE);
        report.problems().forEach(problem -> run.problem(one.name() + ": " + problem));
      }
      Recording recording = run.finish(true);
      if (recordTo != null) {
        recording.write(recordTo);
      }
      return Report.of(
          recording,
          true,
          survived ? Reread.of(benchCluster, run.name(), recording) : Reread.Result.NONE);
    }
  }

  /** False if the cluster did not get over a round. */
  private boolean torment(BenchCluster benchCluster, BenchRun run, List<BenchRun> refits)
      throws IOException {
    try {
      run.await(run::isWarm);
      RandomFaults randomFaults = new RandomFaults(benchCluster, run, seed());
      for (int round = 1; !run.hasEnded(); round++) {
        if (refit && refits.stream().allMatch(BenchRun::hasEnded)) {
          refits.add(
              new BenchRun(
                  benchCluster, "refit-" + round, refit(round), "store", settings(), true));
        }
        benchCluster.tell("round " + round);
        randomFaults.playRound();
      }
      refits.forEach(BenchRun::awaitEnd);
      randomFaults.playLastRound();
      return true;
    } catch (TaktException | SetupException e) {
      run.problem(String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** Checkpoints come often, so that faults meet them. */
  private Settings settings() {
    Settings usual = Settings.DEFAULT;
    return new Settings(
        usual.intervalMs(),
        usual.group(),
        usual.keyGroups(),
        CHECKPOINT_MS,
        2 * Settings.DAY_MS,
        shuffling,
        usual.partialRecovery());
  }

  /** A hot merchant, a silence and a burst come between periods of the usual rate. */
  private Profile traffic() {
    double part = seconds / 20.0;
    double usual = (double) rate;
    return new BenchProfiles(seed(), 3 * workers + 1, 4 * rate)
        .with("invalid_share", 0.001)
        .with("fraud_share", 0.01)
        .phase(6 * part, usual)
        .phase(5 * part, usual, 0.2)
        .phase(Math.min(part, 5), 0)
        .phase(part, 2 * usual)
        .phase(8 * part - Math.min(part, 5), usual)
        .profile();
  }

  private BenchWorkload refit(int round) {
    Profile input =
        new BenchProfiles(seed() + round, 7, 20_000)
            .with("fraud_share", 0.02)
            .phase(5, 20_000)
            .profile();
    return BenchWorkload.refit(input, settings().intervalMs(), 1000, 50, 0);
  }
}
