package takt.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Fence;
import takt.base.Roster;
import takt.base.Roster.Standing;
import takt.store.BlockId.Kind;
import takt.store.StoreCluster.Reading;
import takt.store.StoreCluster.Written;
import takt.store.placement.Shelves;

class PutAndGetTest {
  private static final int SHELF = 5;

  private final StoreCluster cluster = new StoreCluster(1, 5);
  private final List<StoreNode> holders = cluster.holders(SHELF);
  private final StoreNode outsider = cluster.outsider;

  @ParameterizedTest
  @CsvSource({"1,1,3", "2,1,3", "3,1,1", "3,3,2", "7,1,3", "8,4,3", "6,1,5", "30,1,3"})
  void blocksComeBackAsWrittenFromExactlyTheirHolders(int size, int perHost, int copies) {
    StoreCluster any = new StoreCluster(size, size, perHost, copies);
    any.put(any.outsider, Kind.CODE, -3, 0);
    any.put(any.worker(0), Kind.OUTPUT, 0, 3_000_000);
    any.put(any.worker(0), Kind.CHECKPOINT, Integer.MAX_VALUE, 3_000_000);
    any.fill(200);
    any.awaitOnHolders(any.durable(), 0);
    any.requireReadable(any.durable());
    assertThat(any.disks().stream().mapToInt(disk -> disk.size()).sum())
        .isEqualTo(any.durable().stream().mapToInt(ref -> holders(any, ref)).sum());
    assertThat(any.durable())
        .hasSize(203)
        .allMatch(ref -> holders(any, ref) == Math.min(size, copies) || hasExtraCopy(any, ref));
    any.requireNoLeaks();
  }

  private static int holders(StoreCluster any, BlockRef ref) {
    return any.holders(ref.id().shelf()).size();
  }

  /** A key group's shelf has one where a single worker is all that a set can leave out. */
  private static boolean hasExtraCopy(StoreCluster any, BlockRef ref) {
    int shelf = ref.id().shelf();
    return shelf == Shelves.ofGroup(Shelves.groupOf(shelf), 0)
        && any.workers.size() == any.roster.copies() + 1
        && holders(any, ref) == any.workers.size();
  }

  @Test
  void oneHungDiskDelaysOnlyTheLastCopy() {
    holders.get(1).machine.disk().hang(5000);
    long[] sentBytes = countBytesTo(holders.get(1));
    Written put = cluster.put(outsider, Kind.OUTPUT, SHELF, 1_000_000);
    cluster.sim.runFor(4000);
    assertThat(put.durableMs - put.startMs).isBetween(0L, 20L);
    assertThat(put.isCopied).isFalse();
    assertThat(holders.get(1).server.health().stalledMs()).isBetween(3900L, 4000L);
    cluster.awaitCopied(2000);
    assertThat(sentBytes[0]).as("the bytes went once").isLessThan(1_100_000);
    assertThat(holders.get(1).server.health().stalledMs()).isZero();
  }

  @Test
  void deadLinksBetweenLiveNodesAreRoutedAround() {
    holders.subList(0, 2).forEach(h -> cluster.sim.network().cut(outsider.machine, h.machine));
    Written first = cluster.put(outsider, Kind.OUTPUT, SHELF, 20_000);
    cluster.awaitCopied(3000);
    Written second = cluster.put(outsider, Kind.OUTPUT, SHELF, 20_000);
    cluster.awaitCopied(50);
    assertThat(first.durableMs - first.startMs).isLessThan(1000);
    assertThat(second.durableMs - second.startMs).as("the detour is remembered").isLessThan(20);

    cluster.sim.runFor(10_000);
    cluster.sim.network().cut(outsider.machine, holders.get(2).machine);
    cluster.requireReadable(cluster.durable());
    cluster.requireNoLeaks();
  }

  @Test
  void oneCopyIsNeverDurableWhileASecondWorkerMayReturn() {
    StoreCluster two = new StoreCluster(2, 2);
    two.worker(1).machine.kill();
    two.set(two.worker(1), Standing.DOWN);
    Written waits = two.put(two.worker(0), Kind.OUTPUT, SHELF, 100);
    two.sim.runFor(30_000);
    assertThat(waits.isDurable() || waits.isCopied).isFalse();
    two.set(two.worker(1), Standing.GONE);
    two.awaitCopied(100);
  }

  @Test
  void twoCopiesOnOneHostAreNotDurableWhileAHolderIsOnAnother() {
    StoreCluster twoHosts = new StoreCluster(3, 3, 2, 3);
    twoHosts.worker(2).machine.freeze();
    Written put = twoHosts.put(twoHosts.worker(0), Kind.OUTPUT, SHELF, 100);
    twoHosts.sim.runFor(5000);
    assertThat(put.isDurable()).isFalse();
    twoHosts.worker(2).machine.thaw();
    twoHosts.awaitCopied(2000);
  }

