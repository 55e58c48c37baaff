package takt.runtime.exec;

import java.util.List;
import java.util.function.Function;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.input.InputSchema;
import takt.runtime.rows.Output;
import takt.runtime.scan.Splittable;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.StoreShape;

/**
 * A job's definition, cut into stages. Immutable, and shared by all lanes.
 *
 * @param sources each makes the steps that follow one of the inputs, in stage 0 of phase 0
 * @param phases a batch runs the stages of one phase; a stage is a list of operators
 * @param edgeNames after their operators, so that they outlast an upgrade which renumbers edges
 * @param splittable the scans whose hot keys may be split
 * @param storeStages the stage that uses each of the stores
 * @param outputs the job's own, without {@code rejects}
 * @param looksUp whether it reads a broadcast table
 * @param needsCarryInStageZero whether a window there decides by itself which records are late
 * @param overlap the most sliding windows that one record lies in, or 1, for each way that it may
 *     come
 * @param classes the context class loader of the job's code
 */
public record Plan(
    List<InputSchema> inputs,
    List<Function<Stage, SourceLoop>> sources,
    List<List<List<Operator>>> phases,
    Edge[] edges,
    List<String> edgeNames,
    List<Splittable> splittable,
    List<Setting<?>> settings,
    List<StoreShape> stores,
    List<Integer> storeStages,
    List<Output> outputs,
    Output rejects,
    List<String> counters,
    Feedback feedback,
    boolean looksUp,
    boolean needsCarryInStageZero,
    int overlap,
    Semantics semantics,
    RejectRule rule,
    ClassLoader classes) {
  /** See {@link takt.runtime.Program#runsAhead}. */
  public boolean runsAhead() {
    return hasOnlyFirstPartials() && !needsCarryInStageZero;
  }

  /** Whether the next carry follows from stage 0's partials alone. */
  boolean hasOnlyFirstPartials() {
    return feedback.equals(Feedback.NONE)
        || (!feedback.iterates() && Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(semantics));
  }

  /** See {@link takt.runtime.Program#splitsOnlyLast}. */
  public boolean splitsOnlyLast() {
    int last = phases.get(Feedback.SOURCE_PHASE).size() - 1;
    return splittable.stream().allMatch(each -> each.scan().edge().stage() == last);
  }
}
