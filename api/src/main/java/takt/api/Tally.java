package takt.api;

import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/**
 * A keyed update that is a merge: each record gives a value, which is merged into its key's state.
 * That lets {@link KeyedStream#scan} split a hot key over many threads.
 *
 * <p>The merge must be exactly associative, and commutative among the values of one batch. A count
 * or a maximum is, and a sum of doubles is not. If splitting a key would change a result, the job
 * fails instead and names the step.
 *
 * @param empty a new key's state; merging it with a value must give that value
 * @param valueOf may be called more than once for a record; if it throws, the record goes to {@code
 *     rejects}
 * @param merge takes the earlier value first, and may change and return either argument; if it
 *     throws, the job fails
 */
public record Tally<T, S>(
    S empty, BiFunction<? super T, Context, ? extends S> valueOf, BinaryOperator<S> merge) {}
