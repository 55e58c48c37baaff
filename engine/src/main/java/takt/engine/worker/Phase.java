package takt.engine.worker;

import java.util.stream.IntStream;

/**
 * An attempt's live batches on one worker.
 *
 * @param lanes the lanes that have any key groups
 * @param kept where their parcels are kept
 */
record Phase(int[] lanes, Kept.Run kept) {
  static Phase live(Site site) {
    site.assign(site.groups, site.routing, false);
    return new Phase(
        IntStream.range(0, site.groups.length)
            .filter(lane -> !site.groups[lane].isEmpty())
            .toArray(),
        site.holdings
            .kept()
            .openLive(Site.numbers(site.groups), site.routing, site.start.committed().batch() + 1));
  }
}
