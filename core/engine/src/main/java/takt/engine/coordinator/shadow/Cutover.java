package takt.engine.coordinator.shadow;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import takt.base.Metastore;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.JobStates;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Pause;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Promotion;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.ShadowTuning;
import takt.runtime.Programs;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * The part of a promotion for which the live job stands still.
 *
 * <ol>
 *   <li>The live job is fenced, which makes some batch its last.
 *   <li>The shadow runs through that batch and stops, with a checkpoint.
 *   <li>One write gives the live job the shadow's code, and a checkpoint that names the same
 *       chunks.
 * </ol>
 *
 * Until that write, all that is stored of it is a higher fence and a stopped shadow. So whatever
 * fails before it, the live job goes on with its own code and state.
 */
final class Cutover {
  /** Gives the live job's record with the shadow's code after a batch, or refuses. */
  interface Upgrade {
    JobRecord apply(JobRecord live, long lastBatch);
  }

  private final LeaderTerm term;
  private final JobSupervisor live;
  private final JobSupervisor shadow;
  private final Logs logs;
  private final Scope scope;
  private final Upgrade upgrade;
  private final LongConsumer done;
  private final Pause pause;
  private final String shadowName;
  private String awaited = "the live job to be fenced";

  /** Whether the write has been sent. Only the end of the term can stop it then. */
  private boolean isDecided;

  /**
   * @param done gets the first batch of the shadow's code
   */
  Cutover(
      LeaderTerm term,
      JobSupervisor live,
      JobSupervisor shadow,
      Logs logs,
      Upgrade upgrade,
      LongConsumer done) {
    this.term = term;
    this.live = live;
    this.shadow = shadow;
    this.logs = logs;
    this.upgrade = upgrade;
    this.done = done;
    scope = logs.scope();
    shadowName = shadow.record().spec().name();
    pause = new Pause("the state of its shadow " + shadowName);
  }

  /** The record of a shadow that runs, unless an operator has to look at it first. */
  static JobRecord running(JobRecord shadow) {
    if (shadow.upgrade() != null) {
      throw new IllegalArgumentException("the shadow is being upgraded; try again once it runs");
    }
    JobStates.requireState(shadow, JobState.RUNNING, JobState.STOPPING, JobState.STOPPED);
    return shadow.state() == JobState.RUNNING ? shadow : shadow.withState(JobState.RUNNING, "");
  }

  void begin() {
    scope.after(
        ShadowTuning.LONGEST_PAUSE_MS,
        () -> {
          if (!isDecided) {
            throw new IllegalArgumentException(
                "the promotion waited %d s for %s, so the live job goes on with its own code; try again"
                    .formatted(ShadowTuning.LONGEST_PAUSE_MS / 1000, awaited));
          }
        });
    term.context()
        .events()
        .add(
            ClusterView.Kind.JOB,
            live.record().spec().name(),
            "pauses for the promotion of its shadow " + shadowName);
    live.beginPause(pause, new RestartRequest("its shadow " + shadowName + " is being promoted"));
    await(() -> pause.point() != null, this::catchUp);
  }

  /** Has both jobs go on as they were. */
  void abandon(String why) {
    if (!isDecided) {
      live.endPause(new RestartRequest("the promotion of " + shadowName + " is given up: " + why));
      shadow.shadowLimits().setPledged(false);
      shadow.change(Cutover::running);
    }
  }

  private Pause.Point point() {
    return requireNonNull(pause.point());
  }

  private long lastBatch() {
    return point().head().committed();
  }

  private void catchUp() {
    Head head = point().head();
    if (head.ended()) {
      throw new IllegalArgumentException("the live job has ended");
    }
    if (head.checkpoint().revision() == Checkpoint.IMPORTED
        && head.checkpoint().batch() == lastBatch()) {
      throw new IllegalArgumentException(
          "the live job has run no batch on the state that it was given; try again once it has");
    }
    awaited = "the shadow to run batch " + lastBatch();
    JobStates.requireState(shadow.record(), JobState.RUNNING);
    shadow.allowThrough(ValueFollower.reachable(shadow.record(), live.record(), head));
    logs.head(
        logs.shadowId(),
        its -> {
          if (its.committed() < lastBatch()) {
            scope.after(ShadowTuning.PAUSE_LOOK_MS, this::catchUp);
          } else {
            stopShadow();
          }
        });
  }

  private void stopShadow() {
    awaited = "the shadow's checkpoint";
    shadow.shadowLimits().keepLoadedFor(ShadowTuning.KEPT_LOADED_MS);
    shadow.change(
        now ->
            now.state() == JobState.RUNNING && scope.isOpen()
                ? now.withState(JobState.STOPPING, "")
                : now);
    await(
        () -> !shadow.record().state().isActive() && !shadow.isWriting(),
        () -> {
          JobStates.requireState(shadow.record(), JobState.STOPPED);
          shadow.shadowLimits().setPledged(true);
          logs.head(logs.shadowId(), this::stopped);
        });
  }

