package takt.engine.migrations;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import takt.engine.log.Digests;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.RecomputeTuning;
import takt.engine.recompute.RecomputeLanes.Finished;
import takt.engine.recompute.RecomputeLanes.Undivided;
import takt.engine.recompute.RecomputeMessages.Sum;
import takt.engine.recompute.RecomputeThread;
import takt.runtime.RowDifference;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Makes a round's substitutes where no {@link takt.engine.log.Owners} were recorded, as in the
 * output of 0.1.0. A batch's only lost block had the rows that its other blocks lack. Nothing tells
 * how rows were divided between two lost blocks, and a sink may have taken one of them, so such a
 * batch does not fit.
 */
public final class LoneLosses {
  private final Scope scope;
  private final Blocks blocks;
  private final RecomputeThread thread;
  private final List<Sum> sums;
  private final Map<BlockId, byte[]> made;
  private final Runnable settledOne;

  private LoneLosses(
      Scope scope, Blocks blocks, RecomputeThread thread, Finished round, Consumer<Finished> done) {
    this.scope = scope;
    this.blocks = blocks;
    this.thread = thread;
    sums = new ArrayList<>(round.sums());
    made = new LinkedHashMap<>(round.blocks());
    settledOne =
        Countdown.of(
            round.undivided().size(), () -> done.accept(new Finished(sums, made, List.of())));
  }

  /** Calls back, at once if there is nothing to do, with a round that has nothing undivided. */
  public static void settle(
      Scope scope, Blocks blocks, RecomputeThread thread, Finished round, Consumer<Finished> done) {
    round.undivided().forEach(new LoneLosses(scope, blocks, thread, round, done)::findLost);
  }

  private void findLost(Undivided batch) {
    List<BlockRef> lost = new ArrayList<>();
    Runnable checked =
        Countdown.of(
            batch.blocks().size(),
            () -> {
              if (lost.size() == 1) {
                fetchOthers(batch, lost.get(0));
              } else {
                settled(batch, lost.isEmpty());
              }
            });
    for (BlockRef block : batch.blocks()) {
      blocks.check(
          List.of(block.orSubstitute()),
          scope::isOpen,
          scope.guarded(
              isSound -> {
                if (!isSound) {
                  lost.add(block);
                }
                checked.run();
              }));
    }
  }

  /** One of the others may be lost meanwhile, and would then wait for this very recomputation. */
  private void fetchOthers(Undivided batch, BlockRef lost) {
    Scope fetching = scope.child();
    fetching.after(
        RecomputeTuning.OTHER_BLOCKS_MS,
        () -> {
          fetching.close();
          settled(batch, false);
        });
    List<BlockRef> others = batch.blocks().stream().filter(block -> !block.equals(lost)).toList();
    List<byte[]> parts = new ArrayList<>();
    Runnable fetched =
        Countdown.of(
            others.size(),
            () -> {
              fetching.close();
              thread.run(
                  List.of(),
                  lanes -> RowDifference.of(batch.rows(), parts).filter(rows -> rows.length > 0),
                  rest -> subtracted(batch, lost, rest));
            });
    for (BlockRef other : others) {
      fetching.fetch(
          blocks,
          other.orSubstitute(),
          bytes -> {
            parts.add(ByteBufUtil.getBytes(bytes));
            fetched.run();
          });
    }
  }

  private void subtracted(Undivided batch, BlockRef lost, Optional<byte[]> rest) {
    rest.ifPresent(rows -> made.put(lost.substitute(), rows));
    settled(batch, rest.isPresent());
  }

  private void settled(Undivided batch, boolean fits) {
    sums.set(batch.place(), sums.get(batch.place()).plus(new Sum(Digests.NONE, 0, fits)));
    settledOne.run();
  }
}
