package takt.engine.protocol;

import java.util.Map;
import takt.base.Message;
import takt.engine.job.JobSpec;

/**
 * Tells a worker that a running job is about to be upgraded to this code. Its heartbeat says when
 * it is ready for that.
 *
 * @param number tells this order from that of a refused upgrade, which had the same revision
 * @param parameters the latest values, which only workers before protocol 5 use
 */
@Message(tag = 123)
public record Preload(
    long epoch, long number, JobSpec spec, long originMs, Map<String, String> parameters) {}
