package takt.engine.publish;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.api.connector.RestorableLogs;
import takt.api.connector.RestorableLogs.Extension;
import takt.base.Messenger.Route;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.worker.host.LogFollowers.Host;
import takt.engine.worker.host.LogFollowers.Place;
import takt.runtime.JobFailedException;
import takt.store.BlockRef;

/**
 * One worker's part in filling one sink's logs. The first workers of its {@link Seating} each run a
 * {@link LogsPublisher}, which carries on through a recovery if its {@link PublisherSlot} stays the
 * same. The next each gather a group, and all can stand in for a {@link Gatherer}. Used on the
 * loop.
 */
public final class Publisher {
  private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

  /** What the present run does. */
  private sealed interface Phase {
    /** It stands by, or waits for the stored progress, the sink's opening or the logs. */
    record Waiting() implements Phase {}

    /** It holds the logs against the commits: at a start, in a takeover, or after a loss. */
    record Reconciling(CommittedBatches log) implements Phase {}

    record Appending(CommittedBatches log, PublisherSlot slot, LogsPublisher share)
        implements Phase {}
  }

  /** This worker's part in gathering, in one attempt. */
  private record Stage(GatherPlan plan, Gatherer gatherer) {}

  private final World world;
  private final Host host;
  private final JobRecord job;
  private final PublisherContext publisherContext;
  private final String topic;
  private final Scope scope;
  private final CallWatch calls = new CallWatch();

  private final SinkAccess reach;
  private final Relays relays;
  private final LogAudit audit;

  private final AppendProgress.Start ownStart;

  /** Its ranks are the positions of the {@link Seating}. */
  private Place place;

  private Scope attempt;

  /** Lasts from one start at the stored progress to the next, and so through refills. */
  private Scope turn;

  /** The lifetime of the phase. */
  private Scope run;

  /** That of the {@link SinkOpening}, which outlasts the runs. */
  private Scope beginning;

  private SinkSession session;
  private Phase phase = new Phase.Waiting();
  private @Nullable RollCall rollCall;
  private @Nullable Stage stage;

  /** Null until the job has left this worker. */
  private @Nullable Drain drain;

  /** How many logs the sink has; 0 until that is known. */
  private int logCount;

  /**
   * Whether the job has an archive that may lack the sink's opening, which a restored job needs.
   */
  private boolean awaitsArchive;

  private boolean isClosed;

  /** Goes on with the closing, should its present step throw. */
  private Runnable skipStep = () -> {};

  Publisher(World world, Host host, JobRecord job, PublisherContext publisherContext, Place place) {
    this.world = world;
    this.host = host;
    this.job = job;
    this.publisherContext = publisherContext;
    topic = publisherContext.route().about("publishing");
    this.place = place;
    awaitsArchive = job.spec().archiving() != null;
    ownStart = new AppendProgress.Start(job.fence().attempt(), place.inheritedThrough());
    scope = new Scope(world).containing(this::broke);
    attempt = scope.child();
    turn = scope.child();
    run = scope.child();
    beginning = scope.child();
    beginning.close();
    session = new SinkSession(scope, job, publisherContext);
    reach =
        new SinkAccess(
            scope,
            host,
            job,
            publisherContext.route(),
            shard -> publisherContext.sink().reach(),
            session.strand);
    relays = new Relays(scope, host.messenger());
    audit = new LogAudit(scope, host, job, publisherContext.route(), this::refused);
    // Kafka's calls have limits of their own, which allow for quotas and slow links.
    if (!(publisherContext.sink() instanceof RestorableLogs.Origin)) {
      scope.every(PublishTuning.CALL_LOOK_MS, this::watchCalls);
    }
    place(place);
  }

  /** Names a call that lasts, and in the end starts again with new threads and new logs. */
  private void watchCalls() {
    String lasting = session.lastingCall(calls);
    if (lasting.isEmpty() || isClosed) {
      host.reasons().clear(job.id(), callsTopic());
    } else {
      String remedy = "The call is made again if it lasts.";
      host.reasons().waitsFor(job.id(), callsTopic(), lasting, remedy);
      // The status shows the oldest reason, so an earlier failure would hide this one.
      host.reasons().clear(job.id(), topic);
      reach.restate(lasting, remedy);
    }
    if (!calls.givesUp() || isClosed) {
      return;
    }
    LOG.warn("Publishing job '{}' starts again, after waiting for {}", job.spec().name(), lasting);
    endRun();
    beginning.close();
    stopGathering();
    session.abandon();
    session = new SinkSession(scope, job, publisherContext);
    reach.moveTo(session.strand);
    if (attempt.isOpen()) {
      startAfter(PublishTuning.RESTART_MS);
    }
  }

