package takt.runtime.plan;

import static java.util.Objects.requireNonNull;
import static takt.runtime.plan.Definition.require;

import java.lang.invoke.MethodType;
import java.math.BigInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.Aggregator;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.WindowedStream;
import takt.api.Windows;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.aggregate.Aggregation;
import takt.runtime.aggregate.BehindWatermark;
import takt.runtime.aggregate.EarlyWindowStep;
import takt.runtime.aggregate.LaterSessions;
import takt.runtime.aggregate.PanedWindows;
import takt.runtime.aggregate.Results;
import takt.runtime.aggregate.SessionWindows;
import takt.runtime.aggregate.SlidingWindows;
import takt.runtime.aggregate.SuspectJudge;
import takt.runtime.aggregate.SuspectWriter;
import takt.runtime.aggregate.WindowStep;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.StoreShape;
import takt.runtime.time.TimeFeedback;

/** A keyed stream with its windows. */
final class WindowedFlow<K, T> implements WindowedStream<K, T> {
  /**
   * A row of the late output, after its origin. Its columns outlast a change of the stream's type.
   */
  record Late(long timeMs, String record) {}

  private final KeyedFlow<K, T> keyed;
  private final Definition job;
  private final String name;
  private final Windows windows;
  private final @Nullable ToLongFunction<? super T> timeMs;
  private final Timer.Kind kind;
  private final Flow<T> late;

  /** Whether a record behind the watermark goes to its key's owner, who decides if it is late. */
  private final boolean takesStragglers;

  /**
   * Whether its input may come before the watermark is known, so that all lateness is decided
   * there.
   */
  private final boolean takesSuspects;

  private final Lateness lateness;
  private boolean aggregated;

  /** Whether the job takes the late records itself. */
  private boolean expectsLate;

  /**
   * @param timeMs null for windows on the batch clock
   */
  WindowedFlow(
      KeyedFlow<K, T> keyed,
      String name,
      Windows windows,
      @Nullable ToLongFunction<? super T> timeMs) {
    Flow<T> input = keyed.input();
    this.keyed = keyed;
    this.job = input.job;
    this.name = name;
    this.windows = windows;
    this.timeMs = timeMs;
    kind = timeMs == null ? Timer.Kind.CLOCK : Timer.Kind.EVENT_TIME;
    takesStragglers =
        windows instanceof Windows.Sessions
            && timeMs != null
            && Rule.SESSIONS_TAKE_STRAGGLERS.holdsIn(job.semantics);
    takesSuspects =
        timeMs != null
            && input.isUnshuffled()
            && Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(job.semantics);
    job.needsCarryInStageZero |= timeMs != null && !takesSuspects && input.hasUnshuffled();
    late =
        takesStragglers || takesSuspects
            ? input.shuffled(input.type, false)
            : input.next(input.type, false);
    job.setFeedback(TimeFeedback.INSTANCE);
    lateness = Lateness.add(job);
    job.atEnd(this::finish);
  }

  /** Adds the late output after the user's, so that it is never the job's first. */
  private void finish() {
    require(aggregated, "Window '%s' gives nothing; call aggregate on it", name);
    ToLongFunction<? super T> time = timeMs;
    if (time != null) {
      job.requireWatermarks(late, "Window '%s' would never close".formatted(name));
      job.closings.add(
          new Watermarks.Closing(
              late.trail.sources(), ms -> EarlyWindowStep.firstDueMs(windows, ms)));
      if (!expectsLate) {
        lateness.compareWith(keyed.input());
      }
      Codec codec = late.codec();
      late.map(
              Late.class,
              record -> new Late(time.applyAsLong(record), toJson(codec, record, job.semantics)))
          .outputWithOrigin(name + "-late");
    }
  }

  static String toJson(Codec codec, Object record, Semantics semantics) {
    Words words = new Words();
    codec.write(record, words);
    return Trees.toJson(Trees.read(codec.type, words), semantics);
  }

  @Override
  public Stream<T> late() {
    expectsLate = true;
    return late;
  }

  @Override
  public <A, R> Stream<R> aggregate(
      Aggregator<? super T, A> aggregator, Class<R> type, Result<K, A, R> result) {
    require(!aggregated, "Window '%s' is aggregated twice; add a window with another name", name);
    aggregated = true;
    Aggregating<K, T, A> ends = new Aggregating<>(keyed, name, aggregator);
    if (takesSuspects) {
      return addWithSuspects(ends, aggregator.type(), type, result);
    }
    var parts = ends.parts(paneMs(), panes(), true);
    var step = Flow.copy(WindowStep.class);
    Consumer<StreamUse> divide =
        missed ->
            keyed
                .input()
                .use(
                    lane -> step.make(lane, timeMs, windows, parts.apply(lane), missed.open(lane)));
    if (!takesStragglers) {
      divide.accept(this::openLate);
    }
    return windows instanceof Windows.Sliding sliding
        ? ends.addOperator(type, result, sliding(ends.aggregation, sliding))
        : addSessions(ends, aggregator.type(), type, result, divide);
  }

