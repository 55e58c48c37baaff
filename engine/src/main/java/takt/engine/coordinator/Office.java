package takt.engine.coordinator;

import java.util.Map;
import java.util.Set;
import takt.base.Post;
import takt.base.Space;
import takt.engine.job.JobLoader;
import takt.engine.meta.Scope;
import takt.engine.plan.ClusterClock;
import takt.engine.plan.Reasons;
import takt.store.Blocks;

/**
 * The parts of a coordinator that outlast its terms as leader.
 *
 * @param fileOpeners for each parameter's file that is being set, the addresses that have opened it
 */
record Office(
    Scope scope,
    CoordinatorConfig config,
    Post post,
    ClusterClock clock,
    Blocks blocks,
    JobLoader loader,
    Sightings sightings,
    Events events,
    Reasons reasons,
    Map<String, Space> metastoreDisks,
    Map<String, Set<String>> fileOpeners) {}
