package takt.engine.coordinator.archive;

import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;

/**
 * Files a job's {@linkplain OwnershipRecords ownership record} for each change. Cuts expire, so it
 * repeats that now and then, while the job runs or fences an original job. Used on the loop.
 */
final class OwnershipFiler {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipFiler.class);

  private final Scope scope;
  private final CoordinatorContext node;
  private @Nullable Growth filed;
  private long filedAtMs;
  private boolean isFiling;
  private long clearMs;

  OwnershipFiler(Scope scope, CoordinatorContext node) {
    this.scope = scope;
    this.node = node;
  }

  /** See {@link OwnershipRecords#comesFirst}. */
  void contend(
      JobSpec job,
      Export written,
      LongPredicate bars,
      Consumer<Boolean> isFirst,
      Consumer<String> failed) {
    long nowMs = node.clock().millis();
    long sinceMs = clearMs;
    StoreCall.run(
        scope,
        () -> OwnershipRecords.comesFirst(node.loader(), job, written, bars, sinceMs, nowMs),
        hasWon -> {
          if (hasWon) {
            clearMs = nowMs;
            filed = written.growth();
            filedAtMs = scope.millis();
          }
          isFirst.accept(hasWon);
        },
        failed);
  }

  /** Nothing waits for this. A withdrawal is repeated until a description has followed it. */
  void archiveHas(JobRecord job, Growth described) {
    Growth written = filed != null && filed.serial() > described.serial() ? filed : described;
    boolean mustLast = job.state().isActive() || written.generation() > 0;
    boolean isDue =
        filed == null
            || filed.terms() != written.terms()
            || (mustLast && scope.millis() - filedAtMs >= ArchiveTuning.OWNERSHIP_RECORD_MS);
    if (isFiling || !isDue || written.serial() == 0) {
      return;
    }
    isFiling = true;
    long nowMs = node.clock().millis();
    StoreCall.run(
        scope,
        () -> {
          OwnershipRecords.file(node.loader(), job.spec(), written, nowMs);
          return written;
        },
        done -> {
          isFiling = false;
          filed = filed != null && filed.serial() > done.serial() ? filed : done;
          filedAtMs = scope.millis();
        },
        why -> {
          LOG.warn("The ownership record of job {} was not filed: {}", job.spec().name(), why);
          scope.after(ArchiveTuning.OWNERSHIP_RECORD_RETRY_MS, () -> isFiling = false);
        });
  }
}
