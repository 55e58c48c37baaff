package takt.runtime.exec;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.api.MessageKey;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Activity;
import takt.runtime.ContextLoader;
import takt.runtime.DamagedDataException;
import takt.runtime.Errors;
import takt.runtime.Lane;
import takt.runtime.Remainder;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.runtime.broadcast.LaneAddresses;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.input.CombinedSource;
import takt.runtime.rows.RowEncoder;
import takt.runtime.scan.Handouts;
import takt.runtime.scan.Ranges;
import takt.runtime.scan.Splitter;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Inbox;
import takt.runtime.shuffle.Router.Diversion;
import takt.runtime.state.LaneState;
import takt.runtime.time.Horizon;

/** One lane's instance of a stage: its tasks, and what they have made so far in the batch. */
public final class Stage {
  /** 256 KB, so that a tape is still in the core's own cache when it is drained. */
  private static final int FULL_TAPE_WORDS = 1 << 15;

  private static final int LEAST_NANOS_PER_RECORD = 20;
  private static final byte[] NO_PARTIAL = {};
  private static final String SOURCE = "source";

  /** Feeds the stage before its tasks run. */
  interface Feed {
    void run() throws IOException;
  }

  public final Frame frame;
  public final SkipCheck skips;
  public final Counters counters;
  final ClassLoader classes;
  final FailedRecords failed;
  final Pace pace = new Pace();

  /** In stage 0, those that had any record in the batch, even one that was dropped. */
  public final BitSet partitionsWithInput = new BitSet();

  private final JobLane lane;
  private final Feedback feedback;
  private final Semantics semantics;
  private final int depth;
  private final boolean givesPartials;
  private final List<Operator> operators;
  private final List<Operator.Task> tasks = new ArrayList<>();
  private final List<Tape> tapes = new ArrayList<>();
  private final Map<Integer, Tape> outboxes = new HashMap<>();
  private final ByteWriter rows = new ByteWriter();
  private final long[] recordsByGroup;
  private final List<Runnable> resets = new ArrayList<>();
  private final List<Runnable> endings = new ArrayList<>();
  private final List<Supplier<byte[]>> partials = new ArrayList<>();
  private final Words splitKeys = new Words();
  private long busyNanos;

  /** Whether it sends records past the next stage. */
  boolean skipsStage;

  /** Present if the next stage can split hot keys. */
  @Nullable Splitter splitter;

  private @Nullable RecordGate entrance;

  /** The name of the operator that has the current record. */
  private String running = "";

  /** The frame's serial when that operator began. */
  private long serialBefore;

  @Nullable MessageKey topicKey;

  /** How many records the current call has at once, if it is given a block. */
  int blockRecords;

  /** Names the pair that the current call has, if it has one. */
  @Nullable Supplier<String> pair;

  long records;
  long inputDigest;
  private long firings;
  private long late;
  private long workDigest;
  private long outputDigest;
  private long splitDigest;

  Stage(JobLane lane, Plan plan, int depth, List<Operator> operators, SkipCheck.Steps steps) {
    this.lane = lane;
    this.feedback = plan.feedback();
    this.semantics = plan.semantics();
    this.classes = plan.classes();
    this.depth = depth;
    givesPartials = depth == 0 || !plan.hasOnlyFirstPartials();
    this.operators = operators;
    frame = new Frame(plan.settings(), semantics);
    counters = new Counters(plan.counters());
    skips = new SkipCheck(frame, plan, depth, steps);
    recordsByGroup = new long[lane.state.keyGroups()];
    failed = new FailedRecords(this, plan);
    for (Operator operator : operators) {
      int firstGate = frame.gates.size();
      tasks.add(operator.open(this));
      frame.gates.endOperator(firstGate);
    }
    lane.narrows |= frame.gates.size() > 0;
    if (lane.narrows && depth > 0) {
      frame.gates.addEntrances();
    }
  }

  public Semantics semantics() {
    return semantics;
  }

  /** See {@link takt.api.connector.Source#hasArrivalTimes}. */
  public boolean hasArrivalTimes(int partition) {
    return CombinedSource.memberOf(lane.source, partition).hasArrivalTimes();
  }

