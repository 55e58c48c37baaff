package takt.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.TrimMarks;

/** After a refusal, a committer learns from the head whether an earlier try was applied. */
class HeadTest {
  private static final Checkpoint OLDER = new Checkpoint(1, 0, 0, List.of(), 0);
  private static final Checkpoint LAST = new Checkpoint(2, 0, 0, List.of(), 0);

  @Test
  void aWriteShowsThoughAPartnerHasCommittedSince() {
    assertThat(head(0, 3, 4).continues(head(0, 3, 4))).isTrue();
    assertThat(head(0, 3, 4, 5).continues(head(0, 3, 4))).isTrue();
  }

  @Test
  void aRefusedJoiningOfTheTailDoesNotShow() {
    assertThat(head(0, 1, 2, 3, 4).continues(head(0, 3, 4))).isFalse();
    assertThat(head(0, 1, 2, 3, 4, 5).continues(head(0, 3, 4))).isFalse();
  }

  @Test
  void aRefusedHoldOfACheckpointDoesNotShow() {
    Head stored = head(0, 3, 4);
    assertThat(stored.continues(stored.counting(LAST, Checkpoint.NONE, false))).isFalse();
    assertThat(stored.continues(stored.counting(LAST, null, false))).isTrue();
  }

  @Test
  void theOlderCheckpointIsKeptButNotThoseThatWereReplacedSince() {
    Head head =
        new Head(
            Fence.NONE,
            99,
            false,
            -1,
            Totals.ZERO,
            whole(90),
            whole(10),
            List.of(),
            new long[] {99});

    assertThat(LongStream.rangeClosed(0, 90).filter(head::keepsLayer)).containsExactly(10L, 90L);
    TrimMarks marks = head.trimMarks(1, List.of());
    assertThat(marks.checkpoint()).isEqualTo(90);
    assertThat(marks.anchors()).containsExactly(new TrimMarks.Layer(10));
  }

  private static Checkpoint whole(long batch) {
    var index =
        new BlockRef(new BlockId(1, Fence.NONE, BlockId.Kind.CHECKPOINT, batch, 0, -1), 1, 0);
    return new Checkpoint(batch, 0, 0, List.of(new Checkpoint.Layer(index, 1)), 0);
  }

  private static Head head(long... tail) {
    long committed = tail[tail.length - 1];
    return new Head(Fence.NONE, committed, false, -1, Totals.ZERO, LAST, OLDER, List.of(), tail);
  }
}
