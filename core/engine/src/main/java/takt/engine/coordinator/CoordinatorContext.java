package takt.engine.coordinator;

import java.util.Map;
import java.util.Set;
import takt.base.DiskSpace;
import takt.base.Messenger;
import takt.engine.coordinator.membership.HeartbeatTable;
import takt.engine.identity.Identity;
import takt.engine.job.JobLoader;
import takt.engine.meta.Scope;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.WaitReasons;
import takt.store.Blocks;

/**
 * The parts of a coordinator that outlast its terms as leader.
 *
 * @param fileOpeners for each parameter's file that is being set, the addresses that have opened it
 */
public record CoordinatorContext(
    Scope scope,
    CoordinatorConfig config,
    Identity identity,
    Messenger messenger,
    ClusterClock clock,
    Blocks blocks,
    JobLoader loader,
    HeartbeatTable heartbeatTable,
    EventLog events,
    WaitReasons reasons,
    Map<String, DiskSpace> metastoreDisks,
    Map<String, Set<String>> fileOpeners) {}
