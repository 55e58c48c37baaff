package takt.engine.publish;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.base.Fence;
import takt.engine.policy.PublishTuning;
import takt.store.BlockRef;

/**
 * Collects the blocks of one group as they are pushed, and guesses when a batch has them all: once
 * as many have come as when an owner last had to ask. A wrong guess makes the owners ask again,
 * which mends it.
 */
final class PushedGroups {
  /** Gets a batch's blocks, and a guess of its input records. */
  interface Listener {
    void complete(long batch, long records, Map<BlockRef, byte[]> blocks);
  }

  /** The blocks of one batch. */
  private static final class Open {
    Map<BlockRef, byte[]> blocks = new LinkedHashMap<>();
    long sizeBytes;
    boolean isOver;
  }

  private final long mostBytes;
  private final Listener listener;
  private final NavigableMap<Long, Open> batches = new TreeMap<>();

  /** The attempt that an owner last asked about. Blocks of others are ignored. */
  private Fence fence = Fence.NONE;

  private int size;
  private long learnedOf = -1;
  private long records;
  private long heldBytes;

  /** A batch's blocks are given up once they take over {@code mostBytes}. */
  PushedGroups(long mostBytes, Listener listener) {
    this.mostBytes = mostBytes;
    this.listener = listener;
  }

  void learn(GatherPlan.Ask ask) {
    if (ask.of().batch() < learnedOf) {
      return;
    }
    learnedOf = ask.of().batch();
    records = ask.records();
    Fence its = ask.of().refs().get(0).id().fence();
    while (!batches.isEmpty() && (batches.firstKey() < learnedOf || !its.equals(fence))) {
      dropFirst();
    }
    fence = its;
    size = ask.groupSize();
  }

  void add(BlockRef block, byte[] rows) {
    if (!block.id().fence().equals(fence)) {
      return;
    }
    Open open = batches.computeIfAbsent(block.id().batch(), batch -> new Open());
    if (!open.isOver) {
      Map<BlockRef, byte[]> blocks = open.blocks;
      blocks.put(block, rows);
      open.sizeBytes += rows.length;
      heldBytes += rows.length;
      open.isOver = blocks.size() >= size || open.sizeBytes > mostBytes;
      if (open.isOver) {
        open.blocks = Map.of();
        heldBytes -= open.sizeBytes;
      }
      if (open.isOver && open.sizeBytes <= mostBytes) {
        listener.complete(block.id().batch(), records, blocks);
      }
    }
    // Fused batches come in bursts, from one worker after the other.
    while (batches.size() > PublishTuning.MOST_STEPS
        || heldBytes > PublishTuning.MOST_PASSES * mostBytes) {
      dropFirst();
    }
  }

  private void dropFirst() {
    Open open = batches.pollFirstEntry().getValue();
    heldBytes -= open.isOver ? 0 : open.sizeBytes;
  }
}