  /**
   * See {@link takt.api.connector.Source#backlogEndMs}. It may go into partials, not into state.
   */
  public long backlogEndMs(int partition) {
    return CombinedSource.memberOf(lane.source, partition).backlogEndMs();
  }

  /** The current record's key in the log, if its source's tombstones delete from tables. */
  public @Nullable MessageKey topicKey() {
    return topicKey;
  }

  public LaneState state() {
    return lane.state;
  }

  /** In stage 0, what is left of the lane's partitions after the batch. Empty in a replay. */
  public Map<Integer, Remainder> remainders() {
    return lane.input.remainders();
  }

  /** Adds a tape, which is drained whenever it is full and when the stage ends. */
  public Tape tape(Consumer<Words> drain) {
    Tape tape = new Tape(frame, FULL_TAPE_WORDS, drain);
    tapes.add(tape);
    return tape;
  }

  /** The tape of records for a later stage. */
  public Tape outbox(int stage) {
    return outboxes.computeIfAbsent(stage, to -> tape(words -> send(to, words)));
  }

  /** Like {@link #outbox}, for records that are {@linkplain #sendUndigested not digested}. */
  public Tape undigestedOutbox(int stage) {
    return tape(words -> sendUndigested(stage, words));
  }

  public LaneAddresses addresses() {
    return lane.addresses;
  }

  private void send(int stage, Words records) {
    Splitter hot = stage == depth + 1 ? splitter : null;
    addWork(lane.send(frame.batch(), stage, records, hot == null ? Diversion.NONE : hot.sampling));
  }

  /** Sends records to this stage's second round. See {@link Handouts#toHelpers}. */
  public void handOut(Words records, int below) {
    lane.send(frame.batch(), depth, records, lane.toHelpers(below));
  }

  /** See {@link StageResult#splitKeys}. */
  public void noteSplit(long key) {
    if (splitKeys.size == 0 && !ranges().equals(Ranges.FINEST)) {
      splitKeys.add(ranges().name());
    }
    splitKeys.add(key);
  }

  /** See {@link StageResult#splitDigest}. */
  public void addSplitState(long digest) {
    splitDigest += digest;
  }

  public Ranges ranges() {
    return lane.helpers.ranges;
  }

  /** Leaves out of the operator's records an arrival that is none, or that a helper will count. */
  public void discountArrival() {
    if (entrance != null) {
      entrance.passed--;
    }
  }

  public long[] givenSplitKeys() {
    return lane.splitting.given();
  }

  void willSendTo(int stage) {
    skipsStage |= stage > depth + 1;
  }

  /** Adds a tape of records laid out for a {@link RowEncoder}. */
  public Tape rowTape(RowEncoder writer) {
    return tape(
        words -> {
          long batch = feedback.shownBatch(frame.step());
          long part = frame.batch() - batch;
          outputDigest += writer.write(batch, part, words, lane.wantsRows() ? rows : null);
          addWork(writer.orderDigest());
        });
  }

  /** Runs this before each batch, since the one before may have been cut off by a failure. */
  public void onBegin(Runnable reset) {
    resets.add(reset);
  }

  /** Runs this in each batch, after the tapes are drained. */
  public void onEnd(Runnable ending) {
    endings.add(ending);
  }

  /**
   * Adds something that gives a partial, after the tapes are drained. See {@link
   * Plan#hasOnlyFirstPartials}.
   */
  public void addPartial(Supplier<byte[]> source) {
    if (givesPartials) {
      partials.add(source);
    }
  }

  /** For a step of stage 0 to call when it is opened. The lane keeps none unless one asks. */
  public Horizon horizon() {
    if (lane.horizon == null) {
      lane.horizon = new Horizon();
    }
    return lane.horizon;
  }

  /** This lane's instance of one of the stage's operators. */
  public Operator.Task task(int index) {
    return tasks.get(index);
  }

  /** Sends records that depend on the placement, and so must stay out of the work digest. */
  public void sendUndigested(int stage, Words records) {
    lane.send(frame.batch(), stage, records, Diversion.NONE);
  }

