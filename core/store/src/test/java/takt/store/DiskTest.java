package takt.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.store.StoreCluster.FENCE;
import static takt.store.StoreCluster.JOB;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.store.BlockId.Kind;
import takt.store.StoreCluster.Reading;
import takt.store.StoreCluster.Written;

/** One worker, so that no other copy hides what its disk does. */
class DiskTest {
  private static final List<BlockRef> GOLDEN =
      List.of(
          ref(new BlockId(JOB, FENCE, Kind.CHECKPOINT, 40, 3, 0), 24),
          ref(new BlockId(JOB, FENCE, Kind.CHECKPOINT, 38, 3, 1), 0),
          ref(new BlockId(JOB, new Fence(2, 5), Kind.CHECKPOINT, 1L << 40, 65_537, 2), 100));

  private final StoreCluster cluster = new StoreCluster(1, 1);
  private final StoreNode worker = cluster.worker(0);

  @Test
  void blocksAreWrittenAsTheGoldenFilesHaveThem() throws IOException {
    GOLDEN.forEach(ref -> cluster.put(worker, ref.id(), ref.sizeBytes()));
    cluster.sim.runFor(5000);
    for (String ending : List.of(".seg", ".idx")) {
      assertThat(HexFormat.of().formatHex(worker.read(worker.files(ending).get(0))))
          .isEqualTo(HexFormat.of().formatHex(golden(ending)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGoldenFilesOpen(boolean withIndex) throws IOException {
    byte[] segment = golden(".seg");
    if (withIndex) {
      worker.write("blocks-golden.idx", golden(".idx"));
      segment[0] ^= 1; // A scan would miss the first block.
    }
    worker.write("blocks-golden.seg", segment);
    reboot(cluster);
    cluster.requireReadable(GOLDEN);
  }

  @Test
  void aSegmentOfALaterReleaseStopsTheNodeAndIsKept() throws IOException {
    ByteBuffer segment = ByteBuffer.wrap(golden(".seg")).put(4, (byte) 2);
    worker.write(
        "blocks-later.seg", segment.putInt(54, StoreNode.crc(segment.array(), 0, 54)).array());
    assertThatThrownBy(() -> reboot(cluster))
        .hasStackTraceContaining("blocks-later.seg has a block of format version 2");
    assertThat(worker.files(".seg")).containsExactly("blocks-later.seg");
  }

  @Test
  void damageToAnyFileCostsOnlyTheBlocksThatItTouches() {
    LongStream.range(0, 300).forEach(DiskTest::damageAndRead);
  }

  @Test
  void aRecordInsideABlockIsNotTakenForOne() throws IOException {
    byte[] inner = golden(".seg");
    byte[] outer = new byte[58 + inner.length];
    System.arraycopy(inner, 0, outer, 58, inner.length);
    worker.write("blocks-nested.seg", outer);
    reboot(cluster);
    assertThat(worker.server.jobs()).isEmpty();
  }

  @Test
  void aStartReadsIndexesAndNotBlocks() {
    for (int i = 0; i < 2000; i++) {
      cluster.put(worker, Kind.OUTPUT, cluster.shelfOf(worker), 5000);
      cluster.sim.runFor(10);
    }
    cluster.sim.runFor(10_000);
    reboot(cluster);
    assertThat(worker.world.readBytes).isLessThan(2000 * 25);
    cluster.requireReadable(cluster.durable());
  }

  @Test
  void blocksThatArriveInAnyOrderAreFound() {
    for (int i = 0; i < 6000; i++) {
      long batch = i % 50 == 0 ? cluster.random.nextLong(1L << 33) : cluster.random.nextInt(i + 1);
      cluster.put(worker, new BlockId(JOB, FENCE, Kind.OUTPUT, batch, i % 2, i), 10);
    }
    cluster.awaitCopied(2000);
    cluster.requireReadable(cluster.durable());
  }

  @Test
  void aFullDiskRefusesSaysSoAndRecovers() {
    cluster.fill(50);
    worker.machine.disk().setCapacity(worker.machine.disk().usedBytes() + 500);
    Written put = cluster.put(worker, Kind.OUTPUT, 0, 1000);
    cluster.sim.runFor(10_000);
    assertThat(put.isDurable()).isFalse();
    assertThat(worker.server.health().stalledMs()).isGreaterThan(9900);
    assertThat(worker.server.health().space().freeBytes()).isLessThanOrEqualTo(500);
    cluster.requireReadable(cluster.durable());
    worker.machine.disk().setCapacity(1 << 30);
    cluster.awaitCopied(3000);
    assertThat(worker.server.health().stalledMs()).isZero();
    cluster.requireNoLeaks();
    reboot(cluster);
    cluster.requireReadable(cluster.durable());
  }

  @Test
  void nothingIsConfirmedOnTheStrengthOfAFileWhoseFsyncFailed() {
    for (long seed = 0; seed < 10; seed++) {
      StoreCluster alone = new StoreCluster(seed, 1);
      StoreNode only = alone.worker(0);
      alone.put(only, Kind.OUTPUT, 0, 1000);
      alone.awaitCopied(100);
      only.world.syncsFail = true;
      Written put = alone.put(only, Kind.OUTPUT, 0, 1000);
      alone.sim.runFor(20);
      assertThat(put.isDurable()).isFalse();
      only.world.syncsFail = false;
      alone.awaitCopied(1000);
      reboot(alone);
      alone.requireReadable(alone.durable());
    }
  }

  @Test
  void whatAKilledProcessLeftUnsyncedIsSyncedBeforeItCounts() {
    for (long seed = 0; seed < 10; seed++) {
      StoreCluster alone = new StoreCluster(seed, 1);
      StoreNode only = alone.worker(0);
      only.machine.disk().interruptAfter(1, only.machine::kill);
      alone.put(alone.outsider, Kind.OUTPUT, 0, 1000);
      alone.await("killed before the fsync", 50, () -> !only.machine.isRunning());
      alone.restart(only);
      alone.awaitCopied(1000);
      reboot(alone);
      alone.requireReadable(alone.durable());
    }
  }

  @Test
  void aFileThatCannotBeReadAtTheStartIsFoundLater() {
    cluster.fill(20);
    worker.machine.kill();
    cluster.restart(worker);
    worker.world.readsFail = true;
    cluster.await("open", 100, () -> worker.isOpen);
    worker.world.readsFail = false;
    cluster.requireReadable(cluster.durable());
  }

  private static void damageAndRead(long seed) {
    StoreCluster alone = new StoreCluster(seed, 1);
    StoreNode only = alone.worker(0);
    for (int i = 0; i < 12; i++) {
      alone.put(only, Kind.OUTPUT, i % 3, alone.random.nextInt(200));
    }
    alone.sim.runFor(alone.random.nextBoolean() ? 100 : 5000);
    for (int hits = alone.random.nextInt(1, 6); hits > 0; hits--) {
      only.machine.disk().damage();
    }
    byte[] junk = new byte[alone.random.nextInt(200)];
    alone.random.nextBytes(junk);
    String segment = only.files(".seg").get(0);
    only.write(segment, alone.random.nextBoolean() ? junk : Arrays.copyOf(only.read(segment), 99));
    List<BlockRef> intact = List.copyOf(only.blocksOnDisk());
    reboot(alone);
    List<Reading> all = alone.durable().stream().map(ref -> alone.get(only, ref)).toList();
    alone.requireReadable(intact);
    alone.sim.runFor(100);
    assertThat(all.stream().filter(Reading::isDone).count()).isGreaterThanOrEqualTo(intact.size());
    alone.requireNoLeaks();
  }

  private static void reboot(StoreCluster alone) {
    StoreNode only = alone.worker(0);
    only.machine.losePower();
    alone.restart(only);
    alone.await("open", 1000, () -> only.isOpen);
  }

  private static BlockRef ref(BlockId id, int sizeBytes) {
    return new BlockRef(
        id, sizeBytes, StoreNode.crc(StoreCluster.content(id, sizeBytes), 0, sizeBytes));
  }

  private static byte[] golden(String ending) throws IOException {
    try (InputStream in = DiskTest.class.getResourceAsStream("blocks-v1" + ending)) {
      return in.readAllBytes();
    }
  }
}
