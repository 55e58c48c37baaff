package takt.engine.log;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import takt.base.Message;
import takt.base.Since;
import takt.base.StoredFormat;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * The exact state after a batch, in layers that later checkpoints share. A layer has some
 * checkpoint shards of key groups whole, and the changes of the others. Its first layers, which
 * have each checkpoint shard whole once, are its <em>base</em>. Its last may be the start of the
 * next base, on the other side.
 *
 * @param revision of the code that wrote the last layer
 * @param startedAtMs the cluster's time when it was ordered
 * @param rosterVersion of the roster under which it was ordered; 0 if an earlier release did that
 */
public record Checkpoint(
    long batch, int revision, long startedAtMs, List<Layer> layers, @Since(3) long rosterVersion) {
  /** The revision of an export's state. No code has it, so the job's next checkpoint is full. */
  public static final int IMPORTED = -1;

  /** The state before batch 0, which is empty. */
  public static final Checkpoint NONE = new Checkpoint(-1, 0, 0, List.of(), 0);

  /**
   * What one checkpoint wrote.
   *
   * @param index a block that holds its {@link Index}
   * @param sizeBytes of all its chunks
   * @param firstCheckpointShard with {@code endCheckpointShard}, those that it has whole. If it has
   *     none, both say how far the next base has come. A checkpoint's first layer has all if both
   *     are 0.
   * @param wholeBytes of those checkpoint shards' chunks
   * @param replacedBytes of the deltas whose place it has taken
   * @param loose whether the next checkpoint may take its place
   */
  public record Layer(
      BlockRef index,
      long sizeBytes,
      @Since(4) int firstCheckpointShard,
      @Since(4) int endCheckpointShard,
      @Since(4) long wholeBytes,
      @Since(4) long replacedBytes,
      @Since(4) boolean loose) {
    /** A full layer if it is the first, and else a delta. */
    public Layer(BlockRef index, long sizeBytes) {
      this(index, sizeBytes, 0, 0, 0, 0, false);
    }

    public long batch() {
      return index.id().batch();
    }

    public CheckpointShards rewritten() {
      return new CheckpointShards(firstCheckpointShard, endCheckpointShard);
    }
  }

  /**
   * A layer's chunks. A chunk's shelf {@linkplain takt.store.placement.Shelves#groupOf names} its
   * key group, and each key group's chunks are listed in order.
   */
  @Message(tag = 19)
  public record Index(List<BlockRef> chunks) {
    public static final StoredFormat<Index> FORMAT =
        new StoredFormat<>("checkpoint index", 2, Index.class);

    /** The chunks of the key groups that none of these later layers has whole. */
    public List<BlockRef> chunksUnder(List<Layer> later) {
      BitSet rewritten = new BitSet();
      later.forEach(
          layer -> rewritten.set(layer.firstCheckpointShard(), layer.endCheckpointShard()));
      return chunks.stream()
          .filter(chunk -> !rewritten.get(CheckpointShards.of(Shelves.groupOf(chunk.id().shelf()))))
          .toList();
    }
  }

  /**
   * The {@link takt.store.BlockId#index} of the block that holds a layer's {@link Index}. It is -1
   * - side, and so records the side on which the chunks of the layer's first checkpoint shard lie.
   */
  public static int indexBlockOn(int side) {
    return -1 - side;
  }

  /** Which of each key group's two shelves holds its base: 0 or 1. */
  public int side() {
    return layers.isEmpty() ? 1 : -1 - layers.get(0).index().id().index();
  }

  /** The state after this many of its layers. */
  Checkpoint firstLayers(int count) {
    return new Checkpoint(
        layers.get(count - 1).index().id().batch(),
        revision,
        startedAtMs,
        layers.subList(0, count),
        rosterVersion);
  }

  /** The layers after the one at this place. */
  public List<Layer> layersAfter(int place) {
    return layers.subList(place + 1, layers.size());
  }

  /** The number of layers in its base. */
  public int baseLayers() {
    if (layers.isEmpty() || layers.get(0).endCheckpointShard() == 0) {
      return Math.min(1, layers.size());
    }
    return 1
        + (int)
            layers.stream()
                .takeWhile(layer -> layer.endCheckpointShard() < CheckpointShards.COUNT)
                .count();
  }

  /** The earliest state that its layers make up. */
  Checkpoint base() {
    return firstLayers(baseLayers());
  }

  /** The latest state that its layers make up on its own side alone. */
  Checkpoint onOwnSide() {
    long deltas =
        layers.stream()
            .skip(baseLayers())
            .takeWhile(layer -> layer.endCheckpointShard() == 0)
            .count();
    int count = baseLayers() + (int) deltas;
    return count == layers.size() ? this : firstLayers(count);
  }

  /** About the size of the state while its base was written. */
  public long wholeBytes() {
    return layers.stream()
        .limit(baseLayers())
        .mapToLong(
            layer -> layer.endCheckpointShard() == 0 ? layer.sizeBytes() : layer.wholeBytes())
        .sum();
  }

  /**
   * The layers of the next checkpoint.
   *
   * @param sinceBatch that of the layer on which the new one builds, or -1
   */
  public List<Layer> layersWith(Layer next, long sinceBatch) {
    List<Layer> all = new ArrayList<>(layers);
    all.removeIf(layer -> layer.batch() > sinceBatch);
    all.add(next);
    int first = next.endCheckpointShard() == CheckpointShards.COUNT ? all.size() - 1 : 0;
    while (all.get(first).firstCheckpointShard() > 0) {
      first--;
    }
    return List.copyOf(all.subList(first, all.size()));
  }

  /** The batch of its last layer that is not loose. No later checkpoint builds on an older one. */
  public long firmBatch() {
    int place = layers.size() - 1;
    while (place >= 0 && layers.get(place).loose()) {
      place--;
    }
    return place < 0 ? -1 : layers.get(place).batch();
  }

  /** The batch of its first layer. No older checkpoint block is needed for this one. */
  public long baseBatch() {
    return layers.isEmpty() ? -1 : layers.get(0).index().id().batch();
  }
}
