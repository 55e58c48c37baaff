package takt.tools.bench;

import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.TaktException;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Settings;

/** {@code takt demo}. */
@Command(
    name = "demo",
    sortOptions = false,
    description = "Scores transactions on a local cluster, kills a worker, and checks every row.")
public final class DemoCommand extends TrialCommand {
  private static final int WARM_UP_SECONDS = 8;
  private static final long PROGRESS_MS = 1000;

  /** Bounds the time that one thread takes to check every row afterwards. */
  private static final long MAX_RATE = 300_000;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long it runs after a warm-up of 8 seconds. Default: 20.")
  int seconds = 20;

  @Override
  protected Report run(BenchCluster benchCluster) throws IOException {
    require("--seconds", seconds, 1, 3600);
    int cores = Runtime.getRuntime().availableProcessors();
    int workers = cores < 4 ? 3 : 4;
    long rate = Math.min(MAX_RATE, (cores < 4 ? 10_000L : 20_000L) * cores);
    BenchProfiles traffic =
        new BenchProfiles(seed(), 16, 2 * rate)
            .preload(rate / 2)
            .phase(4.0 + seconds, (double) rate);
    long intervalMs = Settings.DEFAULT.intervalMs();
    BenchWorkload workload =
        BenchWorkload.fraud(traffic.profile(), true, intervalMs, WARM_UP_SECONDS * 1000);
    int lanes = Math.max(1, Math.min(2, cores / workers));
    benchCluster.start(null, LocalCluster.Options.workers(workers).withCores(lanes));
    benchCluster.tell(String.format(Locale.ROOT, "scoring %,d card transactions a second", rate));
    try (BenchRun run =
        new BenchRun(benchCluster, "demo", workload, "store", Settings.DEFAULT, true)) {
      run.watch(PROGRESS_MS);
      long midway = (workload.warmUpBatches() + workload.batches()) / 2;
      boolean struck =
          run.await(() -> run.lastBatch() + 1 >= midway)
              && new FaultInjector(benchCluster, run)
                      .strike(FaultInjector.Fault.KILL_WORKER, FaultInjector.Moment.NOW)
                  != null;
      run.awaitEnd();
      Recording recording = run.finish(true);
      if (!struck && recording.problems().isEmpty()) {
        throw new TaktException("the job ended before a worker was killed; raise --seconds");
      }
      return Report.of(recording, false, Reread.of(benchCluster, run.name(), recording));
    }
  }
}
