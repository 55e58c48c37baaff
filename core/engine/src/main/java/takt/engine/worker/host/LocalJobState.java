package takt.engine.worker.host;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Heartbeat;
import takt.engine.worker.WorkerConfig;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.checkpoint.CheckpointTaker;
import takt.engine.worker.move.StateCopies;
import takt.engine.worker.replay.BorrowedChunks;
import takt.engine.worker.replay.ShuffleBackup;
import takt.runtime.Lane;
import takt.runtime.disk.StateLostException;
import takt.runtime.disk.StateRoom;

/**
 * What a worker keeps of a job from one attempt to the next: its lanes, the list of key groups
 * whose state in them is valid, its kept shuffle buffers, and its part in a checkpoint under way.
 */
public final class LocalJobState {
  private final Scope scope;
  private final Revisions revisions;
  private final Lanes lanes;
  private final StateRoom room;
  private final WorkerConfig config;
  private final ShuffleBackup shuffleBackup;
  private final LoadMeter meter;
  private final StateCopies copies;
  private final KeyReads keyReads;
  private final List<BorrowedChunks> borrowedByLane;

  /** By lane, the key groups of which it has any state. */
  private final BitSet[] present;

  /** The key groups whose state may be incomplete, or has not passed a replay's check yet. */
  private final BitSet doubtful = new BitSet();

  private @Nullable CheckpointTaker checkpoint;
  private long batch = -1;
  private Fence ranIn = Fence.NONE;

  LocalJobState(
      WorkerContext node,
      Scope scope,
      JobSpec spec,
      Revisions revisions,
      Consumer<Exception> onFailure) {
    this.scope = scope;
    this.revisions = revisions;
    lanes = new Lanes(node, spec, code(), node.config().lanes(), onFailure);
    room = node.stateRoom();
    config = node.config();
    revisions.all().stream().skip(1).forEach(lanes::switchTo);
    shuffleBackup =
        new ShuffleBackup(
            spec.settings().partialRecovery() ? node.config().keptBytes() : -1, node.world());
    meter = new LoadMeter(scope, lanes, spec.settings().keyGroups());
    copies = new StateCopies(scope, lanes);
    borrowedByLane =
        IntStream.range(0, lanes.count())
            .mapToObj(lane -> new BorrowedChunks(node, scope, lanes, lane))
            .toList();
    present = new BitSet[lanes.count()];
    Arrays.setAll(present, lane -> new BitSet());
    keyReads = new KeyReads(scope, node.messenger(), lanes, this::laneOfValid);
  }

  /** Called about once a second. */
  void measure() {
    meter.measure(present);
    if (room.memoryBytes() > room.allowedBytes()) {
      // A job without input must give way to the others too.
      lanes.changeAll(Lane::makeRoom);
    }
    copies.dropIfUnused();
  }

  public LoadedJob code() {
    return revisions.connected();
  }

  public Revisions revisions() {
    return revisions;
  }

  public Lanes lanes() {
    return lanes;
  }

  public ShuffleBackup shuffleBackup() {
    return shuffleBackup;
  }

  /** The batch that the last attempt started from, or that its stop returned to. */
  long batch() {
    return batch;
  }

  public Heartbeat.Load load() {
    return meter.load(shuffleBackup.sizeBytes());
  }

  /** The rate from which a key is split. It is lower where the job's scans have been slow here. */
  public int hotRecordsPerMs() {
    double taken = Math.max(1, ShuffleTuning.HOT_SHARE_OF_A_LANE * meter.scannedPerMs());
    return (int) Math.min(config.hotRecordsPerMs(), taken);
  }

  /** The same for an attempt that cannot lower it later. */
  private int lastingHotRecordsPerMs() {
    return meter.isWarm() ? hotRecordsPerMs() : config.coldHotRecordsPerMs();
  }

  /** The state of some key groups, as last measured. */
  public long sizeBytes(IntPredicate ofGroup) {
    Heartbeat.Load load = load();
    return IntStream.range(0, load.groups().length)
        .filter(i -> ofGroup.test(load.groups()[i]))
        .mapToLong(i -> load.stateBytes()[i])
        .sum();
  }