  /** Adds a tape that takes one word for each record that came after its window had closed. */
  public Tape lateTape(RecordGate gate) {
    return tape(
        words -> {
          late += words.size;
          gate.struck += words.size;
        });
  }

  /** Counts a record that came behind the watermark, and that no budget limits. */
  public void countLate() {
    late++;
  }

  /** Adds to the work digest. The total must not depend on which lane did what. */
  public void addWork(long digest) {
    workDigest += digest;
  }

  /** Charges a key group with a share of the stage's time. */
  public void charge(int group, int count) {
    recordsByGroup[group] += count;
  }

  /** Charges an arrived record to its key's group, which must be one of the lane's. */
  public int admit(long keyHash) {
    int group = Hashes.group(keyHash, recordsByGroup.length);
    admit(group, 1);
    return group;
  }

  void admit(int group, int count) {
    if (!lane.state.groups().get(group)) {
      throw new DamagedDataException(
          "A shuffle buffer has a record of group " + group + ", which is not here");
    }
    charge(group, count);
  }

  public void drainFullTapes() {
    for (int i = 0; i < tapes.size(); i++) {
      if (tapes.get(i).isFull()) {
        tapes.get(i).drain();
      }
    }
  }

  /**
   * Takes back what the current record has done. Returns true if the caller is to try it again from
   * its start. Otherwise it rejects the record or holds the batch, as the {@link RejectRule} says.
   *
   * @param retries how often it has been tried again already
   * @param value the record, encoded, which a reject shows as JSON
   */
  public boolean retryOrReject(Throwable failure, int retries, Type type, Words value) {
    Words view = new Words(value.array, value.at, value.size);
    String record = Trees.toJson(Trees.read(type, view));
    return failed.retryOrReject(failure, retries, false, record, () -> skips.ofHeld(value));
  }

  boolean retryOrReject(Throwable failure, int retries, boolean undecodable, String record) {
    return failed.retryOrReject(failure, retries, undecodable, record, skips::current);
  }

  /**
   * Counts a timer or a window that fires. From here on, the running operator has no more records.
   *
   * @param gate the operator's own for its firings, so that its records cannot pay off their debt
   */
  public void countFiring(RecordGate gate) {
    firings++;
    gate.pass();
    entrance = gate;
  }

  /**
   * Called from another thread, which may see older values. Null between operators and input
   * records.
   */
  @Nullable Activity activity() {
    long serial = frame.serial();
    String operator = running;
    if (operator.isEmpty() || serial - serialBefore <= (operator.equals(SOURCE) ? records : 0)) {
      return null;
    }
    try {
      Supplier<String> ofPair = pair;
      String on = "stage %d (%s), on ".formatted(depth, operator);
      return ofPair == null
          ? new Activity(serial, on + subject())
          : new Activity(serial, on + "a pair", ofPair);
    } catch (RuntimeException hasMovedOn) {
      return null;
    }
  }

  /** Names nothing that an operator could skip in vain. */
  private String subject() {
    if (blockRecords > 1) {
      return "a block of %d records (an upgrade to blocks of 1 shows which is at fault)"
          .formatted(blockRecords);
    } else if (frame.partition() >= 0) {
      return recordOrigin();
    }
    return "%s (%s for `takt skip`)".formatted(firingOrigin(), skips.current().text());
  }

  /** For a record that does not come from the input. */
  String firingOrigin() {
    return skips.isLoadedResult()
        ? "a loaded result"
        : "%s and the key %.200s".formatted(recordOrigin(), skips.key());
  }

  /** The gate through which the current record or firing came, if the stage counts at gates. */
  @Nullable RecordGate entrance() {
    return entrance;
  }

  /** Takes back what the current record has put on any tape. */
  void takeBack() {
    tapes.forEach(Tape::takeBack);
  }

  /** Its number and the running operator, for a message. */
  String place() {
    return "%d (%s)".formatted(depth, running);
  }

  String recordOrigin() {
    return Lane.Tracker.describe(frame.originPartition(), frame.offset());
  }

  private void startOn(String operator) {
    serialBefore = frame.serial();
    running = operator;
  }

