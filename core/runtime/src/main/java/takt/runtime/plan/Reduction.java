package takt.runtime.plan;

import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import takt.api.Reduced;
import takt.runtime.codec.Codec;
import takt.runtime.exec.Carries;
import takt.runtime.exec.UserCode;

/** How an iteration's records come to one result, by way of each lane's partial. */
final class Reduction<R> implements Reduced<R> {
  private final Flow<?> input;
  private final Codec codec;
  private final byte[] none;
  private final BinaryOperator<R> combine;
  private final UnaryOperator<R> finish;
  private final StreamUse step;
  private boolean used;

  /**
   * @param finish turns what all lanes have combined into the result
   */
  Reduction(
      Flow<?> input,
      Codec codec,
      R none,
      BinaryOperator<R> combine,
      UnaryOperator<R> finish,
      StreamUse step) {
    Definition.require(
        input.phase == IterationFlow.PHASE,
        "sum and reduce work only on the records of an iteration");
    this.input = input;
    this.codec = codec;
    this.none = Carries.encode(0, codec, none);
    this.combine = combine;
    this.finish = finish;
    this.step = step;
    input.job.atEnd(
        () -> Definition.require(used, "A sum or reduce is not passed to Iteration.repeat"));
  }

  void use() {
    used = true;
    input.use(step);
  }

  R result(byte[] merged) {
    return finish.apply(read(merged));
  }

  @SuppressWarnings("unchecked")
  private R read(byte[] partial) {
    return (R) Carries.decode(0, codec, partial.length == 0 ? none : partial);
  }

  byte[] merge(byte[] left, byte[] right) {
    return UserCode.call(
        "The job's reduce", () -> Carries.encode(0, codec, combine.apply(read(left), read(right))));
  }
}