  @Test
  void anImportedCheckpointWaitsForASecondHostAndAJobsOwnDoesNot() {
    StoreCluster twoHosts = new StoreCluster(3, 3, 2, 3);
    twoHosts.worker(2).machine.kill();
    twoHosts.set(twoHosts.worker(2), Standing.DOWN);
    BlockId ofNoAttempt = new BlockId(StoreCluster.JOB, new Fence(1, 0), Kind.CHECKPOINT, 9, 0, 0);
    Written imported = twoHosts.put(twoHosts.outsider, ofNoAttempt, 100);
    Written own = twoHosts.put(twoHosts.worker(0), Kind.CHECKPOINT, 0, 100);
    twoHosts.sim.runFor(5000);
    assertThat(own.isDurable()).isTrue();
    assertThat(imported.isDurable() || imported.isCopied).isFalse();
    twoHosts.restart(twoHosts.worker(2));
    twoHosts.awaitCopied(5000);
  }

  @Test
  void aReceiptFromAnEarlierIncarnationDoesNotCount() {
    holders.get(1).machine.freeze();
    holders.get(2).machine.freeze();
    Written put = cluster.put(outsider, Kind.OUTPUT, SHELF, 100);
    cluster.sim.runFor(100);
    holders.get(0).machine.kill();
    holders.get(0).machine.disk().wipe();
    cluster.restart(holders.get(0));
    holders.get(0).machine.freeze();
    cluster.sim.runFor(10);
    holders.get(1).machine.thaw();
    cluster.sim.runFor(3000);
    assertThat(put.isDurable()).isFalse();
    holders.get(0).machine.thaw();
    cluster.await("durable", 3000, put::isDurable);
  }

  @Test
  void aWorkerAtAnothersOldAddressDoesNotConfirmForIt() {
    StoreCluster two = new StoreCluster(4, 2);
    Roster.Member taken = new Roster.Member("w1", "w0", "h1", 1, 1, Standing.UP);
    two.outsider.use(new Roster(9, 3, List.of(two.roster.member(0), taken)));
    Written put = two.put(two.outsider, Kind.OUTPUT, SHELF, 100);
    two.sim.runFor(5000);
    assertThat(put.isDurable()).isFalse();
  }

  @Test
  void aPutUnderWayMovesToTheNewHolders() {
    holders.subList(0, 2).forEach(holder -> holder.machine.losePower());
    Written put = cluster.put(outsider, Kind.OUTPUT, SHELF, 100);
    cluster.sim.runFor(1000);
    assertThat(put.isDurable()).isFalse();
    holders.subList(0, 2).forEach(holder -> cluster.set(holder, Standing.DOWN));
    cluster.awaitCopied(20);
  }

  @Test
  void memoryForALaggingHolderIsBoundedAndRepairMakesUpForIt() {
    holders.get(2).machine.kill();
    for (int i = 0; i < 100; i++) {
      cluster.put(outsider, Kind.OUTPUT, SHELF, 1 << 20);
      cluster.sim.runFor(20);
    }
    assertThat(cluster.durable()).hasSize(100);
    assertThat(outsider.machine.process().allocator().liveBytes()).isLessThan(66 << 20);
    cluster.restart(holders.get(2));
    cluster.awaitCopied(15_000);
    cluster.requireNoLeaks();
  }

  @Test
  void chunksGetTheirCopiesThoughBothHoldersThatHadThemLoseTheirDisks() {
    holders.get(2).machine.kill();
    for (int i = 0; i < 70; i++) {
      cluster.put(outsider, Kind.CHECKPOINT, SHELF, 1 << 20);
      cluster.sim.runFor(20);
    }
    assertThat(cluster.durable()).hasSize(70);
    for (StoreNode holder : holders.subList(0, 2)) {
      holder.machine.kill();
      holder.machine.disk().wipe();
    }
    holders.forEach(cluster::restart);
    cluster.awaitCopied(60_000);
    cluster.awaitOnHolders(cluster.durable(), 0);
    cluster.requireNoLeaks();
  }

  @Test
  void checkpointsDoNotHoldUpOutput() {
    holders.forEach(holder -> holder.machine.disk().slowDown(10));
    Written checkpoint = cluster.put(holders.get(0), Kind.CHECKPOINT, SHELF, 16 << 20);
    cluster.sim.runFor(60);
    Written output = cluster.put(holders.get(0), Kind.OUTPUT, SHELF, 1000);
    cluster.sim.runFor(30);
    assertThat(output.isDurable()).isTrue();
    assertThat(checkpoint.isDurable()).isFalse();
  }

