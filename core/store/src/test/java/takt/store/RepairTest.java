package takt.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.base.Roster;
import takt.base.Roster.Standing;
import takt.simworld.SimDisk;
import takt.store.BlockId.Kind;
import takt.store.StoreCluster.Written;
import takt.store.placement.Shelves;

class RepairTest {
  private final StoreCluster cluster = new StoreCluster(1, 5);
  private final StoreNode victim = cluster.worker(2);

  @Test
  void jobsThatStayBehindSlowARepairOnlyForAWhile() {
    for (int i = 0; i < 240; i++) {
      cluster.put(victim, Kind.CHECKPOINT, cluster.shelfOf(victim), 500_000);
    }
    cluster.awaitCopied(5000);
    cluster.sim.runFor(10_000);
    victim.machine.kill();
    victim.machine.disk().wipe();
    cluster.restart(victim);

    stayBehindFor(4);
    assertThat(victim.machine.disk().usedBytes()).isLessThan(15_000_000);
    stayBehindFor(32);
    assertThat(victim.machine.disk().usedBytes()).isGreaterThan(119_000_000);
  }

  @Test
  void jobsWithLittleToSpareSlowARepairForAsLongAsItTakes() {
    for (int i = 0; i < 240; i++) {
      cluster.put(victim, Kind.CHECKPOINT, cluster.shelfOf(victim), 500_000);
    }
    cluster.awaitCopied(5000);
    cluster.sim.runFor(10_000);
    victim.machine.kill();
    victim.machine.disk().wipe();
    cluster.restart(victim);

    for (int second = 0; second < 40; second++) {
      for (int i = 0; i < 5; i++) {
        cluster.worker(i).server.allowRepair(0.05);
      }
      cluster.sim.runFor(1000);
    }
    assertThat(victim.machine.disk().usedBytes()).isBetween(60_000_000L, 90_000_000L);
  }

  @Test
  void aJarIsCopiedAgainBeforeWhatCanBeRecomputed() {
    for (int i = 0; i < 240; i++) {
      cluster.put(victim, Kind.CHECKPOINT, cluster.shelfOf(victim), 500_000);
    }
    cluster.awaitCopied(5000);
    List<BlockRef> jar = List.of(cluster.put(victim, Kind.CODE, Shelves.wide(2), 5000).ref);
    cluster.awaitCopied(5000);
    cluster.sim.runFor(10_000);
    // The one holder that is left has much else to send.
    for (StoreNode away : List.of(cluster.worker(0), cluster.worker(3), cluster.worker(4))) {
      away.machine.kill();
      cluster.set(away, Standing.DOWN);
    }
    victim.machine.kill();
    victim.machine.disk().wipe();
    cluster.restart(victim);

    for (int second = 0; second < 3; second++) {
      cluster.worker(1).server.giveWay();
      victim.server.giveWay();
      cluster.sim.runFor(1000);
    }
    assertThat(victim.machine.disk().usedBytes()).isLessThan(15_000_000);
    cluster.awaitOnHolders(jar, 500);
  }

