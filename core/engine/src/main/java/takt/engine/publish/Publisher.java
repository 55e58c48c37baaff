package takt.engine.publish;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.RestorableLogs;
import takt.api.connector.RestorableLogs.Extension;
import takt.base.Messenger.Route;
import takt.base.Strand;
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

  private final World world;
  private final Host host;
  private final JobRecord job;
  private final PublisherContext publisherContext;
  private final String topic;
  private final Scope scope;

  /** For the sink's calls that block. */
  private Strand strand;

  private final CallWatch calls = new CallWatch();

  private final SinkAccess reach;
  private final Relays relays;
  private final LogAudit audit;

  /** Null in a second twin, after whose start the first commits too. */
  private final AppendProgress.@Nullable Start ownStart;

  /** Its ranks are the positions of the {@link Seating}. */
  private Place place;

  private Scope attempt;

  /** Lasts from one start at the stored progress to the next, and so through refills. */
  private Scope turn;

  /** The lifetime of the {@link LogsPublisher}, or of the steps that lead to one. */
  private Scope run;

  /**
   * Open while this worker makes the sink's opening. That takes seconds and suits any attempt, so
   * it outlasts the runs. The first opening that any worker stores counts.
   */
  private Scope beginning;

  private @Nullable RollCall rollCall;
  private @Nullable OpenLogs openLogs;
  private @Nullable CommittedBatches log;
  private @Nullable PublisherSlot slot;
  private @Nullable LogsPublisher share;
  private @Nullable GatherPlan stage;
  private @Nullable Gatherer gatherer;

  /** How many logs the sink has; 0 until that is known. */
  private int logCount;

  private boolean isOpening;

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
    ownStart =
        job.fence().equals(job.twin())
            ? null
            : new AppendProgress.Start(job.fence().attempt(), place.inheritedThrough());
    scope = new Scope(world).containing(this::broke);
    attempt = scope.child();
    turn = scope.child();
    run = scope.child();
    beginning = scope.child();
    beginning.close();
    strand = world.strand("sink-" + job.spec().name());
    reach =
        new SinkAccess(
            scope,
            host,
            job,
            publisherContext.route(),
            shard -> publisherContext.sink().reach(),
            strand);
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
    OpenLogs open = openLogs;
    List<Strand> strands = new ArrayList<>(open == null ? List.of() : open.strands());
    strands.add(strand);
    String lasting = calls.look(strands, open == null ? List.of() : open.awaited());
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
    openLogs = null;
    isOpening = false;
    if (open != null) {
      open.abandon(world);
    }
    strand.close();
    strand = world.strand("sink-" + job.spec().name());
    reach.moveTo(strand);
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
            attempt, relays, sinkId(), place, () -> share == null ? Set.of() : share.holdups());
    attempt.every(
        Intervals.SLOW_LOOK_MS,
        () -> {
          int owners =
              openLogs == null
                  ? Math.max(logCount, PublishTuning.QUICK_LOOKERS)
                  : openLogs.width + 1;
          if (place.rank() < owners) {
            reach.checkMetastore();
          }
        });
    restage();
    if (openLogs == null || slot == null || !slot.equals(slotIn(openLogs))) {
      startAfter(0);
    }
  }

  /** Follows a change of the place or of the open logs. */
  private void restage() {
    stopGathering();
    OpenLogs open = openLogs;
    if (open != null && attempt.isOpen()) {
      GatherPlan now = open.stageAmong(place.workers(), place.rank());
      stage = now;
      gatherer = new Gatherer(attempt, host, job, open, now);
    }
  }

  private void stopGathering() {
    if (gatherer != null) {
      gatherer.close();
    }
    gatherer = null;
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
    return share == null || ofJob != job.id() ? Heartbeat.Milestones.NONE : share.times.summary();
  }

  /** Handles a message, so that an exception ends the job and not the worker. */
  void handle(Consumer<Publisher> action) {
    scope.run(() -> action.accept(this));
  }

  void heard(Route from, PublisherPeers.News news) {
    if (share != null) {
      share.heard(from, news);
    }
  }

  void heard(Route from, GatherPlan.Ask ask) {
    if (gatherer != null) {
      gatherer.heard(from, ask);
    }
  }

  void heard(Route from, GatherPlan.Sections sections) {
    if (share != null) {
      share.heard(from, sections);
    }
  }

  void heard(Route from, WriterNotice.Plea plea) {
    if (share != null) {
      share.notice().heard(from, plea);
    }
  }

  void heard(Route from, LogAudit.Ask ask) {
    if (share != null && openLogs != null) {
      audit.answer(from, ask, openLogs.logs, share.appender());
    }
  }

  void heard(WriterNotice.Given given) {
    if (share != null) {
      share.notice().heard(given);
    }
  }

  void heard(Route from, SinkAccess.Question question) {
    reach.heard(from, question);
  }

  void answeredBy(String address) {
    if (rollCall != null) {
      rollCall.answeredBy(address);
    }
  }

  /** Calls back, on any thread, once the sink is no longer in use. */
  void close(Runnable done) {
    List<LogAppender.End> ends = share == null ? List.of() : share.ownEnds();
    isClosed = true;
    host.reasons().clear(job.id(), callsTopic());
    halt();
    audit.close();
    host.reasons().clear(job.id(), topic);
    OpenLogs open = openLogs;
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
    if (openLogs != null) {
      openLogs.close(() -> scope.execute(() -> leave(done)));
    } else if (isOpening) {
      // Logs that are being opened reach the loop first, and are closed before the strand is.
      strand.execute(() -> scope.execute(() -> leave(done)));
    } else {
      scope.run(() -> leave(done));
    }
  }

  private void leave(Runnable done) {
    Runnable end =
        () -> {
          skipStep = () -> {};
          scope.close();
          strand.execute(done);
          strand.close();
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
    if (openLogs != null) {
      openLogs.pageFiles.deleteAbandoned();
    }
    if (log != null) {
      log.close();
    }
    if (share != null) {
      share.close();
    }
    log = null;
    slot = null;
    share = null;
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
    Extension more = stored == null ? null : extensionOf(stored);
    logCount = stored == null || more != null ? 0 : stored.tips().size();
    if (stored != null) {
      beginning.close();
    } else if (place.rank() == 0 && openLogs == null && !beginning.isOpen()) {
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
    } else if (openLogs != null) {
      startAt(openLogs, stored);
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

  /** The logs outlast the run that asks for them, so they are opened only once. */
  private void open(AppendProgress stored) {
    if (isOpening) {
      startAfter(Intervals.QUICK_LOOK_MS);
      return;
    }
    isOpening = true;
    Scope asking = run;
    Strand on = strand;
    OpenLogs.run(
        strand,
        scope,
        () -> OpenLogs.Opened.of(publisherContext.sink(), stored.plan(), job.spec().archiving()),
        opened -> {
          if (!on.equals(strand)) {
            return; // That call was given up.
          }
          isOpening = false;
          if (isClosed) {
            strand.execute(opened::close);
            return;
          }
          OpenLogs made = new OpenLogs(world, job, publisherContext, opened, stored.tips().size());
          openLogs = made;
          restage();
          asking.run(() -> startAt(made, stored));
        },
        cause -> {
          isOpening &= !on.equals(strand);
          asking.run(() -> fail(cause));
        });
  }

  private void begin() {
    beginning = scope.child();
    LogSink sink = publisherContext.sink();
    reach.waitsFor(
        "the sink, which has not answered yet", "Check that this worker reaches it.", true);
    OpenLogs.run(
        strand,
        beginning,
        () -> {
          sink.reach();
          return sink;
        },
        reached -> {
          reach.recovered();
          reach.waitsFor("the sink to be opened", "This ends by itself.", false);
          makeOpening(sink);
        },
        cause -> {
          // A sink may have another way than from this machine, which counts for no reach.
          reach.failed(cause);
          makeOpening(sink);
        });
  }

  private void makeOpening(LogSink sink) {
    OpenLogs.run(strand, beginning, () -> openingOf(sink), this::store, this::failBeginning);
  }

  private void failBeginning(Throwable cause) {
    beginning.close();
    fail(cause);
  }

  /** An opening as it is to be stored, and the first batch from which on the sink has no rows. */
  private record Begun(AppendProgress opening, long firstUnwritten) {}

  private Begun openingOf(LogSink sink) throws IOException {
    LogSink.Opening opening = sink.beginAt(job.spec().firstBatch());
    if (opening.tips().isEmpty()) {
      throw new IOException("the sink's opening has no logs");
    }
    if (job.spec().code().semantics().atLeastV5() && sink instanceof RestorableLogs.Origin own) {
      opening = own.tiedToItsSystem(opening);
    }
    long first = Math.max(opening.firstBatch(), job.spec().firstBatch());
    return new Begun(
        AppendProgress.opening(Objects.requireNonNull(opening.plan()), first, opening.tips()),
        Math.max(first, opening.firstUnwritten()));
  }

  private void store(Begun begun) {
    Consumer<Boolean> tried =
        stored -> {
          beginning.close();
          startAfter(stored ? 0 : Intervals.QUICK_LOOK_MS);
        };
    ProgressStore progress = new ProgressStore(beginning, job, publisherContext.route());
    new OpeningCheck(beginning, host.blocks(), job, progress, this::failBeginning)
        .run(begun.firstUnwritten(), () -> progress.open(begun.opening(), tried));
  }

  private ProgressStore store() {
    return openLogs == null
        ? new ProgressStore(run, job, publisherContext.route())
        : new ProgressStore(run, job, openLogs);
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
    log = new CommittedBatches(context(at), job, firstBatch);
    return log;
  }

  private BatchPass.Context context(OpenLogs at) {
    return new BatchPass.Context(run, host.blocks(), at, this::fail);
  }

  /** Starts again from what is stored. */
  private void fail(Throwable cause) {
    LOG.debug("Publishing job '{}' starts again", job.spec().name(), cause);
    if (cause instanceof LogException || openLogs == null) {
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
      slot = own;
      share = new LogsPublisher(host, context(at), job, outputs, own, from, firstWrite, this);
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
      return Objects.requireNonNull(stage);
    }

    @Override
    public WrittenBound written() {
      return new WrittenBound(run, store(), job, ownStart, stored.aloneFrom());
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