  private void stopped(Head its) {
    Checkpoint checkpoint = its.checkpoint();
    if (its.committed() > lastBatch()) {
      // This leader has allowed no later batch, so another has let both jobs go on.
      throw new NotLeaderException();
    } else if (its.committed() != lastBatch() || checkpoint.batch() != lastBatch()) {
      throw new IllegalStateException(
          "a shadow has stopped after batch %d, with a checkpoint of %d, and its live job after %d"
              .formatted(its.committed(), checkpoint.batch(), lastBatch()));
    }
    awaited = "the store to take the index of the shadow's checkpoint";
    logs.seam(
        lastBatch(),
        seam -> {
          seam.check(lastBatch(), live.record().spec().code(), shadow.record().spec().code());
          carryOver(
              seam,
              log ->
                  logs.chunks(checkpoint.layers(), chunks -> storeIndex(checkpoint, chunks, log)));
        });
  }

  /** Gives the change by which the live job's last manifest hands on the shadow's carry, if any. */
  private void carryOver(Seam seam, Consumer<List<Metastore.Change>> log) {
    if (!seam.needsShadowsCarry()) {
      log.accept(List.of());
      return;
    }
    Head head = point().head();
    boolean mayBeDrafted = live.archiver().isPresent() && head.checkpoint().batch() == lastBatch();
    if (head.tail().length == 0 || mayBeDrafted) {
      throw new IllegalArgumentException(
          "the live job's last batch has just been sealed, and cannot hand on the shadow's watermark; try again after its next");
    }
    String path = MetastorePaths.tail(logs.liveId(), head.tail()[head.tail().length - 1]);
    new MetastoreCalls(scope)
        .latest(
            path,
            found -> {
              if (found == null) {
                throw new IllegalArgumentException("the live job's log has changed; try again");
              }
              List<Manifest> entry =
                  new ArrayList<>(LogSegment.FORMAT.decode(found.data()).manifests());
              entry.add(entry.remove(entry.size() - 1).withCarry(seam.shadow().carry()));
              byte[] bytes = LogSegment.FORMAT.encode(new LogSegment(entry, List.of()));
              log.accept(List.of(new Metastore.Update(path, found.version(), bytes)));
            });
  }

  /**
   * The checkpoint has one layer, as an export's has. The first few of the shadow's layers would
   * pass for an earlier state of the live job.
   */
  private void storeIndex(Checkpoint its, List<BlockRef> chunks, List<Metastore.Change> log) {
    BlockId id =
        new BlockId(
            logs.liveId(),
            point().fence(),
            BlockId.Kind.CHECKPOINT,
            lastBatch(),
            Shelves.wide(0),
            Checkpoint.indexBlockOn(its.side()));
    long sizeBytes = chunks.stream().mapToLong(BlockRef::sizeBytes).sum();
    Consumer<BlockRef> durable =
        index ->
            decide(
                new Checkpoint(
                    lastBatch(),
                    Checkpoint.IMPORTED,
                    its.startedAtMs(),
                    List.of(new Checkpoint.Layer(index, sizeBytes)),
                    its.rosterVersion()),
                log);
    byte[] index = Checkpoint.Index.FORMAT.encode(new Checkpoint.Index(chunks));
    term.context()
        .blocks()
        .put(id, Unpooled.wrappedBuffer(index), scope.guarded(durable), () -> {});
  }

  private void decide(Checkpoint first, List<Metastore.Change> log) {
    awaited = "the metastore";
    Head head = point().head();
    List<Metastore.Change> changes = new ArrayList<>(log);
    changes.add(
        new Metastore.Update(
            MetastorePaths.head(logs.liveId()),
            point().headVersion(),
            Head.FORMAT.encode(head.promoting(first))));
    isDecided =
        live.endPauseWith(
            now -> noted(upgrade.apply(now, lastBatch()), head),
            changes,
            new RestartRequest("it takes the code and the state of its shadow " + shadowName),
            () -> {
              shadow.shadowLimits().setPledged(false);
              done.accept(head.committed() + 1);
            });
    if (!isDecided) {
      scope.after(ShadowTuning.PAUSE_LOOK_MS, () -> decide(first, log));
    }
  }

  /** An earlier promotion is forgotten once its batches and its shadow are both gone. */
  private JobRecord noted(JobRecord next, Head head) {
    Set<Long> jobs = term.jobs().stream().map(job -> job.record().id()).collect(Collectors.toSet());
    List<Promotion> all = new ArrayList<>(next.spec().promotions());
    all.removeIf(one -> one.afterBatch() < head.firstLineage() && !jobs.contains(one.shadowId()));
    String shapeBefore = live.record().spec().code().shape();
    String shape = next.spec().code().shape();
    all.add(
        new Promotion(
            head.committed(),
            next.spec().code().revision(),
            logs.shadowId(),
            shadowName,
            shadow.record().spec().code().revision(),
            Programs.statesOnlyIn(shape, shapeBefore),
            Programs.statesOnlyIn(shapeBefore, shape)));
    return next.withSpec(next.spec().withPromotions(List.copyOf(all)));
  }

  private void await(BooleanSupplier condition, Runnable then) {
    if (condition.getAsBoolean()) {
      then.run();
    } else {
      scope.after(ShadowTuning.PAUSE_LOOK_MS, () -> await(condition, then));
    }
  }
}
