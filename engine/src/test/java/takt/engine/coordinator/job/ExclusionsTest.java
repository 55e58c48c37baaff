package takt.engine.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.engine.protocol.WaitReason;

class ExclusionsTest {
  private static final WaitReason CUT_OFF = new WaitReason(1, "the source", "Check it.", 0, true);

  private final Exclusions exclusions = new Exclusions();

  @Test
  void aWorkerThatAnotherJobLeavesOutIsNotWaitedForAgain() {
    assertThat(exclusions.review(Map.of(1, CUT_OFF), 5, seat -> seat == 2, 2_000)).isEmpty();
    assertThat(exclusions.review(Map.of(1, CUT_OFF), 5, seat -> seat == 1, 2_000))
        .containsExactly(1);
  }

  @Test
  void itIsWaitedForWhereManyComplain() {
    assertThat(exclusions.review(Map.of(1, CUT_OFF, 2, CUT_OFF), 5, seat -> true, 2_000)).isEmpty();
  }
}
