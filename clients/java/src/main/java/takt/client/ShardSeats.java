package takt.client;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import takt.base.Fence;
import takt.store.BlockRef;

/**
 * The workers whose next blocks will probably be in a reader's shard: those whose last ones were,
 * in either twin. A wrong guess costs a fetch.
 */
final class ShardSeats implements IntPredicate {
  private final int shards;
  private Fence latest = Fence.NONE;
  private Set<Integer> ofLatest = Set.of();
  private Set<Integer> ofOther = Set.of();

  ShardSeats(int shards) {
    this.shards = shards;
  }

  /** Takes the shard's blocks of one batch. */
  void had(List<BlockRef> blocks) {
    if (blocks.isEmpty()) {
      return;
    }
    Fence attempt = blocks.get(0).id().fence();
    ofOther = attempt.equals(latest) ? ofOther : ofLatest;
    latest = attempt;
    ofLatest = blocks.stream().map(block -> block.id().maker()).collect(Collectors.toSet());
  }

  @Override
  public boolean test(int seat) {
    return shards == 1 || ofLatest.contains(seat) || ofOther.contains(seat);
  }
}
