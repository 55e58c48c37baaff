package takt.store;

/**
 * How a manifest or an index refers to a block. A copy counts only if its size and checksum match.
 */
public record BlockRef(BlockId id, int sizeBytes, int checksum) {}
