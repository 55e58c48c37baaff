package takt.engine.log;

import takt.store.BlockRef;

/**
 * Names a sealed {@link LogSegment}.
 *
 * @param level 0 if it holds manifests, else one more than the pages it holds
 * @param committedAtMs of its last batch
 */
public record SegmentRef(
    long firstBatch, long lastBatch, int level, long committedAtMs, BlockRef block) {}
