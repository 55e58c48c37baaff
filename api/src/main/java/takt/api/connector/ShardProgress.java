package takt.api.connector;

/**
 * How far a shard has been published.
 *
 * @param nextBatch the first batch whose rows the shard has not written
 * @param nextWhole the first batch not yet passed to {@link ShardWriter#whole}; equal to {@code
 *     nextBatch} unless this is shard 0 of several
 */
public record ShardProgress(long nextBatch, long nextWhole) {
  /** The progress of a shard that has never committed. */
  public static final ShardProgress START = new ShardProgress(0, 0);
}
