package takt.sim.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import takt.base.Fence;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;

/** What one stretch of a {@link Drill} costs. */
final class DrillMeter {
  private static final long LATE_MS = 400;

  private final SimCluster cluster;
  private final Simulation sim;
  private final List<Long> closeToCommitMs = new ArrayList<>();
  private final Map<SimProcess, Long> busyBeforeNanos = new HashMap<>();
  private Fence fence = Fence.NONE;
  private long sinceMs;
  private long lastLateMs;
  private long lastCommitMs;
  private long messages;
  private long bytes;
  private int attempts;
  private int pathsBefore;
  private long rosterBefore;

  DrillMeter(SimCluster cluster) {
    this.cluster = cluster;
    sim = cluster.sim();
    sim.network()
        .tap(
            (from, to, message) -> {
              messages++;
              bytes += message.length;
            });
    reset();
  }

  void reset() {
    closeToCommitMs.clear();
    for (SimNode node : cluster.nodes()) {
      SimProcess process = node.machine().process();
      if (process != null) {
        busyBeforeNanos.put(process, process.busyNanos());
      }
    }
    sinceMs = sim.millis();
    lastLateMs = sinceMs;
    messages = 0;
    bytes = 0;
    attempts = 0;
    pathsBefore = sim.network().pathsUsed();
    rosterBefore = cluster.roster().version();
  }

  void committed(CommitJudge.Commit commit) {
    long tookMs = commit.unixMs() - commit.manifest().closedAtMs();
    closeToCommitMs.add(tookMs);
    // A batch's first record has waited an interval by the time it closes.
    if (tookMs + 100 >= LATE_MS || lastCommitMs == 0) {
      lastLateMs = sim.millis();
    }
    if (tookMs > 150) {
      sim.log(
          "batch "
              + commit.manifest().batch()
              + " took "
              + tookMs
              + " ms: "
              + commit.manifest().holdup());
    }
    lastCommitMs = sim.millis();
    Fence its = cluster.head("fraud").writtenBy();
    attempts += its.equals(fence) ? 0 : 1;
    fence = its;
  }

  long onTimeForMs() {
    return lastCommitMs - lastLateMs;
  }

  String report() {
    List<Long> sorted = closeToCommitMs.stream().sorted().toList();
    List<Double> workers = shares(cluster.workers());
    int batches = Math.max(1, sorted.size());
    return String.format(
        Locale.ROOT,
        "catch-up %d ms; close to commit p50 %d, p99 %d, worst %d ms of %d batches; a batch has %d messages, %d KB;"
            + " CPU median %.0f%%, most %.0f%%, coordinator %.1f%%; %d new links, %d rosters, %d attempts",
        lastLateMs - sinceMs,
        quantile(sorted, 0.5, 0L),
        quantile(sorted, 0.99, 0L),
        quantile(sorted, 1, 0L),
        sorted.size(),
        messages / batches,
        bytes / batches / 1000,
        quantile(workers, 0.5, 0.0),
        quantile(workers, 1, 0.0),
        quantile(shares(cluster.coordinators()), 1, 0.0),
        sim.network().pathsUsed() - pathsBefore,
        cluster.roster().version() - rosterBefore,
        attempts);
  }

  /** In percent of a core, sorted. */
  private List<Double> shares(List<SimNode> nodes) {
    List<Double> shares = new ArrayList<>();
    for (SimNode node : nodes) {
      SimProcess process = node.machine().process();
      if (process != null) {
        long nanos = process.busyNanos() - busyBeforeNanos.getOrDefault(process, 0L);
        shares.add(nanos / 1e4 / (sim.millis() - sinceMs));
      }
    }
    shares.sort(null);
    return shares;
  }

  private static <T> T quantile(List<T> sorted, double share, T ifNone) {
    return sorted.isEmpty() ? ifNone : sorted.get((int) Math.ceil(share * sorted.size()) - 1);
  }
}
