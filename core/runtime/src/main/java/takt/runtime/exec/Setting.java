package takt.runtime.exec;

import java.util.function.Consumer;
import java.util.function.Function;
import takt.api.Parameter;
import takt.runtime.Step;

/**
 * A value that functions read from their context: a parameter, or an iteration's model.
 *
 * @param index its place among the job's settings
 * @param source gives the part of a step that the value is made from; while that is the same
 *     instance, the value is not made again
 * @param release hears of a step whose value is no longer used
 */
public record Setting<P>(
    String name,
    int index,
    Function<Step, Object> source,
    Function<Step, Object> value,
    Consumer<Step> release)
    implements Parameter<P> {}
