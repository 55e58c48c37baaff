package takt.engine.worker;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import takt.engine.commit.Puts;
import takt.engine.job.JobRecord;
import takt.engine.log.Holdup;
import takt.engine.meta.Scope;
import takt.engine.plan.Layout;
import takt.engine.plan.Start;
import takt.engine.shuffle.Mail;
import takt.engine.shuffle.Routes;
import takt.engine.shuffle.Tree;
import takt.runtime.Program;
import takt.runtime.Routing;
import takt.store.BlockId;

/** All that the parts of one attempt on one worker share. */
final class Site {
  final Node node;
  final Scope scope;
  final Holdings holdings;
  final Lanes lanes;
  final Program program;
  final Puts puts;
  final Start start;
  final JobRecord job;
  final Layout layout;
  final Routing routing;
  final int seat;
  final Mail mail;
  final Tree tree;

  /** This worker's key groups, by lane. */
  final BitSet[] groups;

  final Feed[] feeds;

  Site(
      Node node,
      Scope scope,
      Holdings holdings,
      Puts puts,
      Start start,
      Layout layout,
      IntConsumer onSilentSeat) {
    this.node = node;
    this.scope = scope;
    this.holdings = holdings;
    this.puts = puts;
    this.start = start;
    this.layout = layout;
    lanes = holdings.lanes();
    program = holdings.code().program();
    job = start.job();
    routing = layout.routing();
    seat = node.coordinators().seat();
    mail =
        new Mail(
            scope,
            node.post(),
            node.clock(),
            job,
            node.coordinators().roster(),
            new Routes(layout, seat),
            onSilentSeat);
    tree = new Tree(mail);
    int keyGroups = layout.laneOfGroup().length;
    groups = new BitSet[lanes.count()];
    Arrays.setAll(groups, lane -> new BitSet());
    for (int group = 0; group < keyGroups; group++) {
      if (layout.seatOfGroup(group) == seat) {
        groups[laneOfGroup(group)].set(group);
      }
    }
    feeds = new Feed[lanes.count()];
    Arrays.setAll(
        feeds,
        lane ->
            new Feed(
                holdings.code().source(),
                IntStream.range(0, job.partitions())
                    .filter(p -> groups[lane].get(Routing.groupOfPartition(p, keyGroups)))
                    .toArray(),
                start));
  }

  /** The index on this worker of a lane that is numbered across the cluster. */
  int local(int lane) {
    return lane % layout.laneStride();
  }

  int laneOfGroup(int group) {
    return local(layout.laneOfGroup()[group]);
  }

  byte[] carryAfter(Start.Point point) {
    return point.carry() != null ? point.carry() : program.firstCarry();
  }

  Holdup holdup(Holdup.Kind kind, long ms, int stage) {
    return new Holdup(kind, ms, seat, -1, stage);
  }

  BlockId blockId(BlockId.Kind kind, long batch, int shelf, int index) {
    return new BlockId(job.id(), job.fence(), kind, batch, shelf, index);
  }
}
