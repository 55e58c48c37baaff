package takt.engine.worker.checkpoint;

import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import takt.engine.commit.IndexParts;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.move.OpenCheckpoint;

/**
 * Carries out one attempt's orders for checkpoints on this worker.
 *
 * <p>Without pairs, no worker has passed an order's batch when it hears of it. With them one may
 * have, and then it saves nothing. Both members of a place take the snapshot, and only the first
 * writes it. So the second can go on in its place, and meanwhile runs batches unburdened.
 */
public final class CheckpointOrders implements OpenCheckpoint {
  private final AttemptContext context;
  private final BooleanSupplier behind;
  private final BiConsumer<CheckpointOrder, IndexParts> atRoot;
  private @Nullable CheckpointOrder order;

  /** Null if there is no order, or it came too late. */
  private @Nullable CheckpointTaker taker;

  private boolean writes;

  // While this order was due.
  private boolean wasSecond;
  private boolean hadPartner;

  /**
   * @param behind whether checkpoints should give way to batches
   */
  public CheckpointOrders(
      AttemptContext context,
      BooleanSupplier behind,
      BiConsumer<CheckpointOrder, IndexParts> atRoot) {
    this.context = context;
    this.behind = behind;
    this.atRoot = atRoot;
    order = context.start.checkpoint();
    if (order == null) {
      context.localState.abandonCheckpoint();
    } else {
      taker = context.localState.checkpoint(order);
    }
  }

  /** The checkpoint under way, which an earlier attempt may have begun. */
  public @Nullable CheckpointTaker taker() {
    return taker;
  }

  /**
   * Call it before any lane hears of a limit that came with the order.
   *
   * @param reached no lane has begun a later batch
   */
  public void heard(@Nullable CheckpointOrder latest, long reached) {
    if (latest == null || latest.equals(order)) {
      return;
    }
    order = latest;
    writes = false;
    wasSecond = false;
    if (context.layout.isPaired() && reached > latest.batch()) {
      abandon();
    } else {
      taker = context.localState.checkpoint(latest);
      taker.begin(context.groups);
    }
  }

  /**
   * Begins to write, if that is this worker's part by now.
   *
   * @param verified all batches through this one have run here as they are committed
   */
  public void proceed(long verified) {
    CheckpointOrder now = order;
    if (now == null || verified < now.batch()) {
      return;
    }
    boolean hasPartner = context.members.latest().isLive(context.members.partner());
    if (writes && hadPartner && !hasPartner && taker != null) {
      hadPartner = false;
      taker.paceAnew();
    }
    wasSecond |= !context.members.isFirst();
    if (writes || !context.members.isFirst()) {
      return;
    }
    writes = true;
    hadPartner = hasPartner;
    if (taker == null) {
      CheckpointTaker.passUp(context, now, IndexParts.NONE, all -> atRoot.accept(now, all));
    } else {
      taker.write(context, wasSecond, behind, all -> atRoot.accept(now, all));
    }
  }

  /** Frees a snapshot that the partner has saved. */
  public void counted(long batch) {
    if (context.layout.isPaired() && order != null && order.batch() <= batch) {
      writes = true;
      taker = null;
      context.localState.releaseCheckpoint();
    }
  }

  /**
   * A paired attempt's checkpoint ends with it, since no next one could tell who has saved what.
   */
  public void close() {
    if (context.layout.isPaired()) {
      abandon();
    }
  }

  @Override
  public long checkpointBatch() {
    return taker != null && writes ? taker.order().batch() : -1;
  }

  @Override
  public void finishCheckpointOf(int group) {
    if (taker != null && writes) {
      taker.finish(context, context.laneOfGroup(group), group);
    }
  }

  private void abandon() {
    taker = null;
    context.localState.abandonCheckpoint();
  }
}