  /** Goes on with this checkpoint if it is the one under way, and else starts it in its place. */
  public CheckpointTaker checkpoint(CheckpointOrder order) {
    CheckpointTaker taker = checkpoint;
    if (taker == null || !taker.order().equals(order)) {
      abandonCheckpoint();
      taker = new CheckpointTaker(scope.child(), lanes, order, taker);
      checkpoint = taker;
    }
    return taker;
  }

  /** Ends the checkpoint under way, whose size and pace the next one may still go by. */
  public void releaseCheckpoint() {
    if (checkpoint != null) {
      checkpoint.abandon();
    }
  }

  public void abandonCheckpoint() {
    if (checkpoint != null) {
      checkpoint.abandon();
      checkpoint = null;
    }
  }

  /** Ignores a piece for a lane that still has that key group from an attempt before. */
  void receive(CopyAhead.Piece piece, Runnable loaded) {
    int lane = piece.reached().lane();
    if (lane < present.length && !present[lane].get(piece.reached().group())) {
      copies.receive(piece, loaded);
    }
  }

  public StateCopies copies() {
    return copies;
  }

  KeyReads keyReads() {
    return keyReads;
  }

  public BorrowedChunks borrowedBy(int lane) {
    return borrowedByLane.get(lane);
  }

  /** The lane that holds a key group. */
  public int laneOf(int group) {
    return find(group)
        .orElseThrow(() -> new IllegalStateException("key group " + group + " is not here"));
  }

  private int laneOfValid(int group) {
    return doubtful.get(group) ? -1 : find(group).orElse(-1);
  }

  private OptionalInt find(int group) {
    return IntStream.range(0, present.length).filter(lane -> present[lane].get(group)).findFirst();
  }

  /**
   * Takes on an attempt's key groups, and drops all others. The handover of those that move away
   * must have been queued on their lanes already.
   *
   * @param groups by lane
   * @param arriving those of them whose state is still to come
   */
  public void begin(Fence fence, BitSet[] groups, BitSet arriving) {
    ranIn = fence;
    for (int lane = 0; lane < present.length; lane++) {
      BitSet staying = (BitSet) groups[lane].clone();
      staying.andNot(arriving);
      BitSet unwanted = (BitSet) present[lane].clone();
      unwanted.andNot(staying);
      staying.andNot(present[lane]);
      if (!staying.isEmpty()) {
        throw new IllegalStateException(
            "the plan counts on key groups " + staying + ", which are not here");
      }
      drop(lane, unwanted);
      present[lane] = (BitSet) groups[lane].clone();
    }
    doubtful.or(arriving);
  }

  /**
   * Takes the lanes of a shadow that has stopped after a batch, so that their key groups need not
   * be loaded. These lanes must be unused, and the shadow's must be closed in this turn of the
   * loop.
   */
  void inherit(LocalJobState shadows, JobSpec spec, long committed, Runnable done) {
    shadows.copies.dropAllBut(new BitSet());
    shadows.abandonCheckpoint();
    batch = committed;
    Runnable one = Countdown.of(lanes.count(), done);
    for (int i = 0; i < lanes.count(); i++) {
      int lane = i;
      BitSet doubted = (BitSet) shadows.present[lane].clone();
      doubted.and(shadows.doubtful);
      shadows.drop(lane, doubted);
      BitSet groups = (BitSet) shadows.present[lane].clone();
      lanes.inherit(
          lane,
          shadows.lanes,
          spec,
          revisions.latest().job(),
          committed,
          scope,
          hasMoved -> {
            if (hasMoved) {
              present[lane] = groups;
            }
            one.run();
          });
    }
  }

  /** Takes over copies that all stand at one committed batch, in lanes that have nothing else. */
  public void joinAt(long committed, List<CopyAhead.Copy> whole) {
    BitSet taken = new BitSet();
    for (CopyAhead.Copy copy : whole) {
      taken.set(copy.group());
      present[copy.lane()].set(copy.group());
    }
    copies.dropAllBut(taken);
    batch = committed;
    lanes.changeAll(
        lane -> {
          lane.undoAfter(committed);
          lane.committed(committed);
        });
    keyReads.committed(committed);
  }

