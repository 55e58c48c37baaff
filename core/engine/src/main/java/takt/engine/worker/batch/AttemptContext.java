package takt.engine.worker.batch;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import takt.engine.commit.Level;
import takt.engine.commit.PendingPuts;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.log.Holdup;
import takt.engine.meta.Scope;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.BatchTrace;
import takt.engine.protocol.Members;
import takt.engine.protocol.Pairing;
import takt.engine.protocol.PlaceMembers;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.HandoutRound;
import takt.engine.shuffle.MergeTree;
import takt.engine.shuffle.ShuffleRoutes;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.host.Lanes;
import takt.engine.worker.host.LocalJobState;
import takt.engine.worker.host.Trails;
import takt.engine.worker.replay.ShuffleBackup;
import takt.runtime.Program;
import takt.runtime.Routing;
import takt.runtime.Splitting;
import takt.runtime.Step;
import takt.runtime.Teams;
import takt.store.BlockId;
import takt.store.Blocks;

/** All that the parts of one attempt on one worker share. */
public final class AttemptContext {
  public final WorkerContext node;
  public final Scope scope;
  public final LocalJobState localState;
  public final Lanes lanes;

  /**
   * The latest revision's program. The engine asks it only for what all of the attempt's revisions
   * have in common.
   */
  public final Program program;

  public final PendingPuts puts;
  public final AttemptStart start;
  public final JobRecord job;
  public final AttemptLayout layout;
  public final Routing routing;
  public final int seat;
  public final PlaceMembers members;

  /** The number of this worker's place. */
  public final int place;

  public final FrameTransport transport;
  public final MergeTree tree;
  public final Basis basis;
  public final PartnerLink partner;
  final BatchTrace trace;
  public final Lull lull;
  final @Nullable PairedOutput pairedOutput;
  final DelayReporter delays;

  /** This worker's key groups, by lane. */
  public final BitSet[] groups;

  public final LaneInput[] laneInputs;
  private final LongConsumer disagreements;
  private int splitsFrom;
  private @Nullable Teams teams;
  private volatile Map<String, String> parameters = Map.of();

  /**
   * @param disagreements hears of batches for which something has come that has another basis
   */
  AttemptContext(
      WorkerContext node,
      Scope scope,
      LocalJobState localState,
      PendingPuts puts,
      AttemptStart start,
      AttemptLayout layout,
      Basis.Mark mark,
      FrameTransport.Doubts doubts,
      LongConsumer disagreements) {
    this.disagreements = disagreements;
    this.node = node;
    this.scope = scope;
    this.localState = localState;
    this.puts = puts;
    this.start = start;
    this.layout = layout;
    lanes = localState.lanes();
    program = localState.revisions().latest().job().program();
    job = start.job();
    routing = layout.routing();
    seat = node.coordinators().seat();
    members =
        new PlaceMembers(
            start.members() != null ? start.members() : Members.single(layout.places()), seat);
    place = layout.places()[members.rank()];
    transport =
        new FrameTransport(
            new FrameTransport.Setting(
                scope,
                node.messenger(),
                node.clock(),
                job,
                node.coordinators()::roster,
                new ShuffleRoutes(layout, place),
                members,
                node.config().wholeFrameBytes(),
                doubts));
    delays =
        new DelayReporter(
            scope, job, seat, layout.places().length, node.coordinators()::tellLeader);
    trace = transport.trace;
    transport.onTransit(delays::received);
    if (layout.isPaired()) {
      transport.checkRevisions(this::revisionAt);
    }
    basis = new Basis(layout.isPaired(), this::revisionAt, mark);
    tree = new MergeTree(transport);
    partner = new PartnerLink(this);
    lull = new Lull(scope, node.clock(), job);
    pairedOutput = layout.isPaired() ? new PairedOutput(this) : null;
    int keyGroups = layout.laneOfGroup().length;
    groups = new BitSet[lanes.count()];
    Arrays.setAll(groups, lane -> new BitSet());
    for (int group = 0; group < keyGroups; group++) {
      if (layout.placeOfGroup(group) == place) {
        groups[laneOfGroup(group)].set(group);
      }
    }
    laneInputs = new LaneInput[lanes.count()];
    Arrays.setAll(
        laneInputs,
        lane ->
            new LaneInput(
                localState.code().source(),
                job.partitionSet()
                    .numbers()
                    .filter(p -> groups[lane].get(Routing.groupOfPartition(p, keyGroups)))
                    .toArray(),
                start,
                scope,
                lanes.watchdog(lane)::gotOn));
  }

