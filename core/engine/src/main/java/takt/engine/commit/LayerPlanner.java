package takt.engine.commit;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import takt.engine.log.Checkpoint;
import takt.engine.log.Checkpoint.Layer;
import takt.engine.log.CheckpointShards;
import takt.engine.policy.CheckpointTuning;
import takt.store.BlockRef;

/**
 * Decides what the next checkpoint writes, so that checkpoints' bytes follow the state's changes
 * and not its size.
 *
 * <p>Each byte of a delta earns one byte of rewriting, unless the state has grown by it: a new key
 * leaves nothing dead behind. That is spent a piece at a time, so no checkpoint of a large state
 * takes much longer than a delta. While too little is earned, small deltas are replaced by one over
 * their whole time, which the lanes make from their entries' stamps.
 *
 * @param pieceBytes the least that is worth rewriting at once, over all workers
 * @param leastStateBytes about the least that all of the state would take in a checkpoint now
 */
record LayerPlanner(long pieceBytes, LongSupplier leastStateBytes) {
  /** See {@link takt.engine.protocol.CheckpointOrder}. */
  record Plan(long sinceBatch, CheckpointShards rewritten) {
    static final Plan FULL = new Plan(-1, CheckpointShards.ALL);
  }

  /**
   * @param last one that has layers, and can be built on
   * @param baseAgeMs the time since its base was complete
   * @param isUrgent whether the next base is needed, however little has changed
   */
  Plan next(Checkpoint last, long baseAgeMs, boolean isUrgent) {
    List<Layer> layers = last.layers();
    int done = layers.get(layers.size() - 1).endCheckpointShard() % CheckpointShards.COUNT;
    int step = checkpointShardsAPiece(last);
    int least = Math.min(step, CheckpointShards.COUNT - done);
    int earned = earnedCheckpointShards(last) - done;
    int loose = countLast(layers, Layer::loose);
    int deltas = countLast(last.layersAfter(0), layer -> layer.rewritten().isEmpty());
    boolean isCrowded = deltas >= CheckpointTuning.MAX_DELTAS;
    boolean isOld = baseAgeMs >= CheckpointTuning.OLDER_KEPT_MS * (done / step + 1);
    boolean rewrites = earned >= least || isUrgent || isOld || (isCrowded && loose == 0);
    int count = rewrites ? Math.max(earned, least) : 0;
    if (count == CheckpointShards.COUNT) {
      return Plan.FULL;
    }
    // A piece makes the layers before it stay, so this keeps a base to two for each checkpoint
    // shard.
    int replaced = rewrites ? (loose > count ? loose : 0) : isCrowded ? tier(layers, loose) : 0;
    return new Plan(
        layers.get(layers.size() - 1 - replaced).batch(), new CheckpointShards(done, done + count));
  }

  /** The layers of the checkpoint that was written by a plan. */
  List<Layer> written(Checkpoint last, Plan plan, BlockRef index, IndexParts chunks) {
    long replacedBytes =
        last.layers().stream()
            .filter(layer -> plan.sinceBatch() >= 0 && layer.batch() > plan.sinceBatch())
            .mapToLong(LayerPlanner::changedBytes)
            .sum();
    long keptLooseBytes =
        last.layers().stream()
            .filter(layer -> layer.batch() > last.firmBatch() && layer.batch() <= plan.sinceBatch())
            .mapToLong(Layer::sizeBytes)
            .sum();
    // Lanes keep the removals of loose layers, which is not worth it where a rewrite costs little.
    boolean loose =
        plan.rewritten().isEmpty()
            && keptLooseBytes + chunks.sizeBytes()
                < Math.max(pieceBytes, stateBytes(last) / CheckpointShards.COUNT)
            && last.wholeBytes() >= pieceBytes / CheckpointTuning.SMALL_STATES_A_PIECE
            && (checkpointShardsAPiece(last) < CheckpointShards.COUNT
                || chunks.sizeBytes() * CheckpointTuning.MAX_DELTAS < last.wholeBytes());
    Layer layer =
        new Layer(
            index,
            chunks.sizeBytes(),
            plan.rewritten().first(),
            plan.rewritten().end(),
            chunks.wholeBytes(),
            replacedBytes,
            loose);
    return last.layersWith(layer, plan.sinceBatch());
  }

  private int checkpointShardsAPiece(Checkpoint last) {
    double share = Math.min(1, (pieceBytes + 1.0) / (stateBytes(last) + 1));
    return (int) Math.ceil(CheckpointShards.COUNT * share);
  }

  private long stateBytes(Checkpoint last) {
    return Math.max(last.wholeBytes(), leastStateBytes.getAsLong());
  }

  private int earnedCheckpointShards(Checkpoint last) {
    double changedBytes =
        last.layers().stream()
            .skip(last.baseLayers())
            .mapToDouble(LayerPlanner::changedBytes)
            .sum();
    long stateBytes = stateBytes(last);
    long baseBytes =
        last.layers().stream().limit(last.baseLayers()).mapToLong(Layer::sizeBytes).sum();
    double deadBytes = Math.max(0, changedBytes - Math.max(0, stateBytes - baseBytes));
    return (int) (CheckpointShards.COUNT * Math.min(1, deadBytes / (stateBytes + 1)));
  }

  private static long changedBytes(Layer layer) {
    return layer.sizeBytes() - layer.wholeBytes() + layer.replacedBytes();
  }

  /**
   * How many of the loose layers to replace: all from the first that is no larger than those after
   * it. So a change is written again only when its layer about doubles.
   */
  private static int tier(List<Layer> layers, int loose) {
    int count = 1;
    long laterBytes = 0;
    for (int back = 1; back <= loose; back++) {
      long sizeBytes = layers.get(layers.size() - back).sizeBytes();
      count = sizeBytes <= laterBytes ? back : count;
      laterBytes += sizeBytes;
    }
    return count;
  }

  private static int countLast(List<Layer> layers, Predicate<Layer> test) {
    int count = 0;
    while (count < layers.size() && test.test(layers.get(layers.size() - 1 - count))) {
      count++;
    }
    return count;
  }
}
