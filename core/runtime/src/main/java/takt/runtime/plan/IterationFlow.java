package takt.runtime.plan;

import static java.util.Objects.requireNonNull;
import static takt.runtime.plan.Definition.require;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import takt.api.Iteration;
import takt.api.Parameter;
import takt.api.Reduced;
import takt.api.Stream;
import takt.api.migrations.Rule;
import takt.runtime.Advance;
import takt.runtime.JobFailedException;
import takt.runtime.Program;
import takt.runtime.Step;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Words;
import takt.runtime.exec.CacheFill;
import takt.runtime.exec.CacheScan;
import takt.runtime.exec.Carries;
import takt.runtime.exec.Feedback;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Template;
import takt.runtime.exec.UserCode;
import takt.runtime.rows.Output;
import takt.runtime.rows.RowEncoder;
import takt.runtime.state.CacheStore;
import takt.runtime.state.StoreShape;

/**
 * An iteration. The job's first phase fills a cache, and its second runs over that. The carry says
 * which of them a batch runs, and holds the model.
 */
final class IterationFlow<T, M> implements Iteration<T, M>, Feedback {
  static final int PHASE = 1;

  private record Closing<M, R>(long iterations, Reduction<R> result, Update<M, R> update) {
    M next(M model, byte[] partial, long iteration) {
      return update.apply(model, result.result(partial), iteration);
    }
  }

  private record Report<M>(Output output, Function<? super M, ?> row) {}

  private final Definition job;
  private final int slices;
  private final Codec modelCodec;
  private final byte[] firstIteration;
  private final Flow<T> records;
  private final Parameter<M> model;
  private final List<Report<M>> reports = new ArrayList<>();
  private Predicate<M> done = any -> false;
  private @Nullable Closing<M, ?> closing;

  IterationFlow(Flow<T> input, String name, int slices, Codec modelCodec, M initial) {
    require(slices >= 1, "An iteration needs at least one slice, not %d", slices);
    this.job = input.job;
    this.slices = slices;
    this.modelCodec = modelCodec;
    firstIteration = Carries.carry(0, modelCodec, initial);
    require(firstIteration.length <= Program.MAX_CARRY_BYTES, "%s", tooLarge(firstIteration));
    records = new Flow<>(job, input.type, PHASE, 0, input.repeats, input.trail);
    model = job.addSetting("model", Step::carry, step -> readModel(step.carry()));
    job.setFeedback(this);
    job.atEnd(() -> require(closing != null, "The iteration has no end; call Iteration.repeat"));
    addCache(input, name);
  }

  private void addCache(Flow<T> input, String name) {
    Codec codec = input.codec();
    StoreShape shape = job.addStore(StoreShape.cache(name, slices, codec.type));
    input
        .keyByLong(lane -> record -> CacheFill.spread(lane.frame))
        .addOperator(
            name,
            (lane, edge) -> {
              var cache = new CacheStore(shape, codec.type, slices, lane.state().keyGroups());
              return new CacheFill(lane, edge, lane.state().add(cache));
            });
    var scan = new Template<>(Operator.Task.class, CacheScan.class);
    job.addOperator(
        PHASE,
        0,
        name,
        lane ->
            scan.make(
                lane,
                lane.state().store(name),
                codec,
                input.repeats,
                Rule.SIBLINGS_ARE_NUMBERED.holdsIn(job.semantics),
                records.open(lane)));
  }

  @Override
  public Stream<T> records() {
    return records;
  }

  @Override
  public Parameter<M> model() {
    return model;
  }

  @Override
  public <R> Iteration<T, M> repeat(long iterations, Reduced<R> result, Update<M, R> update) {
    require(closing == null, "Iteration.repeat is called twice");
    // The load's rows are shown as part of iteration 0. Earlier releases took a job without one.
    require(
        iterations >= (Rule.ITERATIONS_ARE_AT_LEAST_ONE.holdsIn(job.semantics) ? 1 : 0),
        "A job cannot run %d iterations; give at least 1",
        iterations);
    Reduction<R> reduction = (Reduction<R>) result;
    reduction.use();
    closing = new Closing<>(iterations, reduction, update);
    return this;
  }

  @Override
  public Iteration<T, M> until(Predicate<? super M> test) {
    job.requireUnfinished();
    done = done.or(test);
    return this;
  }

  @Override
  public <R> Iteration<T, M> output(
      String name, Class<R> type, Function<? super M, ? extends R> row) {
    reports.add(new Report<>(job.addOutput(name, job.codecs.of(type), false), row));
    return this;
  }

  @Override
  public int slices() {
    return slices;
  }

  @Override
  public boolean iterates() {
    return true;
  }

  @Override
  public int phase(byte[] carry) {
    return carry.length == 0 ? SOURCE_PHASE : PHASE;
  }

  @Override
  public long shownBatch(Step step) {
    return phase(step.carry()) == SOURCE_PHASE ? 0 : Carries.iteration(step.carry());
  }

  @Override
  public byte[] merge(byte[] carry, byte[] left, byte[] right) {
    return requireNonNull(closing).result().merge(left, right);
  }

  @Override
  public Advance advance(Step step, byte[] partial, boolean inputEnded) {
    Closing<M, ?> end = requireNonNull(closing);
    if (phase(step.carry()) == SOURCE_PHASE) {
      byte[] carry = inputEnded ? firstIteration.clone() : step.carry();
      return new Advance(carry, new byte[0], 0, inputEnded && end.iterations() == 0);
    }
    long iteration = Carries.iteration(step.carry());
    return UserCode.call("The update of the model", () -> finish(end, step, iteration, partial));
  }

  private Advance finish(Closing<M, ?> end, Step step, long iteration, byte[] partial) {
    M next = end.next(readModel(step.carry()), partial, iteration);
    byte[] carry = Carries.carry(iteration + 1, modelCodec, next);
    if (carry.length > Program.MAX_CARRY_BYTES) {
      throw new JobFailedException(tooLarge(carry));
    }
    ByteWriter rows = new ByteWriter();
    long digest = 0;
    for (Report<M> report : reports) {
      RowEncoder writer = new RowEncoder(report.output(), job.semantics);
      Words row = new Words();
      writer.add(0, 0, new Words(), UserCode.result(report.row().apply(next)), row);
      digest += writer.write(iteration, step.batch() - iteration, row, rows);
    }
    boolean last = iteration + 1 >= end.iterations() || done.test(next);
    return new Advance(carry, rows.toArray(), digest, last);
  }

  @SuppressWarnings("unchecked")
  private M readModel(byte[] carry) {
    byte[] current = phase(carry) == SOURCE_PHASE ? firstIteration : carry;
    return (M) UserCode.call("Reading the model", () -> Carries.model(modelCodec, current));
  }

  private static String tooLarge(byte[] carry) {
    return "The model takes %d bytes, and the limit is %d; keep its large parts in keyed state"
        .formatted(carry.length, Program.MAX_CARRY_BYTES);
  }

  @Override
  public String shape() {
    return "a model " + Shapes.describe(modelCodec.type);
  }
}
