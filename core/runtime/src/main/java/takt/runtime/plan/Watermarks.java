package takt.runtime.plan;

import static takt.runtime.plan.Definition.require;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import takt.api.StateSpec;
import takt.api.Windows;
import takt.api.migrations.Rule;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Shapes;
import takt.runtime.input.PartitionSet;
import takt.runtime.migrations.Followers;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.StoreShape;
import takt.runtime.time.BehindCount;
import takt.runtime.time.Fronts;
import takt.runtime.time.TimeFeedback;
import takt.runtime.time.TimeStep;
import takt.runtime.time.WatermarkRules;

/** Does {@link takt.api.Stream#watermarks}. */
final class Watermarks {
  /**
   * A window, or a side of a join.
   *
   * @param sources a bit for each source whose records reach it
   * @param dueMs see {@link WatermarkRules#firstDueMs}
   */
  record Closing(long sources, LongUnaryOperator dueMs) {}

  static final long DEFAULT_IDLE_MS = 10_000;

  private Watermarks() {}

  private static LongUnaryOperator firstDueMs(Definition job, long sources) {
    List<Closing> fed =
        job.closings.stream().filter(each -> (each.sources & sources) != 0).toList();
    return timeMs ->
        fed.stream().mapToLong(each -> each.dueMs.applyAsLong(timeMs)).min().orElse(Long.MAX_VALUE);
  }

  static <T> void declare(
      Flow<T> input,
      ToLongFunction<? super T> timeMs,
      long lagMs,
      long idleMs,
      boolean waitsInHistory,
      Flow<T> next) {
    Definition job = input.job;
    long sources = input.trail.sources();
    require(
        (job.timedSources & sources) == 0,
        "A source has one watermark; declare it before the stream is split");
    require(
        input.isUnshuffled(),
        "Watermarks follow the source's partitions; declare them before keyBy");
    require(
        lagMs >= 0 && lagMs <= Windows.MAX_MS,
        "The watermark's lag is %d ms; give 0 to %d ms",
        lagMs,
        Windows.MAX_MS);
    require(
        idleMs >= 1 && idleMs <= Windows.MAX_MS,
        "A partition is to be idle after %d ms; give 1 to %d ms",
        idleMs,
        Windows.MAX_MS);
    job.timedSources |= sources;
    job.setFeedback(TimeFeedback.INSTANCE);
    Codec codec = job.codecs.of(Followers.storedType(job.semantics));
    int first = Long.numberOfTrailingZeros(sources);
    String name = first == 0 ? "source/watermarks" : "source/watermarks-" + first;
    StoreShape shape =
        job.addOwnStore(
            new StoreShape(name, "partition", Shapes.describe(codec.type), StateSpec.NEVER));
    IntPredicate covers =
        partition -> (sources >> PartitionSet.sourceOf(partition, job.sourceCount()) & 1) != 0;
    var own = new WatermarkRules.Declared(lagMs, idleMs, waitsInHistory);
    job.watermarks.add(own);
    Definition.Site site =
        job.addOperator(
            input.phase,
            0,
            "source",
            lane ->
                new Fronts(
                    lane,
                    shape,
                    codec,
                    new WatermarkRules(
                        own,
                        job.watermarks,
                        job.showsWatermark,
                        firstDueMs(job, sources),
                        job.sourceCount()),
                    covers));
    var step = Flow.copy(TimeStep.class);
    List<Edge> counts = new ArrayList<>();
    job.atEnd(
        () -> {
          if (Rule.RECORDS_BEHIND_TIMERS_ARE_COUNTED.holdsIn(job.semantics)
              && (job.sourcesOfTimers & sources) != 0) {
            counts.add(addBehindCount(job, input.phase));
          }
        });
    input.use(
        lane ->
            step.make(
                timeMs,
                lane.frame,
                lane.task(site.index()),
                counts.isEmpty() ? null : new BehindCount.Suspects(lane, counts.get(0)),
                next.open(lane)));
  }

  private static Edge addBehindCount(Definition job, int phase) {
    Edge edge = job.addEdge(job.nextSite(phase, 1), 1);
    job.addOperator(phase, 1, "source/behind", lane -> new BehindCount(lane, edge));
    return edge;
  }
}
