package takt.engine.publish;

import java.util.function.Function;
import takt.api.connector.LogSink;
import takt.engine.job.SinkRoute;
import takt.runtime.OutputSchema;

/**
 * One of a job's sinks, and what a worker lends to fill it.
 *
 * @param threads how many may encode rows
 * @param memoryBytes about what one batch's encoded rows may take; a larger batch is published in
 *     steps
 */
public record PublisherContext(
    SinkRoute route,
    LogSink sink,
    Function<OutputSchema, RowCursor> cursors,
    int threads,
    long memoryBytes) {}