  /** Hears that the attempt has run all batches up to this one as they are committed. */
  public void reached(long committed) {
    confirm();
    keyReads.committed(committed);
  }

  /** Marks the state of all key groups that were rebuilt or moved here as valid. */
  private void confirm() {
    doubtful.clear();
    shuffleBackup.confirm();
    borrowedByLane.forEach(BorrowedChunks::startCopying);
  }

  /**
   * Undoes all batches after the one that the stop names. What this worker ran is the committed
   * history only if the stop names its attempt too. If the job went on without this worker, it
   * drops all its state.
   *
   * @param confirmed the last batch that the lanes cannot undo
   * @param hasRun see {@link takt.engine.worker.batch.Attempt#hasRun}
   */
  void returnTo(Control.Stop stop, long confirmed, boolean hasRun, Runnable done) {
    long committed = stop.returnTo();
    boolean canReturn = confirmed <= committed;
    boolean wentOnHere = canReturn && hasRun && committed > batch && stop.ranBy().equals(ranIn);
    ranIn = Fence.NONE;
    if (wentOnHere) {
      confirm();
    }
    boolean right = wentOnHere || (canReturn && committed == batch);
    if (checkpoint != null && right && checkpoint.order().batch() <= committed) {
      checkpoint.forget(doubtful);
    } else {
      abandonCheckpoint();
    }
    lanes.changeAll(
        lane -> {
          lane.undoAfter(committed);
          lane.committed(committed);
        });
    for (int lane = 0; lane < present.length; lane++) {
      BitSet wrong = (BitSet) present[lane].clone();
      if (right) {
        wrong.and(doubtful);
      }
      drop(lane, wrong);
    }
    doubtful.clear();
    shuffleBackup.returnTo(committed, right);
    batch = committed;
    keyReads.committed(committed);
    lanes.afterAll(scope.guard(() -> maybeDropAll(done)));
  }

  /**
   * Forgets all that an attempt has left.
   *
   * @param confirmed the last batch that the lanes cannot undo
   */
  void dropAll(long confirmed, Runnable done) {
    Control.Stop stop =
        new Control.Stop(0, Fence.NONE, confirmed, confirmed, Fence.NONE, false, 0, 0);
    returnTo(stop, Long.MAX_VALUE, false, done);
  }

  /** Has the next attempt rebuild all that this worker held, if any of it is lost. */
  private void maybeDropAll(Runnable done) {
    StateLostException loss = lanes.takeLossOfState();
    if (loss != null) {
      if (loss.isOwnDisksFault()) {
        room.noteLoss();
      }
      abandonCheckpoint();
      Arrays.stream(present).forEach(BitSet::clear);
      copies.dropAllBut(new BitSet());
      lanes.changeAll(Lane::dropAll);
      shuffleBackup.returnTo(batch, false);
    }
    done.run();
  }

  Control.Stopped describe(long job, Fence fence, int seat, long session, Fence layoutOf) {
    int[] groups = Arrays.stream(present).flatMapToInt(BitSet::stream).toArray();
    int[] laneOfEach =
        IntStream.range(0, present.length)
            .flatMap(lane -> present[lane].stream().map(group -> lane))
            .toArray();
    return new Control.Stopped(
        job,
        fence,
        seat,
        session,
        layoutOf,
        groups,
        laneOfEach,
        shuffleBackup.describe(),
        copies.report(),
        checkpoint == null ? null : checkpoint.describe(),
        lastingHotRecordsPerMs());
  }

  void close(Runnable done) {
    copies.settle();
    abandonCheckpoint();
    shuffleBackup.returnTo(-1, false);
    lanes.close(done);
  }

  private void drop(int index, BitSet groups) {
    present[index].andNot(groups);
    lanes.change(index, lane -> groups.stream().forEach(lane::drop));
  }
}
