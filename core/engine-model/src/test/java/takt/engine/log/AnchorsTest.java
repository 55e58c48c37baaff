package takt.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.engine.job.JobMode;
import takt.runtime.Counts;
import takt.store.BlockId;
import takt.store.BlockRef;

/** Ages a head by rounds of 100 batches, each with a page and a full layer. A batch takes 1 ms. */
class AnchorsTest {
  private static final long RETAIN_MS = 1000;

  @Test
  void fourAnchorsAndAboutTwoRetentionsOfLineageAreKept() {
    Head head = Head.EMPTY;
    for (int round = 0; round < 100; round++) {
      head = aged(head, full -> true);
      assertThat(head.anchors()).hasSizeLessThanOrEqualTo(4);
      assertThat(head.committed() - head.firstLineage()).isLessThan(2 * RETAIN_MS + 600);
    }
  }

  @Test
  void successorsThatAreNeverWholeNeitherTakeOverNorPileUp() {
    Head head = Head.EMPTY;
    for (int round = 0; round < 100; round++) {
      head = aged(head, full -> false);
      assertThat(head.anchors()).hasSizeLessThanOrEqualTo(6);
    }
    assertThat(head.firstKept()).isPositive();
    assertThat(head.firstLineage()).isZero();
  }

  /** Both checkpoints share a full layer, whose lineage is gone. */
  @Test
  void aHeadOfAnEarlierReleaseGetsAnchorsAndGoesOnTrimming() {
    Checkpoint both = new Checkpoint(550, 0, 0, List.of(layer(250, 0), layer(550, 0)), 0);
    Head head =
        new Head(
            Fence.NONE, 599, false, -1, Totals.ZERO, both, both, List.of(page(500)), new long[0]);
    for (int round = 0; round < 50; round++) {
      head = aged(head, full -> true);
    }
    assertThat(head.firstLineage()).isBetween(head.committed() - 3 * RETAIN_MS, head.firstKept());
    long firstKept = head.firstKept();
    assertThat(head.bases(true))
        .filteredOn(base -> base.batch() < firstKept)
        .extracting(Checkpoint::side)
        .contains(0, 1);
  }

  /** Its lineage begins at batch 0 as that of a young job does, but it has no empty start. */
  @Test
  void aJobFromAnExportOfItsFirstBatchIsOnOneSide() {
    assertThat(afterBatchZero(Checkpoint.IMPORTED).isOnOneSide()).isTrue();
    assertThat(afterBatchZero(0).isOnOneSide()).isFalse();
  }

  /** Doubts keep full layers on its side, so later ones are replaced before it is. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anImportedCheckpointStaysHoweverManyFullLayersFollowOnItsSide(int onItsSide) {
    Checkpoint imported = new Checkpoint(100, Checkpoint.IMPORTED, 0, List.of(layer(100, 0)), 0);
    Head head =
        new Head(
            Fence.NONE,
            199,
            false,
            -1,
            Totals.ZERO,
            imported,
            imported,
            List.of(page(100)),
            new long[0]);
    for (int count = 1; count <= onItsSide + 6; count++) {
      int side = Math.max(0, count - onItsSide) % 2;
      long batch = 100 + 10L * count;
      Checkpoint next = new Checkpoint(batch, 0, 0, List.of(layer(batch, side)), 0);
      head = head.counting(next, null, false);
      assertThat(head.bases(false)).as("after %d checkpoints", count).contains(imported);
      assertThat(head.anchors()).hasSizeLessThanOrEqualTo(3);
    }
    for (int round = 0; round < 50; round++) {
      head = aged(head, full -> true);
    }
    assertThat(head.anchors()).hasSizeLessThanOrEqualTo(4).doesNotContain(imported);
  }

  private static Head afterBatchZero(int revision) {
    Checkpoint only = new Checkpoint(0, revision, 0, List.of(layer(0, 0)), 0);
    return new Head(Fence.NONE, 0, false, -1, Totals.ZERO, only, only, List.of(), new long[] {0});
  }

  private static Head aged(Head head, Predicate<Checkpoint> isWhole) {
    long first = head.committed() + 1;
    List<SegmentRef> pages = new ArrayList<>(head.pages());
    pages.add(page(first));
    Checkpoint.Layer full = layer(first + 50, 1 - head.checkpoint().side());
    Head next =
        new Head(
                Fence.NONE,
                first + 99,
                false,
                -1,
                Totals.ZERO,
                head.checkpoint(),
                head.older(),
                pages,
                head.tail(),
                0,
                head.firstOutput(),
                head.anchors(),
                null,
                null,
                false,
                Counts.NONE,
                0)
            .counting(new Checkpoint(first + 50, 0, 0, List.of(full), 0), null, false);
    Retention retention =
        new Retention(
            JobMode.SCHEDULED, next.committed() - RETAIN_MS, Long.MAX_VALUE, Long.MAX_VALUE);
    for (int step = 0; step < 2; step++) {
      next = retention.next(next, List.of(), isWhole).apply(next);
    }
    return next;
  }

  private static SegmentRef page(long first) {
    return new SegmentRef(first, first + 99, 0, first + 99, block(BlockId.Kind.LINEAGE, first, 0));
  }

  private static Checkpoint.Layer layer(long batch, int side) {
    return new Checkpoint.Layer(
        block(BlockId.Kind.CHECKPOINT, batch, Checkpoint.indexBlockOn(side)), 1);
  }

  private static BlockRef block(BlockId.Kind kind, long batch, int index) {
    return new BlockRef(new BlockId(1, Fence.NONE, kind, batch, 0, index), 1, 0);
  }
}
