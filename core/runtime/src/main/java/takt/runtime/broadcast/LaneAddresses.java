package takt.runtime.broadcast;

import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.runtime.Routing;
import takt.runtime.codec.Hashes;

/**
 * Keys that take a shuffled record to a given lane. A lane gets a new instance with each
 * assignment.
 */
public final class LaneAddresses {
  private final Routing routing;
  private final BitSet groups;
  private long @Nullable [] all;
  private long own = -1;

  public LaneAddresses(Routing routing, BitSet groups) {
    this.routing = routing;
    this.groups = groups;
  }

  /** One for each lane that has a key group. In a warm-up, this lane stands for several. */
  long[] all() {
    if (all == null) {
      BitSet left = new BitSet();
      IntStream.range(0, routing.laneOfGroup().length)
          .filter(group -> !groups.get(group))
          .map(group -> routing.laneOfGroup()[group])
          .filter(lane -> lane >= 0)
          .forEach(left::set);
      LongStream.Builder keys = LongStream.builder();
      if (!groups.isEmpty()) {
        keys.add(own());
      }
      for (long key = 0; !left.isEmpty(); key++) {
        int lane = routing.laneOfGroup()[groupOf(key)];
        if (lane >= 0 && left.get(lane)) {
          left.clear(lane);
          keys.add(key);
        }
      }
      all = keys.build().toArray();
    }
    return all;
  }

  /** This lane's. */
  long own() {
    if (own < 0) {
      if (groups.isEmpty()) {
        throw new IllegalStateException("A lane without key groups has a record");
      }
      own =
          LongStream.iterate(0, key -> key + 1)
              .filter(key -> groups.get(groupOf(key)))
              .findFirst()
              .orElseThrow();
    }
    return own;
  }

  private int groupOf(long key) {
    return Hashes.group(Hashes.ofKey(new long[] {key}, 0, 1), routing.laneOfGroup().length);
  }
}
