package takt.engine.worker.batch;

import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.engine.protocol.Members;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.ShuffleRoutes;
import takt.engine.worker.host.LogFollowers;

/**
 * Tells the {@link LogFollowers} this worker's place among those that publish. Both members of a
 * paired place do its share, so a change of members moves no share.
 */
final class FollowerPlace {
  private final AttemptContext context;
  private final Consumer<Exception> onFailure;
  private final FrameTransport.Doubts doubts;
  private @Nullable Members told;

  FollowerPlace(
      AttemptContext context, Consumer<Exception> onFailure, FrameTransport.Doubts doubts) {
    this.context = context;
    this.onFailure = onFailure;
    this.doubts = doubts;
  }

  /** Does nothing if the place is as it was. */
  void update() {
    Members members = context.members.latest();
    if (told != null && !members.isNewerThan(told)) {
      return;
    }
    told = members;
    int[] near = IntStream.range(0, members.places()).map(this::nearSeat).toArray();
    context
        .node
        .followers()
        .follow(
            context.job,
            context.localState.code(),
            new LogFollowers.Place(
                context.members.rank(),
                IntStream.of(near).mapToObj(this::addressOf).toList(),
                IntStream.range(0, context.layout.isPaired() ? near.length : 0)
                    .mapToObj(rank -> addressOf(otherThan(near[rank], members, rank)))
                    .toList(),
                busyRanks(),
                context.members.isFirst(),
                context.start.inheritedThrough(),
                context.start.runsNoBatch(),
                new SinkFailure(context.node, context.scope, context.job, onFailure),
                context.scope::met,
                rank -> doubts.report(near[rank], true)));
  }

  private int nearSeat(int rank) {
    return rank == context.members.rank() ? context.seat : context.members.preferred(rank);
  }

  private static int otherThan(int seat, Members members, int rank) {
    return members.seatAt(rank, members.seatAt(rank, 0) == seat ? 1 : 0);
  }

  private String addressOf(int seat) {
    return seat == Members.NONE ? "" : context.node.coordinators().roster().member(seat).address();
  }

  private BitSet busyRanks() {
    ShuffleRoutes routes = context.transport.routes();
    BitSet busy = new BitSet();
    busy.set(context.layout.committer());
    context
        .job
        .partitionSet()
        .numbers()
        .forEach(each -> busy.set(routes.rankOfPlace(context.layout.placeOfPartition(each))));
    return busy;
  }
}
