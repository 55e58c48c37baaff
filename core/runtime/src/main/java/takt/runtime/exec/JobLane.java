package takt.runtime.exec;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Source;
import takt.runtime.Activity;
import takt.runtime.KeyEntries;
import takt.runtime.Lane;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;
import takt.runtime.Splitting;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.runtime.broadcast.LaneAddresses;
import takt.runtime.codec.Words;
import takt.runtime.disk.Lender;
import takt.runtime.disk.StateRoom;
import takt.runtime.scan.Handouts;
import takt.runtime.scan.Helpers;
import takt.runtime.scan.Ranges;
import takt.runtime.scan.Splitter;
import takt.runtime.shuffle.Inbox;
import takt.runtime.shuffle.Router;
import takt.runtime.shuffle.Router.Diversion;
import takt.runtime.state.DropCounts;
import takt.runtime.state.LaneState;
import takt.runtime.time.Horizon;

/** Runs the stages of a job's {@link Plan} on one thread, and owns that lane's state. */
public final class JobLane implements Lane {
  private record Address(long batch, int stage) {}

  final ByteBufAllocator allocator;
  final Source source;
  LaneState state;
  Inbox inbox;

  /** That of the last batch that was begun. */
  Input input = sinks -> {};

  Splitting splitting = Splitting.NEVER;
  Helpers helpers = new Helpers(splitting, Ranges.FINEST);

  /** The parts of all partitions, and of all key groups, that are this lane's. */
  private double partOfSource;

  private double partOfKeys;

  private final Plan plan;
  private final LongSupplier nanoClock;
  private final Router router;
  private final List<List<Stage>> phases = new ArrayList<>();

  /** By depth, the second rounds of the stages that can split hot keys. */
  private final Map<Integer, Stage> secondRounds = new HashMap<>();

  /** Shuffle buffers that wait until the stage before their own has run here. */
  private final Map<Address, List<ShuffleBuffer>> held = new HashMap<>();

  @Nullable Tracker tracker;

  /** See {@link Stage#horizon}. */
  @Nullable Horizon horizon;

  /** The last batch whose carry the horizon may follow from. */
  private long trustedThrough = Long.MAX_VALUE;

  /** Whether a step of the job may pass on only some of its records. */
  boolean narrows;

  /** Where the records go that the router holds. It holds none between stages. */
  private @Nullable Address routedTo;

  private volatile @Nullable Stage running;
  private boolean keepsRows = true;
  private @Nullable SourceFeed sourceFeed;
  private Routing routing = new Routing(new int[] {Routing.NOWHERE}, 0);

  /**
   * The lane of the code before an upgrade. It has the same state, and runs the batches up to its
   * last.
   */
  private volatile @Nullable JobLane earlier;

  private long lastEarlierBatch;
  LaneAddresses addresses = new LaneAddresses(routing, new BitSet());

  public JobLane(
      Plan plan,
      int keyGroups,
      DropCounts drops,
      Source source,
      ByteBufAllocator allocator,
      LongSupplier nanoClock) {
    this(plan, new LaneState(checked(keyGroups), allocator, drops), source, allocator, nanoClock);
  }

  private static int checked(int keyGroups) {
    if (Integer.bitCount(keyGroups) != 1 || keyGroups > 1 << 16) {
      throw new IllegalArgumentException(keyGroups + " key groups: not a power of two to 65,536");
    }
    return keyGroups;
  }

  private JobLane(
      Plan plan,
      LaneState state,
      Source source,
      ByteBufAllocator allocator,
      LongSupplier nanoClock) {
    this.plan = plan;
    this.source = source;
    this.allocator = allocator;
    this.nanoClock = nanoClock;
    this.state = state;
    inbox = new Inbox(plan.edges());
    router = new Router(plan.edges(), allocator);
    for (List<List<Operator>> phase : plan.phases()) {
      List<Stage> stages = new ArrayList<>();
      SkipCheck.Steps steps = new SkipCheck.Steps();
      for (List<Operator> operators : phase) {
        stages.add(new Stage(this, plan, stages.size(), operators, steps));
      }
      if (phases.size() == Feedback.SOURCE_PHASE) {
        state.markLoadStores();
      }
      phases.add(stages);
    }
    secondRounds.putAll(SecondRounds.open(this, plan, phases.get(Feedback.SOURCE_PHASE)));
    Stage first = phases.get(Feedback.SOURCE_PHASE).get(0);
    sourceFeed = new SourceFeed(first, plan, source);
  }

