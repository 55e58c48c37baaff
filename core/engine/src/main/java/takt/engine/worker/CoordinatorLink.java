package takt.engine.worker;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.CpuUse;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.base.Messenger;
import takt.base.Protocol;
import takt.base.Roster;
import takt.base.World;
import takt.engine.commit.PossibleLoss;
import takt.engine.identity.Adoption;
import takt.engine.identity.Identity;
import takt.engine.meta.Coordinators;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Machine;
import takt.engine.protocol.WaitReason;
import takt.engine.protocol.WaitReasons;
import takt.engine.worker.host.Trails;
import takt.store.BlockId;
import takt.store.BlockServer;
import takt.store.Blocks;

/**
 * A worker's side of the cluster's membership: its heartbeats, the roster, and the highest epoch
 * that it has seen. Heartbeats go to standby coordinators too, so that a new leader knows every
 * worker at once.
 */
public final class CoordinatorLink {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLink.class);

  private final Scope scope;
  private final Messenger messenger;
  private final ClusterClock clock;
  private final Blocks blocks;
  private final BlockServer store;
  private final Roster.Member self;
  private final Machine machine;
  private final LongSupplier stateStalledMs;
  private final Supplier<List<Heartbeat.Job>> jobs;
  private final WaitReasons reasons;
  private final Trails trails;
  private final DiskDoubts doubts = new DiskDoubts();
  private final SpareStatus spareStatus;
  private final Identity identity;
  private List<WaitReason> toldReasons = List.of();
  private List<BlockId> toldMissing = List.of();
  private List<Coordinators.Entry> coordinators = List.of();
  private @Nullable String leader;
  private long epoch;
  private long ping;
  private Roster roster = Roster.EMPTY;
  private int seat = -1;
  private long sequence;
  private int toldJobs;
  private long listStoredAtMs = Long.MIN_VALUE;
  private CpuUse cpu = CpuUse.UNKNOWN;
  private boolean begun;
  private boolean opened;
  private boolean reporting;
  private boolean stopping;
  private long pingedAtMs;
  private long lookedAtMs;

  /** When this process last woke from a pause, during which it could hear of no finished write. */
  private long wokeAtMs;

  CoordinatorLink(
      World world,
      WorkerConfig config,
      Messenger messenger,
      ClusterClock clock,
      Blocks blocks,
      LongSupplier stateStalledMs,
      Supplier<List<Heartbeat.Job>> jobs) {
    this.messenger = messenger;
    this.clock = clock;
    this.blocks = blocks;
    this.stateStalledMs = stateStalledMs;
    this.jobs = jobs;
    scope = new Scope(world);
    reasons = new WaitReasons(world.loop(), clock);
    trails = new Trails(world, this::report);
    machine = config.machine();
    lookedAtMs = scope.millis();
    wokeAtMs = lookedAtMs;
    self =
        new Roster.Member(
            config.id(),
            messenger.address(),
            config.host(),
            config.lanes(),
            world.random().nextLong(),
            Roster.Standing.UP);
    store = new BlockServer(world, messenger, config.id());
    identity = new Identity(scope, new Adoption(config.formerIncarnation()));
    spareStatus = new SpareStatus(scope, this);
    on(Control.RosterIs.class, Control.RosterIs::epoch, this::use);
    onRouted(Control.Ping.class, Control.Ping::epoch, this::answer);
    identity.establish(
        () -> {
          identity.markFolder(this::begin);
          identity.followLease();
        });
  }

  private void begin() {
    begun = true;
    store.open(() -> scope.execute(this::storeOpened));
    scope.world().metastore().watch(MetastorePaths.COORDINATORS, this::findCoordinators);
    findCoordinators();
    scope.every(Intervals.SLOW_LOOK_MS, this::maybeReportReasons);
  }

  WaitReasons reasons() {
    return reasons;
  }

  public Trails trails() {
    return trails;
  }

  SpareStatus spareStatus() {
    return spareStatus;
  }

  BlockServer store() {
    return store;
  }

  public Roster.Member self() {
    return self;
  }

  long incarnation() {
    return self.incarnation();
  }

  /** When a job's checkpoints may last have lost all copies of a block. */
  public PossibleLoss copiesDoubt(int keyGroups) {
    return doubts.latest(keyGroups);
  }

  /** The same for any block, and so for output. */
  public PossibleLoss outputDoubt() {
    return doubts.latestOfAnyBlock();
  }

  /** Whether only one of several hosts has workers up, or lately had. */
  public boolean mayBeOnOneHost() {
    return doubts.mayBeOnOneHost(scope.millis());
  }

  public Roster roster() {
    return roster;
  }

  /** This worker's seat, or -1 before it has one. */
  public int seat() {
    return seat;
  }

  /**
   * Handles a coordinator's message, once the worker knows that it is of that cluster, and unless a
   * later coordinator has been heard.
   */
  <M extends Record> void on(Class<M> type, ToLongFunction<M> epochOf, Consumer<M> handler) {
    onRouted(type, epochOf, (from, message) -> handler.accept(message));
  }

  private <M extends Record> void onRouted(
      Class<M> type, ToLongFunction<M> epochOf, BiConsumer<Messenger.Route, M> handler) {
    messenger.on(
        type,
        (from, message) -> {
          if (!begun) {
            return;
          }
          long its = epochOf.applyAsLong(message);
          if (its > epoch) {
            LOG.info("The coordinator at {} leads epoch {}", from.address(), its);
            epoch = its;
            ping = 0;
            leader = from.address();
            clock.follow(from.address(), its);
            scope
                .world()
                .whileLoopIsBusy(
                    from.address(),
                    MessageCodec.encode(new Control.Busy(self.id(), incarnation())));
          }
          if (its == epoch) {
            handler.accept(from, message);
          }
        });
  }

  /** Whether the latest roster that it has heard of lists this process as answering. */
  boolean isUp() {
    return seat >= 0
        && roster.member(seat).incarnation() == incarnation()
        && roster.member(seat).standing().answers();
  }

  /** See {@link Worker#handOver}. */
  void handOver(Runnable done) {
    stopping = true;
    pingedAtMs = scope.millis();
    awaitLeave(done);
  }

  private void awaitLeave(Runnable done) {
    if (isUp() && scope.millis() < pingedAtMs + BalanceTuning.UNLED_HANDOVER_MS) {
      report();
      scope.after(FailureTuning.PING_ROUND_MS, () -> awaitLeave(done));
    } else {
      done.run();
    }
  }

  public void tellLeader(Record message) {
    if (leader != null) {
      messenger.send(leader, message);
    }
  }

  /** See {@link Control.Suspect}. */
  public void suspect(long job, Fence fence, int peer, boolean silent) {
    long quietMs = messenger.quietMs(roster.member(peer).address());
    tellLeader(new Control.Suspect(job, fence, seat, peer, silent, quietMs));
  }

  /** Sends the leader a heartbeat, once for all the calls in this turn of the loop. */
  public void report() {
    if (opened && !reporting) {
      reporting = true;
      Runnable tell =
          () -> {
            reporting = false;
            tellLeader(heartbeat(ping));
          };
      if (toldJobs < Intervals.JOBS_A_REPORT_MS) {
        scope.execute(tell);
      } else {
        scope.after(toldJobs / Intervals.JOBS_A_REPORT_MS, tell);
      }
    }
  }

  /** Reports a change at once, because heartbeats are seconds apart in a large cluster. */
  private void maybeReportReasons() {
    notePause();
    if (!reasons.lasting().equals(toldReasons) || !missingBlocks().equals(toldMissing)) {
      report();
    }
  }

  private void notePause() {
    if (scope.millis() - lookedAtMs > Intervals.SLOW_LOOK_MS + FailureTuning.DISK_WELL_MS) {
      wokeAtMs = scope.millis();
    }
    lookedAtMs = scope.millis();
  }

  private List<BlockId> missingBlocks() {
    return blocks.missing().stream().limit(RecoveryTuning.MISSING_BLOCKS_NAMED).toList();
  }

  /** A ping that came through a peer is echoed only that way, since it tests both directions. */
  private void answer(Messenger.Route from, Control.Ping latest) {
    pingedAtMs = scope.millis();
    if (from.via() == null) {
      ping = Math.max(ping, latest.number());
      report();
    } else if (opened) {
      messenger.send(from, heartbeat(latest.number()));
    }
  }

  private void storeOpened() {
    opened = true;
    beat();
  }

  private void beat() {
    cpu = scope.world().cpuUse();
    tellAll();
    scope.after(Heartbeat.intervalMs(roster.members().size()), this::beat);
  }

  private void tellAll() {
    if (opened) {
      Heartbeat heartbeat = heartbeat(ping);
      coordinators.forEach(coordinator -> messenger.send(coordinator.address(), heartbeat));
    }
  }

  private Heartbeat heartbeat(long echo) {
    long[] stored = new long[0];
    if (scope.millis() >= listStoredAtMs) {
      listStoredAtMs = scope.millis() + Intervals.LIST_STORED_JOBS_MS;
      stored = store.jobs().stream().mapToLong(id -> id).toArray();
    }
    notePause();
    BlockServer.Health health = store.health();
    long stalledMs = Math.max(health.stalledMs(), stateStalledMs.getAsLong());
    Heartbeat.DiskState disk =
        new Heartbeat.DiskState(
            health.storedBytes(),
            health.space().freeBytes(),
            health.space().totalBytes(),
            Math.min(stalledMs, FailureTuning.DISK_WELL_MS + scope.millis() - wokeAtMs),
            health.blocksShort());
    toldReasons = reasons.lasting();
    toldMissing = missingBlocks();
    List<Heartbeat.Job> states = jobs.get();
    toldJobs = states.size();
    return new Heartbeat(
        stopping ? self.with(Roster.Standing.LEAVING) : self,
        machine,
        ++sequence,
        epoch,
        echo,
        roster.version(),
        identity.lease().latest(),
        disk,
        store.hasPlacedEarlierBlocks(),
        cpu,
        states,
        stored,
        toldMissing,
        toldReasons,
        trails.left(),
        trails.outlived(),
        Protocol.VERSION);
  }

  private void findCoordinators() {
    new MetastoreCalls(scope)
        .recent(
            MetastorePaths.COORDINATORS,
            found -> {
              if (found != null) {
                coordinators = Coordinators.FORMAT.decode(found.data()).all();
                tellAll();
              }
            });
  }

  private void use(Control.RosterIs message) {
    if (message.version() > roster.version()) {
      Roster before = roster;
      roster = MessageCodec.unpack(Roster.class, message.roster());
      doubts.rosterChanged(before, roster, scope.millis());
      if (seat < 0 || before.member(seat).incarnation() != incarnation()) {
        // A worker knows nothing of the time before the first roster that lists it.
        doubts.doubtAll(roster, scope.millis());
      }
      seat = roster.seatOf(self.id());
      blocks.use(roster);
      store.use(roster);
    }
  }
}
