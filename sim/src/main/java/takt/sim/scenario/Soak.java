package takt.sim.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import takt.engine.job.Settings;
import takt.sim.check.Ledger;
import takt.sim.check.Violation;
import takt.sim.cluster.Node;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Words;
import takt.sim.world.Simulation;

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
   */
  public record Usage(
      long batch,
      long heapBytes,
      long bufferBytes,
      long diskBytes,
      long metastoreBytes,
      long takeoverMs) {}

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
    Ledger ledger =
        trial
            .submit(new SimJob("soak", new Words(Long.MAX_VALUE - 1, 5_000), log, settings, 0))
            .ledger();
    List<Usage> rounds = new ArrayList<>();
    for (int round = 1; round <= ROUNDS; round++) {
      rounds.add(round(ledger, round * (batches - 200) / ROUNDS, cluster.workers().get(round % 3)));
      report.accept(rounds.get(round - 1));
    }
    requireFlat("heap", rounds, Usage::heapBytes);
    requireFlat("buffers", rounds, Usage::bufferBytes);
    requireFlat("disks", rounds, Usage::diskBytes);
    requireFlat("metastore", rounds, Usage::metastoreBytes);
    requireFlat("takeover", rounds, Usage::takeoverMs);
    trial.finish(Trial.PATIENCE_MS);
    trial.audit();
    trial.cleanUp();
  }

  private Usage round(Ledger ledger, long untilBatch, Node victim) {
    long takeoverMs = takeOver(ledger);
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
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    return new Usage(untilBatch, heapBytes, bufferBytes, diskBytes, metastoreBytes, takeoverMs);
  }

  private long takeOver(Ledger ledger) {
    trial.await(() -> ledger.head().committed() >= 0, 10_000, () -> "the job did not start");
    Node leader = Objects.requireNonNull(cluster.leader());

    long epoch = cluster.epoch();
    long startMs = sim.millis();
    leader.machine().kill();
    trial.awaitInsight(
        insight ->
            insight.epoch() > epoch
                && insight.jobs().stream().noneMatch(job -> job.committer().isEmpty()),
        10_000,
        "no takeover");
    leader.start();
    return sim.millis() - startMs;
  }

  private long sum(ToLongFunction<Node> measure) {
    return cluster.nodes().stream().mapToLong(measure).sum();
  }

  /** Steady growth from nothing would make the last third twice as large as the first half. */
  private static void requireFlat(String what, List<Usage> rounds, ToLongFunction<Usage> measure) {
    Comparator<Usage> bySize = Comparator.comparingLong(measure);
    Usage early = rounds.subList(0, ROUNDS / 2).stream().max(bySize).orElseThrow();
    Usage last = rounds.subList(2 * ROUNDS / 3, ROUNDS).stream().max(bySize).orElseThrow();
    Violation.unless(
        measure.applyAsLong(last) <= 1.25 * measure.applyAsLong(early),
        () -> "the " + what + " grew from " + early + " to " + last);
  }
}
