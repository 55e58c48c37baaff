package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Callable;
import java.util.function.Consumer;
import takt.api.connector.Position;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader.InputCuts;
import takt.engine.job.JobSpec;
import takt.engine.log.Archived;
import takt.engine.log.LogReader;
import takt.engine.meta.Scope;

/**
 * One look at whether a job may take a change. A restored job takes none in a batch that an
 * original job can have committed.
 *
 * @param fencedAt see {@link Archived#fencedAt}
 * @param refusal gets why not, or an empty text
 * @param failed gets why that could not be found out
 */
record SharedBatches(
    Scope scope,
    CoordinatorContext node,
    JobAtRoundStart now,
    long fencedAt,
    boolean isStuck,
    Consumer<String> refusal,
    Consumer<String> failed) {
  private static final String SHARED =
      "the job still makes batches that the job before it may have published or answered; try again"
          + " once it has caught up. If it is held or has failed in such a batch, mend the cause,"
          + " or submit it again with another sink";

  private static final String FENCED =
      SHARED
          + ". If you know that the job before it was stuck there too, give 'takt reconnect' the"
          + " source's address with accept=other_answers";

  private static final String LISTED =
      "its sink has that batch from the job before it, which got past it; mend the cause, or submit"
          + " the job again";

  void look() {
    JobSpec spec = now.job().spec();
    if (requireNonNull(spec.archiving()).originalJob() == null) {
      refusal.accept("");
    } else if (fencedAt == Archived.UNFENCED) {
      refusal.accept(now.sharesLaterBatches() ? SHARED : "");
    } else {
      call(() -> requireNonNull(node.loader().cutsOf(spec.source())), this::readLastCut);
    }
  }

  private void readLastCut(InputCuts input) {
    long committed = now.head().committed();
    if (committed < fencedAt) {
      weighSharedBatch(input);
      return;
    }
    LogReader.ofLineage(scope, node.blocks(), now.job().id())
        .readLatest(
            committed,
            read -> {
              if (read instanceof LogReader.Batches found
                  && found.manifests().get(0).cuts().stream().anyMatch(at -> isPast(input, at))) {
                refusal.accept("");
              } else {
                weighSharedBatch(input);
              }
            });
  }

  private boolean isPast(InputCuts input, Position end) {
    return end.partition() == input.partition() && input.cuts().batchNeededFor(end) > fencedAt;
  }

  /**
   * A change in a batch that a sink lists would stay in the archive, and bar every later restored
   * job.
   */
  private void weighSharedBatch(InputCuts input) {
    if (!isStuck || !input.cuts().acceptsOtherAnswers()) {
      refusal.accept(FENCED);
      return;
    }
    JobSpec spec = now.job().spec();
    new JarBlocks(scope, node.blocks())
        .fetch(
            spec.code(),
            jar ->
                call(
                    () -> node.loader().firstUnlisted(spec, jar, now.openedRoutes()),
                    unlisted -> refusal.accept(unlisted > now.nextBatch() ? LISTED : "")));
  }

  private <T> void call(Callable<T> work, Consumer<T> done) {
    StoreCall.run(scope, work, done, failed);
  }
}
