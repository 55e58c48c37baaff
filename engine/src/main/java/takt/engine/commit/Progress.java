package takt.engine.commit;

import org.jspecify.annotations.Nullable;
import takt.engine.plan.CheckpointOrder;
import takt.store.Floors;

/**
 * The committer's news. Each says everything, so only the newest matters.
 *
 * @param done the last batch that is committed or, in a replay, confirmed; it may leap over empty
 *     batches that nobody ran
 * @param limit the last batch that may be started
 * @param carry after a leap, what the next batch gets
 * @param order a checkpoint that is to be taken
 * @param checkpointed the batch of the checkpoint that counts
 */
public record Progress(
    long sequence,
    long done,
    long limit,
    boolean ended,
    byte @Nullable [] carry,
    @Nullable CheckpointOrder order,
    long checkpointed,
    Floors floors) {
  /** The fewest batches that may be under way. */
  public static final int MIN_WINDOW = 12;

  public static final int MAX_WINDOW = 256;
}
