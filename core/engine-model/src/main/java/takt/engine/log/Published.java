package takt.engine.log;

import java.util.function.LongConsumer;
import takt.base.StoredFormat;
import takt.engine.job.JobMode;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;

/**
 * How far one of a job's outside sinks is known to have all output. Publishers raise it, at {@link
 * MetastorePaths.published}. Later batches are not trimmed, and the job neither finishes nor stops
 * before they are published.
 */
public record Published(long throughBatch) {
  public static final StoredFormat<Published> FORMAT =
      new StoredFormat<>("publishing progress", 1, Published.class);

  /** The progress of a sink that has all batches before this one, as users count them. */
  public static Published before(long shownBatch, Head head, JobMode mode) {
    long zero = head.shownZero(mode);
    return new Published(shownBatch == 0 || zero == Long.MAX_VALUE ? -1 : zero + shownBatch - 1);
  }

  /**
   * Like {@link #read}, but nothing is due while an iterative job loads: the load's rows show with
   * iteration 0.
   */
  public static void readSettled(MetastoreCalls meta, JobRecord job, LongConsumer throughBatch) {
    if (!job.mode().iterates()) {
      read(meta, job.spec(), throughBatch);
      return;
    }
    meta.latest(
        MetastorePaths.head(job.id()),
        found -> {
          Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
          if (head.shownCommitted(job.mode()) < 0) {
            throughBatch.accept(head.committed());
          } else {
            read(meta, job.spec(), throughBatch);
          }
        });
  }

  /**
   * Reads the lowest progress among a job's outside sinks; {@link Long#MAX_VALUE} if it has none.
   */
  public static void read(MetastoreCalls meta, JobSpec job, LongConsumer throughBatch) {
    readLeast(meta, job.id(), job.sink().outsideParts().size(), Long.MAX_VALUE, throughBatch);
  }

  private static void readLeast(
      MetastoreCalls meta, long job, int sinks, long least, LongConsumer throughBatch) {
    if (sinks == 0) {
      throughBatch.accept(least);
      return;
    }
    meta.latest(
        SinkRoute.publishedPath(job, sinks - 1),
        found -> {
          long its = found == null ? -1 : FORMAT.decode(found.data()).throughBatch();
          readLeast(meta, job, sinks - 1, Math.min(least, its), throughBatch);
        });
  }
}
