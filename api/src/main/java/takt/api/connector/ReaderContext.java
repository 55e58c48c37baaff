package takt.api.connector;

import java.util.function.LongSupplier;

/**
 * What a reader gets from its worker.
 *
 * @param originMs the stored answer of {@link Source#origin}
 * @param clockMs the cluster's clock, as Unix time; thread-safe
 * @param wake to be called, from any thread, when {@link SourceReader#ready} may have become true
 * @param partitions how many partitions the job reads, which can be fewer than the source has by
 *     now; 0 for a reader whose cuts the job does not commit
 * @param submittedAtMs when the job was submitted, which can be long after its origin; 0 for a
 *     reader whose records give no output
 * @param follows whether it is a shadow's, and is asked only for batches that another job has cut.
 *     A source whose jobs share their cuts then need store none, and cannot disturb that job.
 */
public record ReaderContext(
    long originMs,
    LongSupplier clockMs,
    Runnable wake,
    int partitions,
    long submittedAtMs,
    boolean follows) {
  /** For a job that is no shadow. */
  public ReaderContext(
      long originMs, LongSupplier clockMs, Runnable wake, int partitions, long submittedAtMs) {
    this(originMs, clockMs, wake, partitions, submittedAtMs, false);
  }

  /** For a reader whose records give no output. */
  public ReaderContext(long originMs, LongSupplier clockMs, Runnable wake, int partitions) {
    this(originMs, clockMs, wake, partitions, 0);
  }

  /** For a reader whose cuts the job does not commit. */
  public ReaderContext(long originMs, LongSupplier clockMs, Runnable wake) {
    this(originMs, clockMs, wake, 0);
  }
}