  private <A, R> Flow<R> addWithSuspects(
      Aggregating<K, T, A> ends, Class<A> valueType, Class<R> type, Result<K, A, R> result) {
    Aggregation aggregation = ends.aggregation;
    Edge own = aggregation.edge();
    // Sessions keep the second edge that they had in V3, since later steps' origins count edges.
    Edge edge =
        takesStragglers
            ? job.addEdge(job.nextSite(late.phase, late.stage), own.fixedKeyWords())
            : own;
    Codec codec = late.codec();
    var parts = ends.parts(paneMs(), panes(), !takesStragglers);
    Function<Stage, SuspectWriter> suspects =
        lane ->
            new SuspectWriter(
                lane, edge, aggregation, keyed.keyWriter().apply(lane), codec, takesStragglers);
    var step = Flow.copy(EarlyWindowStep.class);
    keyed
        .input()
        .use(lane -> step.make(lane, timeMs, windows, parts.apply(lane), suspects.apply(lane)));
    BiFunction<Stage, Results, ? extends Operator.Task> task =
        windows instanceof Windows.Sliding sliding
            ? sliding(aggregation, sliding)
            : sessions(aggregation, valueType);
    return ends.addOperator(
        type,
        result,
        (lane, out) -> new SuspectJudge(lane, codec, task.apply(lane, out), openLate(lane)));
  }

  /** Adds the stores of sliding windows, and gives what opens them on a lane. */
  private BiFunction<Stage, Results, Operator.Task> sliding(
      Aggregation aggregation, Windows.Sliding sliding) {
    String cut = "windows of " + sliding.sizeMs() + " ms every " + sliding.slideMs() + " ms";
    job.overlap = Math.max(job.overlap, (int) ((sliding.sizeMs() - 1) / sliding.slideMs() + 1));
    StoreShape shape = addStore(cut, aggregation.codec().type);
    if (Rule.SLIDING_WINDOWS_HAVE_PANES.holdsIn(job.semantics) && PanedWindows.suits(sliding)) {
      var layout = PanedWindows.Layout.of(shape, aggregation, job.semantics);
      layout.shapes().forEach(job::addOwnStore);
      return (lane, out) -> new PanedWindows(lane, aggregation, shape, out, kind, sliding, layout);
    }
    return (lane, out) -> new SlidingWindows(lane, aggregation, shape, out, kind, sliding);
  }

  /**
   * @param divide sends the input to the windows, given what takes the records behind the watermark
   */
  @SuppressWarnings("unchecked")
  private <A, R> Flow<R> addSessions(
      Aggregating<K, T, A> ends,
      Class<A> valueType,
      Class<R> type,
      Result<K, A, R> result,
      Consumer<StreamUse> divide) {
    var sessions = sessions(ends.aggregation, valueType);
    if (!takesStragglers) {
      return ends.addOperator(type, result, sessions::apply);
    }
    boolean oneOperator = Rule.STRAGGLERS_SHARE_THE_OPERATOR.holdsIn(job.semantics);
    int index = ends.aggregation.edge().operator();
    var site = new Definition.Site(late.phase, late.stage, oneOperator ? index : index + 1);
    Edge edge = job.addEdge(site, keyed.keyCodec().type.words());
    Codec codec = late.codec();
    var time = (ToLongFunction<Object>) requireNonNull(timeMs);
    BiFunction<Stage, SessionWindows, Operator.Task> stragglers =
        (lane, its) -> new BehindWatermark(lane, edge, codec, time, its, openLate(lane));
    divide.accept(keyed.sender().apply(edge));
    if (oneOperator) {
      return ends.addOperator(
          type, result, (lane, out) -> stragglers.apply(lane, sessions.apply(lane, out)));
    }
    Flow<R> results = ends.addOperator(type, result, sessions::apply);
    job.addOperator(
        late.phase,
        late.stage,
        name,
        lane -> stragglers.apply(lane, (SessionWindows) lane.task(index)));
    return results;
  }

  /** Adds the sessions' stores, and gives what opens them on a lane. */
  private BiFunction<Stage, Results, SessionWindows> sessions(
      Aggregation aggregation, Class<?> valueType) {
    Class<?> values = MethodType.methodType(valueType).wrap().returnType().arrayType();
    var layout = new SessionWindows.Layout(job.codecs.of(long[].class), job.codecs.of(values));
    StoreShape shape = addStore("sessions with a gap of " + paneMs() + " ms", layout.type());
    var later =
        Rule.LATER_SESSIONS_ARE_APART.holdsIn(job.semantics)
            ? LaterSessions.Layout.of(shape, aggregation.codec())
            : null;
    if (later != null) {
      job.addOwnStore(later.shape());
    }
    Type key = aggregation.keyCodec().type;
    return (lane, out) ->
        new SessionWindows(
            lane,
            aggregation,
            shape,
            out,
            kind,
            layout,
            paneMs(),
            takesStragglers,
            later == null ? null : new LaterSessions(lane.state(), later, key));
  }

  private Receiver openLate(Stage lane) {
    return lateness.counting(lane, late);
  }

  /** The longest step of time within which a key's records all have the same windows. */
  private long paneMs() {
    return windows instanceof Windows.Sliding sliding
        ? BigInteger.valueOf(sliding.sizeMs())
            .gcd(BigInteger.valueOf(sliding.slideMs()))
            .longValue()
        : ((Windows.Sessions) windows).gapMs();
  }

  private Aggregating.Panes panes() {
    if (windows instanceof Windows.Sliding sliding) {
      return sliding.sizeMs() == sliding.slideMs()
          ? Aggregating.Panes.APART
          : Aggregating.Panes.SHARED;
    }
    return timeMs == null ? Aggregating.Panes.APART : Aggregating.Panes.BRIDGED;
  }

  /** The windows are part of the key, so that an upgrade that changes them is refused. */
  private StoreShape addStore(String cut, Type value) {
    String key =
        Shapes.describe(keyed.keyCodec().type)
            + " in "
            + cut
            + (kind == Timer.Kind.CLOCK ? " on the clock" : " on event time");
    return job.addStore(new StoreShape(name, key, Shapes.describe(value), StateSpec.NEVER));
  }
}
