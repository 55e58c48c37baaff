package takt.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A substitute stands for one block, and not for another of the same name. */
class SubstitutesTest {
  private static final BlockId ID =
      new BlockId(StoreCluster.JOB, StoreCluster.FENCE, BlockId.Kind.OUTPUT, 5, 9, 2);
  private static final BlockRef LOST = new BlockRef(ID, 100, 0x89ABCDEF);
  private static final BlockRef NAMESAKE = new BlockRef(ID, 100, 0x12345678);
  private static final BlockId AS_EF2796FD_NAMED_IT = ID.withIndex(-3);

  private final StoreCluster cluster = new StoreCluster(1, 4);

  @Test
  void itsStoredIndexNeverChanges() {
    assertThat(LOST.substitute()).isEqualTo(ID.withIndex(0xBB7B3111));
  }

  @Test
  void itIsServedOnlyForItsOriginal() {
    byte[] rows = store(LOST.substitute());
    assertThat(served(LOST)).containsExactly(rows);
    assertThat(served(NAMESAKE)).isEmpty();
    assertThat(isSound(LOST)).isTrue();
    assertThat(isSound(NAMESAKE)).isFalse();
  }

  @Test
  void itIsStoredThoughTheHoldersHaveANamesakeOfItsOriginal() {
    store(ID);
    assertThat(isSound(LOST)).isFalse();
    byte[] rows = store(LOST.substitute());
    assertThat(served(LOST)).containsExactly(rows);
  }

  @Test
  void itIsDeclinedWhereItsOriginalIsSound() {
    store(ID);
    BlockRef original = cluster.written.get(0).ref;
    store(original.substitute());
    assertThat(cluster.disks()).allMatch(disk -> disk.stream().allMatch(original::equals));
    assertThat(isSound(original)).isTrue();
  }

  @Test
  void oneOfAnEarlierReleaseIsServedAndRepaired() {
    byte[] rows = store(AS_EF2796FD_NAMED_IT);
    StoreNode holder = cluster.holders(ID.shelf()).get(0);
    holder.machine.kill();
    holder.machine.disk().wipe();
    cluster.restart(holder);
    cluster.awaitOnHolders(cluster.copied(), 20_000);
    assertThat(served(LOST.orSubstitute())).containsExactly(rows);
    assertThat(isSound(LOST)).isTrue();
  }

  @Test
  void whoAsksForAnySubstituteAlsoGetsTheOriginalOrALaterOne() {
    byte[] rows = store(LOST.substitute());
    assertThat(served(LOST.orSubstitute())).containsExactly(rows);
    assertThat(served(NAMESAKE.orSubstitute())).isEmpty();

    byte[] original = store(ID);
    assertThat(served(cluster.written.get(1).ref.orSubstitute())).containsExactly(original);
  }

  @Test
  void oneOfAnEarlierReleaseIsServedOnlyForItsOriginal() {
    store(AS_EF2796FD_NAMED_IT);
    assertThat(served(NAMESAKE)).as("served for a namesake").isEmpty();
  }

  private byte[] store(BlockId id) {
    cluster.put(cluster.outsider, id, 90);
    cluster.awaitCopied(10_000);
    return StoreCluster.content(id, 90);
  }

  private List<byte[]> served(BlockRef ref) {
    List<byte[]> found = new ArrayList<>();
    cluster.outsider.run(
        () ->
            cluster.outsider.client.get(
                ref,
                bytes -> {
                  found.add(ByteBufUtil.getBytes(bytes));
                  bytes.release();
                }));
    cluster.sim.runFor(5_000);
    return found;
  }

  private boolean isSound(BlockRef ref) {
    List<Boolean> answers = new ArrayList<>();
    cluster.outsider.run(
        () -> cluster.outsider.client.check(List.of(ref.orSubstitute()), () -> true, answers::add));
    cluster.await("the check ends", 30_000, () -> !answers.isEmpty());
    return answers.get(0);
  }

  @Test
  void aSliceOfItNamesItAndEndsWithIt() {
    byte[] rows = store(LOST.substitute());
    Map<BlockRef, byte[]> found = new HashMap<>();
    cluster.outsider.run(
        () ->
            cluster.outsider.client.getSlice(
                LOST,
                60,
                40,
                (of, bytes) -> {
                  found.put(of, ByteBufUtil.getBytes(bytes));
                  bytes.release();
                }));
    cluster.await("the slice comes", 5_000, () -> !found.isEmpty());
    assertThat(found.get(cluster.written.get(0).ref)).isEqualTo(Arrays.copyOfRange(rows, 60, 90));
  }
}
