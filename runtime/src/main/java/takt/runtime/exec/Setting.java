package takt.runtime.exec;

import java.util.function.Function;
import takt.api.Parameter;
import takt.runtime.Step;

/**
 * A value that functions read from their context: a parameter, or an iteration's model.
 *
 * @param index its place among the job's settings
 * @param source gives the part of a step that the value is made from; while that is the same
 *     instance, the value is not made again
 */
public record Setting<P>(
    String name, int index, Function<Step, Object> source, Function<Step, Object> value)
    implements Parameter<P> {}
