package takt.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Fence;

/** After a refusal, a committer learns from the head whether an earlier try was applied. */
class HeadTest {
  private static final Checkpoint OLDER = new Checkpoint(1, 0, 0, List.of(), 0);
  private static final Checkpoint LAST = new Checkpoint(2, 0, 0, List.of(), 0);

  @Test
  void aWriteShowsThoughATwinHasCommittedSince() {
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

  private static Head head(long... tail) {
    long committed = tail[tail.length - 1];
    return new Head(Fence.NONE, committed, false, -1, Totals.ZERO, LAST, OLDER, List.of(), tail);
  }
}
