package takt.engine.coordinator.archive;

import takt.engine.archive.StoreCall;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.job.Archiving;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;

/**
 * Looks for a sink of an heir that lists batches which the heir has yet to make. Such an heir
 * publishes nothing before it has made them, so a stop must not wait for that.
 *
 * @param found is called once there is one
 */
public record SinkAhead(Scope scope, CoordinatorContext node, JobRecord job, Runnable found) {
  /** Goes on for as long as the scope is open. */
  public void watch() {
    Archiving archiving = job.spec().archiving();
    if (archiving != null && archiving.forebear() != null) {
      new JarBlocks(scope, node.blocks()).fetch(job.spec().code(), this::lookSoon);
    }
  }

  private void lookSoon(byte[] jar) {
    scope.after(
        ArchiveTuning.ROUND_MS,
        () -> JobAtRoundStart.read(scope, job, node.clock().millis(), now -> look(jar, now)));
  }

  private void look(byte[] jar, JobAtRoundStart now) {
    if (now.sharesASink()) {
      StoreCall.run(
          scope,
          () -> node.loader().firstUnlisted(job.spec(), jar, now.openedRoutes()),
          unlisted -> {
            if (unlisted > now.nextBatch()) {
              found.run();
            } else {
              lookSoon(jar);
            }
          },
          why -> lookSoon(jar));
    }
  }
}
