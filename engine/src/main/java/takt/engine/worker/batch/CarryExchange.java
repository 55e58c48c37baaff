package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Message;
import takt.engine.commit.Committer;
import takt.engine.shuffle.FrameKeys;
import takt.runtime.Advance;
import takt.runtime.Step;

/**
 * Merges a batch's partials up the tree, and brings the next batch's carry down. It waits for
 * neither the commit nor the coordinator.
 *
 * <p>While an iterative job loads its input, the carry only says whether the load goes on. A worker
 * that has input for the next batch knows that already, so it need not wait for the carry. It also
 * tells the others how far it knows the load to last. The load's batches then overlap like those of
 * any other job.
 */
final class CarryExchange {
  /**
   * @param busyBatch the first later batch that may have input, or work of its own
   */
  record Partial(byte[] value, boolean inputEnded, long busyBatch) {}

  /** The batch that runs next and what it starts with, unless there is none. */
  record Carry(byte[] value, boolean last, long batch) {}

  @Message(tag = 15)
  record Up(Partial partial, long loadsThrough) {}

  @Message(tag = 16)
  record Down(Carry carry, long loadsThrough) {}

  /**
   * @param advance present at the root
   */
  private record Merged(Up up, @Nullable Advance advance) {}

  private final AttemptContext context;
  private final @Nullable Committer committer;

  /**
   * The load is known to last through this batch: none up to it is an iteration, or will be skipped
   * as empty.
   */
  private long loadsThrough = -1;

  CarryExchange(AttemptContext context, @Nullable Committer committer) {
    this.context = context;
    this.committer = committer;
  }

  /** Hears where this worker's partitions go on after a batch. */
  void read(Step step, long nextInput) {
    if (context.program.iterates()
        && context.program.readsSource(step.carry())
        && nextInput == step.batch() + 1) {
      loadsThrough = Math.max(loadsThrough, nextInput);
    }
  }

  /** A batch's carry, if it is known before the batch before has ended. */
  byte @Nullable [] foreseenCarry(long batch) {
    return batch <= loadsThrough ? context.program.firstCarry() : null;
  }

  /** Takes this worker's partials, of which there is at least one. */
  void exchange(Step step, List<Partial> partials, Consumer<Carry> next) {
    long key = FrameKeys.carry(step.batch() + 1);
    Consumer<Down> heard =
        down -> {
          loadsThrough = Math.max(loadsThrough, down.loadsThrough());
          next.accept(down.carry());
        };
    context.tree.collect(
        FrameKeys.partial(step.batch()),
        Up.class,
        partials.stream().map(partial -> new Up(partial, loadsThrough)).toList(),
        (all, link) -> {
          Consumer<Merged> done = merged -> passOn(step, merged, heard);
          if (runsUserCode(step, all)) {
            context.lanes.run(
                0, context.scope, List.of(), lane -> mergeAll(step, all), done, merged -> {});
          } else {
            done.accept(mergeAll(step, all));
          }
        });
    if (!context.transport.routes().isRoot()) {
      context.tree.await(key, Down.class, heard);
    }
  }

  /**
   * Whether merging would call the job's own reduce or update, which must run on a lane and not on
   * the loop.
   */
  private boolean runsUserCode(Step step, List<Up> parts) {
    return !context.program.readsSource(step.carry())
        && (committer != null
            || parts.stream().filter(up -> up.partial().value().length > 0).count() > 1);
  }

  /** May run on a lane's thread. */
  private Merged mergeAll(Step step, List<Up> parts) {
    Partial whole = merge(step, parts.stream().map(Up::partial).toList());
    return new Merged(
        new Up(whole, parts.stream().mapToLong(Up::loadsThrough).max().orElseThrow()),
        committer == null
            ? null
            : context.program.advance(step, whole.value(), whole.inputEnded()));
  }

  private void passOn(Step step, Merged merged, Consumer<Down> heard) {
    Advance advance = merged.advance();
    if (advance == null) {
      context.tree.passUp(FrameKeys.partial(step.batch()), merged.up());
      return;
    }
    Partial whole = merged.up().partial();
    long busyBatch = whole.inputEnded() ? step.batch() + 1 : whole.busyBatch();
    long following = requireNonNull(committer).advanced(step, advance, busyBatch);
    Down down =
        new Down(new Carry(advance.carry(), advance.last(), following), merged.up().loadsThrough());
    context.tree.spread(FrameKeys.carry(step.batch() + 1), down);
    heard.accept(down);
  }

  private Partial merge(Step step, List<Partial> parts) {
    return parts.stream()
        .reduce(
            (a, b) ->
                new Partial(
                    context.program.merge(step.carry(), a.value(), b.value()),
                    a.inputEnded() && b.inputEnded(),
                    Math.min(a.busyBatch(), b.busyBatch())))
        .orElseThrow();
  }
}
