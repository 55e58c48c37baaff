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
 */
public record ReaderContext(long originMs, LongSupplier clockMs, Runnable wake, int partitions) {
  /** For a reader whose cuts the job does not commit. */
  public ReaderContext(long originMs, LongSupplier clockMs, Runnable wake) {
    this(originMs, clockMs, wake, 0);
  }
}
