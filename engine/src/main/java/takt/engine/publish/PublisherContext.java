package takt.engine.publish;

import java.util.function.Function;
import java.util.function.LongConsumer;
import takt.api.connector.LogSink;
import takt.engine.job.SinkRoute;
import takt.runtime.OutputSchema;

/**
 * One of a job's sinks, and what a worker lends to fill it.
 *
 * @param threads how many may encode rows
 * @param memoryBytes about what one batch's encoded rows may take; a larger batch is published in
 *     steps
 * @param wholeBefore hears, on the loop of the worker of rank 0, how far the sink is whole
 */
public record PublisherContext(
    SinkRoute route,
    LogSink sink,
    Function<OutputSchema, RowCursor> cursors,
    int threads,
    long memoryBytes,
    LongConsumer wholeBefore) {}
