package takt.engine.coordinator.election;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Metastore.Found;
import takt.engine.coordinator.Reign;
import takt.engine.coordinator.membership.HeartbeatTable;
import takt.engine.identity.Identity;
import takt.engine.meta.Coordinators;
import takt.engine.meta.Leader;
import takt.engine.meta.LeaseRecord;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.ClusterClock;

/**
 * Elects the leader. The leader rewrites the lease several times a second, and a standby that sees
 * no change for a while takes the next epoch. So does a standby that hears over twice as many
 * workers as the leader says it reaches. Safety does not rest on that timing: every write checks
 * the epoch, so a deposed leader can write nothing, whatever it believes.
 */
public final class LeaderElection {
  private final Scope scope;
  private final MetastoreCalls meta;
  private final Coordinators.Entry self;
  private final Identity identity;
  private final ClusterClock clock;
  private final HeartbeatTable heartbeatTable;
  private final IntSupplier reach;
  private final LongConsumer onLead;
  private final Runnable onStandBy;
  private long token;
  private long leadingEpoch;
  private long highestEpoch;
  private @Nullable String leaderAddress;
  private int seenVersion = -1;
  private int quietLooks;
  private int strandedLooks;
  private long seenEpoch;
  private long resetEpoch;
  private long refusedEpoch;
  private EventLoop.@Nullable Timer nextLook;

  public LeaderElection(
      Scope scope,
      Coordinators.Entry self,
      Identity identity,
      ClusterClock clock,
      HeartbeatTable heartbeatTable,
      IntSupplier reach,
      LongConsumer onLead,
      Runnable onStandBy) {
    this.scope = scope;
    this.self = self;
    this.identity = identity;
    this.clock = clock;
    this.heartbeatTable = heartbeatTable;
    this.reach = reach;
    this.onLead = onLead;
    this.onStandBy = onStandBy;
    meta = new MetastoreCalls(scope);
    token = scope.world().random().nextLong();
  }

  /** Gives up the lead, and lets others bid first. */
  public void resign() {
    leadingEpoch = 0;
    token = scope.world().random().nextLong();
    quietLooks = -FailureTuning.QUIET_LOOKS;
    onStandBy.run();
  }

  /**
   * Hears of a broken link. If the leader's port is closed, a standby need not wait for the lease
   * to lapse.
   */
  public void linkBroke(String address, boolean refused) {
    if (!address.equals(leaderAddress)) {
      return;
    }
    if (!refused) {
      resetEpoch = seenEpoch;
      scope.after(FailureTuning.LEASE_TICK_MS / 5, () -> scope.world().network().connect(address));
    } else if (refusedEpoch != seenEpoch) {
      refusedEpoch = seenEpoch;
      if (nextLook != null) {
        nextLook.cancel();
        look();
      }
    }
  }

  /** Lists this coordinator in the metastore, and takes part from then on. */
  public void register() {
    meta.latest(
        MetastorePaths.COORDINATORS,
        found -> {
          List<Coordinators.Entry> all =
              new ArrayList<>(
                  found == null ? List.of() : Coordinators.FORMAT.decode(found.data()).all());
          if (all.contains(self)) {
            look();
            return;
          }
          all.removeIf(
              entry -> entry.id().equals(self.id()) || entry.address().equals(self.address()));
          all.add(self);
          Change change =
              MetastoreCalls.put(
                  MetastorePaths.COORDINATORS,
                  found,
                  Coordinators.FORMAT.encode(new Coordinators(all)));
          scope
              .world()
              .metastore()
              .write(
                  List.of(identity.stillThisCluster(), change),
                  scope.guarded(outcome -> register()));
        });
  }

  private void look() {
    nextLook = null;
    meta.recent(MetastorePaths.LEASE, found -> identity.sawLease(found, () -> act(found)));
  }

