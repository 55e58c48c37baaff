package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.connector.Semantics;
import takt.base.Fence;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.store.BlockId;
import takt.store.BlockRef;

/** Which revision {@code takt rollback} goes back to. */
class RollbackChoiceTest {
  private static final int GOOD = 1;
  private static final int BAD = 2;

  @Test
  void itPassesOverTheUpgradeToLaterSemantics() {
    JobRecord job =
        after(
            code(0, GOOD, Semantics.V2),
            code(1, BAD, Semantics.V2),
            code(2, BAD, Semantics.LATEST));

    assertThat(RollbackCommand.choose(job, null).revision()).isZero();
    assertThat(RollbackCommand.choose(job, 1).revision()).isOne();
  }

  @Test
  void itPassesOverAcceptedReplays() {
    Code bad = code(1, BAD, Semantics.LATEST);
    JobRecord job =
        after(code(0, GOOD, Semantics.LATEST), bad, bad.afterAnyReplay())
            .withCode(bad.afterAnyReplay(), bad.afterAnyReplay().afterAnyReplay());

    assertThat(RollbackCommand.choose(job, null).revision()).isZero();
  }

  @Test
  void anUpgradeThatBroughtOtherCodeWithTheSemanticsIsTakenBack() {
    JobRecord job = after(code(0, GOOD, Semantics.V2), code(1, BAD, Semantics.LATEST));

    assertThat(RollbackCommand.choose(job, null).revision()).isZero();
  }

  @Test
  void aJobThatOnlyTaktHasUpgradedHasNoWayBack() {
    JobRecord job = after(code(0, GOOD, Semantics.V2), code(1, GOOD, Semantics.LATEST));

    assertThatThrownBy(() -> RollbackCommand.choose(job, null))
        .hasMessageContaining("cannot go back");
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void itDoesNotPassOverARevisionThatWasReplacedBeforeItRan(Semantics ofTheFirst) {
    Code ran = code(0, BAD, ofTheFirst);
    JobRecord job =
        after(ran)
            .withCode(ran, code(1, GOOD, Semantics.LATEST))
            .withCode(ran, code(2, 3, Semantics.LATEST));

    assertThatThrownBy(() -> RollbackCommand.choose(job, null))
        .hasMessageContainingAll("cannot go back", "--to");
    assertThat(RollbackCommand.choose(job, 0).revision()).isZero();
  }

  @Test
  void itGoesBackToARevisionThatWasReplacedBeforeItRan() {
    Code ran = code(0, BAD, Semantics.LATEST);
    JobRecord job =
        after(ran)
            .withCode(ran, code(1, GOOD, Semantics.LATEST))
            .withCode(ran, code(2, 3, Semantics.LATEST))
            .displacing(code(1, GOOD, Semantics.LATEST));

    assertThat(RollbackCommand.choose(job, null).revision()).isOne();
  }

  @Test
  void anAcceptedReplayThatHasReplacedItsOwnUpgradeLeavesTheWayBack() {
    Code good = code(0, GOOD, Semantics.LATEST);
    Code accepted = code(1, BAD, Semantics.LATEST).afterAnyReplay();

    assertThat(RollbackCommand.choose(after(good).withCode(good, accepted), null).revision())
        .isZero();
    assertThat(RollbackCommand.choose(after(good, accepted), null).revision()).isZero();
  }

  @Test
  void itPutsNoTolerantJarUnderStrictRules() {
    JobRecord job = after(code(0, GOOD, Semantics.V5_TOLERANT), code(1, BAD, Semantics.LATEST));

    assertThatThrownBy(() -> RollbackCommand.requireStrict(job, RollbackCommand.choose(job, null)))
        .hasMessageContainingAll("'pay'", "revision 0", "pay.jar", "takt upgrade");
    RollbackCommand.requireStrict(job, code(0, GOOD, Semantics.V5));
  }

  private static JobRecord after(Code first, Code... upgrades) {
    JobSpec spec =
        new JobSpec(1, "pay", first, Endpoint.STORE, Endpoint.STORE, Settings.DEFAULT, null);
    var traits = new JobRecord.Traits(List.of(), false, true, false, 0, "", Map.of(), true);
    JobRecord job = JobRecord.of(spec, traits, Fence.NONE, JobState.RUNNING);
    for (Code next : upgrades) {
      job = job.withCode(next, null);
    }
    return job;
  }

  /** Each upgrade stores its jar anew. */
  private static Code code(int revision, int checksum, Semantics semantics) {
    BlockRef jar =
        new BlockRef(new BlockId(1, Fence.NONE, BlockId.Kind.CODE, revision, 0, 0), 100, checksum);
    return new Code(
        "pay.jar", jar, Map.of(), revision, "", List.of(), semantics, List.of(), false, List.of(),
        List.of());
  }
}
