package takt.reference;

/** How many records a batch takes in, and the digest of what it puts out. */
public record BatchResult(long batch, long records, long digest) {}
