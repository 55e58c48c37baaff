package takt.store;

/** What an index keeps of a block. A copy counts only if it matches. */
public record BlockRef(BlockId id, int sizeBytes, int checksum) {}
