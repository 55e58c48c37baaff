package takt.tools.bench;

import static takt.tools.bench.TrialCommand.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import takt.connectors.synthetic.Profile;

/** The options of {@code takt bench} that say what runs. */
final class WorkloadOptions {
  private static final long OPEN_END_SECONDS = 6 * 3600;
  private static final long REFIT_LOG_SECONDS = 10;

  enum Job {
    FRAUD,
    REFIT
  }

  @Option(names = "--job", paramLabel = "JOB", description = "fraud (the default) or refit.")
  Job job = Job.FRAUD;

  @Option(
      names = "--profile",
      paramLabel = "FILE",
      description = "A synthetic log's profile, in place of the next five options.")
  @Nullable Path profileFile;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events a second. Default: 50000 a core.")
  @Nullable Long rate;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The log's length after the warm-up. Default: 30, or until the last fault.")
  @Nullable Long seconds;

  @Option(
      names = "--cards",
      paramLabel = "N",
      description = "All are touched once before the warm-up. Default: five times the rate.")
  @Nullable Long cards;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: 64.")
  @Nullable Integer partitions;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "The refit's input. Default: 1000000.")
  @Nullable Long records;

  @Option(
      names = "--warm-up",
      paramLabel = "N",
      description =
          "Seconds of the log after any preload, or the refit's iterations, that are not measured."
              + " Default: 10 seconds, or 15%% of the iterations.")
  @Nullable Long warmUp;

  @Option(
      names = "--paced",
      arity = "1",
      paramLabel = "BOOL",
      description = "With false, the job takes the log as fast as it can. Default: true.")
  boolean paced = true;

  @Option(names = "--iterations", paramLabel = "N", description = "Of the refit. Default: 2000.")
  int iterations = 2000;

  @Option(names = "--slices", paramLabel = "N", description = "Of the refit. Default: 100.")
  int slices = 100;

  @Option(names = "--sink", paramLabel = "SINK", description = "store (the default) or discard.")
  String sink = "store";

  /** Whether the user has left the length of the run open. */
  boolean isOpenEnded() {
    return seconds == null && profileFile == null;
  }

  /** With {@code openEnd}, the log is longer than any run. */
  BenchWorkload workload(long seed, long intervalMs, boolean openEnd) throws IOException {
    if (profileFile != null
        && Stream.of(rate, seconds, cards, partitions, records).anyMatch(Objects::nonNull)) {
      throw new IllegalArgumentException(
          "--profile takes the place of --rate, --seconds, --cards, --partitions and --records");
    }
    if (job == Job.REFIT ? rate != null || seconds != null : records != null) {
      throw new IllegalArgumentException(
          "the refit's input is sized by --records, and the fraud job's by --rate and --seconds");
    }
    BenchWorkload workload =
        job == Job.REFIT ? refit(seed, intervalMs) : fraud(seed, intervalMs, openEnd);
    if (workload.warmUpBatches() >= workload.batches()) {
      throw new IllegalArgumentException("nothing is left after the warm-up; lower --warm-up");
    }
    return workload;
  }

  private BenchWorkload fraud(long seed, long intervalMs, boolean openEnd) throws IOException {
    long warmUpSeconds = warmUp(10);
    Profile profile;
    if (profileFile != null) {
      profile = Profile.read(profileFile);
    } else {
      long events = or(rate, 50_000L * Runtime.getRuntime().availableProcessors());
      long length = or(seconds, openEnd ? OPEN_END_SECONDS : 30);
      require("--rate", events, 1, 400_000_000);
      require("--seconds", length, 1, 1_000_000);
      profile =
          traffic(seed, 5 * events)
              .preload(Math.max(1, events / 2))
              .phase((double) (warmUpSeconds + length), (double) events)
              .profile();
    }
    long preloadMs =
        profile.phases().stream()
            .takeWhile(Profile.Phase::preload)
            .mapToLong(Profile.Phase::durationMs)
            .sum();
    return BenchWorkload.fraud(profile, paced, intervalMs, preloadMs + warmUpSeconds * 1000);
  }

  private BenchWorkload refit(long seed, long intervalMs) throws IOException {
    require("--iterations", iterations, 1, 10_000_000);
    require("--slices", slices, 1, 1_000_000);
    long count = or(records, 1_000_000);
    require("--records", count, 1, 10_000_000_000L);
    // A large input is spread over more time, to keep the load's batches at a usual size.
    long length = Math.max(REFIT_LOG_SECONDS, count / 4_000_000);
    Profile profile =
        profileFile != null
            ? Profile.read(profileFile)
            : traffic(seed, 20_000_000).phase((double) length, count / (double) length).profile();
    return BenchWorkload.refit(
        profile, intervalMs, iterations, slices, warmUp(iterations * 15L / 100));
  }

  private BenchProfiles traffic(long seed, long usualCards) {
    return new BenchProfiles(seed, partitions == null ? 64 : partitions, or(cards, usualCards));
  }

  private long warmUp(long usual) {
    require("--warm-up", or(warmUp, usual), 0, 10_000_000);
    return or(warmUp, usual);
  }

  private static long or(@Nullable Long given, long usual) {
    return given == null ? usual : given;
  }
}
