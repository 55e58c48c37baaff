package takt.engine.log;

import java.util.function.LongConsumer;
import takt.base.StoredFormat;
import takt.engine.job.JobSpec;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;

/**
 * How far a job's outside sink is known to have all output. Publishers raise it, at {@link
 * Paths.published}. Later batches are not trimmed, and the job neither finishes nor stops before
 * they are published.
 */
public record Published(long throughBatch) {
  public static final StoredFormat<Published> FORMAT =
      new StoredFormat<>("publishing progress", 1, Published.class);

  /** Reads the progress of a job, which is boundless if its sink is not an outside one. */
  public static void read(Meta meta, JobSpec job, LongConsumer throughBatch) {
    if (!job.sink().isOutside()) {
      throughBatch.accept(Long.MAX_VALUE);
      return;
    }
    meta.latest(
        Paths.published(job.id()),
        found ->
            throughBatch.accept(found == null ? -1 : FORMAT.decode(found.data()).throughBatch()));
  }
}
