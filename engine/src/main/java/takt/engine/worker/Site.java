package takt.engine.worker;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import takt.engine.commit.Puts;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.log.Holdup;
import takt.engine.meta.Scope;
import takt.engine.plan.Layout;
import takt.engine.plan.Start;
import takt.engine.policy.CommitTuning;
import takt.engine.shuffle.Mail;
import takt.engine.shuffle.Routes;
import takt.engine.shuffle.Tree;
import takt.runtime.Program;
import takt.runtime.Routing;
import takt.runtime.Splitting;
import takt.runtime.Step;
import takt.store.BlockId;
import takt.store.Blocks;

/** All that the parts of one attempt on one worker share. */
final class Site {
  final Node node;
  final Scope scope;
  final Holdings holdings;
  final Lanes lanes;

  /** What the engine asks of it is the same for all of the attempt's revisions. */
  final Program program;

  final Puts puts;
  final Start start;
  final JobRecord job;
  final Layout layout;
  final Routing routing;
  final int seat;
  final Mail mail;
  final Tree tree;
  final OutputGate gate;
  final Delays delays;

  /** This worker's key groups, by lane. */
  final BitSet[] groups;

  final Feed[] feeds;
  private Map<String, String> parameters = Map.of();

  Site(
      Node node,
      Scope scope,
      Holdings holdings,
      Puts puts,
      Start start,
      Layout layout,
      Mail.Doubts doubts) {
    this.node = node;
    this.scope = scope;
    this.holdings = holdings;
    this.puts = puts;
    this.start = start;
    this.layout = layout;
    lanes = holdings.lanes();
    program = holdings.revisions().latest().job().program();
    job = start.job();
    routing = layout.routing();
    seat = node.coordinators().seat();
    mail =
        new Mail(
            scope,
            node.post(),
            node.clock(),
            job,
            node.coordinators()::roster,
            new Routes(layout, seat),
            doubts);
    delays = new Delays(scope, job, seat, layout.seats().length, node.coordinators()::tellLeader);
    mail.onTransit(delays::received);
    tree = new Tree(mail);
    gate = new OutputGate(scope, node.clock(), job);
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
                job.partitionSet()
                    .numbers()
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

  /** By lane, those of this worker's groups that are rebuilt. */
  BitSet[] rebuiltGroups() {
    BitSet[] rebuilt = new BitSet[groups.length];
    for (int lane = 0; lane < groups.length; lane++) {
      rebuilt[lane] = (BitSet) groups[lane].clone();
      rebuilt[lane].and(layout.rebuilt());
    }
    return rebuilt;
  }

  static int[] numbers(BitSet[] groupsByLane) {
    return Arrays.stream(groupsByLane).flatMapToInt(BitSet::stream).toArray();
  }

  /** See {@link takt.runtime.Lane#assign}. */
  void assign(BitSet[] groupsByLane, Routing by, boolean replaying) {
    Splitting splitting =
        Splitting.over(routing, job.partitionSet(), node.config().hotRecordsPerMs());
    for (int index = 0; index < groupsByLane.length; index++) {
      BitSet its = groupsByLane[index];
      lanes.change(
          index,
          lane -> {
            lane.assign(its, by, replaying);
            lane.allow(splitting);
          });
    }
  }

  /** Steps share their parameters while those are equal, so that lanes do not parse them again. */
  Step step(long batch, byte[] carry) {
    if (!job.parameters().isEmpty()) {
      Map<String, String> values = Parameter.valuesAt(job.parameters(), batch);
      parameters = values.equals(parameters) ? parameters : values;
    }
    return new Step(batch, job.spec().settings().intervalMs(), carry, parameters, job.originMs());
  }

  /** Whether the job is one of many, or so light, that one of the cluster's workers is enough. */
  boolean computesAlone() {
    return layout.seats().length == 1 && node.coordinators().roster().members().size() > 1;
  }

  boolean isTooMuch(long openBytes) {
    return openBytes > CommitTuning.OPEN_BYTES_A_LANE * lanes.count();
  }

  /** A job that runs flat out has no deadline to recover by, and would keep gigabytes a second. */
  void keep(Kept.Run run, Step step, Made made) {
    if (job.mode().paced()
        && program.readsSource(step.carry())
        && program.replaysInPart()
        && made.canBeKept()) {
      holdings.kept().add(run, step.batch(), made.toKeep());
    } else {
      holdings.kept().skip(run, step.batch());
    }
  }

  byte[] carryAfter(Start.Point point) {
    return point.carry() != null ? point.carry() : program.firstCarry();
  }

  Holdup holdup(Holdup.Kind kind, long ms, int stage) {
    return new Holdup(kind, ms, seat, -1, stage);
  }

  /**
   * The shelf for a batch's rows. One of the other copies goes to a worker of this attempt if it
   * can, since the rest may all be busy, as when a twin is being rebuilt.
   */
  int outputShelf(long batch) {
    Blocks blocks = node.blocks();
    for (int ahead = 0; ahead < CommitTuning.SHELVES_TRIED; ahead++) {
      int shelf = blocks.shelfOf(seat, batch + ahead);
      for (int holder : blocks.holders(shelf)) {
        if (holder != seat && Arrays.binarySearch(layout.seats(), holder) >= 0) {
          return shelf;
        }
      }
    }
    return blocks.shelfOf(seat, batch);
  }

  BlockId blockId(BlockId.Kind kind, long batch, int shelf, int index) {
    return new BlockId(job.id(), job.fence(), kind, batch, shelf, index);
  }
}
