package takt.tools.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import takt.commands.cluster.LocalNode;
import takt.engine.meta.Leader;
import takt.tools.bench.BenchCluster;
import takt.tools.bench.WatchedNode;
import takt.tools.chaos.FaultRound.Blow;
import takt.tools.chaos.FaultRound.Harm;

/** Plays rounds of faults on a rig, and demands that the cluster is whole again after each. */
final class RandomFaults {
  /** Longer than a worker takes to find out what another has lost. */
  private static final long COPIES_QUIET_MS = 8000;

  private final BenchCluster benchCluster;
  private final WatchedNode run;
  private final Disks disks;
  private final Random random;
  private final String weakWorker;
  private Leader leader;

  /** Takes the first snapshots, so it needs every node running. */
  RandomFaults(BenchCluster benchCluster, WatchedNode run, long seed) throws IOException {
    this.benchCluster = benchCluster;
    this.run = run;
    disks = new Disks(benchCluster);
    random = new Random(seed);
    weakWorker = pick("worker", random.nextLong());
    leader = benchCluster.client().catalog().leader().orElseThrow();
    for (String node : nodes("")) {
      if (node.equals(weakWorker) || !node.startsWith("worker")) {
        disks.snapshot(node);
      }
    }
  }

  void playRound() throws IOException {
    FaultRound round = FaultRound.draw(random);
    if (!nodes("kafka").isEmpty()) {
      round = round.withBrokers(random);
    }
    // The leaders are looked up first, since the blows may leave nobody to ask.
    List<List<String>> victims = round.blows().stream().map(this::victims).toList();
    Set<String> down = new LinkedHashSet<>();
    for (int i = 0; i < victims.size(); i++) {
      Blow blow = round.blows().get(i);
      BenchCluster.sleep(blow.afterMs());
      if (down.addAll(victims.get(i)) || blow.harm() != Harm.FREEZE) {
        benchCluster.tell("        " + blow.harm() + " " + String.join(" ", victims.get(i)));
        for (String node : victims.get(i)) {
          hit(node, blow);
        }
      }
    }
    BenchCluster.sleep(round.downMs());
    List<String> order = new ArrayList<>(down);
    Collections.shuffle(order, new Random(round.downMs()));
    for (String node : order) {
      benchCluster.revive(node);
      BenchCluster.sleep(round.healGapMs() / order.size());
    }
    long stuckAt = run.lastBatch();
    benchCluster.awaitWhole();
    run.await(() -> run.lastBatch() > stuckAt);
    checkLeader();
    // Now and then a disk gets a newer past to fall back to.
    String copied = random.nextBoolean() ? weakWorker : pick("metastore", random.nextLong());
    if (random.nextInt(3) == 0) {
      disks.snapshot(copied);
    }
  }

  /**
   * Once writes have stopped: restarts everything, waits until all copies are made, and then takes
   * away two disks at once.
   */
  void playLastRound() throws IOException {
    benchCluster.tell("restarting every node, " + weakWorker + " on an empty disk");
    nodes("").forEach(benchCluster::kill);
    disks.wipe(weakWorker);
    nodes("").forEach(benchCluster::revive);
    benchCluster.awaitWhole();
    checkLeader();
    long[] shortAtNanos = {System.nanoTime()};
    BenchCluster.await(
        "all copies to be made",
        () -> {
          if (blocksShort() > 0) {
            shortAtNanos[0] = System.nanoTime();
          }
          return System.nanoTime() - shortAtNanos[0] > COPIES_QUIET_MS * 1_000_000;
        });
    List<String> others = new ArrayList<>(nodes("worker"));
    others.remove(weakWorker);
    Collections.shuffle(others, random);
    List<String> lost = others.subList(0, 2);
    benchCluster.tell("all copies are made; wiping " + String.join(" and ", lost));
    lost.forEach(benchCluster::kill);
    for (String node : lost) {
      disks.wipe(node);
      benchCluster.revive(node);
    }
    benchCluster.awaitWhole();
  }

  private void hit(String node, Blow blow) throws IOException {
    if (blow.harm() == Harm.FREEZE) {
      benchCluster.freeze(node);
      return;
    }
    benchCluster.kill(node);
    switch (blow.harm()) {
      case WIPE -> disks.wipe(node);
      case ROLL_BACK -> disks.rollBack(node);
      case DAMAGE -> disks.damage(node, blow.lot());
      default -> {}
    }
  }

  private void checkLeader() {
    Leader now = benchCluster.client().catalog().leader().orElseThrow();
    boolean same = now.coordinator().id().equals(leader.coordinator().id());
    if (now.epoch() < leader.epoch() + (same ? 0 : 1)) {
      run.problem(
          "%s leads in epoch %d, after %s did in epoch %d"
              .formatted(
                  now.coordinator().id(), now.epoch(), leader.coordinator().id(), leader.epoch()));
    }
    leader = now;
  }

  private long blocksShort() {
    long count = 0;
    for (JsonNode worker : benchCluster.client().overview().path("workers")) {
      count += worker.path("disk").path("blocks_short").asLong();
    }
    return count;
  }

  private List<String> victims(Blow blow) {
    return switch (blow.target()) {
      case ANY_WORKER -> List.of(pick("worker", blow.lot()));
      case WEAK_WORKER -> List.of(weakWorker);
      case LEADING_COORDINATOR -> List.of(benchCluster.leadingCoordinator());
      case ANY_COORDINATOR -> List.of(pick("coordinator", blow.lot()));
      case METASTORE_LEADER -> List.of(benchCluster.metastoreLeader());
      case ANY_MEMBER -> List.of(pick("metastore", blow.lot()));
      case ANY_BROKER -> List.of(pick("kafka", blow.lot()));
      case WEAK_BROKER -> List.of(pick("kafka", weakWorker.hashCode()));
      case EVERY_NODE -> nodes("");
    };
  }

  private String pick(String role, long lot) {
    List<String> all = nodes(role);
    return all.get(Math.floorMod(lot, all.size()));
  }

  private List<String> nodes(String rolePrefix) {
    return benchCluster.local().nodes().stream()
        .map(LocalNode::id)
        .filter(id -> id.startsWith(rolePrefix))
        .toList();
  }
}
