package takt.store;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.store.StoreCluster.FENCE;
import static takt.store.StoreCluster.JOB;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.simworld.SimDisk;
import takt.store.BlockId.Kind;
import takt.store.StoreCluster.Written;

class TrimTest {
  private final StoreCluster cluster = new StoreCluster(1, 4);
  private final StoreNode worker = cluster.worker(0);

  @Test
  void theDiskStaysFlatUnderARisingFloorAndKeepsAllAboveIt() {
    int keptBatches = 600;
    LongSummaryStatistics storedBytes = new LongSummaryStatistics();
    for (int batch = 0; batch < 12_000; batch++) {
      StoreNode writer = cluster.anyWorker();
      cluster.put(writer, Kind.OUTPUT, cluster.shelfOf(writer), 1000);
      cluster.sim.runFor(100);
      if (batch > keptBatches && batch % 10 == 0) {
        cluster.trim(output(batch - keptBatches));
        storedBytes.accept(cluster.storedBytes());
      }
    }
    assertThat(storedBytes.getMax()).isLessThan((long) (keptBatches * 3 * 1058 * 1.3));
    assertThat(worker.files(".seg").size()).isLessThan(20);
    cluster.awaitOnHolders(cluster.durable().subList(12_000 - keptBatches - 10, 12_000), 0);
  }

  @Test
  void eachKindHasItsOwnFloorAndFloorsNeverFall() {
    for (Kind kind : Kind.values()) {
      cluster.put(worker, new BlockId(JOB, FENCE, kind, 10, 0, 0), 100);
    }
    cluster.awaitCopied(100);
    cluster.trim(new TrimMarks(JOB, 11, 10, 0, List.of(), false));
    cluster.trim(new TrimMarks(JOB, 0, 0, 11, List.of(), false));
    Written late = cluster.put(worker, new BlockId(JOB, FENCE, Kind.OUTPUT, 9, 0, 0), 100);
    cluster.sim.runFor(6000);
    assertThat(late.isDurable()).isFalse();
    assertThat(cluster.holders(0).get(0).blocksOnDisk())
        .extracting(ref -> ref.id().kind())
        .containsExactlyInAnyOrder(Kind.CHECKPOINT, Kind.CODE);
    cluster.requireNoLeaks();
  }

  @Test
  void aSpentFenceKeepsOnlyWhatWasCommitted() {
    Written uncommitted = cluster.put(worker, new BlockId(JOB, FENCE, Kind.OUTPUT, 6, 0, 0), 100);
    cluster.sim.runFor(6000);
    Written committed = cluster.put(worker, new BlockId(JOB, FENCE, Kind.OUTPUT, 5, 0, 0), 100);
    cluster.trim(new TrimMarks(JOB, 0, 0, 0, List.of(new TrimMarks.Spent(FENCE, 5, 2)), false));
    Written stale = cluster.put(worker, new BlockId(JOB, FENCE, Kind.CHECKPOINT, 3, 0, 0), 100);
    Written next = cluster.put(worker, new BlockId(JOB, new Fence(1, 2), Kind.OUTPUT, 6, 0, 0), 9);
    cluster.sim.runFor(6000);
    assertThat(uncommitted.isCopied && !stale.isDurable()).isTrue();
    assertThat(cluster.holders(0).get(0).blocksOnDisk())
        .containsExactlyInAnyOrder(committed.ref, next.ref);
  }

  @Test
  void onlyTheLatestSpentFencesAreRemembered() {
    for (int attempt = 0; attempt < 100; attempt++) {
      TrimMarks.Spent spent = new TrimMarks.Spent(new Fence(1, attempt), 5, 5);
      cluster.trim(new TrimMarks(JOB, 0, 0, 0, List.of(spent), false));
    }
    Written old = cluster.put(worker, new BlockId(JOB, new Fence(1, 0), Kind.OUTPUT, 6, 0, 0), 9);
    Written late = cluster.put(worker, new BlockId(JOB, new Fence(1, 90), Kind.OUTPUT, 6, 0, 0), 9);
    cluster.sim.runFor(1000);
    assertThat(old.isCopied).isTrue();
    assertThat(late.isDurable()).isFalse();
  }

  @Test
  void aDeletedJobLeavesNothingAndOtherJobsStay() {
    cluster.fill(200);
    cluster.trim(new TrimMarks(JOB, 0, 0, 0, List.of(), true));
    cluster.await("empty disks", 5000, () -> cluster.storedBytes() == 0);
    assertThat(worker.machine.disk().names()).isEmpty();
    assertThat(worker.server.health().storedBytes()).isZero();

    int shelf = cluster.shelfOf(worker);
    Written other = cluster.put(worker, new BlockId(JOB + 1, FENCE, Kind.CODE, 0, shelf, 0), 100);
    cluster.await("copied", 100, () -> other.isCopied);
    assertThat(worker.server.jobs()).containsExactly(JOB + 1);
  }

  @Test
  void anOldDiskLearnsTheFloorsFromItsPeersAndSpreadsNothing() {
    for (int i = 0; i < 50; i++) {
      cluster.put(worker, Kind.OUTPUT, cluster.shelfOf(worker), 100);
    }
    cluster.sim.runFor(6000);
    SimDisk.Snapshot old = worker.machine.disk().snapshot();
    cluster.trim(output(50));
    cluster.await("empty disks", 1000, () -> cluster.storedBytes() == 0);
    worker.machine.kill();
    worker.machine.disk().restore(old);
    cluster.restart(worker);
    cluster.await("empty again", 1000, () -> cluster.storedBytes() == 0);
  }

  @Test
  void anAnchorStaysBelowTheFloorUntilLaterMarksOmitItAndNeverComesBack() {
    List<Written> layers = new ArrayList<>();
    for (int batch : new int[] {10, 20, 30}) {
      layers.add(cluster.put(worker, new BlockId(JOB, FENCE, Kind.CHECKPOINT, batch, 0, 0), 100));
      cluster.sim.runFor(6000);
    }
    TrimMarks keepsTen = checkpoints(30, new TrimMarks.Layer(10));
    cluster.trim(keepsTen);
    cluster.trim(checkpoints(10));
    cluster.sim.runFor(6000);
    assertThat(cluster.holders(0).get(0).blocksOnDisk())
        .containsExactlyInAnyOrder(layers.get(0).ref, layers.get(2).ref);

    cluster.trim(checkpoints(30));
    cluster.trim(keepsTen);
    cluster.sim.runFor(6000);
    assertThat(cluster.holders(0).get(0).blocksOnDisk()).containsExactly(layers.get(2).ref);
  }

  private static TrimMarks checkpoints(long floor, TrimMarks.Layer... anchors) {
    return new TrimMarks(JOB, 0, floor, 0, List.of(), false, List.of(anchors));
  }

  private static TrimMarks output(long floor) {
    return new TrimMarks(JOB, floor, 0, 0, List.of(), false);
  }
}
