package takt.sim.scenario;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import takt.engine.coordinator.Admin;
import takt.engine.job.Settings;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.WordCount;
import takt.simworld.Simulation;

/**
 * A long job of tiny batches, whose keys never repeat and soon expire. It loses its leader and a
 * worker in each of its rounds, and must use no more of anything in its last rounds than earlier.
 */
public final class Soak {
  private static final int ROUNDS = 12;
  private static final long INTERVAL_MS = 100;
  private static final long RETAIN_MS = 20_000;

  /**
   * The most that was in use during a round.
   *
   * @param heapBytes of the whole JVM, after a collection at the round's end
   * @param takeoverMs from the leader's death until its successor plans the job
   * @param adoptionMs the part of that after the election, which alone depends on what is stored
   */
  public record Usage(
      long batch,
      long heapBytes,
      long bufferBytes,
      long diskBytes,
      long metastoreBytes,
      long takeoverMs,
      long adoptionMs) {}

  private final Simulation sim;
  private final long batches;
  private final Consumer<Usage> report;
  private final Trial trial;
  private final SimCluster cluster;

  public Soak(Simulation sim, long batches, Consumer<Usage> report) {
    this.sim = sim;
    this.batches = batches;
    this.report = report;
    trial = new Trial(sim, Shape.of(3));
    cluster = trial.cluster();
  }

  /** Throws if a promise is broken, or if anything grows. */
  public void run() {
    Settings settings =
        new Settings(
            INTERVAL_MS,
            Settings.AUTOMATIC,
            Settings.AUTOMATIC,
            Settings.AUTOMATIC,
            RETAIN_MS,
            Settings.Shuffling.AUTOMATIC,
            true);
    SimLog log =
        new SimLog(sim, SimLog.Kind.PACED, Traffic.steady(3, batches, 1), INTERVAL_MS, sim.seed());
    CommitJudge ledger =
        trial
            .submit(new SimJob("soak", new WordCount(Long.MAX_VALUE - 1, 5_000), log, settings, 0))
            .ledger();
    List<Usage> rounds = new ArrayList<>();
    for (int round = 1; round <= ROUNDS; round++) {
      rounds.add(round(ledger, round * (batches - 200) / ROUNDS, cluster.workers().get(round % 3)));
      report.accept(rounds.get(round - 1));
    }
    requireFlat("heap", rounds, Usage::heapBytes, Soak::most);
    requireFlat("buffers", rounds, Usage::bufferBytes, Soak::most);
    requireFlat("disks", rounds, Usage::diskBytes, Soak::most);
    requireFlat("metastore", rounds, Usage::metastoreBytes, Soak::most);
    // The first takeover strikes a cluster that is still starting, and is no yardstick.
    List<Usage> settled = rounds.subList(1, ROUNDS);
    requireFlat("takeover", settled, Usage::takeoverMs, Soak::most);
    requireFlat("successor's work", settled, Usage::adoptionMs, LongStream::average);
    trial.finish(Trial.PATIENCE_MS);
    trial.audit();
    trial.cleanUp();
  }

  private Usage round(CommitJudge ledger, long untilBatch, SimNode victim) {
    trial.await(() -> ledger.head().committed() >= 0, 10_000, () -> "the job did not start");
    long killedMs = sim.millis();
    long electedMs = takeOver();
    long takeoverMs = sim.millis() - killedMs;
    long adoptionMs = sim.millis() - electedMs;
    victim.machine().kill();
    sim.after(5_000, victim::start);
    long bufferBytes = 0;
    long diskBytes = 0;
    long metastoreBytes = 0;
    while (ledger.head().committed() < untilBatch) {
      long next = Math.min(untilBatch, ledger.head().committed() + 20);
      trial.await(() -> ledger.head().committed() >= next, 10_000, () -> "the job stalled");
      bufferBytes =
          Math.max(
              bufferBytes,
              sum(
                  node ->
                      node.machine().process() == null
                          ? 0
                          : node.machine().process().allocator().liveBytes()));
      diskBytes = Math.max(diskBytes, sum(node -> node.machine().disk().usedBytes()));
      metastoreBytes = Math.max(metastoreBytes, sim.metastore().sizeBytes());
    }
    long heapBytes = liveHeapBytes();
    return new Usage(
        untilBatch, heapBytes, bufferBytes, diskBytes, metastoreBytes, takeoverMs, adoptionMs);
  }

  /** The collector's own count. A later one has the whole buffer of each thread that allocates. */
  private static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .map(MemoryPoolMXBean::getCollectionUsage)
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }

  /** Kills the leader, and returns when its successor was elected. That one now plans the job. */
  private long takeOver() {
    SimNode leader = Objects.requireNonNull(cluster.leader());
    long epoch = cluster.epoch();
    long limitMs = sim.millis() + 10_000;
    leader.machine().kill();
    Violation.unless(sim.runUntil(() -> cluster.epoch() > epoch, 10_000), () -> "no election");
    long electedMs = sim.millis();
    boolean[] plans = {false};
    while (!plans[0]) {
      Violation.unless(sim.millis() < limitMs, () -> "no takeover");
      cluster.ask(
          Admin::clusterView,
          (clusterView, failure) ->
              plans[0] |=
                  clusterView != null
                      && clusterView.epoch() > epoch
                      && clusterView.jobs().stream().anyMatch(job -> !job.committer().isEmpty()));
      sim.runFor(1);
    }
    leader.start();
    return electedMs;
  }

  private long sum(ToLongFunction<SimNode> measure) {
    return cluster.nodes().stream().mapToLong(measure).sum();
  }

  /** Steady growth from nothing would make the last third twice as large as the first half. */
  private static void requireFlat(
      String what,
      List<Usage> rounds,
      ToLongFunction<Usage> measure,
      Function<LongStream, OptionalDouble> summary) {
    double early =
        summary
            .apply(rounds.subList(0, rounds.size() / 2).stream().mapToLong(measure))
            .orElseThrow();
    double last =
        summary
            .apply(rounds.subList(2 * rounds.size() / 3, rounds.size()).stream().mapToLong(measure))
            .orElseThrow();
    Violation.unless(
        last <= 1.25 * early, () -> "the " + what + " grew from " + early + " to " + last);
  }

  private static OptionalDouble most(LongStream values) {
    return values.asDoubleStream().max();
  }
}
