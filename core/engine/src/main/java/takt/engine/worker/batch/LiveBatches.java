package takt.engine.worker.batch;

import java.util.stream.IntStream;
import takt.engine.policy.Intervals;
import takt.engine.worker.replay.ShuffleBackup;

/**
 * What all of an attempt's live batches on one worker share. Making it switches the lanes from
 * replaying to running new batches.
 *
 * @param lanes the lanes that have any key groups
 * @param kept where their shuffle buffers are kept
 */
record LiveBatches(int[] lanes, ShuffleBackup.Run kept) {
  static LiveBatches live(AttemptContext context) {
    context.assign(context.groups, context.routing, false);
    if (context.layout.isPaired()) {
      context.lanes.changeAll(lane -> lane.distrustCarriesAfter(context.start.committed().batch()));
    }
    context.scope.every(Intervals.UPKEEP_MS, context::reviewSplitting);
    return new LiveBatches(
        IntStream.range(0, context.groups.length)
            .filter(lane -> !context.groups[lane].isEmpty())
            .toArray(),
        context
            .localState
            .shuffleBackup()
            .openLive(
                AttemptContext.numbers(context.groups),
                context.routing,
                context.start.committed().batch() + 1));
  }
}
