package takt.runtime.plan;

import static takt.runtime.plan.Definition.require;

import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.BroadcastTable;
import takt.api.Context;
import takt.api.Emitter;
import takt.api.Iteration;
import takt.api.KeyedStream;
import takt.api.Reduced;
import takt.api.Stream;
import takt.api.Sums;
import takt.api.migrations.Rule;
import takt.runtime.Program;
import takt.runtime.aggregate.KeyWriter;
import takt.runtime.aggregate.LongKeyWriter;
import takt.runtime.aggregate.ValueKeyWriter;
import takt.runtime.codec.Codec;
import takt.runtime.codec.KeyCodec;
import takt.runtime.exec.Addition;
import takt.runtime.exec.BlockLoop;
import takt.runtime.exec.BranchStep;
import takt.runtime.exec.CacheFill;
import takt.runtime.exec.ContextMapStep;
import takt.runtime.exec.Fanout;
import takt.runtime.exec.FanoutTo;
import takt.runtime.exec.Feedback;
import takt.runtime.exec.FilterStep;
import takt.runtime.exec.FlatMapStep;
import takt.runtime.exec.ForkStep;
import takt.runtime.exec.LaneSums;
import takt.runtime.exec.MapStep;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Reducer;
import takt.runtime.exec.RowStep;
import takt.runtime.exec.SendByLongStep;
import takt.runtime.exec.SendStep;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.exec.SumStep;
import takt.runtime.exec.Template;
import takt.runtime.rows.Output;
import takt.runtime.rows.RowEncoder;

/** A stream in a job's definition, with all its uses. */
final class Flow<T> implements Stream<T> {
  private static final int MAX_SUMS = Program.MAX_CARRY_BYTES / Long.BYTES;

  private static final int MAX_BLOCK_RECORDS = 1 << 16;

  final Definition job;
  final Class<T> type;
  final int phase;
  final int stage;

  /** Whether several of the stream's records may come from one input record. */
  final boolean repeats;

  final SourceTrail trail;

  private StreamUse uses = lane -> record -> {};
  private boolean used;

  /** Whether a union has brought in records of stage 0, for which its steps run there too. */
  private boolean beginsInStageZero;

  Flow(Definition job, Class<T> type, int phase, int stage, boolean repeats, SourceTrail trail) {
    this.trail = trail;
    this.job = job;
    this.type = type;
    this.phase = phase;
    this.stage = stage;
    this.repeats = repeats;
  }

  static Template<Receiver> copy(Class<? extends Receiver> step) {
    return new Template<>(Receiver.class, step);
  }

  /** Only a stream that is shuffled, kept or written needs a class that can be encoded. */
  Codec codec() {
    return job.codecs.of(type);
  }

  void use(StreamUse link) {
    job.requireUnfinished();
    StreamUse earlier = uses;
    if (!used) {
      uses = link;
    } else {
      var fork = copy(ForkStep.class);
      uses = lane -> fork.make(earlier.open(lane), link.open(lane));
    }
    used = true;
  }

  /** Makes a lane's instance of all the steps that take this stream. */
  Receiver open(Stage lane) {
    return uses.open(lane);
  }

  /** Like {@link #open}, for a function that emits into this stream. */
  Function<Stage, Fanout> fanout() {
    var copy = new Template<>(Fanout.class, FanoutTo.class);
    return lane -> copy.make(lane.frame, open(lane));
  }

  /** A stream that is made of this one, in the same stage. */
  <R> Flow<R> next(Class<R> nextType, boolean many) {
    Flow<R> next = new Flow<>(job, nextType, phase, stage, repeats || many, trail);
    next.beginsInStageZero = beginsInStageZero;
    return next;
  }

  /** A stream that is made of this one, after a shuffle. */
  <R> Flow<R> shuffled(Class<R> nextType, boolean many) {
    return new Flow<>(job, nextType, phase, stage + 1, repeats || many, trail);
  }

  @Override
  public <R> Stream<R> map(Class<R> result, Function<? super T, ? extends R> function) {
    Flow<R> next = next(result, false);
    var step = copy(MapStep.class);
    use(lane -> step.make(function, next.open(lane)));
    return next;
  }

