package takt.runtime.plan;

import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import takt.api.Aggregator;
import takt.api.StateSpec;
import takt.api.WindowedStream.Result;
import takt.api.migrations.Rule;
import takt.runtime.aggregate.Aggregation;
import takt.runtime.aggregate.Combiner;
import takt.runtime.aggregate.PartMerger;
import takt.runtime.aggregate.PartSink;
import takt.runtime.aggregate.PartWriter;
import takt.runtime.aggregate.ResultStep;
import takt.runtime.aggregate.Results;
import takt.runtime.aggregate.RunningValues;
import takt.runtime.exec.Addition;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.exec.Tape;
import takt.runtime.exec.Template;
import takt.runtime.state.StoreShape;

/** Adds both ends of an aggregate's shuffle to a job. */
final class Aggregating<K, T, A> {
  /** What becomes of the values of a key's different panes. */
  enum Panes {
    /** They are never merged. */
    APART,
    /** Windows hold several. */
    SHARED,
    /** Any record may join two sessions, whose values then come before its own. */
    BRIDGED
  }

  final Aggregation aggregation;
  private final KeyedFlow<K, T> keyed;
  private final Flow<T> input;
  private final boolean anyOrder;

  /** Call {@link #addOperator} before any other operator is added. */
  @SuppressWarnings("unchecked")
  Aggregating(KeyedFlow<K, T> keyed, String name, Aggregator<? super T, A> aggregator) {
    Definition.require(
        keyed.collections().isEmpty(),
        "The aggregate '%s' cannot use lists or maps; they go with map, flatMap or process",
        name);
    this.keyed = keyed;
    this.input = keyed.input();
    this.anyOrder = aggregator.anyOrder();
    Definition.Site site = input.job.nextSite(input.phase, input.stage + 1);
    aggregation =
        new Aggregation(
            name,
            input.job.addEdge(site, keyed.keyCodec().type.words()),
            keyed.keyCodec(),
            input.job.codecs.of(aggregator.type()),
            (Function<Object, Object>) aggregator.valueOf(),
            Addition.merge((BinaryOperator<Object>) aggregator.merge(), input.job.semantics));
  }

  /** Does {@link takt.api.KeyedStream#aggregate}. */
  <R> Flow<R> running(
      StateSpec<A> spec, Class<R> type, BiFunction<? super K, ? super A, ? extends R> function) {
    StoreShape shape =
        input.job.addStore(StoreShape.keyed(spec, keyed.keyCodec().type, aggregation.codec().type));
    var parts = parts(1, Panes.APART, true);
    input.use(lane -> (Receiver) parts.apply(lane));
    return addOperator(
        type,
        (key, window, value) -> function.apply(key, value),
        (lane, results) -> new RunningValues(lane, aggregation, shape, results));
  }

  /**
   * Gives each lane what takes records into the shuffle. Unless the order is free, only one
   * partition's records are merged there, since any other set would depend on the placement.
   *
   * @param paneMs records are merged only within one of these steps of time
   * @param digested false if timing decides which records come this way
   */
  Function<Stage, PartSink> parts(long paneMs, Panes panes, boolean digested) {
    var writers = new Template<>(PartSink.class, PartWriter.class);
    boolean keepsOrder = !anyOrder && Rule.AGGREGATORS_KEEP_ORDER.holdsIn(input.job.semantics);
    // Each way into a union has its own combiner, which would merge past the other's records.
    if ((!anyOrder && !input.isUnshuffled())
        || (keepsOrder && (input.trail.rejoined() || panes == Panes.BRIDGED))) {
      return lane -> {
        int to = aggregation.edge().stage();
        Tape tape = digested ? lane.outbox(to) : lane.undigestedOutbox(to);
        return writers.make(
            aggregation, keyed.keyWriter().apply(lane), new Sender(lane, aggregation.edge(), tape));
      };
    }
    var combiners = new Template<>(PartMerger.class, Combiner.class);
    return lane -> {
      PartMerger combiner =
          combiners.make(
              lane, aggregation, paneMs, !anyOrder, keepsOrder && panes == Panes.SHARED, digested);
      lane.onBegin(combiner::clear);
      lane.onEnd(combiner::flush);
      Sender sender = new Sender(lane, aggregation.edge(), lane.tape(combiner));
      return writers.make(aggregation, keyed.keyWriter().apply(lane), sender);
    };
  }

  @SuppressWarnings("unchecked")
  <R> Flow<R> addOperator(
      Class<R> type, Result<K, A, R> function, BiFunction<Stage, Results, Operator.Task> opener) {
    Flow<R> next = input.shuffled(type, true);
    var results = new Template<>(Results.class, ResultStep.class);
    var untyped = (Result<Object, Object, Object>) function;
    input.job.addOperator(
        next.phase,
        next.stage,
        aggregation.name(),
        lane -> opener.apply(lane, results.make(lane, aggregation, untyped, next.open(lane))));
    return next;
  }
}
