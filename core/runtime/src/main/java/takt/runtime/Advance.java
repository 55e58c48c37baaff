package takt.runtime;

/**
 * What the root makes of a batch's merged partial.
 *
 * @param carry for the next batch
 * @param rows output of the root's own, such as a model, in the form of {@link StageResult#rows}
 * @param outputDigest the digest of those rows
 * @param last whether the job ends with this batch
 */
public record Advance(byte[] carry, byte[] rows, long outputDigest, boolean last) {}
