package takt.engine.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

  @Test
  void outagesForAllStopRestartingARebuildThatOneWorkerReadsFor() {
    assertThat(leftOutInARebuild(10_000, 32_000)).isEqualTo(1);
    assertThat(leftOutInARebuild(10_000, 600_000)).isLessThan(8);
  }

  @Test
  void onceARebuildHasEndedTheNextLeavesAWorkerOutAsSoonAsEver() {
    Exclusions rebuilt = new Exclusions();
    assertThat(lookInARebuild(rebuilt, 0, 0, 4_000)).containsExactly(0);
    for (long nowMs = 5_000; nowMs < 60_000; nowMs += 1_000) {
      rebuilt.noteAttempts(List.of(true), nowMs);
    }
    assertThat(lookInARebuild(rebuilt, 1, 56_000, 60_000)).isEmpty();

    rebuilt.noteAttempts(List.of(false), 60_500);
    assertThat(lookInARebuild(rebuilt, 1, 61_000, 65_000)).containsExactly(1);
  }

  /** In 20 outages. The one reader complains from its first timeout, which takes 15 s. */
  private static int leftOutInARebuild(long upMs, long downMs) {
    Exclusions job = new Exclusions();
    int reader = 0;
    long readerSinceMs = 0;
    for (long nowMs = 0; nowMs < 20 * (upMs + downMs); nowMs += 1_000) {
      long outageAtMs = nowMs - nowMs % (upMs + downMs) + upMs;
      long sinceMs = Math.max(outageAtMs, readerSinceMs) + 15_000;
      if (!lookInARebuild(job, reader, sinceMs, nowMs).isEmpty()) {
        reader++;
        readerSinceMs = nowMs;
      }
    }
    return reader;
  }

  private static List<Integer> lookInARebuild(Exclusions job, int seat, long sinceMs, long nowMs) {
    job.noteAttempts(List.of(true), nowMs);
    Map<Integer, WaitReason> complaints =
        sinceMs > nowMs
            ? Map.of()
            : Map.of(seat, new WaitReason(1, "the source", "", sinceMs, true));
    return job.review(complaints, 1_000, any -> false, nowMs);
  }
}
