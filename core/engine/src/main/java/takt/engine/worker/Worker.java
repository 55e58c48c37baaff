package takt.engine.worker;

import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import takt.base.Fence;
import takt.base.Messenger;
import takt.base.Roster;
import takt.base.World;
import takt.engine.archive.PackCarrier;
import takt.engine.code.Defects;
import takt.engine.code.FileLoader;
import takt.engine.code.JobCode;
import takt.engine.commit.PartnerNews;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.log.KeyRead;
import takt.engine.meta.Scope;
import takt.engine.migrations.Twins;
import takt.engine.pick.PickServer;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.DryRounds;
import takt.engine.protocol.Hold;
import takt.engine.protocol.Preload;
import takt.engine.recompute.Recomputations;
import takt.engine.recompute.RecomputeContext;
import takt.engine.recompute.RecomputeParts;
import takt.engine.shuffle.LargeFrame;
import takt.engine.shuffle.Neighbours;
import takt.engine.shuffle.ShuffleFrame;
import takt.engine.worker.host.JobHost;
import takt.engine.worker.host.LogFollowers;
import takt.engine.worker.host.NextCode;
import takt.engine.worker.move.JoinMessages;
import takt.runtime.disk.StateRoom;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/**
 * A worker process. It holds its share of the block store, loads the jobs that it is told to, and
 * passes each message to the job that it is for. Make it on the loop.
 */
public final class Worker {
  private final WorkerContext node;
  private final Recomputations recomputations;
  private final Defects defects;

  /** In the order in which they were loaded. */
  private final Map<Long, JobHost> jobs = new LinkedHashMap<>();

  private long unloadedAtMs = Long.MIN_VALUE;

  public Worker(World world, WorkerConfig config, JobLoader plain, LogFollowers followers) {
    defects = new Defects(world);
    Messenger messenger = new Messenger(world);
    ClusterClock clock = new ClusterClock(world, messenger);
    Blocks blocks = new BlockClient(world, messenger);
    JobLoader loader = new FileLoader(plain, world, messenger, blocks);
    messenger.on(PackCarrier.Order.class, new PackCarrier(world, messenger, blocks, loader)::heard);
    StateFiles stateFiles = new StateFiles(world.disk(), world.loop());
    CoordinatorLink link =
        new CoordinatorLink(
            world,
            config,
            messenger,
            clock,
            blocks,
            stateFiles::stalledMs,
            () -> jobs.values().stream().map(JobHost::state).toList());
    StateRoom stateRoom = stateFiles.roomOn(config.machine());
    node =
        new WorkerContext(
            world,
            config,
            messenger,
            clock,
            blocks,
            link.store(),
            stateRoom,
            loader,
            followers,
            link);
    followers.join(new LogFollowers.Host(world, messenger, clock, blocks, node.reasons()));

    LongSupplier stateBytes = () -> jobs.values().stream().mapToLong(JobHost::stateBytes).sum();
    recomputations =
        new Recomputations(
            new RecomputeContext(
                world,
                config.id(),
                messenger,
                clock,
                link::roster,
                blocks,
                loader,
                node.reasons(),
                stateRoom,
                stateBytes,
                config.wholeFrameBytes()));
    new PickServer(world, messenger, blocks, link::roster);
    new Neighbours(new Scope(world), config.id(), link::roster).start();

    link.on(Control.Load.class, Control.Load::epoch, this::load);
    link.on(Preload.class, Preload::epoch, m -> withJob(m.spec().id(), job -> job.preload(m)));
    link.on(Hold.class, Hold::epoch, m -> withJob(m.job(), job -> job.hold(m)));
    link.on(DryRounds.class, DryRounds::epoch, m -> withJob(m.job(), job -> job.dryRun(m)));
    link.on(DryRounds.End.class, DryRounds.End::epoch, m -> withJob(m.job(), JobHost::endDryRun));
    link.on(Control.Unload.class, Control.Unload::epoch, m -> unload(m.job()));
    link.on(Control.Trim.class, Control.Trim::epoch, m -> node.store().trim(m.trimMarks()));
    link.on(Control.Stop.class, m -> m.fence().epoch(), m -> withJob(m.job(), job -> job.stop(m)));
    link.on(Twins.Halt.class, Twins.Halt::epoch, m -> withJob(m.job(), job -> job.halt(m.fence())));
    link.on(
        AttemptStart.class,
        m -> m.joins() ? m.plan().epoch() : m.fence().epoch(),
        m -> withJob(m.job().id(), job -> job.start(m)));
    link.on(
        Control.LayoutAsked.class,
        Control.LayoutAsked::epoch,
        m -> withJob(m.job(), JobHost::tellLayout));
    link.on(
        Control.MembersAre.class,
        m -> m.members().epoch(),
        m -> withJob(m.job(), job -> job.heard(m)));
    messenger.on(PartnerNews.class, (from, m) -> withJob(m.job(), job -> job.receive(m)));
    link.on(Control.Plan.class, Control.Plan::epoch, m -> withJob(m.job(), job -> job.plan(m)));
    link.on(
        Control.CheckpointWanted.class,
        Control.CheckpointWanted::epoch,
        m -> withJob(m.job(), JobHost::hastenCheckpoint));
    link.on(
        CopyAhead.Order.class,
        CopyAhead.Order::epoch,
        m -> withJob(m.job(), job -> job.copyAhead(m)));
    messenger.on(CopyAhead.Piece.class, (from, m) -> withJob(m.job(), job -> job.receive(from, m)));
    messenger.on(CopyAhead.Loaded.class, (from, m) -> withJob(m.job(), job -> job.receive(m)));
    messenger.on(
        JoinMessages.Ask.class, (from, m) -> withJob(m.job(), job -> job.receive(from, m)));
    messenger.on(JoinMessages.Snapshot.class, (from, m) -> withJob(m.job(), job -> job.receive(m)));
    messenger.on(KeyRead.Ask.class, this::readKey);
    RecomputeParts parts = recomputations.parts();
    messenger.on(
        ShuffleFrame.class,
        (from, m) -> route(m.job(), m.fence(), () -> parts.receive(m), job -> job.receive(m)));
    messenger.on(
        ShuffleFrame.Ask.class,
        (from, m) ->
            route(m.job(), m.fence(), () -> parts.receive(from, m), job -> job.receive(from, m)));
    messenger.on(
        ShuffleFrame.NotYet.class,
        (from, m) -> route(m.job(), m.fence(), () -> parts.receive(m), job -> job.receive(m)));
    BiConsumer<Messenger.Route, LargeFrame> ofLargeFrame =
        (from, m) ->
            route(m.job(), m.fence(), () -> parts.receive(from, m), job -> job.receive(from, m));
    messenger.on(LargeFrame.Offer.class, ofLargeFrame::accept);
    messenger.on(LargeFrame.Pull.class, ofLargeFrame::accept);
    messenger.on(LargeFrame.Piece.class, ofLargeFrame::accept);
    messenger.onBroken((address, refused) -> jobs.values().forEach(job -> job.linkBroke(address)));
  }

