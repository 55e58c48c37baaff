package takt.sim.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.log.Manifest;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/** One job on a cluster of one-core workers, with all that it commits written down. */
final class Runs {
  /** The defaults without pairs, which would hide what one attempt does. */
  static final Settings ONE_ATTEMPT = Settings.DEFAULT.withTwin(Settings.Twin.OFF);

  private Runs() {}

  static Settings settings(int group, long checkpointMs, Settings.Shuffling shuffling) {
    return new Settings(
            100, group, Settings.AUTOMATIC, checkpointMs, Settings.DAY_MS, shuffling, true)
        .withTwin(Settings.Twin.OFF);
  }

  static Traffic uneven(int batches) {
    return Traffic.uneven(new SplittableRandom(7), 24, batches, 60);
  }

  /** A job that is submitted. */
  record Run(Trial trial, Owner owner, List<CommitJudge.Commit> commits) {
    Simulation sim() {
      return trial.sim();
    }

    CommitJudge ledger() {
      return owner.ledger();
    }

    Run until(long batch) {
      trial.await(
          () -> ledger().head().committed() >= batch,
          100 * batch + Trial.PATIENCE_MS,
          () -> "batch " + batch + " was not committed: " + owner);
      return this;
    }

    ClusterView.Job view() {
      return clusterView(trial).jobs().get(trial.owners().indexOf(owner));
    }

    /** Runs until each place has two members in step. */
    Run paired(long withinMs) {
      trial.await(() -> view().twinInStep(), withinMs, () -> "not all are paired: " + view());
      return this;
    }

    List<SimNode> members(int place) {
      return view().pairs().get(place).stream().map(this::worker).toList();
    }

    SimNode worker(String id) {
      return trial.cluster().workers().stream()
          .filter(worker -> worker.id().equals(id))
          .findFirst()
          .orElseThrow();
    }

    Run finish() {
      trial.finish(2 * Trial.PATIENCE_MS);
      return this;
    }

    List<Manifest> manifests() {
      return commits.stream().map(CommitJudge.Commit::manifest).toList();
    }

    /** From the start of a paced batch's interval, when its first record is due, to its commit. */
    static long latencyMs(CommitJudge.Commit commit) {
      return commit.unixMs() - commit.manifest().closedAtMs() + 100;
    }

    /** From a fault until the last commit that is 400 ms late or more. */
    long catchUpMs(long faultUnixMs) {
      return commits.stream()
          .filter(commit -> commit.unixMs() > faultUnixMs && latencyMs(commit) >= 400)
          .mapToLong(commit -> commit.unixMs() - faultUnixMs)
          .max()
          .orElse(0);
    }
  }

  static ClusterView clusterView(Trial trial) {
    List<ClusterView> answers = new ArrayList<>();
    trial.cluster().ask(Admin::clusterView, (clusterView, failure) -> answers.add(clusterView));
    trial.await(() -> !answers.isEmpty(), 1000, () -> "the leader did not answer");
    return answers.get(0);
  }

  /** Runs until the leader has answered. Null if it has granted the request. */
  static Throwable refusalOf(Trial trial, Function<Admin, CompletableFuture<Void>> request) {
    List<Throwable> answers = new ArrayList<>();
    trial.cluster().ask(request, (none, failure) -> answers.add(failure));
    trial.await(() -> !answers.isEmpty(), 10_000, () -> "no answer");
    return answers.get(0);
  }

  static Trial cluster(long seed, int workers) {
    Simulation sim = new Simulation(seed);
    if (Boolean.getBoolean("sim.log")) {
      sim.logTo(System.out::println);
    }
    return new Trial(sim, Shape.of(workers));
  }

  static Run paced(Trial trial, Workload workload, Traffic traffic, Settings settings) {
    return submit(trial, workload, SimLog.Kind.PACED, traffic, settings);
  }

  static Run submit(
      Trial trial, Workload workload, SimLog.Kind kind, Traffic traffic, Settings settings) {
    return submit(
        trial,
        workload,
        new SimLog(trial.sim(), kind, traffic, settings.intervalMs(), 7),
        settings);
  }

  static Run submit(Trial trial, Workload workload, SimLog log, Settings settings) {
    return submit(trial, workload, log, settings, 0);
  }

  static Run submit(Trial trial, Workload workload, SimLog log, Settings settings, int jarBytes) {
    Owner owner =
        trial.submit(new SimJob("job" + trial.owners().size(), workload, log, settings, jarBytes));
    List<CommitJudge.Commit> commits = new ArrayList<>();
    owner.ledger().onCommit(commits::add);
    return new Run(trial, owner, commits);
  }
}
