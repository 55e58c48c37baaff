package takt.api.connector;

/**
 * Where a batch ends in one partition.
 *
 * @param nextBatch a promise that the partition puts no record in any later batch before this one,
 *     which lets the job skip a long run of empty batches; {@link #ENDED} if it has no more records
 * @param late how many of the batch's records surfaced after their own batch had closed
 */
public record Cut(Position end, long nextBatch, long late) {
  public static final long ENDED = Long.MAX_VALUE;
}