  /** The number that identifies this process, as opposed to the worker's earlier ones. */
  public long incarnation() {
    return node.coordinators().incarnation();
  }

  /** Whether the latest roster that it has heard of lists this process as answering. */
  public boolean isUp() {
    return node.coordinators().isUp();
  }

  /**
   * Asks the leader to move this worker's work to others, and calls back once the process may end:
   * when no job needs it, when too few workers would stay, or when no leader answers.
   */
  public void handOver(Runnable done) {
    if (jobs.isEmpty()) {
      done.run();
    } else {
      node.coordinators().handOver(done);
    }
  }

  /** The attempt of a job that this worker runs, or none. */
  public Fence attemptOf(long job) {
    JobHost host = jobs.get(job);
    return host == null ? Fence.NONE : host.state().started();
  }

  /** Whether any job is loaded here, or has this worker as a spare. */
  public boolean hasJobs() {
    return !jobs.isEmpty() || node.coordinators().spareStatus().isOrdered();
  }

  /** Whether other workers of its machine need all the cores. */
  public boolean isSpare() {
    SpareStatus spareStatus = node.coordinators().spareStatus();
    return spareStatus.isOrdered() || spareStatus.isLikely();
  }

  /** Whether its machine has many workers, and a core for each of their lanes. */
  public boolean isOneOfManyWithOwnCores() {
    Roster roster = node.coordinators().roster();
    String own = node.coordinators().self().addressWithoutPort();
    IntSummaryStatistics lanes =
        roster.members().stream()
            .filter(member -> member.standing().answers())
            .filter(member -> member.addressWithoutPort().equals(own))
            .mapToInt(Roster.Member::lanes)
            .summaryStatistics();
    return lanes.getCount() >= WarmUpTuning.MANY_WORKERS
        && lanes.getSum() <= node.config().machine().cores().cardinality();
  }

  /** Whether it offers to take part in any job. */
  public boolean isReadyForAJob() {
    return jobs.values().stream().anyMatch(job -> job.state().loaded());
  }

  /** Frees all that its jobs hold, for a worker that ends while its process goes on. */
  public void unloadAll() {
    List.copyOf(jobs.keySet()).forEach(this::unload);
  }