  private void act(@Nullable Found found) {
    if (found == null) {
      Leader first = new Leader(1, self, token);
      write(
          0,
          List.of(
              new Metastore.Create(MetastorePaths.LEADER, Leader.FORMAT.encode(first)),
              new Metastore.Create(MetastorePaths.LEASE, encode(first, List.of())),
              new Metastore.Create(MetastorePaths.JOBS, new byte[0]),
              new Metastore.Create(MetastorePaths.LOGS, new byte[0]),
              new Metastore.Create(MetastorePaths.PUBLISHED, new byte[0])));
      return;
    }
    LeaseRecord leaseRecord = LeaseRecord.FORMAT.decode(found.data());
    clock.learn(leaseRecord.jumps());
    if (leaseRecord.leader().token() == token) {
      hold(leaseRecord, found);
    } else {
      watch(leaseRecord, found);
    }
  }

  private void hold(LeaseRecord leaseRecord, Found lease) {
    Leader holder = leaseRecord.leader();
    if (leadingEpoch != holder.epoch()) {
      leadingEpoch = holder.epoch();
      highestEpoch = holder.epoch();
      leaderAddress = null;
      clock.follow(self.address(), holder.epoch());
      onLead.accept(holder.epoch());
    }
    write(
        FailureTuning.LEASE_TICK_MS,
        List.of(
            MetastoreCalls.put(
                MetastorePaths.LEASE, lease, encode(holder, leaseRecord.earlier()))));
  }

  private void watch(LeaseRecord leaseRecord, Found lease) {
    Leader holder = leaseRecord.leader();
    if (leadingEpoch != 0) {
      resign();
    }
    boolean wasSelf = holder.coordinator().id().equals(self.id());
    if (!wasSelf) {
      leaderAddress = holder.coordinator().address();
      clock.follow(leaderAddress, holder.epoch());
    }
    boolean ownEarlierProcess = wasSelf && holder.epoch() > highestEpoch;
    quietLooks = lease.version() == seenVersion ? quietLooks + 1 : Math.min(0, quietLooks + 1);
    seenVersion = lease.version();
    seenEpoch = holder.epoch();
    strandedLooks = heartbeatTable.heard() > 2L * leaseRecord.reach() ? strandedLooks + 1 : 0;
    if (quietLooks < quietLooksNeeded(ownEarlierProcess)
        && strandedLooks < FailureTuning.STRANDED_LOOKS) {
      nextLook = scope.after(FailureTuning.LEASE_TICK_MS, this::look);
      return;
    }
    Leader next = new Leader(holder.epoch() + 1, self, token);
    write(
        0,
        List.of(
            new Metastore.Update(
                MetastorePaths.LEADER,
                Reign.leaderVersion(holder.epoch()),
                Leader.FORMAT.encode(next)),
            MetastoreCalls.put(
                MetastorePaths.LEASE,
                lease,
                encode(next, leaseRecord.earlierAfter(lease.version())))));
  }

  /**
   * How many looks must find the lease unchanged before a takeover. None, if the link broke and was
   * then refused, which shows that the leader has died. One after a refusal alone, since that may
   * be a firewall's, and coordinators behind one would otherwise depose each other without end.
   */
  private int quietLooksNeeded(boolean ownEarlierProcess) {
    if (refusedEpoch == seenEpoch) {
      return resetEpoch == seenEpoch ? 0 : 1;
    }
    if (ownEarlierProcess) {
      return 1;
    }
    // A takeover of many jobs is itself the longest pause that a leader has.
    int forJobs =
        quietLooks < FailureTuning.QUIET_LOOKS
            ? 0
            : heartbeatTable.attempts() / FailureTuning.JOBS_A_QUIET_LOOK;
    return FailureTuning.QUIET_LOOKS + forJobs;
  }

  private byte[] encode(Leader leader, List<LeaseRecord.Mark> earlier) {
    return LeaseRecord.FORMAT.encode(
        new LeaseRecord(leader, reach.getAsInt(), earlier, clock.jumpsToStore()));
  }

  /** Writes without checking the result, since the next look shows it. */
  private void write(long pauseMs, List<Change> changes) {
    scope
        .world()
        .metastore()
        .write(
            Stream.concat(Stream.of(identity.stillThisCluster()), changes.stream()).toList(),
            scope.guarded(
                outcome ->
                    scope.after(
                        outcome == Metastore.Outcome.DONE ? pauseMs : FailureTuning.LEASE_TICK_MS,
                        this::look)));
  }
}
