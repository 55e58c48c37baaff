package takt.engine.coordinator.archive;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.job.Growth;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;

/**
 * Files a job's {@linkplain Deeds deed} after each change, and now and then while the job runs,
 * since cuts expire. Nothing waits for it. Used on the loop.
 */
final class DeedFiler {
  private static final Logger LOG = LoggerFactory.getLogger(DeedFiler.class);

  private final Scope scope;
  private final CoordinatorContext node;
  private @Nullable Growth filed;
  private long filedAtMs;
  private boolean isFiling;

  DeedFiler(Scope scope, CoordinatorContext node) {
    this.scope = scope;
    this.node = node;
  }

  void archiveHas(JobRecord job, Growth written) {
    boolean isDue =
        filed == null
            || filed.terms() != written.terms()
            || (job.state().isActive() && scope.millis() - filedAtMs >= ArchiveTuning.DEED_MS);
    if (isFiling || !isDue || written.serial() == 0) {
      return;
    }
    isFiling = true;
    long nowMs = node.clock().millis();
    StoreCall.run(
        scope,
        () -> {
          Deeds.file(node.loader(), job.spec(), written, nowMs);
          return written;
        },
        done -> {
          isFiling = false;
          filed = done;
          filedAtMs = scope.millis();
        },
        why -> {
          LOG.warn("The deed of job {} was not filed: {}", job.spec().name(), why);
          scope.after(ArchiveTuning.DEED_RETRY_MS, () -> isFiling = false);
        });
  }
}
