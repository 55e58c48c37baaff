package takt.runtime.scan;

import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import takt.api.Context;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Edge;

/**
 * One {@link takt.api.KeyedStream#scan} of a job. All lanes share it.
 *
 * @param edge that of the records
 * @param sums the edge of the sums on their way to a key's owner, and of the states that it gives
 *     to helpers
 * @param empty a new key's state, encoded
 * @param next makes the steps that take the results
 */
public record Scan(
    String name,
    Edge edge,
    Edge sums,
    Codec records,
    Codec states,
    long[] empty,
    BiFunction<Object, Context, Object> valueOf,
    BinaryOperator<Object> merge,
    BiFunction<Object, Object, Object> result,
    Function<Stage, Receiver> next) {
  /** Names one of this scan's keys among all of a job's split keys. */
  long splitKey(long keyHash) {
    return splitKey(keyHash, edge.id());
  }

  static long splitKey(long keyHash, int edge) {
    return keyHash + edge * 0x9E3779B97F4A7C15L;
  }

  Object newEmpty() {
    return states.read(new Words(empty, 0, empty.length));
  }

  RuntimeException mergeFailed(Throwable failure) {
    return UserCode.failed("The merge of '" + name + "'", failure);
  }
}
