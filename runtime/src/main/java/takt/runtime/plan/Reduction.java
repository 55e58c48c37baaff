package takt.runtime.plan;

import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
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
  private final Link step;
  private boolean used;

  Reduction(Flow<?> input, Codec codec, R none, BinaryOperator<R> combine, Link step) {
    Definition.require(
        input.phase == Loop.PHASE, "sum and reduce work only on the records of an iteration");
    this.input = input;
    this.codec = codec;
    this.none = Carries.encode(0, codec, none);
    this.combine = combine;
    this.step = step;
    input.job.atEnd(
        () -> Definition.require(used, "A sum or reduce is not passed to Iteration.repeat"));
  }

  static long[] addTotals(long[] left, long[] right, LongBinaryOperator addition) {
    for (int i = 0; i < left.length; i++) {
      left[i] = addition.applyAsLong(left[i], right[i]);
    }
    return left;
  }

  void use() {
    used = true;
    input.use(step);
  }

  @SuppressWarnings("unchecked")
  R read(byte[] partial) {
    return (R) Carries.decode(0, codec, partial.length == 0 ? none : partial);
  }

  byte[] merge(byte[] left, byte[] right) {
    return UserCode.call(
        "The job's reduce", () -> Carries.encode(0, codec, combine.apply(read(left), read(right))));
  }
}
