package takt.api.connector;

/**
 * A batch that every shard has written, or a run of batches without rows.
 *
 * @param lastBatch equal to {@code batch} but for a run
 * @param records how many records they read
 * @param digest of their output, as {@code takt read --batches} shows it
 */
public record WholeBatch(long batch, long lastBatch, long records, long digest) {}