  /**
   * Frees memory when the heap is full, unless a job has just freed its own. It stops dry runs or
   * recomputations if there are any, and otherwise one job. The heap does not tell which job owns
   * an object, so that is the first of these: a job whose lane ran out of memory; a shadow; one
   * whose broadcast tables take over a fifth of what is used, since state makes way for them; the
   * job with most state, if state takes over a third of what is used or no job has a jar; the job
   * whose jar was loaded last.
   */
  public void shedJob(long usedBytes) {
    List<JobHost> dry = jobs.values().stream().filter(job -> job.dryRound() != null).toList();
    dry.forEach(JobHost::endDryRun);
    if (!dry.isEmpty() || recomputations.parts().shed()) {
      unloadedAtMs = node.world().loop().millis();
      return;
    }
    List<JobHost> held = jobs.values().stream().filter(JobHost::holdsMemory).toList();
    long freedAtMs =
        jobs.values().stream().mapToLong(JobHost::closedAtMs).reduce(unloadedAtMs, Math::max);
    if (held.isEmpty()
        || held.stream().anyMatch(JobHost::maybeGiveUp)
        || node.world().loop().millis() < freedAtMs + FailureTuning.FREEING_MS) {
      return;
    }
    Optional<JobHost> shadow = held.stream().filter(job -> job.spec().isShadow()).findFirst();
    if (shadow.isPresent()) {
      shadow
          .get()
          .giveUp(
              "Its heap was full at %d MB, and a shadow gives way to all other jobs."
                  .formatted(usedBytes >> 20));
      return;
    }
    JobHost byTables = Collections.max(held, Comparator.comparingLong(JobHost::tableBytes));
    if (5 * byTables.tableBytes() > usedBytes) {
      byTables.giveUp(
          "Its heap was full at %d MB, and this job's broadcast tables took %d MB."
              .formatted(usedBytes >> 20, byTables.tableBytes() >> 20));
      return;
    }
    List<JobHost> jars = held.stream().filter(job -> job.spec().code().jar() != null).toList();
    boolean byState =
        jars.isEmpty() || 3 * held.stream().mapToLong(JobHost::stateBytes).sum() > usedBytes;
    JobHost chosen =
        byState
            ? Collections.max(held, Comparator.comparingLong(JobHost::stateBytes))
            : jars.get(jars.size() - 1);
    String guess = byState ? "this job had the most state" : "this job's jar was loaded last";
    chosen.giveUp("Its heap was full at %d MB, and %s.".formatted(usedBytes >> 20, guess));
  }

  public StateRoom stateRoom() {
    return node.stateRoom();
  }

  /** Has a job failed whose code is ending this process. */
  public void endedBy(long job, String how) {
    withJob(job, host -> host.failAtOnce(JobCode.endsNode(node.config().id(), how)));
  }

  private void load(Control.Load message) {
    JobSpec spec = message.spec();
    JobHost old = jobs.get(spec.id());
    if (old == null
        || old.spec().loginHash() != spec.loginHash()
        || (old.spec().code().revision() < spec.code().revision() && !old.switchTo(spec))) {
      NextCode.Ready ready = old == null ? null : old.takeNext(spec);
      unload(spec.id());
      JobHost shadow = spec.promotionOfCode().map(its -> jobs.get(its.shadowId())).orElse(null);
      jobs.put(
          spec.id(), new JobHost(node, message, ready, shadow, defect -> broke(spec.id(), defect)));
    }
  }

  /** The leader has a job loaded again that a worker lacks, and rebuilds its share. */
  private void broke(long id, Throwable defect) {
    if (defects.isRepeat(id, defect)) {
      withJob(id, job -> job.failAtOnce(Defects.describe(node.config().id(), defect)));
    } else {
      unload(id);
    }
  }

  private void unload(long id) {
    JobHost job = jobs.remove(id);
    if (job != null) {
      job.close();
      node.reasons().clearAll(id);
      unloadedAtMs = Math.max(unloadedAtMs, job.closedAtMs());
      node.coordinators().report();
    }
  }

  private void readKey(Messenger.Route from, KeyRead.Ask ask) {
    if (jobs.containsKey(ask.query().job())) {
      withJob(ask.query().job(), job -> job.readKey(from, ask));
    } else {
      node.messenger().send(from, new KeyRead.NotHere(ask.ticket(), null));
    }
  }

  private void route(long id, Fence fence, Runnable toRecompute, Consumer<JobHost> toJob) {
    if (RecomputeParts.isRecomputation(fence)) {
      toRecompute.run();
    } else {
      withJob(id, toJob);
    }
  }

  private void withJob(long id, Consumer<JobHost> action) {
    JobHost job = jobs.get(JobSpec.isDry(id) ? ~id : id);
    if (job != null && JobSpec.isDry(id)) {
      job = job.dryRound();
    }
    if (job != null) {
      job.handle(action);
    }
  }
}
