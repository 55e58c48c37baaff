package takt.engine.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.Message;
import takt.base.PinnedAs;
import takt.runtime.Routing;

/**
 * An attempt's places, and where its key groups are. A place's index in the arrays is its rank.
 *
 * @param places their numbers, in rising order. Without a pairing, each place has one worker, and
 *     its number is that worker's seat. With one it is its rank, and {@link Members} has the seats.
 * @param cells each place's row times {@code columns}, plus its column
 * @param committer the rank of the tree's root
 * @param laneStride a lane's number is its place's number times this, plus its index there, so that
 *     it outlasts other places' coming and going
 * @param rebuilt the key groups that are loaded from the checkpoint and replayed
 */
@Message(tag = 122)
public record AttemptLayout(
    @PinnedAs("seats") int[] places,
    @PinnedAs("places") int[] cells,
    int columns,
    int committer,
    int laneStride,
    int[] laneOfGroup,
    BitSet rebuilt,
    @Added(6) @Nullable Pairing pairing) {
  /** A layout without pairs. */
  public AttemptLayout(
      int[] seats,
      int[] cells,
      int columns,
      int committer,
      int laneStride,
      int[] laneOfGroup,
      BitSet rebuilt) {
    this(seats, cells, columns, committer, laneStride, laneOfGroup, rebuilt, null);
  }

  /** A layout on the full grid of a pairing. */
  public static AttemptLayout paired(
      Pairing pairing, int committer, int laneStride, int[] laneOfGroup, BitSet rebuilt) {
    int[] places = IntStream.range(0, pairing.lanes().length).toArray();
    return new AttemptLayout(
        places, places, pairing.columns(), committer, laneStride, laneOfGroup, rebuilt, pairing);
  }

  public boolean isPaired() {
    return pairing != null;
  }

  public int placeOfLane(int lane) {
    return lane / laneStride;
  }

  public int placeOfGroup(int group) {
    return placeOfLane(laneOfGroup[group]);
  }

  public int placeOfPartition(int partition) {
    return placeOfGroup(Routing.groupOfPartition(partition, laneOfGroup.length));
  }

  /** The numbers of the places that have any key group. */
  public BitSet holders() {
    BitSet holders = new BitSet();
    Arrays.stream(laneOfGroup).forEach(lane -> holders.set(placeOfLane(lane)));
    return holders;
  }

  public Routing routing() {
    return new Routing(laneOfGroup, (Arrays.stream(places).max().orElseThrow() + 1) * laneStride);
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
    return new AttemptLayout(
        places, cells, columns, committer, laneStride, lanes, rebuilt, pairing);
  }

  /**
   * The layout without pairs in which each place's first member has the place to itself. What
   * weighs workers and moves key groups works on that.
   */
  public AttemptLayout onFirsts(Members members) {
    int[] seats = IntStream.range(0, places.length).map(members::first).sorted().toArray();
    int[] lanes =
        Arrays.stream(laneOfGroup)
            .map(lane -> members.first(placeOfLane(lane)) * laneStride + lane % laneStride)
            .toArray();
    int root = Arrays.binarySearch(seats, members.first(committer));
    return new AttemptLayout(seats, cells, columns, root, laneStride, lanes, rebuilt);
  }
}
