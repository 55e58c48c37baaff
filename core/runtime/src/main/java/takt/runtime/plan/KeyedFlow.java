package takt.runtime.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import takt.api.Aggregator;
import takt.api.CollectionSpec;
import takt.api.ConnectedStreams;
import takt.api.KeyedStream;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Timer;
import takt.api.WindowedStream;
import takt.api.Windows;
import takt.runtime.aggregate.KeyWriter;
import takt.runtime.codec.Codec;
import takt.runtime.exec.KeyedFlatMapStep;
import takt.runtime.exec.KeyedLoop;
import takt.runtime.exec.KeyedMapStep;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.StateCell;
import takt.runtime.exec.Template;
import takt.runtime.exec.TypedCell;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.StoreShape;

/**
 * A stream with its key.
 *
 * @param sender gives the step that sends the stream's records along an edge
 * @param collections the lists and maps of the step that follows
 */
record KeyedFlow<K, T>(
    Flow<T> input,
    Codec keyCodec,
    Function<Stage, KeyWriter> keyWriter,
    Function<Edge, StreamUse> sender,
    List<CollectionSpec> collections)
    implements KeyedStream<K, T> {
  KeyedFlow(
      Flow<T> input,
      Codec keyCodec,
      Function<Stage, KeyWriter> keyWriter,
      Function<Edge, StreamUse> sender) {
    this(input, keyCodec, keyWriter, sender, List.of());
  }

  @Override
  public KeyedFlow<K, T> with(CollectionSpec... more) {
    List<CollectionSpec> all = new ArrayList<>(collections);
    all.addAll(List.of(more));
    return new KeyedFlow<>(input, keyCodec, keyWriter, sender, all);
  }

  /** Sends the records to an operator in any later stage. */
  Edge connect(Definition.Site to) {
    Edge edge = input.job.addEdge(to, keyCodec.type.words());
    input.use(sender.apply(edge));
    return edge;
  }

  /** Adds an operator that takes the records in the next stage. */
  void addOperator(String name, BiFunction<Stage, Edge, Operator.Task> opener) {
    Edge edge = connect(input.job.nextSite(input.phase, input.stage + 1));
    input.job.addOperator(input.phase, edge.stage(), name, lane -> opener.apply(lane, edge));
  }

  @Override
  public <S, R> Stream<R> map(StateSpec<S> state, Class<R> type, Mapper<? super T, S, R> function) {
    if (!collections.isEmpty()) {
      return flatMap(
          state, type, (record, cell, out) -> out.emit(function.apply(record, cell, out)));
    }
    Flow<R> next = input.shuffled(type, false);
    var step = Flow.copy(KeyedMapStep.class);
    addStateful(state, (lane, cell) -> step.make(function, cell, lane.frame, next.open(lane)));
    return next;
  }

  @Override
  public <S, R> Stream<R> scan(
      StateSpec<S> state,
      Tally<? super T, S> tally,
      Class<R> type,
      BiFunction<? super T, ? super S, ? extends R> result) {
    Definition.require(
        collections.isEmpty(),
        "The scan '%s' cannot use lists or maps; they go with map, flatMap or process",
        state.name());
    Flow<R> next = input.shuffled(type, false);
    input.job.scans.add(new Scanning(this, state, tally, result, next));
    return next;
  }

  @Override
  public <S, R> Stream<R> flatMap(
      StateSpec<S> state, Class<R> type, FlatMapper<? super T, S, R> function) {
    if (!collections.isEmpty()) {
      Handler<K, T, S, R> handler = function::apply;
      return Processing.add(List.of(this), List.of(handler), null, state, type);
    }
    Flow<R> next = input.shuffled(type, true);
    var step = Flow.copy(KeyedFlatMapStep.class);
    var out = next.fanout();
    addStateful(state, (lane, cell) -> step.make(function, cell, out.apply(lane)));
    return next;
  }

  @Override
  public <S, R> Stream<R> process(
      StateSpec<S> state,
      Class<R> type,
      Handler<K, ? super T, S, R> onRecord,
      Handler<K, Timer, S, R> onTimer) {
    return Processing.add(List.of(this), List.of(onRecord), onTimer, state, type);
  }

  @Override
  public <B> ConnectedStreams<K, T, B> connect(KeyedStream<K, B> second) {
    return new ConnectedFlows<>(this, (KeyedFlow<K, B>) second);
  }

  @Override
  public <A, R> Stream<R> aggregate(
      StateSpec<A> state,
      Aggregator<? super T, A> aggregator,
      Class<R> type,
      BiFunction<? super K, ? super A, ? extends R> result) {
    return new Aggregating<>(this, state.name(), aggregator).running(state, type, result);
  }

  @Override
  public WindowedStream<K, T> window(
      String name, Windows windows, ToLongFunction<? super T> timeMs) {
    return new WindowedFlow<>(this, name, windows, Objects.requireNonNull(timeMs));
  }

  @Override
  public WindowedStream<K, T> windowOnClock(String name, Windows windows) {
    return new WindowedFlow<>(this, name, windows, null);
  }

  private void addStateful(StateSpec<?> spec, BiFunction<Stage, StateCell, Receiver> step) {
    Codec codec = input.codec();
    Codec stateCodec = input.job.codecs.of(spec.type());
    StoreShape shape = input.job.addStore(StoreShape.keyed(spec, keyCodec.type, stateCodec.type));
    var cells = new Template<>(StateCell.class, TypedCell.class, stateCodec);
    var loops = new Template<>(Operator.Task.class, KeyedLoop.class);
    addOperator(
        spec.name(),
        (lane, edge) -> {
          var store = lane.state().addKeyed(shape, keyCodec.type, stateCodec.type);
          StateCell cell = cells.make(store);
          return loops.make(lane, edge, codec, cell, step.apply(lane, cell));
        });
  }
}
