package takt.engine.worker.batch;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import takt.base.Roster;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Members;
import takt.engine.shuffle.FrameTransport;
import takt.engine.worker.host.LogFollowers;

/**
 * Tells the {@link LogFollowers} this worker's place among those that publish. The two sides of a
 * paired attempt each publish all rows, as twins do, so a change on one side leaves the other
 * alone.
 */
final class FollowerPlace {
  private final AttemptContext context;
  private final Consumer<Exception> onFailure;
  private final FrameTransport.Doubts doubts;
  private List<Integer> seats = List.of();
  private boolean isFirst;

  FollowerPlace(
      AttemptContext context, Consumer<Exception> onFailure, FrameTransport.Doubts doubts) {
    this.context = context;
    this.onFailure = onFailure;
    this.doubts = doubts;
  }

  /**
   * Does nothing if the place is as it was.
   *
   * @param isFirstTwin whether the attempt does the work that only one should
   * @param inheritedThrough see {@link LogFollowers.Place}
   */
  void update(boolean isFirstTwin, long inheritedThrough) {
    List<Integer> side = liveOn(context.members.side());
    boolean first = isFirstTwin && (context.members.side() == 0 || liveOn(0).isEmpty());
    if (side.equals(seats) && first == isFirst) {
      return;
    }
    seats = side;
    isFirst = first;
    if (!side.contains(context.seat)) {
      context.node.followers().unfollow(context.localState.code(), () -> {});
      return;
    }
    Roster roster = context.node.coordinators().roster();
    context
        .node
        .followers()
        .follow(
            context.job,
            context.localState.code(),
            new LogFollowers.Place(
                side.indexOf(context.seat),
                side.stream().map(seat -> roster.member(seat).address()).toList(),
                busyAmong(side),
                first,
                inheritedThrough,
                context.start.runsNoBatch(),
                new SinkFailure(context.node, context.scope, context.job, onFailure),
                context.scope::met,
                index -> doubts.report(side.get(index), true)));
  }

  private List<Integer> liveOn(int side) {
    Members members = context.members.latest();
    return IntStream.range(0, members.places())
        .map(rank -> members.seatAt(rank, side))
        .filter(members::isLive)
        .boxed()
        .toList();
  }

  private BitSet busyAmong(List<Integer> side) {
    AttemptLayout layout = context.layout;
    BitSet places = new BitSet();
    places.set(layout.places()[layout.committer()]);
    context.job.partitionSet().numbers().map(layout::placeOfPartition).forEach(places::set);
    BitSet busy = new BitSet();
    for (int index = 0; index < side.size(); index++) {
      busy.set(index, places.get(layout.places()[context.members.rankOf(side.get(index))]));
    }
    return busy;
  }
}
