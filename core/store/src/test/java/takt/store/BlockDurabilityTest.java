package takt.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.base.Roster.Standing;
import takt.simworld.SimDisk;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;

/** The store's promises under random faults and load. {@code -Dseeds=N} runs more seeds. */
class BlockDurabilityTest {
  private static final long STORM_MS = 8000;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void durableBlocksSurvivePowerLossEverywhereWithTheLossOfAnyHost(long seed) {
    StoreCluster cluster = blackout(new StoreCluster(seed, 6, 1 + (int) (seed % 3), 3));
    String host = cluster.anyWorker().host;
    cluster.workers.stream().filter(w -> w.host.equals(host)).forEach(w -> w.machine.disk().wipe());
    cluster.workers.forEach(cluster::restart);
    cluster.requireReadable(cluster.durable());
    cluster.awaitOnHolders(cluster.durable(), 10_000);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void copiedBlocksSurvivePowerLossEverywhereWithTheLossOfAnyTwoDisks(long seed) {
    StoreCluster cluster = blackout(new StoreCluster(seed, 4));
    cluster.worker((int) (seed % 4)).machine.disk().wipe();
    cluster.worker((int) ((seed + 1 + seed / 4 % 3) % 4)).machine.disk().wipe();
    cluster.workers.forEach(cluster::restart);
    cluster.requireReadable(cluster.copied());
    cluster.awaitOnHolders(cluster.copied(), 10_000);
  }

  @Test
  void theseTestsNoticeAMissingFsync() {
    StoreCluster cluster = new StoreCluster(1, 4);
    cluster.workers.forEach(worker -> worker.machine.disk().ignoreSync());
    blackout(cluster).workers.forEach(cluster::restart);
    assertThatThrownBy(() -> cluster.requireReadable(cluster.durable()))
        .hasMessageContaining("every block is read");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void stormsOfFaultsLoseNothingAndAllCopiesComeBack(long seed) {
    assertThat(storms(seed).durable()).hasSizeGreaterThan(100);
  }

  @Test
  void aSeedRepeatsItsRun() {
    assertThat(storms(3).sim.eventsRun()).isEqualTo(storms(3).sim.eventsRun());
  }

  /** Cuts all power in the middle of some worker's write, while disks run at uneven speeds. */
  private static StoreCluster blackout(StoreCluster cluster) {
    cluster.workers.forEach(w -> w.machine.disk().slowDown(1 << cluster.random.nextInt(7)));
    cluster.load(cluster.random.nextLong(500, 5000), 5);
    cluster.sim.runFor(cluster.random.nextLong(400, 4000));
    Runnable cut = () -> cluster.workers.forEach(worker -> worker.machine.losePower());
    cluster.anyWorker().machine.disk().interruptAfter(cluster.random.nextInt(5), cut);
    cluster.sim.runUntil(() -> !cluster.worker(0).machine.isRunning(), 1000);
    cut.run();
    cluster.outsider.machine.losePower();
    cluster.sim.runFor(5000);
    for (StoreNode worker : cluster.workers) {
      worker.machine.disk().cancelInterruption();
      worker.machine.disk().slowDown(1);
    }
    cluster.outsider.start();
    assertThat(cluster.copied()).isNotEmpty();
    return cluster;
  }

  /** Each storm has many faults that cost time, and one worker whose disk loses data. */
  private static StoreCluster storms(long seed) {
    int size = new int[] {2, 3, 4, 7, 27}[(int) (seed % 5)];
    StoreCluster cluster = new StoreCluster(seed, size, seed % 2 == 0 || size < 4 ? 1 : 2, 3);
    cluster.rosterLagMs = 1L << cluster.random.nextInt(12);
    for (int storm = 0; storm < 3; storm++) {
      cluster.load(STORM_MS, 25);
      for (int faults = cluster.random.nextInt(5, 30); faults > 0; faults--) {
        cluster.sim.after(cluster.random.nextLong(STORM_MS), () -> strike(cluster));
      }
      for (long atMs = 0; atMs < STORM_MS; atMs += 100) {
        cluster.sim.after(atMs, () -> readAny(cluster));
      }
      loseData(cluster, cluster.anyWorker());
      cluster.sim.runFor(STORM_MS + 8000 + cluster.rosterLagMs);
      cluster.workers.forEach(worker -> revive(cluster, worker));
      cluster.sim.runFor(10_000);
      int before = cluster.written.size();
      cluster.load(200, 10);
      cluster.await(
          "new puts are copied",
          5000,
          () -> cluster.written.stream().skip(before).filter(put -> put.isCopied).count() == 20);
      cluster.requireReadable(cluster.durable());
      cluster.awaitOnHolders(cluster.durable(), 150_000);
    }
    cluster.await(
        "all is confirmed",
        60_000,
        () -> cluster.workers.stream().allMatch(w -> w.server.health().blocksShort() == 0));
    cluster.requireNoLeaks();
    return cluster;
  }

  private static void readAny(StoreCluster cluster) {
    List<BlockRef> durable = cluster.durable();
    if (!durable.isEmpty()) {
      cluster.get(cluster.anyWorker(), durable.get(cluster.random.nextInt(durable.size())));
    }
  }

  private static void loseData(StoreCluster cluster, StoreNode worker) {
    SimDisk disk = worker.machine.disk();
    SimDisk.Snapshot old = disk.snapshot();
    List<Runnable> losses = List.of(disk::wipe, () -> disk.restore(old), disk::damage);
    Runnable loss = losses.get(cluster.random.nextInt(losses.size()));
    cluster.sim.after(
        cluster.random.nextLong(STORM_MS),
        () -> {
          worker.machine.kill();
          loss.run();
          cluster.restart(worker);
        });
  }

  private static void strike(StoreCluster cluster) {
    StoreNode worker = cluster.anyWorker();
    SimMachine machine = worker.machine;
    SimMachine other = cluster.anyWorker().machine;
    SimNetwork network = cluster.sim.network();
    WatchedWorld world = worker.world;
    long lastsMs = cluster.random.nextLong(10, 8000);
    Consumer<Runnable> later = undo -> cluster.sim.after(lastsMs, undo);
    switch (cluster.random.nextInt(14)) {
      case 0 -> machine.kill();
      case 1 -> machine.losePower();
      case 2 -> cluster.workers.forEach(all -> all.machine.losePower());
      case 3 -> {
        machine.freeze();
        later.accept(machine::thaw);
      }
      case 4 -> later.accept(network.isolate(List.of(machine))::heal);
      case 5 -> later.accept(network.cutOneWay(List.of(machine), List.of(other))::heal);
      case 6 -> network.reset(machine, other);
      case 7 -> {
        network.setLoss(0.2);
        later.accept(() -> network.setLoss(0));
      }
      case 8 -> machine.disk().hang(lastsMs);
      case 9 -> {
        machine.disk().setCapacity(machine.disk().usedBytes() + cluster.random.nextInt(5000));
        later.accept(() -> machine.disk().setCapacity(1L << 40));
      }
      case 10 -> {
        world.syncsFail = true;
        later.accept(() -> world.syncsFail = false);
      }
      case 11 -> {
        world.readsFail = true;
        later.accept(() -> world.readsFail = false);
      }
      case 12 -> cluster.set(worker, Standing.LEAVING);
      default -> {
        if (cluster.random.nextInt(4) == 0) {
          cluster.join();
        }
      }
    }
    if (cluster.random.nextInt(3) == 0) {
      cluster.set(worker, Standing.DOWN);
    }
    later.accept(() -> revive(cluster, worker));
    cluster.sim.after(
        lastsMs / 4,
        () ->
            cluster.workers.stream()
                .filter(w -> w != worker && !w.machine.isRunning())
                .forEach(cluster::restart));
  }

  private static void revive(StoreCluster cluster, StoreNode worker) {
    if (!worker.machine.isRunning()) {
      cluster.restart(worker);
    } else if (cluster.standing(worker) != Standing.UP) {
      cluster.set(worker, Standing.UP);
    }
  }
}