  @Test
  void aGetPrefersItsOwnNodeAndHedgesPastASilentHolder() {
    BlockRef ref = cluster.put(outsider, Kind.OUTPUT, SHELF, 100_000).ref;
    cluster.awaitCopied(100);
    long[] sentBytes = countBytesTo(holders.get(2));
    Reading local = cluster.get(holders.get(2), ref);
    cluster.await("read", 20, local::isDone);
    assertThat(sentBytes[0]).isLessThan(1000);

    holders.get(0).machine.freeze();
    Reading first = cluster.get(outsider, ref);
    cluster.await("hedged", 50, first::isDone);
    Reading second = cluster.get(outsider, ref);
    cluster.await("the silent holder is tried last", 10, second::isDone);
  }

  @Test
  void aGetFindsACopyOnAWorkerThatIsNoHolder() {
    StoreCluster large = new StoreCluster(5, 36);
    large.fill(100);
    List<Roster.Member> rotated =
        IntStream.range(0, 36).mapToObj(seat -> large.roster.member((seat + 15) % 36)).toList();
    large.outsider.use(new Roster(9, 3, rotated));
    large.requireReadable(large.durable());
  }

  @Test
  void aBlockOutOfReachIsNamedAndAwaitedWithFewMessages() {
    BlockRef ref = cluster.put(outsider, Kind.CHECKPOINT, SHELF, 1000).ref;
    cluster.awaitCopied(100);
    holders.forEach(holder -> holder.machine.kill());
    holders.forEach(holder -> cluster.set(holder, Standing.DOWN));
    Reading reading = cluster.get(outsider, ref);
    cluster.await("named", 1000, () -> outsider.client.missing().equals(List.of(ref.id())));
    cluster.sim.runFor(60_000);
    assertThat(outsider.messenger.sent()).isLessThan(120);
    cluster.restart(holders.get(1));
    cluster.await("found", 1000, reading::isDone);
    assertThat(outsider.client.missing()).isEmpty();
  }

  @Test
  void outputIsNotMadeAgainBecauseItsHoldersAreBusy() {
    BlockRef ref = cluster.put(outsider, Kind.OUTPUT, SHELF, 1000).ref;
    cluster.awaitCopied(100);
    List<BlockId> lost = recordLosses();
    holders.forEach(holder -> holder.machine.freeze());
    StoreNode other =
        cluster.workers.stream().filter(w -> !holders.contains(w)).findFirst().orElseThrow();
    Reading reading = cluster.get(other, ref);
    cluster.sim.runFor(2000);
    holders.forEach(holder -> holder.machine.thaw());
    cluster.sim.runFor(2000);
    assertThat(reading.isDone()).isTrue();
    assertThat(lost).isEmpty();
  }

  @Test
  void outputIsMadeAgainOnceTheLastHolderDeniesIt() {
    BlockRef ref = cluster.put(outsider, Kind.OUTPUT, SHELF, 1000).ref;
    cluster.awaitCopied(100);
    holders.forEach(holder -> holder.machine.kill());
    holders.forEach(holder -> holder.machine.disk().wipe());
    cluster.get(outsider, ref);
    cluster.sim.runFor(2000);
    holders.forEach(cluster::restart);
    cluster.sim.runFor(100);
    List<BlockId> lost = recordLosses();
    cluster.await("a recomputation", 5000, () -> lost.contains(ref.id()));
  }

  private List<BlockId> recordLosses() {
    List<BlockId> lost = new ArrayList<>();
    for (StoreNode worker : cluster.workers) {
      worker.messenger.on(RecomputeRequests.Lost.class, (from, loss) -> lost.add(loss.block()));
    }
    return lost;
  }

  @Test
  void aCopyWithAnotherChecksumIsNotTheBlock() {
    BlockRef ref = cluster.put(outsider, Kind.OUTPUT, SHELF, 1000).ref;
    cluster.awaitCopied(100);
    Reading reading = cluster.get(outsider, new BlockRef(ref.id(), 1000, ref.checksum() + 1));
    cluster.sim.runFor(5000);
    assertThat(reading.isDone()).isFalse();
    assertThat(outsider.client.missing()).containsExactly(ref.id());
  }

  @Test
  void nothingComesAfterACancel() {
    BlockRef ref = cluster.put(outsider, Kind.OUTPUT, SHELF, 100).ref;
    cluster.awaitCopied(100);
    Written put = cluster.put(outsider, Kind.OUTPUT, SHELF, 100_000);
    Reading reading = cluster.get(outsider, ref);
    outsider.run(() -> put.request.cancel());
    outsider.run(() -> reading.request.cancel());
    cluster.sim.runFor(5000);
    assertThat(put.isDurable() || reading.isDone()).isFalse();
    cluster.requireNoLeaks();
  }

  private long[] countBytesTo(StoreNode node) {
    long[] bytes = {0};
    cluster
        .sim
        .network()
        .tap(
            (from, to, message) ->
                bytes[0] += to.equals(node.machine.address()) ? message.length : 0);
    return bytes;
  }
}
