package takt.engine.coordinator.job;

import io.netty.buffer.Unpooled;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.EarlierValues;
import takt.engine.job.JobRecord;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.ParameterTuning;
import takt.engine.policy.SpreadTuning;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Stores a job's replaced values as {@link EarlierValues}. They leave the record with the next
 * change of a parameter, which needs the room, and pauses the job and writes its archive anyway.
 */
final class ValueMover {
  private final LeaderTerm term;
  private final Scope scope;
  private final Supplier<JobRecord> record;
  private boolean isBusy;
  private @Nullable JobRecord lookedAt;
  private @Nullable BlockRef stored;

  ValueMover(LeaderTerm term, Scope scope, Supplier<JobRecord> record) {
    this.term = term;
    this.scope = scope;
    this.record = record;
    scope.every(ParameterTuning.LOOK_MS, this::look);
  }

  /** The record with the block that is ready, if any is. */
  JobRecord moved(JobRecord job) {
    BlockRef block = stored;
    return block == null || isIn(block, job) ? job : EarlierValues.movedTo(block, job);
  }

  private static boolean isIn(BlockRef block, JobRecord job) {
    return EarlierValues.firstListed(job) > block.id().batch();
  }

  private void look() {
    JobRecord job = record.get();
    if (isBusy
        || !term.roster().hasLevel(6)
        || (!job.state().isActive() && job.equals(lookedAt))
        || !isWorthABlock(moved(job), EarlierValues.ANY_BATCH)) {
      return;
    }
    lookedAt = job;
    isBusy = true;
    readLastBatch(
        job,
        lastBatch -> {
          // A block that is ready is replaced by a longer one only once that gains as much again.
          if (lastBatch >= EarlierValues.firstListed(job) && isWorthABlock(moved(job), lastBatch)) {
            store(job, lastBatch);
          } else {
            isBusy = false;
          }
        });
  }

  private static boolean isWorthABlock(JobRecord job, long lastBatch) {
    return job.parameters().size() > 1
        && EarlierValues.leavingChars(job, lastBatch) >= ParameterTuning.BLOCK_CHARS;
  }

  /** The last batch before both the job's checkpoint and its archive's. */
  private void readLastBatch(JobRecord job, LongConsumer found) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    meta.latest(
        MetastorePaths.head(job.id()),
        head -> {
          long own = head == null ? -1 : Head.FORMAT.decode(head.data()).checkpoint().batch();
          meta.latest(
              MetastorePaths.archived(job.id()),
              its -> {
                long archived =
                    its == null ? own : Archived.FORMAT.decode(its.data()).checkpointBatch();
                found.accept(Math.min(own, archived) - 1);
              });
        });
  }

  /** The record must still be as it was, or it may lack a value of a batch that has run since. */
  private void store(JobRecord job, long lastBatch) {
    JobRecord now = record.get();
    if (!now.parameters().equals(job.parameters())) {
      isBusy = false;
      return;
    }
    RandomGenerator random = scope.world().random();
    BlockId id =
        new BlockId(
            job.id(),
            new Fence(term.epoch(), 0),
            BlockId.Kind.LINEAGE,
            lastBatch,
            Shelves.wide(random.nextInt(SpreadTuning.MIN_KEY_GROUPS)),
            random.nextInt(1 << 30));
    term.context()
        .blocks()
        .put(
            id,
            Unpooled.wrappedBuffer(EarlierValues.FORMAT.encode(EarlierValues.of(job, lastBatch))),
            this::stored,
            () -> {})
        .ifDropped(() -> isBusy = false);
  }

  private void stored(BlockRef block) {
    stored = block;
    isBusy = false;
  }
}
