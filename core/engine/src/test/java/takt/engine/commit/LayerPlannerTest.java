package takt.engine.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.engine.log.Checkpoint;
import takt.engine.log.CheckpointShards;
import takt.engine.log.Head;
import takt.store.BlockId;
import takt.store.BlockRef;

/** What checkpoints write in the worst case, where no key changes twice. They are 10 s apart. */
class LayerPlannerTest {
  private static final long PIECE_BYTES = 1 << 20;
  private static final int CHECKPOINTS = 2000;

  private long onDiskBytes;
  private final LayerPlanner planner = new LayerPlanner(PIECE_BYTES, () -> onDiskBytes);
  private Head head = Head.EMPTY;
  private long batch;

  @ParameterizedTest
  @CsvSource({"128, 4, 2", "128, 100, 2.1", "128, 1000, 5", "4, 100, 5", "1, 100, 6"})
  void bytesFollowTheChanges(long pieces, long deltasAState, double mostTimesTheChanges) {
    long stateBytes = pieces * PIECE_BYTES;
    long deltaBytes = stateBytes / deltasAState;
    var unused = take(stateBytes, deltaBytes);
    long allBytes = 0;
    for (int i = 0; i < CHECKPOINTS; i++) {
      long sizeBytes = take(stateBytes, deltaBytes);
      allBytes += sizeBytes;
      assertThat(sizeBytes).isLessThan(2 * deltaBytes + 3 * Math.max(PIECE_BYTES, stateBytes / 64));
      assertThat(head.checkpoint().layers()).hasSizeLessThan(4 * CheckpointShards.COUNT + 8);
    }
    assertThat((double) allBytes / CHECKPOINTS / deltaBytes).isLessThan(mostTimesTheChanges);
    assertThat(head.older().side()).isNotEqualTo(head.checkpoint().side());
    assertThat(head.older().batch()).isLessThan(head.checkpoint().baseBatch());
  }

  @Test
  void aSmallStateIsWrittenWholeEveryEighthTime() {
    for (int i = 0; i < 40; i++) {
      assertThat(take(10_000, 10)).isEqualTo(i == 0 || i % 8 == 1 ? 10_000 : 10);
      assertThat(head.checkpoint().firmBatch()).isEqualTo(batch);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {PIECE_BYTES / 3, 3 * PIECE_BYTES})
  void newKeysAreNotWrittenAgainAllAtOnce(long deltaBytes) {
    long allBytes = 0;
    for (int i = 0; i < 100; i++) {
      onDiskBytes += deltaBytes;
      long sizeBytes = take(onDiskBytes, deltaBytes);
      assertThat(sizeBytes)
          .isLessThan(2 * deltaBytes + 3 * Math.max(PIECE_BYTES, onDiskBytes / 64));
      allBytes += sizeBytes;
    }
    assertThat(allBytes).isLessThan(2 * onDiskBytes);
  }

  /** Returns the bytes that the next checkpoint writes. */
  private long take(long stateBytes, long deltaBytes) {
    Checkpoint last = head.checkpoint();
    long nowMs = 1_000_000_000 + 10_000 * ++batch;
    LayerPlanner.Plan plan =
        last.layers().isEmpty()
            ? LayerPlanner.Plan.FULL
            : planner.next(last, nowMs - head.older().startedAtMs(), false);
    int rewritten = plan.rewritten().end() - plan.rewritten().first();
    long changedBytes = Math.min(stateBytes, (batch - plan.sinceBatch()) * deltaBytes);
    long wholeBytes = stateBytes * rewritten / CheckpointShards.COUNT;
    long sizeBytes =
        wholeBytes + changedBytes * (CheckpointShards.COUNT - rewritten) / CheckpointShards.COUNT;
    int place = Checkpoint.indexBlockOn(1 - last.side());
    BlockId id = new BlockId(1, Fence.NONE, BlockId.Kind.CHECKPOINT, batch, 0, place);
    IndexParts chunks = new IndexParts(List.of(), sizeBytes, wholeBytes, 0);
    List<Checkpoint.Layer> layers = planner.written(last, plan, new BlockRef(id, 0, 0), chunks);
    head = head.counting(new Checkpoint(batch, 0, nowMs, layers, 0), null, false);
    return sizeBytes;
  }
}
