package takt.engine.worker;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.engine.plan.Start;
import takt.runtime.Routing;

/**
 * A stretch of an attempt in which the same key groups run: its replay, or its live batches.
 *
 * @param lanes the lanes that have any of those groups
 * @param kept where its parcels are kept
 * @param replay absent for live batches
 */
record Phase(int[] lanes, Kept.Run kept, Phase.@Nullable Replay replay) {
  /**
   * What a replay needs to feed the rebuilt groups alone.
   *
   * @param takers the lanes, across the cluster, that rebuild anything
   * @param everything whether all groups are rebuilt, so that no parcel needs sifting
   */
  record Replay(Resend resend, Routing routing, BitSet takers, boolean everything) {}

  static Phase replay(Site site, Start.Rebuild rebuild) {
    BitSet rebuilt = site.layout.rebuilt();
    long checkpoint = rebuild.checkpoint().batch();
    Kept kept = site.holdings.kept();
    Resend resend = new Resend(kept.keepOnly(rebuild.keptRuns()), rebuilt, checkpoint);
    BitSet[] groups = new BitSet[site.groups.length];
    for (int lane = 0; lane < groups.length; lane++) {
      groups[lane] = (BitSet) site.groups[lane].clone();
      groups[lane].and(rebuilt);
    }
    Replay replay =
        new Replay(
            resend,
            site.layout.replayRouting(),
            Resend.lanesOf(site.routing, rebuilt),
            rebuilt.cardinality() == site.layout.laneOfGroup().length);
    return new Phase(
        assign(site, groups, true),
        kept.openReplay(all(groups), site.routing, checkpoint + 1, site.start.committed().batch()),
        replay);
  }

  static Phase live(Site site) {
    return new Phase(
        assign(site, site.groups, false),
        site.holdings
            .kept()
            .openLive(all(site.groups), site.routing, site.start.committed().batch() + 1),
        null);
  }

  private static int[] assign(Site site, BitSet[] groups, boolean replaying) {
    for (int index = 0; index < groups.length; index++) {
      BitSet its = (BitSet) groups[index].clone();
      site.lanes.change(index, lane -> lane.assign(its, site.routing, replaying));
    }
    return IntStream.range(0, groups.length).filter(lane -> !groups[lane].isEmpty()).toArray();
  }

  private static int[] all(BitSet[] groups) {
    return Arrays.stream(groups).flatMapToInt(BitSet::stream).toArray();
  }
}
