package takt.engine.coordinator;

import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.DiskSpace;
import takt.base.MessageCodec;
import takt.base.Messenger;
import takt.base.StoredFormat;
import takt.base.World;
import takt.engine.archive.PackCarrier;
import takt.engine.code.FileLoader;
import takt.engine.code.JobCode;
import takt.engine.coordinator.clock.ClockPoll;
import takt.engine.coordinator.election.LeaderElection;
import takt.engine.coordinator.membership.HeartbeatTable;
import takt.engine.identity.Founder;
import takt.engine.identity.Identity;
import takt.engine.identity.LeaseWitnesses;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.meta.Coordinators;
import takt.engine.meta.LeaseRecord;
import takt.engine.meta.Scope;
import takt.engine.meta.StandstillMessages;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.DryRounds;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.WaitReasons;
import takt.engine.publish.LogAudit;
import takt.engine.recompute.RecomputeMessages;
import takt.engine.recompute.TrialMessages;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/**
 * A coordinator process. As a standby it only listens to the workers; while it leads, a {@link
 * LeadingCoordinator} does the work. Make it on the loop.
 */
public final class Coordinator {
  private final CoordinatorContext context;
  private final LeaderElection election;
  private final Admin admin;
  private @Nullable LeadingCoordinator leader;

  public Coordinator(World world, CoordinatorConfig config, JobLoader loader) {
    Messenger messenger = new Messenger(world);
    Scope scope = new Scope(world);
    ClusterClock clock = new ClusterClock(world, messenger);
    Blocks blocks = new BlockClient(world, messenger);
    Identity identity = new Identity(scope, new Founder(config.hasServed()));
    context =
        new CoordinatorContext(
            scope,
            config,
            identity,
            messenger,
            clock,
            blocks,
            new FileLoader(loader, world, messenger, blocks),
            new HeartbeatTable(scope),
            new EventLog(clock::millis),
            new WaitReasons(world.loop(), clock),
            new TreeMap<>(),
            new TreeMap<>());
    election =
        new LeaderElection(
            scope,
            new Coordinators.Entry(config.id(), messenger.address(), config.http()),
            identity,
            clock,
            context.heartbeatTable(),
            this::reach,
            this::lead,
            this::standBy);
    ClockPoll clockPoll = new ClockPoll(context, this::heard);
    LeaseWitnesses witnesses = new LeaseWitnesses(identity, clockPoll::heard);
    identity.establish(
        () -> {
          clockPoll.start();
          election.register();
        });
    admin = new AdminRequests(world.loop(), () -> leader);

    messenger.on(
        Heartbeat.class,
        (from, heartbeat) -> {
          // Only now, so that a start with a metastore that all workers refuse binds no folder.
          identity.markFolder(() -> {});
          if (context.heartbeatTable().of(heartbeat.self()) == null) {
            witnesses.heard(heartbeat);
          } else {
            clockPoll.heard(heartbeat);
          }
        });
    messenger.on(
        Control.Stopped.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.stopped(m))));
    messenger.on(
        DryRounds.Report.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.heard(m))));
    messenger.on(
        LogAudit.Passed.class,
        (from, m) -> inTerm(now -> now.withJob(m.asked().job(), job -> job.audited(m))));
    messenger.on(
        CopyAhead.Ready.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.copied(m))));
    messenger.on(
        Control.LayoutIs.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.layoutIs(m))));
    messenger.on(
        Control.CheckpointNeeded.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.hastenCheckpoint())));
    messenger.on(
        Control.HeldUp.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.heldUp(m))));
    messenger.on(
        FileLoader.Opened.class,
        (from, m) ->
            context.fileOpeners().getOrDefault(m.reference(), new HashSet<>()).add(m.address()));
    messenger.on(
        PackCarrier.Report.class,
        (from, m) ->
            inTerm(
                now -> now.withJob(m.job(), job -> job.archiver().ifPresent(its -> its.heard(m)))));
    messenger.on(
        ClusterClock.ClocksAre.class,
        (from, m) -> {
          clockPoll.answered(from, m);
          inTerm(now -> now.term().membership().level().heard(from.address(), m.protocol()));
        });
    messenger.on(
        TrialMessages.Found.class,
        (from, m) ->
            inTerm(
                now ->
                    now.term()
                        .trials()
                        .getOrDefault(m.question(), late -> {})
                        .accept(m.findings())));
    messenger.on(RecomputeMessages.StateIs.class, (from, m) -> inTerm(now -> now.heard(m)));
    messenger.on(Control.Busy.class, (from, m) -> inTerm(now -> now.term().membership().heard(m)));
    messenger.on(Control.Suspect.class, (from, m) -> inTerm(now -> now.suspect(m)));
    messenger.on(
        StandstillMessages.StandstillsAsked.class,
        (from, m) ->
            inTerm(
                now ->
                    messenger.send(
                        from,
                        new StandstillMessages.StandstillsAre(
                            m.question(), now.standstills(), now.runningJobs()))));
    messenger.onBroken(
        (address, refused) -> {
          election.linkBroke(address, refused);
          inTerm(now -> now.term().membership().linkBroke(address, refused));
        });
    // Loads these codecs and formats now, so that the first recovery does not wait for that.
    MessageCodec.prepare(
        AttemptStart.class,
        AttemptLayout.class,
        AttemptStart.BatchRanges.class,
        Control.Stop.class,
        Control.Plan.class,
        Control.RosterIs.class);
    StoredFormat.prepare(JobRecord.FORMAT, Head.FORMAT, LogSegment.FORMAT, Checkpoint.Index.FORMAT);
  }

  public Messenger messenger() {
    return context.messenger();
  }

  public Admin admin() {
    return admin;
  }

  /** Where this process says what it waits for. Users see that while it leads. */
  public WaitReasons reasons() {
    return context.reasons();
  }

  /** Hears, on the loop, of the disks of those members of the metastore that answer. */
  public void metastoreDisksAre(Map<String, DiskSpace> byMember) {
    context.metastoreDisks().clear();
    context.metastoreDisks().putAll(byMember);
  }

  /** Fails a job whose code is ending this process. */
  public void endedBy(long job, String how) {
    inTerm(now -> now.withJob(job, its -> its.fail(JobCode.endsNode(context.config().id(), how))));
  }

  public long messagesSent() {
    return context.messenger().sent();
  }

  private void heard(Heartbeat heartbeat) {
    if (context.heartbeatTable().record(heartbeat)) {
      inTerm(now -> now.heard(heartbeat));
    }
  }

  private void lead(long epoch) {
    context
        .events()
        .add(ClusterView.Kind.LEADER, "", context.config().id() + " leads epoch " + epoch);
    leader =
        new LeadingCoordinator(
            new Reign(context, epoch, context.scope().child(), election::resign));
  }

  private int reach() {
    return leader != null && leader.term().isReady()
        ? leader.term().membership().reach()
        : LeaseRecord.MOST;
  }

  private void standBy() {
    if (leader != null) {
      context.events().add(ClusterView.Kind.LEADER, "", context.config().id() + " no longer leads");
      leader.close();
      leader = null;
    }
  }

  private void inTerm(Consumer<LeadingCoordinator> action) {
    if (leader != null && leader.term().isReady()) {
      action.accept(leader);
    }
  }
}
