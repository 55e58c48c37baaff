package takt.engine.remake;

import java.util.function.LongSupplier;
import takt.base.World;
import takt.engine.job.JobLoader;
import takt.engine.plan.Reasons;
import takt.store.Blocks;

/**
 * What a worker lends to the making of lost output.
 *
 * @param clockMs the cluster's time
 * @param liveStateBytes the memory that the worker's running jobs take
 */
public record Bench(
    World world,
    String workerId,
    Blocks blocks,
    JobLoader loader,
    Reasons reasons,
    LongSupplier clockMs,
    LongSupplier liveStateBytes) {}