  private String callsTopic() {
    return publisherContext.route().about("calls of the sink");
  }

  /** Tells this worker's place in a new attempt. */
  public void place(Place next) {
    place = Seating.of(next, sinkId());
    scope.run(this::takePlace);
  }

  private void takePlace() {
    attempt.close();
    attempt = scope.child();
    reach.askAmong(attempt, place.workers());
    rollCall =
        new RollCall(
            attempt,
            relays,
            sinkId(),
            place,
            () -> share().map(LogsPublisher::holdups).orElse(Set.of()));
    attempt.every(
        Intervals.SLOW_LOOK_MS,
        () -> {
          OpenLogs open = session.logs();
          int owners =
              open == null ? Math.max(logCount, PublishTuning.QUICK_LOOKERS) : open.width + 1;
          if (place.rank() < owners) {
            reach.checkMetastore();
          }
        });
    restage();
    OpenLogs open = session.logs();
    if (open == null || !(phase instanceof Phase.Appending now && now.slot.equals(slotIn(open)))) {
      startAfter(0);
    }
  }

  private Optional<LogsPublisher> share() {
    return phase instanceof Phase.Appending now ? Optional.of(now.share) : Optional.empty();
  }

  /** Follows a change of the place or of the open logs. */
  private void restage() {
    stopGathering();
    OpenLogs open = session.logs();
    if (open != null && attempt.isOpen()) {
      GatherPlan now =
          open.stageAmong(place.workers(), place.rank()).withPartners(place.partners());
      stage = new Stage(now, new Gatherer(attempt, host, job, open, now));
    }
  }

  private void stopGathering() {
    if (stage != null) {
      stage.gatherer.close();
    }
    stage = null;
  }

  /** Whether this worker may be an owner or a gatherer, as far as it can tell without the sink. */
  private boolean mayHaveAPart() {
    return logCount == 0
        || place.rank() < logCount + GatherPlan.groupsAmong(place.workers().size());
  }

  /** What its messages are addressed to. */
  long sinkId() {
    return publisherContext.route().idOf(job.id());
  }

  Heartbeat.Milestones milestones(long ofJob) {
    return phase instanceof Phase.Appending now && ofJob == job.id()
        ? now.share.times.summary()
        : Heartbeat.Milestones.NONE;
  }

  /** Handles a message, so that an exception ends the job and not the worker. */
  void handle(Consumer<Publisher> action) {
    scope.run(() -> action.accept(this));
  }

  void heard(Route from, PublisherPeers.News news) {
    share().ifPresent(share -> share.heard(from, news));
  }

  void heard(Route from, GatherPlan.Ask ask) {
    if (stage != null) {
      stage.gatherer.heard(from, ask);
    }
  }

  void heard(Route from, GatherPlan.Sections sections) {
    share().ifPresent(share -> share.heard(from, sections));
  }

  void heard(Route from, WriterNotice.Plea plea) {
    share().ifPresent(share -> share.notice().heard(from, plea));
  }

  void heard(Route from, LogAudit.Ask ask) {
    share().ifPresent(share -> audit.answer(from, ask, share.logs(), share.appender()));
  }

  void heard(WriterNotice.Given given) {
    share().ifPresent(share -> share.notice().heard(given));
  }

  void heard(Route from, SinkAccess.Question question) {
    reach.heard(from, question);
  }

  void answeredBy(String address) {
    if (rollCall != null) {
      rollCall.answeredBy(address);
    }
  }

  void heard(Drain.Word word) {
    if (drain != null) {
      drain.heard(word);
    }
  }

