package takt.api;

import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A loop over kept records. Each iteration sends one slice of them through {@link #records},
 * reduces what comes out to one result, and makes the next model from that. Keyed state lasts from
 * one iteration to the next.
 *
 * <p>An iteration is a batch. {@link Context#batch} and the clock go on from the batches that
 * loaded the records. In outputs, the column {@code batch} holds the iteration's number, and 0 for
 * the load.
 */
public interface Iteration<T, M> {
  /** The current slice. Each record has the partition and offset that it was loaded from. */
  Stream<T> records();

  /** The model that the iteration before made. Functions read it with {@link Context#get}. */
  Parameter<M> model();

  /**
   * Closes the loop, which ends after this many iterations at the latest, which must be at least
   * one. Call it once.
   */
  <R> Iteration<T, M> repeat(long iterations, Reduced<R> result, Update<M, R> update);

  /** Also ends the loop as soon as a new model passes this test. */
  Iteration<T, M> until(Predicate<? super M> done);

  /** Writes a row about each new model to an output. */
  <R> Iteration<T, M> output(String name, Class<R> type, Function<? super M, ? extends R> row);

  /** Makes the next model. If it throws, the job fails. */
  @FunctionalInterface
  interface Update<M, R> {
    /**
     * @param iteration the one that gave the result, from 0
     */
    M apply(M model, R result, long iteration);
  }
}
