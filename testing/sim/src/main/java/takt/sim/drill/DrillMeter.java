package takt.sim.drill;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import takt.engine.job.JobRecord;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;
import takt.simworld.Work;

/** Measures a {@link Drill}, one {@link Period} after another. */
final class DrillMeter {
  private static final long LATE_MS = 400;
  private static final long LOOK_MS = 2;

  /** A batch's records are taken to arrive at so many even points of its interval. */
  private static final int ARRIVALS = 10;

  private final SimCluster cluster;
  private final Simulation sim;
  private final CommitJudge ledger;
  private final LongSupplier firstNotOutput;
  private final RemedyWatch remedies;
  private final List<Long> closeToCommitMs = new ArrayList<>();
  private final List<Long> latenciesMs = new ArrayList<>();
  private final List<Long> lagsMs = new ArrayList<>();
  private final Map<SimProcess, Map<Work, Long>> busyBeforeNanos = new HashMap<>();
  private long nextBatch;
  private long sinceMs;
  private long lastLateMs;
  private long lastOutputMs;
  private long records;
  private int late;
  private long mostUnsaved;
  private long messagesBefore;
  private long bytesBefore;

  DrillMeter(
      SimCluster cluster, CommitJudge ledger, LongSupplier firstNotOutput, RemedyWatch remedies) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.firstNotOutput = firstNotOutput;
    this.remedies = remedies;
    sim = cluster.sim();
    ledger.onCommit(this::committed);
    reset();
    look();
  }

  /** Begins a period. */
  void reset() {
    closeToCommitMs.clear();
    latenciesMs.clear();
    lagsMs.clear();
    busyBeforeNanos.clear();
    for (SimNode node : cluster.workers()) {
      SimProcess process = node.machine().process();
      if (process != null) {
        Map<Work, Long> busy = new EnumMap<>(Work.class);
        List.of(Work.values()).forEach(kind -> busy.put(kind, process.busyNanos(kind)));
        busyBeforeNanos.put(process, busy);
      }
    }
    sinceMs = sim.millis();
    lastLateMs = sinceMs;
    records = 0;
    late = 0;
    mostUnsaved = 0;
    messagesBefore = sim.network().messagesSent();
    bytesBefore = sim.network().bytesSent();
  }

  long onTimeForMs() {
    return lastOutputMs - lastLateMs;
  }

  /** Ends a period, and begins the next. */
  Period take(String name, boolean caughtUp) {
    List<Period.Cpu> all = cpus();
    List<Period.Cpu> computed =
        all.stream().filter(cpu -> cpu.percents().getOrDefault(Work.STAGES, 0.0) > 0).toList();
    List<Period.Cpu> typical = computed.isEmpty() ? all : computed;
    Period period =
        new Period(
            name,
            sinceMs,
            sim.millis(),
            caughtUp,
            lastLateMs - sinceMs,
            late,
            mostUnsaved,
            List.copyOf(lagsMs),
            Period.Quantiles.of(latenciesMs),
            Period.Quantiles.of(closeToCommitMs),
            new Period.Volume(
                closeToCommitMs.size(),
                records * sim.scale().factor(),
                sim.network().messagesSent() - messagesBefore,
                sim.network().bytesSent() - bytesBefore,
                computed.size(),
                all.stream().mapToDouble(Period.Cpu::percent).sum() / 100),
            typical.get(typical.size() / 2),
            all.get(all.size() - 1),
            remedies.takeCount(),
            remedies.takeEvents());
    reset();
    return period;
  }

  private void committed(CommitJudge.Commit commit) {
    JobRecord job = requireNonNull(ledger.record());
    var manifest = commit.manifest();
    for (long batch = manifest.batch(); batch <= manifest.lastBatch(); batch++) {
      closeToCommitMs.add(commit.unixMs() - job.closesAtMs(batch));
    }
    records += manifest.totals().records();
    mostUnsaved = Math.max(mostUnsaved, manifest.lastBatch() - ledger.head().checkpoint().batch());
    long tookMs = commit.unixMs() - manifest.closedAtMs();
    if (tookMs > 150) {
      sim.log("batch " + manifest.batch() + " took " + tookMs + " ms: " + manifest.holdup());
    }
  }

  private void look() {
    sim.after(LOOK_MS, this::look);
    JobRecord job = ledger.record();
    long lagMs = 0;
    if (job != null && job.hasSchedule()) {
      while (nextBatch < firstNotOutput.getAsLong()) {
        output(sim.unixMs() - job.closesAtMs(nextBatch++));
      }
      lagMs = Math.max(0, sim.unixMs() - job.closesAtMs(nextBatch));
    }
    if (lagMs >= LATE_MS || nextBatch == 0) {
      lastLateMs = sim.millis();
    }
    if (sim.millis() - sinceMs >= 1000L * (lagsMs.size() + 1)) {
      lagsMs.add(lagMs);
    }
  }

  private void output(long afterCloseMs) {
    long intervalMs = ledger.job().settings().intervalMs();
    for (int i = 0; i < ARRIVALS; i++) {
      latenciesMs.add(afterCloseMs + intervalMs * (2 * i + 1) / (2 * ARRIVALS));
    }
    if (afterCloseMs + intervalMs >= LATE_MS || lastOutputMs == 0) {
      lastLateMs = sim.millis();
    }
    late += afterCloseMs + intervalMs >= LATE_MS ? 1 : 0;
    lastOutputMs = sim.millis();
  }

  /** From the least busy worker on. */
  private List<Period.Cpu> cpus() {
    List<Period.Cpu> cpus = new ArrayList<>();
    for (SimNode node : cluster.workers()) {
      SimProcess process = node.machine().process();
      if (process != null) {
        Map<Work, Long> before = busyBeforeNanos.getOrDefault(process, Map.of());
        Map<Work, Double> percents = new EnumMap<>(Work.class);
        for (Work kind : Work.values()) {
          long nanos = process.busyNanos(kind) - before.getOrDefault(kind, 0L);
          percents.put(kind, nanos / 1e4 / (sim.millis() - sinceMs));
        }
        cpus.add(new Period.Cpu(node.id(), percents));
      }
    }
    cpus.sort(Comparator.comparingDouble(Period.Cpu::percent));
    return cpus;
  }
}