  /** See {@link takt.runtime.Program#newLaneAfter}. */
  public Lane followedBy(Plan next, Source source, long lastBatch) {
    JobLane successor = new JobLane(next, state, source, allocator, nanoClock);
    successor.routing = routing;
    successor.addresses = addresses;
    successor.keepsRows = keepsRows;
    successor.trustedThrough = trustedThrough;
    successor.allow(splitting);
    successor.lastEarlierBatch = lastBatch;
    successor.earlier = this;
    return successor;
  }

  /** The lane whose code runs a batch. */
  private JobLane of(long batch) {
    JobLane before = earlier;
    return before != null && batch <= lastEarlierBatch ? before.of(batch) : this;
  }

  private void alsoEarlier(Consumer<JobLane> action) {
    JobLane before = earlier;
    if (before != null) {
      action.accept(before);
    }
  }

  @Override
  public void assign(BitSet groups, Routing routing, boolean replaying) {
    alsoEarlier(lane -> lane.assign(groups, routing, replaying));
    if (routing.laneOfGroup().length != state.keyGroups()) {
      throw new IllegalArgumentException("The routing is not for this job's key groups");
    }
    this.routing = routing;
    // An abandoned replay leaves shuffle buffers of batches that no undo reaches.
    releaseHeld(address -> true);
    resetHorizon();
    state.assign(groups, replaying);
    addresses = new LaneAddresses(routing, state.groups());
    splitting = Splitting.NEVER;
    trustedThrough = Long.MAX_VALUE;
  }

  @Override
  public void distrustCarriesAfter(long committed) {
    alsoEarlier(lane -> lane.distrustCarriesAfter(committed));
    trustedThrough = committed + 1;
  }

  @Override
  public void allow(Splitting how) {
    alsoEarlier(lane -> lane.allow(how));
    splitting = how;
    helpers = new Helpers(how, Ranges.of(how, plan.semantics()));
    // Such batches are replayed by their sums alone.
    if (plan.splitsOnlyLast() && !state.isReplaying()) {
      helpers = helpers.withFewestRanges(how);
    }
    BitSet groups = state.groups();
    long partitions =
        how.partitions()
            .numbers()
            .filter(partition -> groups.get(Routing.groupOfPartition(partition, state.keyGroups())))
            .count();
    partOfSource = (double) partitions / Math.max(1, how.partitions().size());
    partOfKeys = (double) groups.cardinality() / state.keyGroups();
  }

  /** The part of a stage's records that this lane is likely to get. */
  double partOfRecords(int stage) {
    return stage == 0 ? partOfSource : partOfKeys;
  }

  @Override
  public void track(@Nullable Tracker next) {
    alsoEarlier(lane -> lane.track(next));
    tracker = next;
  }

  @Override
  public void discardRows() {
    alsoEarlier(JobLane::discardRows);
    keepsRows = false;
  }

  @Override
  public void expect(int partition) {
    if (sourceFeed != null) {
      sourceFeed.expect(partition);
    }
  }

  @Override
  public StageResult runFirst(Step step, Input input) throws IOException {
    return of(step.batch()).read(step, input);
  }

  private StageResult read(Step step, Input input) throws IOException {
    SourceFeed feed = sourceFeed;
    if (feed == null) {
      throw new IllegalStateException("The lane is closed");
    }
    this.input = input;
    boolean reads = plan.feedback().phase(step.carry()) == Feedback.SOURCE_PHASE;
    if (!reads) {
      state.maybeDropLoadStores(step.batch() - Carries.iteration(step.carry()), step.batch());
    }
    if (horizon != null) {
      horizon.beginReading(state.drops().read(step), trustedThrough);
    }
    StageResult result =
        runStage(stageOf(step, 0), step, reads ? () -> feed.read(input) : () -> {}, List.of());
    if (horizon != null) {
      boolean isReplay = input.remainders().isEmpty();
      horizon.endReading(step.batch(), isReplay ? new byte[0] : result.partial());
    }
    return result;
  }

  @Override
  public StageResult run(Step step, int stage, List<ShuffleBuffer> shuffleBuffers) {
    JobLane lane = of(step.batch());
    if (stage == 1 && lane.horizon != null) {
      lane.horizon.learn(state.drops().read(step), lane.trustedThrough);
    }
    return lane.runLater(lane.stageOf(step, stage), step, shuffleBuffers);
  }

  @Override
  public StageResult runSplit(Step step, int stage, List<ShuffleBuffer> shuffleBuffers) {
    JobLane lane = of(step.batch());
    return lane.runLater(requireNonNull(lane.secondRounds.get(stage)), step, shuffleBuffers);
  }

