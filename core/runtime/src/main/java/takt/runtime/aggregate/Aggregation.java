package takt.runtime.aggregate;

import java.util.function.BinaryOperator;
import java.util.function.Function;
import takt.runtime.codec.Codec;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Edge;

/**
 * What both ends of an aggregate's shuffle know.
 *
 * <p>They exchange <em>parts</em>. A part is a shuffled record that stands for one or more of a
 * key's records, and has the origin of the first. After the key come their earliest time, their
 * latest time and their merged value.
 *
 * @param codec of the values
 */
public record Aggregation(
    String name,
    Edge edge,
    Codec keyCodec,
    Codec codec,
    Function<Object, Object> valueOf,
    BinaryOperator<Object> merge) {
  static final int TIME_WORDS = 2;

  /** A merged value belongs to no one record, so trouble with it fails the job. */
  RuntimeException failed(Throwable failure) {
    return UserCode.failed("Merging the values of '" + name + "'", failure);
  }
}