  /** Calls back, on the loop, once no held rows need this publisher. */
  void drain(Runnable done) {
    OpenLogs open = session.logs();
    Stage now = stage;
    if (open == null || now == null || open.gated() == null) {
      done.run();
      return;
    }
    Scope draining = scope.child();
    Drain next = new Drain(draining, done);
    drain = next;
    skipStep = next::end;
    ProgressStore progress = new ProgressStore(draining, job, open);
    progress.askIfCutShort(
        isCutShort -> {
          if (!isCutShort) {
            next.end();
          } else if (place.rank() == 0) {
            var written = WrittenBound.ofDrain(draining, progress, job);
            next.lead(host.messenger(), now.plan, open, written);
          }
        });
  }

  /** Calls back, on any thread, once the sink is no longer in use. */
  void close(Runnable done) {
    List<LogAppender.End> ends = share().map(LogsPublisher::ownEnds).orElse(List.of());
    isClosed = true;
    host.reasons().clear(job.id(), callsTopic());
    halt();
    audit.close();
    host.reasons().clear(job.id(), topic);
    OpenLogs open = session.logs();
    skipStep = () -> closeLogs(done);
    if (open == null || ends.isEmpty()) {
      closeLogs(done);
    } else {
      run = scope.child();
      run.run(() -> LastLook.take(run, store(), open, ends, () -> closeLogs(done)));
    }
  }

  private void closeLogs(Runnable done) {
    skipStep = () -> {};
    session.close(() -> leave(done));
  }

  private void leave(Runnable done) {
    Runnable end =
        () -> {
          skipStep = () -> {};
          scope.close();
          session.strand.execute(done);
          session.strand.close();
        };
    skipStep = end;
    reach.leave(end);
  }

  /** Writes nothing more from state that an exception may have left half changed. */
  private void broke(Throwable defect) {
    world.metDefect(defect);
    halt();
    place.broke().accept(defect);
    skipStep.run();
  }

  private void halt() {
    endRun();
    turn.close();
    beginning.close();
    attempt.close();
    stopGathering();
  }

  private void endRun() {
    run.close();
    Optional.ofNullable(session.logs()).ifPresent(open -> open.pageFiles.deleteAbandoned());
    if (phase instanceof Phase.Reconciling reconciling) {
      reconciling.log.close();
    } else if (phase instanceof Phase.Appending appending) {
      appending.log.close();
      appending.share.close();
    }
    phase = new Phase.Waiting();
  }

  private void startAfter(long delayMs) {
    endRun();
    turn.close();
    turn = scope.child();
    run = scope.child();
    if (mayHaveAPart()) {
      run.after(delayMs, () -> store().read(this::found));
    } else {
      standBy();
    }
  }

  private void found(@Nullable AppendProgress stored) {
    OpenLogs open = session.logs();
    Extension more = stored == null ? null : extensionOf(stored);
    logCount = stored == null || more != null ? 0 : stored.tips().size();
    if (stored != null) {
      beginning.close();
    } else if (place.rank() == 0 && open == null && !beginning.isOpen()) {
      begin();
    }
    if (stored != null && more != null && place.rank() == 0) {
      extend(stored.plan(), more);
    } else if (stored == null || more != null) {
      startAfter(Intervals.QUICK_LOOK_MS * (1 + place.rank() / PublishTuning.QUICK_LOOKERS));
    } else if (!mayHaveAPart()) {
      standBy();
    } else if (awaitsArchive) {
      store()
          .askIfArchived(
              isArchived -> {
                awaitsArchive = !isArchived;
                startAfter(isArchived ? 0 : Intervals.QUICK_LOOK_MS);
              });
      reach.waitsFor(
          "its archive to note the sink's opening", "See that the archive's store runs.", false);
    } else if (place.rank() > 0 && stored.awaitsSeam()) {
      standBy();
      startAfter(Intervals.QUICK_LOOK_MS);
    } else if (place.rank() == 0
        && ownStart != null
        && !stored.awaitsSeam()
        && stored.lacksStartAfter(job.endedIn())) {
      AppendProgress.Start own = ownStart;
      store()
          .change(
              before -> before.lacksStartAfter(job.endedIn()) ? before.withRunStart(own) : before,
              now -> startAfter(now == null ? Intervals.QUICK_LOOK_MS : 0));
    } else if (open != null) {
      startAt(open, stored);
    } else {
      open(stored);
    }
  }

