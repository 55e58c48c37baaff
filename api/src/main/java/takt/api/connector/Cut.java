package takt.api.connector;

import java.util.concurrent.CompletableFuture;

/**
 * Where a batch ends in one partition.
 *
 * @param nextBatch a promise that the partition puts no record in any later batch before this one,
 *     which lets the job skip a long run of empty batches; {@link #ENDED} if it has no more records
 * @param late how many of the batch's records surfaced after their own batch had closed
 * @param confirmed completes once the cut is final. The batch runs meanwhile, and commits only
 *     then. If it fails, so does the attempt, as if the read had thrown that exception.
 */
public record Cut(Position end, long nextBatch, long late, CompletableFuture<Void> confirmed) {
  public static final long ENDED = Long.MAX_VALUE;

  private static final CompletableFuture<Void> FINAL = CompletableFuture.allOf();

  /** A cut that is final. */
  public Cut(Position end, long nextBatch, long late) {
    this(end, nextBatch, late, FINAL);
  }
}
