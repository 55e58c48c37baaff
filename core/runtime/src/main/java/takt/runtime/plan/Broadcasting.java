package takt.runtime.plan;

import static takt.runtime.plan.Definition.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import takt.api.BroadcastTable;
import takt.api.StateSpec;
import takt.api.migrations.Rule;
import takt.runtime.broadcast.KeyMatches;
import takt.runtime.broadcast.LookUpLoop;
import takt.runtime.broadcast.RemovalStep;
import takt.runtime.broadcast.StayStep;
import takt.runtime.broadcast.TableCopy;
import takt.runtime.broadcast.TableOwner;
import takt.runtime.broadcast.TableRowStep;
import takt.runtime.broadcast.TableShape;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.exec.Feedback;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Template;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.StoreShape;

/**
 * A broadcast table in a job's definition. Its records go to their keys' owners in one stage, and
 * from there to the copies in any later one.
 */
final class Broadcasting<K, V> implements BroadcastTable<K, V> {
  private final Definition job;
  private final TableShape shape;
  private final int ownerStage;
  private final List<Edge> toCopies = new ArrayList<>();
  private final Map<Integer, Definition.Site> copyOfStage = new HashMap<>();

  @SuppressWarnings("unchecked")
  Broadcasting(String name, KeyedFlow<K, V> changes, Predicate<? super V> removes) {
    Flow<V> input = changes.input();
    requireStreaming(input, name);
    job = input.job;
    ownerStage = input.stage + 1;
    Codec row = input.codec();
    StoreShape store =
        StoreShape.keyed(StateSpec.of(name, input.type), changes.keyCodec().type, row.type);
    shape = new TableShape(job.addStore(store), changes.keyCodec(), row);
    boolean takesTombstones =
        Rule.TABLES_TAKE_TOMBSTONES.holdsIn(job.semantics) && input.isUnshuffled();
    Definition.Site owner = job.nextSite(input.phase, ownerStage);
    Edge edge =
        takesTombstones ? job.addEdge(owner, shape.key().type.words()) : changes.connect(owner);
    Definition.Site flag =
        Rule.OWNERS_JUDGE_TOMBSTONES.holdsIn(job.semantics)
            ? job.nextSite(input.phase, ownerStage + 1)
            : owner;
    KeyMatches.Layout matches =
        Rule.TABLES_TAKE_TOMBSTONES.holdsIn(job.semantics)
            ? addMatches(flag, takesTombstones)
            : null;
    job.addOperator(
        input.phase,
        ownerStage,
        name,
        lane -> new TableOwner(lane, shape, edge, (Predicate<Object>) removes, toCopies, matches));
    if (matches != null && Rule.OWNERS_JUDGE_TOMBSTONES.holdsIn(job.semantics)) {
      job.addOperator(
          input.phase, flag.stage(), name, lane -> KeyMatches.flagOwner(lane, shape, matches));
    }
    if (matches != null && takesTombstones) {
      job.takeTombstones(input.trail, lane -> new RemovalStep(lane, shape, edge, matches));
      input.use(
          lane -> new TableRowStep(lane, shape, edge, changes.keyWriter().apply(lane), matches));
    }
  }

  /** Every table has these stores, so that no upgrade which keeps the table must drop them. */
  private KeyMatches.Layout addMatches(Definition.Site flag, boolean takesTombstones) {
    Type key = shape.key().type;
    return new KeyMatches.Layout(
        addStore("/key-matches", key),
        addStore("/has-other-keys", KeyMatches.WORD),
        job.addEdge(flag, 1),
        takesTombstones);
  }

  private StoreShape addStore(String part, Type key) {
    return job.addOwnStore(
        new StoreShape(
            name() + part,
            Shapes.describe(key),
            Shapes.describe(KeyMatches.WORD),
            StateSpec.NEVER));
  }

  @Override
  public String name() {
    return shape.store().name();
  }

  <T, R> Flow<R> lookUp(
      Flow<T> input, Class<R> type, BiFunction<? super T, Rows<K, V>, ? extends R> function) {
    requireStreaming(input, name());
    job.looksUp = true;
    int stage = Math.max(input.stage, ownerStage) + 1;
    Definition.Site copy = copyOfStage.computeIfAbsent(stage, this::addCopy);
    Flow<R> next = new Flow<>(job, type, input.phase, stage, input.repeats, input.trail);
    Codec codec = input.codec();
    Edge edge = job.addEdge(job.nextSite(input.phase, stage), 1);
    var stay = Flow.copy(StayStep.class);
    input.use(lane -> stay.make(lane, edge, codec));
    var loop = new Template<>(Operator.Task.class, LookUpLoop.class);
    job.addOperator(
        input.phase,
        stage,
        name(),
        lane -> loop.make(lane, edge, codec, lane.task(copy.index()), function, next.open(lane)));
    return next;
  }

  private Definition.Site addCopy(int stage) {
    Edge edge = job.addEdge(job.nextSite(Feedback.SOURCE_PHASE, stage), 1);
    toCopies.add(edge);
    return job.addOperator(
        Feedback.SOURCE_PHASE, stage, name(), lane -> new TableCopy(lane, shape, edge));
  }

  private static void requireStreaming(Flow<?> stream, String name) {
    require(
        stream.phase == Feedback.SOURCE_PHASE,
        "Table '%s' cannot be used inside an iteration; use it before Stream.iterate",
        name);
  }
}
