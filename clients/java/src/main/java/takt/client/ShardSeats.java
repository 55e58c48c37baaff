package takt.client;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import takt.base.Fence;
import takt.store.BlockId;
import takt.store.BlockRef;

/**
 * The workers whose next blocks will probably be in a reader's shard: for each place that its last
 * ones were of, the last two that have made one. A wrong guess costs a fetch.
 */
final class ShardSeats implements IntPredicate {
  private record Makers(int last, int other) {
    Makers then(int seat) {
      return seat == last ? this : new Makers(seat, last);
    }
  }

  private final int shards;
  private final Map<Integer, Makers> byPlace = new HashMap<>();

  /** Until a batch has had rows, any worker may be among them. So all links open ahead. */
  private boolean followsAll = true;

  private Fence latest = Fence.NONE;
  private BitSet ofLatest = new BitSet();

  ShardSeats(int shards) {
    this.shards = shards;
  }

  /** Takes the shard's blocks of a batch that has any. */
  void had(List<BlockRef> blocks) {
    followsAll = shards == 1;
    if (blocks.isEmpty() || followsAll) {
      return;
    }
    Fence attempt = blocks.get(0).id().fence();
    if (!attempt.equals(latest)) {
      latest = attempt;
      byPlace.clear();
    }
    ofLatest = new BitSet();
    for (BlockRef block : blocks) {
      BlockId id = block.id();
      if (!id.isSubstitute()) {
        int seat = id.maker();
        Makers makers = byPlace.getOrDefault(id.place(), new Makers(seat, seat)).then(seat);
        byPlace.put(id.place(), makers);
        ofLatest.set(makers.last());
        ofLatest.set(makers.other());
      }
    }
  }

  @Override
  public boolean test(int seat) {
    return followsAll || (seat >= 0 && ofLatest.get(seat));
  }
}
