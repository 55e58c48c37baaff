package takt.engine.recompute;

import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.engine.meta.Scope;
import takt.engine.policy.RecomputeTuning;
import takt.engine.recompute.RecomputeMessages.Trouble;
import takt.store.BlockId;
import takt.store.Blocks;

/** Notices that a block which a recomputation waits for has had no copy in reach for a while. */
final class LossWatch {
  private int checks;

  LossWatch(Scope scope, Blocks blocks, Predicate<BlockId> isAwaited, Consumer<Trouble> lost) {
    scope.every(
        RecomputeTuning.LOSS_CHECK_MS,
        () -> {
          BlockId block = blocks.missing().stream().filter(isAwaited).findFirst().orElse(null);
          checks = block == null ? 0 : checks + 1;
          if (block != null && checks == RecomputeTuning.CHECKS_UNTIL_LOST) {
            lost.accept(troubleOf(block));
          }
        });
  }

  private static Trouble troubleOf(BlockId block) {
    if (block.kind() == BlockId.Kind.CHECKPOINT) {
      String why = "the checkpoint after batch %d is lost too, and no earlier state is kept";
      return new Trouble(Trouble.Kind.EARLIER_STATE, why.formatted(block.batch()), block.batch());
    }
    String what = block.kind() == BlockId.Kind.CODE ? "jar" : "lineage from batch " + block.batch();
    return new Trouble(Trouble.Kind.DISKS, "the job's " + what + " is lost too", 0);
  }
}