  /**
   * Whether a batch's first stages may run before an earlier one's last. Two revisions may not,
   * since 0.2.0 let a live upgrade move a store to another stage.
   */
  public boolean mayOverlap(long earlier, long later) {
    return later <= localState.revisions().lastBatchAt(earlier);
  }

  /** The index on this worker of a lane that is numbered across the cluster. */
  public int local(int lane) {
    return lane % layout.laneStride();
  }

  public int laneOfGroup(int group) {
    return local(layout.laneOfGroup()[group]);
  }

  /** By lane, those of this worker's key groups that are rebuilt. */
  public BitSet[] rebuiltGroups() {
    BitSet[] rebuilt = new BitSet[groups.length];
    for (int lane = 0; lane < groups.length; lane++) {
      rebuilt[lane] = (BitSet) groups[lane].clone();
      rebuilt[lane].and(layout.rebuilt());
    }
    return rebuilt;
  }

  public static int[] numbers(BitSet[] groupsByLane) {
    return Arrays.stream(groupsByLane).flatMapToInt(BitSet::stream).toArray();
  }

  /** See {@link takt.runtime.Lane#assign}. */
  public void assign(BitSet[] groupsByLane, Routing by, boolean replaying) {
    Splitting splitting = splitting();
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

  /** Has the lanes split keys by how quick they are now. */
  void reviewSplitting() {
    if (hotRecordsPerMs() != splitsFrom) {
      Splitting splitting = splitting();
      lanes.changeAll(lane -> lane.allow(splitting));
    }
  }

  /** How this worker's lanes split keys now. */
  public Splitting splitting() {
    splitsFrom = hotRecordsPerMs();
    if (teams == null) {
      teams = HandoutRound.ownersOf(layout, start.byMarks()).teams();
    }
    return Splitting.over(routing, job.partitionSet(), splitsFrom).in(teams);
  }

  /**
   * Steps share their parameters while those are equal, so that lanes do not parse them again. Any
   * thread may call this.
   */
  public Step step(long batch, byte[] carry) {
    Map<String, String> its = parameters;
    if (!job.parameters().isEmpty()) {
      Map<String, String> values = Parameter.valuesAt(job.parameters(), batch);
      its = values.equals(its) ? its : values;
      parameters = its;
    }
    Step.Purpose purpose =
        batch > start.committed().batch() ? Step.Purpose.LIVE : Step.Purpose.REPLAY;
    return new Step(batch, job.spec().settings().intervalMs(), carry, its, job.originMs(), purpose);
  }

  /** Has a stage of one of a jar's first batches leave a trail. */
  <T> Lanes.Task<T> withTrail(long batch, int stage, Lanes.Task<T> task) {
    Trails trails = node.coordinators().trails();
    return job.spec().code().jar() != null
            && batch <= start.committed().batch() + FailureTuning.TRAIL_BATCHES
        ? lane -> trails.follow(job, start.suspects(), batch, stage, lane, task)
        : task;
  }

  /** Whether this worker computes the job alone, although the cluster has others. */
  boolean computesAlone() {
    return layout.places().length == 1 && node.coordinators().roster().members().size() > 1;
  }

  public boolean isTooMuch(long openBytes) {
    return openBytes > openBytesALane() * lanes.count()
        || node.stateRoom().isFullOfBatches(openBytes);
  }

  /** A lane's task takes on no further batch once it has made this much. */
  long taskBytes() {
    return openBytesALane() / CommitTuning.TASKS_IN_MEMORY;
  }

  private long openBytesALane() {
    long ofHeap = scope.world().heapBytes() / CommitTuning.HEAP_TO_OPEN_BYTES / lanes.count();
    return Math.min(CommitTuning.OPEN_BYTES_A_LANE, ofHeap) / scope.world().recordScale();
  }

  /**
   * Whether a batch's shuffle buffers may be kept for a recovery. An unpaced job keeps none: it has
   * no deadline to recover by, and would keep gigabytes a second.
   */
  boolean keepsShuffleBuffers(Step step) {
    return job.mode().paced() && program.readsSource(step.carry()) && program.replaysInPart();
  }

  /** Keeps a batch's shuffle buffers for a recovery, where the job allows that. */
  public void keep(ShuffleBackup.Run run, Step step, BatchShuffleBuffers made) {
    if (keepsShuffleBuffers(step)) {
      keep(run, step.batch(), made);
    } else {
      localState.shuffleBackup().skip(run, step.batch());
    }
  }

  void keep(ShuffleBackup.Run run, long batch, BatchShuffleBuffers made) {
    if (made.canBeKept()) {
      localState.shuffleBackup().add(run, batch, made.toKeep());
    } else {
      localState.shuffleBackup().skip(run, batch);
    }
  }

  int revisionAt(long batch) {
    return localState.revisions().at(batch).number();
  }

  /** Whether the maker of something had this worker's basis at a batch. If not, that is noted. */
  boolean agrees(List<Level> itsTotal, long batch) {
    boolean agrees = basis.agrees(itsTotal, batch);
    if (!agrees) {
      disagreements.accept(batch);
    }
    return agrees;
  }

  public Program programAt(long batch) {
    return localState.revisions().at(batch).job().program();
  }

  public byte[] carryAfter(AttemptStart.Point point) {
    return point.carry() != null ? point.carry() : program.firstCarry();
  }

  /** 0 for a job without a schedule. */
  long sinceCloseMs(long batch) {
    return job.mode().paced() ? node.clock().millis() - job.closesAtMs(batch) : 0;
  }

  void traceCommits(long after, long through) {
    if (trace.isOn()) {
      trace.note(
          BatchTrace.Step.COMMITTED,
          Math.max(after, start.committed().batch()) + 1,
          through,
          seat,
          members.rank(),
          layout.places().length,
          layout.isPaired() ? members.side() : -1,
          members.partner());
    }
  }

  Holdup holdup(Holdup.Kind kind, long ms, int stage) {
    return new Holdup(kind, ms, seat, -1, stage);
  }

  /**
   * The shelf for a batch's rows. It prefers one with a second holder in this attempt, since all
   * other workers may be busy.
   */
  int outputShelf(long batch) {
    Blocks blocks = node.blocks();
    for (int ahead = 0; ahead < CommitTuning.SHELVES_TRIED; ahead++) {
      int shelf = blocks.shelfOf(seat, batch + ahead);
      for (int holder : blocks.holders(shelf)) {
        if (holder != seat && members.rankOf(holder) >= 0) {
          return shelf;
        }
      }
    }
    return blocks.shelfOf(seat, batch);
  }

  public BlockId blockId(BlockId.Kind kind, long batch, int shelf, int index) {
    return new BlockId(job.id(), job.fence(), kind, batch, shelf, index);
  }

  /** Partners must agree on it, so a paired attempt keeps the one that it began with. */
  private int hotRecordsPerMs() {
    Pairing pairing = layout.pairing();
    return pairing == null ? localState.hotRecordsPerMs() : pairing.hotRecordsPerMs();
  }
}
