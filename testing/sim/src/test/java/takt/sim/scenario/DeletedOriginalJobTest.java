package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.DeleteOption;
import takt.sim.cluster.SimNode;

/** An archive outlives its job, and so must the input that it needs. */
class DeletedOriginalJobTest {
  @Test
  void aRestoredJobThatMovesTheArchiveFreesTheInputOfAllBeforeIt() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Trial first = run.restoredJob();
    run.until(first, 100);
    Set<Long> before = Set.of(run.trial.cluster().job(NAME).id(), first.cluster().job(NAME).id());

    Trial second = run.restoredJobFrom(run.bucket.description(), log -> {}, run.otherBucket);
    Set<Long> atFirst = run.ask(second, admin -> admin.deletedAmong(before));
    run.until(second, 300);
    Set<Long> later = run.ask(second, admin -> admin.deletedAmong(before));

    assertThat(atFirst).isEmpty();
    assertThat(later).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsInputIsFreeOnlyIfTheOperatorSaidSo(boolean freesInput) {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Set<Long> job = Set.of(run.trial.cluster().job(NAME).id());
    run.ask(run.trial, admin -> admin.cancel(NAME).thenApply(none -> true));
    run.await("the end", () -> !run.trial.cluster().job(NAME).state().isActive());
    Set<DeleteOption> options =
        freesInput ? EnumSet.allOf(DeleteOption.class) : Set.of(DeleteOption.DROP_UNPUBLISHED);
    run.ask(run.trial, admin -> admin.delete(NAME, options).thenApply(none -> true));
    run.trial.cluster().coordinators().forEach(node -> node.machine().kill());
    run.trial.cluster().coordinators().forEach(SimNode::start);
    run.runFor(5_000);

    Set<Long> freed = run.ask(run.trial, admin -> admin.deletedAmong(job));

    assertThat(freed).isEqualTo(freesInput ? job : Set.of());
  }

  @Test
  void aStoppedJobIsDeletedOnlyOnceItsArchiveHasItsEnd() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    run.bucket.setAway(true);
    run.ask(run.trial, admin -> admin.stop(NAME).thenApply(none -> true));
    run.await("the stop", () -> !run.trial.cluster().job(NAME).state().isActive());
    Runnable delete = () -> run.ask(run.trial, admin -> admin.delete(NAME).thenApply(none -> true));
    assertThatThrownBy(delete::run).hasMessageContaining("lacks its last checkpoint");

    run.bucket.setAway(false);
    delete.run();
    assertThat(run.bucket.newestWhole().settled()).isTrue();
  }
}
