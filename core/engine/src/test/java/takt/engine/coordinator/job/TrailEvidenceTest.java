package takt.engine.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.protocol.Trail;

class TrailEvidenceTest {
  private static final long OWN = 1;
  private static final long OTHER = 2;
  private static final long BATCH = 10;
  private static final JobRecord JOB =
      JobRecord.of(
          new JobSpec(
              OWN,
              "pay",
              Code.untried("pay", Map.of(), 0),
              Endpoint.STORE,
              Endpoint.STORE,
              Settings.DEFAULT,
              null),
          new JobRecord.Traits(List.of(), false, true, false, 0, "", Map.of(), true),
          Fence.NONE,
          JobState.RUNNING);

  @Test
  void threeAttemptsThatEndOnOneRecordFailTheJob() {
    TrailEvidence evidence =
        ofThreeEnds(end -> List.of(trail(OWN, end, 5), trail(OTHER, end, end)));

    assertThat(evidence.verdict(JOB, BATCH - 1).orElseThrow()).contains("w0, w1, w2", "offset 5");
  }

  @Test
  void notIfThatRecordHasPassedSinceOrTheJobHasOtherCode() {
    TrailEvidence evidence = ofThreeEnds(end -> List.of(trail(OWN, end, 5)));

    assertThat(evidence.verdict(JOB, BATCH)).isEmpty();
    assertThat(evidence.verdict(JOB.withCode(Code.untried("pay", Map.of(), 1), null), BATCH - 1))
        .isEmpty();
  }

  @Test
  void workersThatEndInOneAttemptAreNotEnough() {
    TrailEvidence evidence = ofThreeEnds(end -> List.of(trail(OWN, 0, 5), trail(OTHER, end, end)));

    assertThat(evidence.verdict(JOB, BATCH - 1)).isEmpty();
  }

  @Test
  void ofTwoJobsThatBothStandOnOneRecordNeitherIsBlamed() {
    TrailEvidence evidence = ofThreeEnds(end -> List.of(trail(OWN, end, 5), trail(OTHER, end, 8)));

    assertThat(evidence.verdict(JOB, BATCH - 1)).isEmpty();
  }

  @Test
  void onlyAFailedAttemptWithoutAnEndBreaksARow() {
    TrailEvidence evidence = ofThreeEnds(end -> List.of(trail(OWN, 2 * end, 5)));
    evidence.failed(new Fence(1, 0));
    evidence.failed(new Fence(1, 2));
    evidence.failed(new Fence(1, 5));
    assertThat(evidence.verdict(JOB, BATCH - 1)).isPresent();

    evidence.failed(new Fence(1, 3));
    assertThat(evidence.verdict(JOB, BATCH - 1)).isEmpty();
  }

  @Test
  void aLeaderThatFindsAnOutageDiscountsTheEndsBeforeIt() {
    TrailEvidence evidence = ofThreeEnds(end -> List.of(trail(OWN, 8 * end, 5)));
    evidence.failed(new Fence(1, 20));

    assertThat(evidence.verdict(JOB, BATCH - 1)).isEmpty();
  }

  private static TrailEvidence ofThreeEnds(IntFunction<List<Trail>> trails) {
    TrailEvidence evidence = new TrailEvidence();
    for (int heartbeat = 0; heartbeat < 9; heartbeat++) {
      evidence.heard(OWN, "w" + heartbeat % 3, trails.apply(heartbeat % 3));
    }
    return evidence;
  }

  private static Trail trail(long job, int attempt, long offset) {
    return new Trail(new Fence(1, attempt), new Trail.Place(job, 0, 0, BATCH, 0, 0, offset));
  }
}