  @Override
  public <R> Stream<R> map(Class<R> result, BiFunction<? super T, Context, ? extends R> function) {
    Flow<R> next = next(result, false);
    var step = copy(ContextMapStep.class);
    use(lane -> step.make(function, lane.frame, next.open(lane)));
    return next;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> Stream<R> mapBlocks(
      int maxRecords, Class<R> result, BiFunction<List<T>, Context, List<? extends R>> function) {
    require(
        maxRecords >= 1 && maxRecords <= MAX_BLOCK_RECORDS,
        "A block has 1 to %d records, not %d",
        MAX_BLOCK_RECORDS,
        maxRecords);
    Flow<R> next = shuffled(result, false);
    Codec codec = codec();
    keyByLong(lane -> record -> CacheFill.spread(lane.frame))
        .addOperator(
            "blocks",
            (lane, edge) ->
                new BlockLoop(
                    lane,
                    edge,
                    codec,
                    maxRecords,
                    (block, context) -> function.apply((List<T>) block, context),
                    next.open(lane)));
    return next;
  }

  @Override
  public Stream<T> filter(Predicate<? super T> keep) {
    Flow<T> next = next(type, false);
    var step = copy(FilterStep.class);
    use(lane -> step.make(keep, lane.frame, next.open(lane)));
    return next;
  }

  @Override
  public <R> Stream<R> flatMap(Class<R> result, BiConsumer<? super T, Emitter<R>> function) {
    Flow<R> next = next(result, true);
    var step = copy(FlatMapStep.class);
    var out = next.fanout();
    use(lane -> step.make(function, out.apply(lane)));
    return next;
  }

  @Override
  public Stream<T> union(Stream<T> other) {
    Flow<T> second = (Flow<T>) other;
    require(phase == second.phase, "An iteration's records cannot be joined with the source's");
    Flow<T> both =
        new Flow<>(
            job, type, phase, Math.max(stage, second.stage), true, trail.unitedWith(second.trail));
    both.beginsInStageZero = hasUnshuffled() || second.hasUnshuffled();
    var step = copy(BranchStep.class);
    Meeting meeting = Meeting.ofUnion(job.semantics, job.meetings++);
    StreamUse later =
        Rule.UNIONS_KEEP_ORDER.holdsIn(job.semantics)
            ? lane -> lane.frame.unions.open(both, () -> both.open(lane))
            : both::open;
    use(lane -> step.make(lane.frame, meeting.firstMark(), later.open(lane)));
    second.use(lane -> step.make(lane.frame, meeting.secondMark(), later.open(lane)));
    return both;
  }

  @Override
  public Stream<T> watermarks(ToLongFunction<? super T> timeMs, Duration lag, Duration idleAfter) {
    Flow<T> next = next(type, false);
    Watermarks.declare(this, timeMs, lag.toMillis(), idleAfter.toMillis(), false, next);
    return next;
  }

  @Override
  public Stream<T> watermarks(ToLongFunction<? super T> timeMs, Duration lag) {
    Flow<T> next = next(type, false);
    Watermarks.declare(this, timeMs, lag.toMillis(), Watermarks.DEFAULT_IDLE_MS, true, next);
    return next;
  }

  @Override
  public <K> BroadcastTable<K, T> broadcast(
      String name,
      Class<K> keyType,
      Function<? super T, ? extends K> key,
      Predicate<? super T> removes) {
    return new Broadcasting<>(name, keyBy(keyType, key), removes);
  }

  @Override
  public <K, V, R> Stream<R> lookUp(
      BroadcastTable<K, V> table,
      Class<R> result,
      BiFunction<? super T, BroadcastTable.Rows<K, V>, ? extends R> function) {
    return ((Broadcasting<K, V>) table).lookUp(this, result, function);
  }

  /** Whether any of its records have had no shuffle. */
  boolean hasUnshuffled() {
    return isUnshuffled() || beginsInStageZero;
  }

  /** Whether each lane gets the records of one whole partition after another. */
  boolean isUnshuffled() {
    return phase == Feedback.SOURCE_PHASE && stage == 0;
  }

  @Override
  public <K> KeyedFlow<K, T> keyBy(Class<K> keyType, Function<? super T, ? extends K> key) {
    Codec values = job.codecs.of(keyType);
    Codec keyCodec =
        job.codecs.forKeys(job.semantics.hasSignedZeroKeys() ? values : KeyCodec.of(values));
    Codec codec = codec();
    var step = copy(SendStep.class);
    var writer = new Template<>(KeyWriter.class, ValueKeyWriter.class);
    return new KeyedFlow<>(
        this,
        keyCodec,
        lane -> writer.make(key, keyCodec),
        edge -> lane -> step.make(key, keyCodec, codec, new Sender(lane, edge)));
  }

  @Override
  public KeyedStream<Long, T> keyBy(ToLongFunction<? super T> key) {
    return keyByLong(lane -> key);
  }

  KeyedFlow<Long, T> keyByLong(Function<Stage, ToLongFunction<? super T>> key) {
    var step = new Template<>(Receiver.class, SendByLongStep.class, codec());
    var writer = new Template<>(KeyWriter.class, LongKeyWriter.class);
    return new KeyedFlow<>(
        this,
        job.codecs.of(Long.class),
        lane -> writer.make(key.apply(lane)),
        edge -> lane -> step.make(lane, edge, key.apply(lane)));
  }

  @Override
  public void output(String name) {
    write(job.addOutput(name, codec(), false));
  }

  @Override
  public void outputWithOrigin(String name) {
    write(job.addOutput(name, codec(), true));
  }

  @Override
  public void count(String name) {
    use(job.counting.add(name));
  }

  @Override
  @SuppressWarnings("unchecked")
  public void count(String name, List<String> labels, Function<? super T, @Nullable String> label) {
    use(job.counting.add(name, List.copyOf(labels), (Function<Object, @Nullable String>) label));
  }

  private void write(Output output) {
    var step = copy(RowStep.class);
    use(
        lane ->
            step.make(
                output.codec(), lane.frame, lane.rowTape(new RowEncoder(output, job.semantics))));
  }

  @Override
  public <M> Iteration<T, M> iterate(String name, int slices, Class<M> modelType, M initial) {
    return new IterationFlow<>(this, name, slices, job.codecs.of(modelType), initial);
  }

  @Override
  public Reduced<long[]> sum(int size, BiConsumer<? super T, Sums> add) {
    require(size >= 1 && size <= MAX_SUMS, "A sum has 1 to %d totals, not %d", MAX_SUMS, size);
    Codec codec = job.codecs.of(long[].class);
    var step = copy(SumStep.class);
    return new Reduction<>(
        this,
        codec,
        new long[size],
        (left, right) -> Addition.addAll(left, right, size),
        totals -> Addition.whole(totals, size, job.semantics),
        lane -> step.make(add, new LaneSums(lane, size, codec)));
  }

  @Override
  @SuppressWarnings("unchecked")
  public Reduced<T> reduce(T none, BinaryOperator<T> combine) {
    Codec codec = codec();
    var untyped = (BinaryOperator<Object>) combine;
    return new Reduction<>(
        this, codec, none, combine, result -> result, lane -> new Reducer(lane, codec, untyped));
  }
}