  private @Nullable Extension extensionOf(AppendProgress stored) {
    try {
      return publisherContext.sink() instanceof RestorableLogs.Origin own
          ? own.extensionOf(stored.plan()).orElse(null)
          : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the stored progress the logs of outputs that an upgrade has added. */
  private void extend(String plan, Extension more) {
    Runnable store =
        () ->
            store()
                .change(
                    before -> before.plan().equals(plan) ? before.extended(more) : before,
                    now -> startAfter(now == null ? Intervals.QUICK_LOOK_MS : 0));
    SoundTermStore.forgetFrom(run, job.id(), publisherContext.route(), more.firstLog(), store);
  }

  private void open(AppendProgress stored) {
    if (session.isOpening()) {
      startAfter(Intervals.QUICK_LOOK_MS);
      return;
    }
    Scope asking = run;
    session.open(
        stored,
        logs -> {
          restage();
          asking.run(() -> startAt(logs, stored));
        },
        cause -> asking.run(() -> fail(cause)));
  }

  private void begin() {
    beginning = scope.child();
    Consumer<Boolean> tried = isStored -> startAfter(isStored ? 0 : Intervals.QUICK_LOOK_MS);
    new SinkOpening(
            beginning,
            session.strand,
            host.blocks(),
            job,
            publisherContext,
            reach,
            tried,
            this::fail)
        .begin();
  }

  private ProgressStore store() {
    OpenLogs open = session.logs();
    return open == null
        ? new ProgressStore(run, job, publisherContext.route())
        : new ProgressStore(run, job, open);
  }

  /** Starts from what is stored. */
  private void startAt(OpenLogs at, AppendProgress stored) {
    if (standsBy(at)) {
      return;
    }
    if (stored.isBeingTakenOver()) {
      takeOver(at, stored);
      return;
    }
    FirstWriteClaim firstWrite =
        new FirstWriteClaim(turn, job, at, stored, this::refused, reach::recovered);
    CommittedBatches outputs = openLog(at, stored.firstBatch());
    LongConsumer passed =
        listedBefore -> {
          reach.recovered();
          new Owner(at, firstWrite, listedBefore, stored).start(stored);
        };
    new ListingCheck(context(at), job, outputs, this::refused, passed).begin(stored);
  }

  /** See {@link Takeover}. Only the first publisher stores its steps, and the others follow. */
  private void takeOver(OpenLogs at, AppendProgress stored) {
    if (place.rank() > 0) {
      publishOneBatch(at, stored);
      return;
    }
    reach.waitsFor(
        "the batches that its sink has already to be made again", "This ends by itself.", false);
    long unlisted = ArchiveTuning.unlistedBatches(job.spec().settings().intervalMs());
    Consumer<AppendProgress.Mark> found =
        end -> {
          if (stored.awaitsSeam() || end.listed() > stored.mark().listed()) {
            store()
                .change(
                    now -> now.isAtStepOf(stored) ? now.takenOverAt(end, unlisted) : now,
                    now -> startAfter(0));
          } else {
            publishOneBatch(at, stored);
          }
        };
    CommittedBatches outputs = openLog(at, stored.firstBatch());
    new Takeover(context(at), outputs, stored, found)
        .begin(requireNonNull(job.spec().archiving()).generation());
  }

  private void publishOneBatch(OpenLogs at, AppendProgress stored) {
    reach.recovered();
    FirstWriteClaim firstWrite =
        new FirstWriteClaim(turn, job, at, stored, this::refused, reach::recovered);
    new Owner(at, firstWrite, 0, stored).start(stored);
    ProgressStore progress = new ProgressStore(turn, job, publisherContext.route());
    turn.every(
        Intervals.QUICK_LOOK_MS,
        () ->
            progress.read(
                now -> {
                  if (now != null && !now.isAtStepOf(stored)) {
                    startAfter(0);
                  }
                }));
  }

  private boolean standsBy(OpenLogs at) {
    PublisherSlot own = slotIn(at);
    if (own.share() >= own.shares()) {
      standBy();
    }
    return own.share() >= own.shares();
  }

  private void standBy() {
    reach.recovered();
    host.reasons().clear(job.id(), topic);
  }

  private PublisherSlot slotIn(OpenLogs at) {
    return at.stageAmong(place.workers(), place.rank()).slot();
  }

  private CommittedBatches openLog(OpenLogs at, long firstBatch) {
    endRun();
    run = scope.child();
    CommittedBatches log = new CommittedBatches(context(at), job, firstBatch);
    phase = new Phase.Reconciling(log);
    return log;
  }

  private BatchPass.Context context(OpenLogs at) {
    return new BatchPass.Context(run, host.blocks(), at, this::fail);
  }

  /** Starts again from what is stored. */
  private void fail(Throwable cause) {
    LOG.debug("Publishing job '{}' starts again", job.spec().name(), cause);
    if (cause instanceof LogException || session.logs() == null) {
      refused(cause);
    } else {
      host.reasons()
          .waitsFor(job.id(), topic, "publishing, which fails with " + cause, "It is tried again.");
    }
    startAfter(PublishTuning.RESTART_MS);
  }

  private void refused(Throwable cause) {
    reach.failed(cause);
    if (cause instanceof LogException lost && lost.kind() == LogException.Kind.LOST) {
      place.failJob().accept(new JobFailedException(lost.getMessage() + " " + lost.remedy()));
    }
  }

  private final class Owner implements LogsPublisher.Owner {
    private final OpenLogs at;
    private final FirstWriteClaim firstWrite;
    private final long listedBefore;

    private final AppendProgress stored;

    Owner(OpenLogs at, FirstWriteClaim firstWrite, long listedBefore, AppendProgress stored) {
      this.stored = stored;
      this.at = at;
      this.firstWrite = firstWrite;
      this.listedBefore = listedBefore;
    }

    void start(AppendProgress from) {
      if (standsBy(at)) {
        return;
      }
      PublisherSlot own = slotIn(at);
      LOG.info(
          "Publishing shard {} of job '{}' from batch {}",
          own.share(),
          job.spec().name(),
          from.mark().nextBatch());
      CommittedBatches outputs = openLog(at, from.firstBatch());
      if (stored.isBeingTakenOver()) {
        outputs.giveOnlyTheFirst();
      }
      Phase before = phase;
      var share = new LogsPublisher(host, context(at), job, outputs, own, from, firstWrite, this);
      // A takeover's step can end as the share starts.
      phase = phase.equals(before) ? new Phase.Appending(outputs, own, share) : phase;
    }

    @Override
    public long listedBefore() {
      return Math.max(listedBefore, stored.aloneFrom());
    }

    @Override
    public long storedBefore() {
      return stored.mark().nextBatch();
    }

    @Override
    public GatherPlan stage() {
      return requireNonNull(stage).plan;
    }

    @Override
    public WrittenBound written() {
      return new WrittenBound(run, store(), job, ownStart, stored.aloneFrom());
    }

    @Override
    public boolean mayHold() {
      return drain == null;
    }

    @Override
    public void wholeBefore(long batch) {
      if (stored.isBeingTakenOver() && batch > stored.firstBatch()) {
        startAfter(0);
      }
    }

    @Override
    public void sawListing(long nextBatch) {
      calls.listedBefore(nextBatch);
    }

    @Override
    public void progressed() {
      host.reasons().clear(job.id(), topic);
    }

    @Override
    public void lacks(BlockRef block) {
      String recomputing = host.blocks().recomputing(block.id());
      host.reasons()
          .waitsFor(
              job.id(),
              topic,
              "block " + block.id() + " to publish it, of which no worker in reach has a copy",
              recomputing.isEmpty() ? "Start the workers that are down." : recomputing);
      startAfter(0);
    }

    @Override
    public void shrank(AppendProgress now, int shrunk) {
      LOG.warn(
          "Log {} of the sink of job '{}' seems to have lost its end, and is filled again from"
              + " entry {}",
          shrunk,
          job.spec().name(),
          now.tip(shrunk).entries());
      reach.recovered(); // The sink has answered, so this worker is not cut off from it.
      reach.waitsFor(
          "the sink, which has lost rows, to get them again", "This ends by itself.", false);
      CommittedBatches outputs = openLog(at, now.firstBatch());
      new Refill(context(at), outputs, store(), shrunk, reach::failed, this::start).begin(now);
    }

    @Override
    public void failed(Throwable cause) {
      refused(cause);
    }

    @Override
    public void recovered() {
      reach.recovered();
    }
  }
}