  private Stage stageOf(Step step, int stage) {
    return phases.get(plan.feedback().phase(step.carry())).get(stage);
  }

  private StageResult runLater(Stage stage, Step step, List<ShuffleBuffer> shuffleBuffers) {
    try {
      return runStage(stage, step, () -> {}, shuffleBuffers);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StageResult runStage(
      Stage stage, Step step, Stage.Feed feed, List<ShuffleBuffer> shuffleBuffers)
      throws IOException {
    // What failed before may have left records there.
    router.clear();
    routedTo = null;
    try {
      state.beforeStage();
      running = stage;
      state.begins(step.batch());
      return stage.run(state.drops().read(step), feed, shuffleBuffers);
    } catch (Throwable failure) {
      releaseHeld(address -> address.batch() == step.batch());
      state.requireWhole();
      throw failure;
    } finally {
      running = null;
    }
  }

  @Override
  public @Nullable Activity activity() {
    Stage stage = running;
    JobLane before = earlier;
    return stage != null ? stage.activity() : before == null ? null : before.activity();
  }

  /** Returns the records' digest. */
  long send(long batch, int stage, Words records, Diversion diversion) {
    Address address = new Address(batch, stage);
    if (router.isFull() || !address.equals(routedTo)) {
      flushRouter();
    }
    routedTo = address;
    return router.add(records, routing, diversion);
  }

  void flushRouter() {
    if (routedTo != null) {
      router.flush(held.computeIfAbsent(routedTo, address -> new ArrayList<>()));
      routedTo = null;
    }
  }

  /** Sets aside the records of hot keys, once a stage has sent all that it has for the next. */
  void split(long batch, int stage, Splitter splitter) {
    BitSet owners = splitter.ownersOfHotKeys(routing);
    if (owners.isEmpty()) {
      return;
    }
    flushRouter();
    List<ShuffleBuffer> made = held.get(new Address(batch, stage));
    if (made == null) {
      return;
    }
    List<ShuffleBuffer> hot = made.stream().filter(each -> owners.get(each.lane())).toList();
    List<ShuffleBuffer> parted = router.reroute(hot, routing, splitter.settingAside);
    made.removeIf(each -> owners.get(each.lane()));
    made.addAll(parted);
    hot.forEach(each -> each.bytes().release());
    send(batch, stage, splitter.sums, Diversion.NONE);
  }

  List<ShuffleBuffer> takeShuffleBuffers(long batch, int stage) {
    List<ShuffleBuffer> shuffleBuffers = held.remove(new Address(batch, stage));
    return shuffleBuffers == null ? new ArrayList<>() : shuffleBuffers;
  }

  /** Takes out the shuffle buffers of diverted records, and gives them their true lanes. */
  List<ShuffleBuffer> removeDiverted(List<ShuffleBuffer> shuffleBuffers) {
    int raised = routing.lanes();
    List<ShuffleBuffer> diverted = new ArrayList<>();
    for (ShuffleBuffer shuffleBuffer : shuffleBuffers) {
      if (shuffleBuffer.lane() >= raised) {
        diverted.add(new ShuffleBuffer(shuffleBuffer.lane() - raised, shuffleBuffer.bytes()));
      }
    }
    if (!diverted.isEmpty()) {
      shuffleBuffers.removeIf(shuffleBuffer -> shuffleBuffer.lane() >= raised);
    }
    return diverted;
  }

  Diversion toHelpers(int below) {
    return Handouts.toHelpers(helpers, below);
  }

  private void releaseHeld(Predicate<Address> which) {
    for (Address address : held.keySet().stream().filter(which).toList()) {
      takeShuffleBuffers(address.batch(), address.stage())
          .forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
    }
  }

  boolean wantsRows() {
    return keepsRows && !state.isReplaying();
  }

  long nanoTime() {
    return nanoClock.getAsLong();
  }

  @Override
  public List<ShuffleBuffer> reroute(long batch, List<ShuffleBuffer> kept, Routing by) {
    return of(batch).router.reroute(kept, by, Diversion.NONE);
  }

  @Override
  public List<ShuffleBuffer> rerouteAside(long batch, List<ShuffleBuffer> kept) {
    return removeDiverted(of(batch).router.reroute(kept, routing, toHelpers(0)));
  }

  @Override
  public KeyEntries readKey(String name, long[] key, long batch) {
    return state.readKey(name, key, batch);
  }

  @Override
  public void committed(long batch) {
    state.committed(batch);
    trust(batch + 1);
  }

  private void trust(long batch) {
    alsoEarlier(lane -> lane.trust(batch));
    trustedThrough = Math.max(trustedThrough, batch);
  }

  @Override
  public void undoAfter(long batch) {
    alsoEarlier(lane -> lane.undoAfter(batch));
    // A replay that was broken off leaves shuffle buffers of committed batches, too.
    releaseHeld(address -> true);
    resetHorizon();
    state.undoAfter(batch);
  }

  private void resetHorizon() {
    if (horizon != null) {
      horizon.reset();
    }
  }

  @Override
  public void beginCheckpoint(long batch, IntToLongFunction sinceBatch) {
    state.beginCheckpoint(batch, sinceBatch);
  }

  @Override
  public boolean continueCheckpoint(ChunkSink into) {
    return state.continueCheckpoint(into);
  }

  @Override
  public void finishCheckpoint(int group, ChunkSink into) {
    state.finishCheckpoint(group, into);
  }

  @Override
  public void abandonCheckpoint() {
    state.abandonCheckpoint();
  }

  @Override
  public void checkpointCounted(long batch, long firmBatch) {
    state.checkpointCounted(firmBatch);
    if (batch >= lastEarlierBatch) {
      alsoEarlier(JobLane::leaveState);
      earlier = null;
    }
    alsoEarlier(lane -> lane.checkpointCounted(batch, firmBatch));
  }

  @Override
  public void handOver(int group, ChunkSink into, long sinceBatch) {
    state.handOver(group, sinceBatch, into);
  }

  @Override
  public Copied copy(int group, long sinceBatch, ChunkSink into) {
    return state.copy(group, sinceBatch, into);
  }

  @Override
  public void restore(int group, ByteBuf chunk) {
    state.restore(group, chunk);
  }

  @Override
  public boolean borrow(int group, ByteBuf directory, Lender lender, long[] chunks) {
    return state.borrow(group, directory, lender, chunks);
  }

  @Override
  public List<Long> borrowedChunks() {
    return state.borrowedChunks();
  }

  @Override
  public boolean keepBorrowed(long chunk, ByteBuf bytes) {
    return state.keepBorrowed(chunk, bytes);
  }

  @Override
  public void restoresAfter(long batch, long intervalMs) {
    state.restoresAfter(batch, intervalMs);
  }

  @Override
  public void drop(int group) {
    state.drop(group);
  }

  @Override
  public void dropAll() {
    state.dropAll();
  }

  @Override
  public void keepIn(StateRoom room) {
    state.keepIn(room);
  }

  @Override
  public void makeRoom() {
    state.makeRoom();
  }

  @Override
  public void takeLoad(long[] nanosByGroup) {
    alsoEarlier(lane -> lane.takeLoad(nanosByGroup));
    phases.forEach(stages -> stages.forEach(stage -> stage.takeLoad(nanosByGroup)));
  }

  @Override
  public double scannedPerMs() {
    return secondRounds.keySet().stream()
        .mapToDouble(depth -> phases.get(Feedback.SOURCE_PHASE).get(depth).pace.recordsPerMs())
        .filter(pace -> pace > 0)
        .min()
        .orElse(0);
  }

  @Override
  public long stateBytes(int group) {
    return state.bytes(group);
  }

  @Override
  public long[] copyTables(long batch) {
    Words tables = new Words();
    of(batch).sourceTasks().forEach(task -> task.copyTable(tables));
    return Arrays.copyOf(tables.array, tables.size);
  }

  @Override
  public void resumeTables(long batch, long[] tables) {
    Words rest = new Words(tables, 0, tables.length);
    of(batch).sourceTasks().forEach(task -> task.resumeTable(rest));
  }

  private List<Operator.Task> sourceTasks() {
    return phases.get(Feedback.SOURCE_PHASE).stream()
        .flatMap(stage -> stage.tasks().stream())
        .toList();
  }

  @Override
  public long tableBytes() {
    return phases.stream().flatMap(List::stream).mapToLong(Stage::tableBytes).sum();
  }

  @Override
  public void close() {
    state.close();
    leaveState();
  }

  /** Frees all but the state, with which later code may go on. */
  private void leaveState() {
    alsoEarlier(JobLane::leaveState);
    releaseHeld(address -> true);
    phases.clear();
    secondRounds.clear();
    sourceFeed = null;
    state = new LaneState(state.keyGroups(), allocator);
    inbox = new Inbox(plan.edges());
  }
}