  private void stayBehindFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int i = 0; i < 5; i++) {
        cluster.worker(i).server.giveWay();
      }
      cluster.sim.runFor(1000);
    }
  }

  @Test
  void anEmptyDiskIsRefilledAtOnceAtABoundedPaceAndOnlyOnce() {
    for (int i = 0; i < 80; i++) {
      cluster.put(victim, Kind.CHECKPOINT, cluster.shelfOf(victim), 500_000);
    }
    cluster.awaitCopied(5000);
    cluster.sim.runFor(10_000);
    long[] sentBytes = {0};
    cluster.sim.network().tap((from, to, message) -> sentBytes[0] += message.length);
    victim.machine.kill();
    victim.machine.disk().wipe();
    cluster.restart(victim);
    cluster.sim.runFor(500);
    assertThat(victim.machine.disk().usedBytes()).isBetween(5_000_000L, 28_000_000L);
    cluster.awaitOnHolders(cluster.durable(), 2000);
    assertThat(sentBytes[0]).isLessThan(42_000_000);
    cluster.requireNoLeaks();
  }

  @Test
  void anOldDiskCatchesUp() {
    cluster.fill(100);
    SimDisk.Snapshot old = victim.machine.disk().snapshot();
    cluster.fill(3000);
    cluster.sim.runFor(10_000);
    victim.machine.kill();
    victim.machine.disk().restore(old);
    cluster.restart(victim);
    cluster.awaitOnHolders(cluster.durable(), 3000);
  }

  @Test
  void standInsGetCopiesAfterAGraceAndDropThemWhenTheHolderIsBack() {
    cluster.fill(300);
    cluster.sim.runFor(10_000);
    long usualBytes = cluster.storedBytes();
    victim.machine.kill();
    cluster.set(victim, Standing.DOWN);
    cluster.sim.runFor(4000);
    assertThat(cluster.storedBytes()).isEqualTo(usualBytes);
    cluster.awaitOnHolders(cluster.durable(), 3000);
    cluster.restart(victim);
    cluster.await("the surplus goes", 30_000, () -> cluster.storedBytes() == usualBytes);
    cluster.awaitOnHolders(cluster.durable(), 0);

    victim.machine.kill();
    cluster.set(victim, Standing.DOWN);
    cluster.sim.runFor(10);
    cluster.awaitOnHolders(cluster.durable(), 8000);
  }

  @Test
  void aLeavingWorkerKnowsWhenItsCopiesAreHandedOver() {
    cluster.fill(500);
    cluster.set(victim, Standing.LEAVING);
    cluster.sim.runFor(1);
    assertThat(victim.server.health().blocksShort()).isPositive();
    assertThat(cluster.sim.runUntil(() -> victim.server.health().blocksShort() == 0, 4000))
        .isTrue();
    cluster.awaitOnHolders(List.copyOf(victim.blocksOnDisk()), 0);
  }

  /** Release 721f7938 put chunks of both sides on the seats 0, 1 and 4 of six. */
  @Test
  void chunksOnOtherHoldersAreFoundAndMoveWithoutEverHavingFewerCopies() {
    StoreCluster six = new StoreCluster(1, 6);
    List<Roster.Member> former = new ArrayList<>(six.roster.members());
    List.of(2, 3, 5).forEach(seat -> former.set(seat, former.get(seat).with(Standing.GONE)));
    StoreNode writer = new StoreNode(six.sim.addMachine("writer"), "elsewhere", false);
    writer.start();
    writer.use(new Roster(1, 3, former));
    for (int i = 0; i < 64; i++) {
      six.put(writer, Kind.CHECKPOINT, Shelves.ofGroup(i / 2, i % 2), 1000);
    }
    six.awaitCopied(100);
    six.workers.forEach(worker -> worker.machine.kill());
    six.workers.forEach(six::restart);
    List<StoreCluster.Reading> readings =
        six.durable().stream().map(ref -> six.get(six.outsider, ref)).toList();
    for (int step = 0; step < 400; step++) {
      six.sim.runFor(step < 200 ? 5 : 200);
      List<Set<BlockRef>> disks = six.disks();
      for (BlockRef ref : six.durable()) {
        assertThat(disks.stream().filter(disk -> disk.contains(ref)).count()).isGreaterThan(2);
      }
    }
    assertThat(readings).allMatch(StoreCluster.Reading::isDone);
    six.awaitOnHolders(six.durable(), 0);
  }

  @Test
  void aNewWorkerGetsItsShelves() {
    cluster.fill(500);
    StoreNode newcomer = cluster.join();
    cluster.sim.runFor(1);
    cluster.awaitOnHolders(cluster.durable(), 5000);
    assertThat(newcomer.server.jobs()).containsExactly(StoreCluster.JOB);
  }

  @Test
  void theCopiesThatADeadWriterNeverMadeAreMadeAcrossDeadLinks() {
    List<StoreNode> holders = cluster.holders(5);
    cluster.sim.network().cut(holders.get(0).machine, holders.get(2).machine);
    cluster.sim.network().cut(holders.get(1).machine, holders.get(2).machine);
    cluster.sim.network().cut(cluster.outsider.machine, holders.get(2).machine);
    Written put = cluster.put(cluster.outsider, Kind.OUTPUT, 5, 1000);
    cluster.await("durable", 20, put::isDurable);
    cluster.outsider.machine.losePower();
    cluster.awaitOnHolders(List.of(put.ref), 30_000);
  }

  @Test
  void aDamagedCopyIsMadeAgainWhenItIsRead() {
    BlockRef ref = cluster.put(victim, Kind.OUTPUT, cluster.shelfOf(victim), 1000).ref;
    cluster.sim.runFor(20_000);
    victim.machine.disk().flipBit(victim.files(".seg").get(0), 500);
    cluster.requireReadable(List.of(ref));
    cluster.awaitOnHolders(List.of(ref), 2500);
  }

  @Test
  void aDoubtFindsDamageBehindASoundFirstCopy() {
    BlockRef ref = cluster.put(victim, Kind.OUTPUT, cluster.shelfOf(victim), 1000).ref;
    cluster.sim.runFor(20_000);
    StoreNode second = cluster.holders(ref.id().shelf()).get(1);
    second.machine.disk().flipBit(second.files(".seg").get(0), 500);
    List<Boolean> sound = new ArrayList<>();
    BiConsumer<BlockRef, ByteBuf> found =
        (of, bytes) -> {
          sound.add(Checksum.matches(of, bytes));
          bytes.release();
        };
    // A get tries its own node first.
    second.run(() -> second.client.doubt(ref, () -> second.client.getSlice(ref, 0, 1000, found)));
    cluster.await("the slice comes", 1000, () -> !sound.isEmpty());
    assertThat(sound).containsExactly(true);
  }

  @Test
  void aCopyWithADamagedHeaderIsMadeAgainToo() {
    BlockRef ref = cluster.put(victim, Kind.OUTPUT, cluster.shelfOf(victim), 1000).ref;
    cluster.sim.runFor(20_000);
    victim.machine.disk().flipBit(victim.files(".seg").get(0), 3);
    cluster.requireReadable(List.of(ref));
    cluster.awaitOnHolders(List.of(ref), 2500);
  }

  @Test
  void damageThatNobodyReadsIsFoundByTheScrub() {
    cluster.fill(300);
    cluster.sim.runFor(20_000);
    for (String name : victim.files(".seg")) {
      victim.machine.disk().truncate(name, victim.machine.disk().sizeBytes(name) / 2);
    }
    cluster.awaitOnHolders(cluster.durable(), 60_000);
  }

  @Test
  void readErrorsOnEveryDiskLoseNothing() {
    cluster.fill(100);
    cluster.workers.forEach(worker -> worker.world.readsFail = true);
    cluster.durable().forEach(ref -> cluster.get(cluster.outsider, ref));
    cluster.set(victim, Standing.LEAVING);
    cluster.sim.runFor(100_000);
    cluster.workers.forEach(worker -> worker.world.readsFail = false);
    cluster.requireReadable(cluster.durable());
    cluster.awaitOnHolders(cluster.durable(), 90_000);
  }

  @Test
  void whenAllIsWellAWorkerMakesOneOfferASecond() {
    StoreCluster large = new StoreCluster(2, 49);
    for (int round = 0; round < 300; round++) {
      large.workers.forEach(w -> large.put(w, Kind.OUTPUT, large.shelfOf(w), 100));
      large.sim.runFor(100);
    }
    long messages = large.workers.stream().mapToLong(worker -> worker.messenger.sent()).sum();
    long forPuts = 4L * large.written.size();
    assertThat(messages).as("an offer and a reply").isLessThanOrEqualTo(forPuts + 2 * 49 * 31);
    large.await(
        "all is confirmed",
        20_000,
        () -> large.workers.stream().allMatch(w -> w.server.health().blocksShort() == 0));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoWorkersNeverDropABlockEachOnTheOthersWord(long seed) {
    StoreCluster four = new StoreCluster(seed, 4);
    four.sim.network().setLatency(200_000, 240_000);
    BlockRef ref = four.put(four.outsider, Kind.OUTPUT, 0, 100).ref;
    four.sim.runFor(10_000);
    StoreNode holder = four.holders(0).get(0);
    StoreNode spare =
        four.workers.stream().filter(w -> !four.holders(0).contains(w)).findAny().get();
    four.set(holder, Standing.LEAVING);
    four.sim.runFor(10_000);
    four.awaitOnHolders(List.of(ref), 0);

    // The spare and the holder each get a roster in which it is the one too many.
    List<Roster.Member> members =
        new ArrayList<>(four.workers.stream().map(w -> w.member(Standing.UP)).toList());
    spare.use(new Roster(10, 3, List.copyOf(members)));
    Collections.swap(members, four.workers.indexOf(holder), four.workers.indexOf(spare));
    holder.use(new Roster(11, 3, members));
    for (int step = 0; step < 1000; step++) {
      four.sim.runFor(50);
      assertThat(four.disks().stream().filter(disk -> disk.contains(ref)).count()).isGreaterThan(2);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRosterHoweverStaleCostsACopy(long seed) {
    StoreCluster flapping = new StoreCluster(seed, 7);
    for (int shelf = 0; shelf < 6; shelf++) {
      flapping.put(flapping.outsider, Kind.OUTPUT, shelf, 100);
      flapping.sim.runFor(8000);
    }
    flapping.rosterLagMs = 60_000;
    Standing[] standings = {Standing.UP, Standing.UP, Standing.DOWN, Standing.LEAVING};
    for (int second = 0; second < 1200; second++) {
      if (flapping.random.nextInt(12) == 0) {
        flapping.set(flapping.anyWorker(), standings[flapping.random.nextInt(standings.length)]);
      }
      flapping.sim.runFor(1000);
      List<Set<BlockRef>> disks = flapping.disks();
      for (BlockRef ref : flapping.durable()) {
        assertThat(disks.stream().filter(disk -> disk.contains(ref)).count()).isGreaterThan(2);
      }
    }
    flapping.workers.forEach(worker -> flapping.set(worker, Standing.UP));
    flapping.sim.runFor(flapping.rosterLagMs);
    flapping.awaitOnHolders(flapping.durable(), 30_000);
  }
}
