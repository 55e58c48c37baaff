package takt.engine.protocol;

import java.util.Arrays;
import java.util.BitSet;
import takt.base.Message;
import takt.runtime.Routing;

/**
 * An attempt's workers, and where its key groups are. A worker's index in the arrays is its rank.
 *
 * @param places each worker's row times {@code columns}, plus its column
 * @param committer the rank of the tree's root
 * @param laneStride a lane's number is its worker's seat times this, plus its index there, so that
 *     it outlasts other workers' coming and going
 * @param rebuilt the key groups that are loaded from the checkpoint and replayed
 */
@Message(tag = 122)
public record AttemptLayout(
    int[] seats,
    int[] places,
    int columns,
    int committer,
    int laneStride,
    int[] laneOfGroup,
    BitSet rebuilt) {
  public int seatOfLane(int lane) {
    return lane / laneStride;
  }

  public int seatOfGroup(int group) {
    return seatOfLane(laneOfGroup[group]);
  }

  public int seatOfPartition(int partition) {
    return seatOfGroup(Routing.groupOfPartition(partition, laneOfGroup.length));
  }

  /** The seats that have any key group. */
  public BitSet holders() {
    BitSet holders = new BitSet();
    Arrays.stream(laneOfGroup).forEach(lane -> holders.set(seatOfLane(lane)));
    return holders;
  }

  public Routing routing() {
    return new Routing(laneOfGroup, (Arrays.stream(seats).max().orElseThrow() + 1) * laneStride);
  }

  /**
   * The routing of a replay. A rebuilt key group goes to (its lane + the number of lanes), so that
   * its records never share a shuffle buffer with other key groups' records, which are kept and not
   * sent.
   *
   * @param withOthers whether to route the other groups' records, or to drop them
   */
  public Routing replayRouting(boolean withOthers) {
    int count = routing().lanes();
    int[] lanes = new int[laneOfGroup.length];
    Arrays.setAll(lanes, group -> withOthers ? laneOfGroup[group] : Routing.NOWHERE);
    rebuilt.stream().forEach(group -> lanes[group] = laneOfGroup[group] + count);
    return new Routing(lanes, 2 * count);
  }

  /**
   * Replaces each key group's lane by its XOR with the lane in another layout. That is mostly 0,
   * and so compresses well. Applying it twice gives this layout back.
   */
  public AttemptLayout differenceFrom(AttemptLayout other) {
    int[] lanes = new int[laneOfGroup.length];
    Arrays.setAll(lanes, group -> laneOfGroup[group] ^ other.laneOfGroup[group]);
    return new AttemptLayout(seats, places, columns, committer, laneStride, lanes, rebuilt);
  }
}
