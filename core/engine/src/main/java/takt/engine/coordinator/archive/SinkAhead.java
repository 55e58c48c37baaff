package takt.engine.coordinator.archive;

import java.io.IOException;
import java.util.List;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.job.Archiving;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;

/**
 * Looks for a sink of a restored job that lists batches which the restored job has yet to make.
 * Such a restored job publishes nothing before it has made them, so a stop must not wait for that.
 *
 * @param found is called once there is one, and each other sink of logs has all committed batches
 */
public record SinkAhead(Scope scope, CoordinatorContext node, JobRecord job, Runnable found) {
  /** Goes on for as long as the scope is open. */
  public void watch() {
    Archiving archiving = job.spec().archiving();
    if (archiving != null && archiving.originalJob() != null) {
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
          () -> waitsOnlyForLaterBatches(jar, now),
          mayEnd -> {
            if (mayEnd) {
              found.run();
            } else {
              lookSoon(jar);
            }
          },
          why -> lookSoon(jar));
    }
  }

  /** Blocks. */
  private boolean waitsOnlyForLaterBatches(byte[] jar, JobAtRoundStart now) throws IOException {
    boolean isOneAhead = false;
    for (SinkRoute sink : now.openedRoutes()) {
      long unlisted = node.loader().firstUnlisted(job.spec(), jar, List.of(sink));
      if (unlisted < now.nextBatch() && !now.hasFilled(sink)) {
        return false;
      }
      isOneAhead |= unlisted > now.nextBatch();
    }
    return isOneAhead;
  }
}
