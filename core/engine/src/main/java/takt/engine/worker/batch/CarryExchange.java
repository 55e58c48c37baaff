package takt.engine.worker.batch;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Message;
import takt.engine.shuffle.FrameKeys;
import takt.runtime.Advance;
import takt.runtime.Program;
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

  /**
   * What follows a batch, unless that is the last.
   *
   * @param busyBatch see {@link CarryChain#ended}
   */
  record Carry(byte[] value, boolean last, long busyBatch) {}

  @Message(tag = 15)
  record Up(Partial partial, long loadsThrough) {}

  @Message(tag = 16)
  record Down(Carry carry, long loadsThrough) {}

  /**
   * @param advance present at the root
   */
  private record Merged(Up up, @Nullable Advance advance) {}

  private final AttemptContext context;
  private final CarryChain carries;
  private final Runnable advanced;
  private final boolean isRoot;

  /**
   * The load is known to last through this batch: none up to it is an iteration, or will be skipped
   * as empty.
   */
  private long loadsThrough = -1;

  CarryExchange(AttemptContext context, CarryChain carries, Runnable advanced) {
    this.context = context;
    this.carries = carries;
    this.advanced = advanced;
    isRoot = context.transport.routes().isRoot();
  }

  /** Hears where a lane's partitions go on after a batch. */
  void read(long batch, long nextInput) {
    if (context.program.iterates() && nextInput == batch + 1) {
      loadLastsThrough(nextInput);
    }
  }

  private void loadLastsThrough(long batch) {
    loadsThrough = Math.max(loadsThrough, batch);
    carries.lastsThrough(loadsThrough);
  }

  private void heard(long batch, Advance advance, Down down) {
    loadLastsThrough(down.loadsThrough());
    if (batch >= loadsThrough) {
      carries.ended(batch, advance, down.carry().busyBatch());
      carries.agenda().add(carries.knownThrough());
    }
    advanced.run();
  }

  /** Takes this worker's partials of a batch on the agenda, of which there is at least one. */
  void exchange(Step step, List<Partial> partials) {
    Program program = context.programAt(step.batch());
    context.tree.collect(
        FrameKeys.partial(step.batch()),
        Up.class,
        partials.stream().map(partial -> new Up(partial, loadsThrough)).toList(),
        (all, link) -> {
          Consumer<Merged> done = merged -> passOn(step, merged);
          if (runsUserCode(step, all)) {
            context.lanes.run(
                0,
                context.scope,
                List.of(),
                lane -> mergeAll(program, step, all),
                done,
                merged -> {});
          } else {
            done.accept(mergeAll(program, step, all));
          }
        });
    if (!isRoot) {
      context.tree.await(
          FrameKeys.carry(step.batch() + 1),
          Down.class,
          down -> {
            Carry carry = down.carry();
            heard(step.batch(), new Advance(carry.value(), new byte[0], 0, carry.last()), down);
          });
    }
  }

  /**
   * Whether merging would call the job's own reduce or update, which must run on a lane and not on
   * the loop.
   */
  private boolean runsUserCode(Step step, List<Up> parts) {
    return !context.program.readsSource(step.carry())
        && (isRoot || parts.stream().filter(up -> up.partial().value().length > 0).count() > 1);
  }

  /** May run on a lane's thread. */
  private Merged mergeAll(Program program, Step step, List<Up> parts) {
    Partial whole = merge(program, step, parts.stream().map(Up::partial).toList());
    return new Merged(
        new Up(whole, parts.stream().mapToLong(Up::loadsThrough).max().orElseThrow()),
        isRoot ? program.advance(step, whole.value(), whole.inputEnded()) : null);
  }

  private void passOn(Step step, Merged merged) {
    Advance advance = merged.advance();
    if (advance == null) {
      context.tree.passUp(FrameKeys.partial(step.batch()), merged.up());
      return;
    }
    Partial whole = merged.up().partial();
    // Partners may foresee different next inputs, and all must exchange the same batches.
    boolean leaps = !whole.inputEnded() && !context.layout.isPaired();
    long busyBatch = leaps ? whole.busyBatch() : step.batch() + 1;
    Down down =
        new Down(new Carry(advance.carry(), advance.last(), busyBatch), merged.up().loadsThrough());
    context.tree.spread(FrameKeys.carry(step.batch() + 1), down);
    heard(step.batch(), advance, down);
  }

  private static Partial merge(Program program, Step step, List<Partial> parts) {
    return parts.stream()
        .reduce(
            (a, b) ->
                new Partial(
                    program.merge(step.carry(), a.value(), b.value()),
                    a.inputEnded() && b.inputEnded(),
                    Math.min(a.busyBatch(), b.busyBatch())))
        .orElseThrow();
  }
}