  StageResult run(Step step, Feed feed, List<ShuffleBuffer> shuffleBuffers) throws IOException {
    long startNanos = lane.nanoTime();
    begin(step);
    startOn(SOURCE);
    try (var unusedFaults = new ResourceFaults()) {
      feed.run();
      try (var unused = new ContextLoader(classes)) {
        return runTasks(step, shuffleBuffers, startNanos);
      }
    }
  }

  private StageResult runTasks(Step step, List<ShuffleBuffer> shuffleBuffers, long startNanos) {
    long nextBatch = Long.MAX_VALUE;
    Inbox inbox = lane.inbox;
    inbox.load(shuffleBuffers, depth, tasks.size());
    for (int i = 0; i < tasks.size(); i++) {
      runTask(i, inbox.arrivals(i));
      nextBatch = Math.min(nextBatch, tasks.get(i).nextBatch());
    }
    startOn("");
    tapes.forEach(Tape::drain);
    endings.forEach(Runnable::run);
    if (splitter != null) {
      lane.split(step.batch(), depth + 1, splitter);
    }
    if (Rule.RESOURCE_FAULTS_FAIL_THE_BATCH.holdsIn(semantics)) {
      ResourceFaults.throwFirst();
    }
    byte[] part = partial(step);
    lane.state.requireWhole();
    lane.flushRouter();
    busyNanos += lane.nanoTime() - startNanos;
    List<ShuffleBuffer> made = lane.takeShuffleBuffers(step.batch(), depth + 1);
    List<ShuffleBuffer> setAside = lane.removeDiverted(made);
    return new StageResult(
        made,
        setAside,
        splitter == null ? 0 : splitter.asideDigest(),
        splitter == null ? new BitSet() : splitter.owners(),
        lane.removeDiverted(lane.takeShuffleBuffers(step.batch(), depth)),
        Arrays.copyOf(splitKeys.array, splitKeys.size),
        splitDigest,
        rows.take(lane.allocator),
        records,
        failed.rejects(),
        failed.errors().plus(Errors.ofWork(firings, frame.gates.tallies(depth))),
        late,
        counters.result(),
        inputDigest,
        workDigest + outputDigest,
        outputDigest,
        part,
        nextBatch);
  }

  private void runTask(int index, Arrivals arrivals) {
    RecordGate gate = frame.gates.entrance(index);
    long before = arrivals.shown();
    entrance = gate;
    startOn(operators.get(index).name());
    tasks.get(index).run(arrivals);
    if (gate != null) {
      gate.passed += arrivals.shown() - before;
    }
  }

  private byte[] partial(Step step) {
    byte[] whole = NO_PARTIAL;
    for (Supplier<byte[]> source : partials) {
      whole = feedback.mergeAny(step.carry(), whole, source.get());
    }
    return whole;
  }

  private void begin(Step step) {
    frame.begin(step);
    frame.tracker = lane.tracker;
    entrance = null;
    if (splitter != null) {
      splitter.frame.begin(step);
      splitter.begin(lane.splitting, lane.helpers, lane.partOfRecords(depth));
    }
    tapes.forEach(Tape::discard);
    resets.forEach(Runnable::run);
    skips.begin();
    counters.begin();
    rows.clear();
    splitKeys.clear();
    splitDigest = 0;
    records = 0;
    failed.begin();
    firings = 0;
    frame.gates.begin();
    late = 0;
    inputDigest = 0;
    workDigest = 0;
    outputDigest = 0;
  }

  List<Operator.Task> tasks() {
    return tasks;
  }

  long tableBytes() {
    return tasks.stream().mapToLong(Operator.Task::tableBytes).sum();
  }

  /** Splits the stage's time by the records that each key group had. */
  void takeLoad(long[] nanosByGroup) {
    long total = Arrays.stream(recordsByGroup).sum();
    double each = Math.max(LEAST_NANOS_PER_RECORD, (double) busyNanos / Math.max(1, total));
    for (int group = 0; group < recordsByGroup.length; group++) {
      nanosByGroup[group] += (long) (each * recordsByGroup[group]);
      recordsByGroup[group] = 0;
    }
    pace.add(total, busyNanos);
    busyNanos = 0;
  }
}
