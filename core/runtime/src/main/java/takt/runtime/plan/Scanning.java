package takt.runtime.plan;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.api.Context;
import takt.api.StateSpec;
import takt.api.Tally;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.StateCell;
import takt.runtime.exec.Template;
import takt.runtime.exec.TypedCell;
import takt.runtime.scan.Scan;
import takt.runtime.scan.ScanLoop;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.StoreShape;

/** Adds a {@link takt.api.KeyedStream#scan} to a job. */
final class Scanning {
  private final Definition job;
  private final Definition.Site site;
  private final Edge edge;
  private final Function<Edge, Scan> withSums;
  private @Nullable Scan scan;

  @SuppressWarnings("unchecked")
  Scanning(
      KeyedFlow<?, ?> keyed,
      StateSpec<?> spec,
      Tally<?, ?> tally,
      BiFunction<?, ?, ?> result,
      Flow<?> next) {
    Flow<?> input = keyed.input();
    job = input.job;
    Codec records = input.codec();
    Codec states = job.codecs.of(spec.type());
    Words empty = new Words();
    states.write(requireNonNull(tally.empty(), "A tally's empty value must not be null"), empty);
    StoreShape shape = job.addStore(StoreShape.keyed(spec, keyed.keyCodec().type, states.type));
    site = job.nextSite(next.phase, next.stage);
    edge = keyed.connect(site);
    withSums =
        sums ->
            new Scan(
                spec.name(),
                edge,
                sums,
                records,
                states,
                Arrays.copyOf(empty.array, empty.size),
                (BiFunction<Object, Context, Object>) tally.valueOf(),
                (BinaryOperator<Object>) tally.merge(),
                (BiFunction<Object, Object, Object>) result,
                next::open);
    var cells = new Template<>(StateCell.class, TypedCell.class, states);
    var loops = new Template<>(Operator.Task.class, ScanLoop.class);
    job.addOperator(
        site.phase(),
        site.stage(),
        spec.name(),
        lane -> {
          var store = lane.state().addKeyed(shape, keyed.keyCodec().type, states.type);
          return loops.make(lane, requireNonNull(scan), cells.make(store), store);
        });
  }

  /**
   * Call this after all other edges are added. Digests cover their numbers, which are then the same
   * as if the step were a map.
   */
  Scan finish() {
    scan = withSums.apply(job.addEdge(site, edge.fixedKeyWords()));
    return scan;
  }
}
