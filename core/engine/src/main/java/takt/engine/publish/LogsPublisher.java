package takt.engine.publish;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.api.connector.AuditedLogs;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.base.Messenger.Route;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.SinkMilestone;
import takt.engine.publish.AppendProgress.Mark;
import takt.engine.worker.host.LogFollowers.Host;
import takt.store.BlockRef;

/**
 * Publishes one share of a sink's logs, from a mark on.
 *
 * <p>A batch is whole once its rows are durable in every log. Each publisher has the counts of all
 * logs, so it knows whether others have rows. The first hears from those, and tells all when the
 * batch is whole. The {@link ReleaseRule} says which rows must wait for that.
 */
final class LogsPublisher {
  /** What this needs of the {@link Publisher} that runs it. */
  interface Owner extends LogAppender.Trouble {
    /** Its workers change with the attempt, and its slot does not. */
    GatherPlan stage();

    WrittenBound written();

    /** False once the job has ended; see {@link Drain}. */
    boolean mayHold();

    /** The first batch that the sink did not list at this publisher's start. */
    long listedBefore();

    /** The first batch that the stored progress did not count at that time. */
    long storedBefore();

    void wholeBefore(long batch);

    /** Tells, again and again, the first batch that the sink is not known to list. */
    void sawListing(long nextBatch);

    /** A batch has become whole. */
    void progressed();

    /** Ends this share, as it cannot get a block. */
    void lacks(BlockRef block);

    /** Ends this share, as a log has lost entries that lie before its mark. */
    void shrank(AppendProgress now, int log);
  }

  /**
   * A step whose entries the appender has.
   *
   * @param logs those in which its batch has rows
   * @param ends the index after its entries in each own log
   */
  private record Released(PreparedAppend step, BitSet logs, Map<Integer, Long> ends) {}

  final SinkTimes times;

  private final Scope scope;
  private final Owner owner;
  private final JobRecord job;
  private final ClusterClock clock;
  private final PublisherSlot slot;
  private final OpenLogs openLogs;
  private final ProgressStore store;
  private final PreparedAppends steps;
  private final WriterNotice notice;
  private final LogAppender appender;
  private final ReleasePoint point;
  private final Bypasses bypasses;
  private final SlowWrites slowWrites;
  private final PublisherPeers peers;
  private final AppendProgress from;
  private final FirstWriteClaim firstWrite;

  /** How many batches its rows may be ahead of the listing; see {@link Takeover}. */
  private final long mostUnlisted;

  private final List<LogAppender.End> ends = new ArrayList<>();
  private final List<Released> released = new ArrayList<>();

  /** The marks after the whole batches whose entries in the last log are not yet durable. */
  private final Deque<Mark> unlisted = new ArrayDeque<>();

  /** How many of the released steps are open. */
  private int opened;

  /** Before the first batch that is not known to be whole. */
  private Mark mark;

  private Mark listed;
  private long finishedAtMs;

  /** Whether others wait for a batch that has become whole. */
  private boolean hasNews;

  /** Since when the first step has waited only for others; null if it does not. */
  private @Nullable Long awaitsSinceMs;

  LogsPublisher(
      Host host,
      BatchPass.Context context,
      JobRecord job,
      CommittedBatches log,
      PublisherSlot slot,
      AppendProgress from,
      FirstWriteClaim firstWrite,
      Owner owner) {
    this.firstWrite = firstWrite;
    this.owner = owner;
    this.job = job;
    clock = host.clock();
    this.slot = slot;
    this.from = from;
    mostUnlisted =
        job.spec().archiving() == null
            ? Long.MAX_VALUE
            : ArchiveTuning.unlistedBatches(job.spec().settings().intervalMs());
    scope = context.scope();
    openLogs = context.openLogs();
    store = new ProgressStore(scope, job, openLogs);
    mark = from.mark();
    listed = mark;
    for (int each = 0; each < slot.logs(); each++) {
      ends.add(new LogAppender.End(each, from.tip(each), 0));
    }
    notice =
        new WriterNotice(
            scope, host.messenger(), owner::stage, store, from, () -> latestAttempt(log));
    appender =
        new LogAppender(
            scope,
            host.clock(),
            openLogs,
            from,
            slot::owns,
            owner.written(),
            notice,
            new ForgottenEntries(openLogs.route, owner.written(), owner.listedBefore()),
            this::rule,
            owner,
            this::advance,
            this::shrank);
    point = new ReleasePoint(appender, mark);
    bypasses = new Bypasses(host, context, job, owner::stage, appender);
    slowWrites = new SlowWrites(scope, host.reasons(), job, openLogs);
    finishedAtMs = scope.millis();
    peers =
        new PublisherPeers(
            scope,
            host.messenger(),
            openLogs.route.idOf(job.id()),
            slot,
            owner::stage,
            appender::tips);
    // After a refill, the first share may have listed much since the progress was read.
    peers.listedBefore(Math.max(owner.storedBefore(), slot.share() == 0 ? listed.nextBatch() : 0));
    peers.reached(mark.nextBatch());
    long keptBytes = PublishTuning.SPLITS_HELD * openLogs.mostSplitBytes();
    Gatherers gatherers = new Gatherers(scope, host.messenger(), owner::stage, keptBytes);
    times = new SinkTimes(job, host);
    steps =
        new PreparedAppends(
            context, log, gatherers, times, mark.nextBatch(), slot::owns, this::advance);
    if (openLogs.logs instanceof AuditedLogs audited) {
      new SoundTermStore(scope, job.id(), openLogs.route, audited, appender::tips).begin();
    }
    peers.greet();
    scope.every(Intervals.QUICK_LOOK_MS, this::lookForHoldups);
    scope.every(PublishTuning.TELL_EVERY_MS, peers::tellAll);
    if (slot.share() == 0) {
      owner.wholeBefore(mark.nextBatch());
      storeProgress();
    }
  }

  void heard(Route route, PublisherPeers.News news) {
    if (peers.heard(route, news)) {
      appender.heardOf(news.losses());
      // A former publisher that hears nothing goes on telling what it knew before the last loss.
      news.tips().stream()
          .filter(end -> end.afterLosses() >= ends.get(end.log()).afterLosses())
          .forEach(end -> ends.set(end.log(), end));
      advance();
    }
  }

  void heard(Route route, GatherPlan.Sections sections) {
    steps.heard(route, sections);
    bypasses.heard(route, sections);
  }

  Logs logs() {
    return openLogs.logs;
  }

  LogAppender appender() {
    return appender;
  }

  WriterNotice notice() {
    return notice;
  }

  /** The last known ends of its own logs. */
  List<LogAppender.End> ownEnds() {
    return appender.tips();
  }

  /** The shares that this one has waited for a while; itself, if it lacks a block. */
  Set<Integer> holdups() {
    Set<Integer> shares = new TreeSet<>();
    Arrays.stream(awaitedFor(PublishTuning.HELD_UP_MS)).forEach(shares::add);
    if (steps.missingFor(PublishTuning.HELD_UP_MS) != null) {
      shares.add(slot.share());
    }
    return shares;
  }

  /** Frees what outlasts its scope. */
  void close() {
    bypasses.close();
    slowWrites.close();
  }

  private long latestAttempt(CommittedBatches log) {
    return Math.max(log.latestAttempt(), bypasses.latestAttempt());
  }

  private void advance() {
    bypasses.advance();
    do {
      noteListed(); // First, since rows may wait for the listing, and nothing else would wake them.
      release();
      openInTurn();
      tellDurable();
    } while (finishFirst());
    // One word covers a whole backlog.
    if (hasNews) {
      hasNews = false;
      peers.tellAll();
    }
    Released first = firstReleased();
    if (awaitsSinceMs == null && first != null && isDurableHere(first)) {
      awaitsSinceMs = scope.millis();
    }
  }

  private void release() {
    if (steps.get(0) == null || !firstWrite.allowsWriting(scope.guard(this::advance))) {
      return;
    }
    for (PreparedAppend step = steps.get(released.size());
        step != null;
        step = steps.get(released.size())) {
      BitSet logs = new BitSet();
      for (int log = 0; log < slot.logs(); log++) {
        logs.set(log, step.counts()[log] > 0);
      }
      if (!logs.isEmpty() && step.nextBatch() - peers.listedBefore() > mostUnlisted) {
        return;
      }
      released.add(new Released(step, logs, point.release(step, slot::owns)));
    }
  }

  private ReleaseRule rule() {
    return openLogs.rule(owner.mayHold());
  }

  private void openInTurn() {
    int inTurn = rule().openAmong(released.stream().map(Released::logs).toList());
    for (; opened < inTurn; opened++) {
      appender.open(released.get(opened).ends());
      times.note(SinkMilestone.RELEASED, released.get(opened).step().output());
    }
  }

  /** The first publisher tells only of whole batches. */
  private void tellDurable() {
    boolean awaited = false;
    for (Released each : released) {
      if (slot.share() == 0 || !isDurableHere(each)) {
        break;
      }
      if (each.step().endsBatch() && each.step().nextBatch() > peers.nextBatch(slot.share())) {
        peers.reached(each.step().nextBatch());
        awaited |= each.logs().stream().anyMatch(slot::owns);
      }
    }
    if (awaited) {
      peers.tellAll();
    }
  }

  private boolean finishFirst() {
    Released first = firstReleased();
    if (first == null
        || !isDurableHere(first)
        || awaitedShares(first).length > 0
        || unlisted.size() >= PublishTuning.MOST_UNLISTED) {
      return false;
    }
    released.remove(0);
    opened--;
    steps.removeFirst();
    awaitsSinceMs = null;
    finishedAtMs = scope.millis();
    owner.progressed();
    PreparedAppend step = first.step();
    if (step.endsBatch()) {
      times.note(SinkMilestone.PUBLISHED, step.output());
      mark = mark.after(step);
      if (slot.share() == 0) {
        appender.release(slot.listLog(), mark.listed() - 1, step.output().listing(), step.output());
        appender.open(Map.of(slot.listLog(), mark.listed()));
        unlisted.add(mark);
        peers.reached(mark.nextBatch());
        hasNews |= !first.logs().isEmpty();
      }
      appender.releasedAllOf(step.output());
    }
    return true;
  }

  private void noteListed() {
    long before = peers.listedBefore();
    while (!unlisted.isEmpty()
        && appender.has(slot.listLog(), unlisted.getFirst().entries()[slot.listLog()])) {
      listed = unlisted.removeFirst();
      peers.listedBefore(listed.nextBatch());
      owner.wholeBefore(listed.nextBatch());
    }
    owner.sawListing(peers.listedBefore());
    long stride = Math.max(1, mostUnlisted / 2);
    if (peers.listedBefore() / stride > before / stride) {
      peers.tellAll();
    }
  }

  private @Nullable Released firstReleased() {
    return released.isEmpty() ? null : released.get(0);
  }

  private boolean isDurableHere(Released step) {
    return appender.hasAll(step.ends());
  }

  /** The publishers whose word is lacking that the others' rows of a batch are durable. */
  private int[] awaitedShares(Released batch) {
    return batch.logs().stream()
        .map(slot::shareOf)
        .filter(share -> share != slot.share())
        .map(share -> slot.share() == 0 ? share : 0)
        .distinct()
        .filter(
            share -> batch.step().endsBatch() && peers.nextBatch(share) < batch.step().nextBatch())
        .toArray();
  }

  private int[] awaitedFor(long limitMs) {
    Released first = firstReleased();
    return first != null && awaitsSinceMs != null && scope.millis() - awaitsSinceMs >= limitMs
        ? awaitedShares(first)
        : new int[0];
  }

  private void lookForHoldups() {
    // A restored job relies on it that no row is far ahead of the listing.
    if (!openLogs.ordersAcrossLogs && mostUnlisted == Long.MAX_VALUE) {
      bypasses.review(
          point,
          steps.lacksRoomFor(released.size())
              && scope.millis() - finishedAtMs >= PublishTuning.STALLED_MS);
    }
    slowWrites.review(isBehind(), scope.millis() - finishedAtMs, appender);
    for (int share : awaitedFor(Intervals.QUICK_LOOK_MS)) {
      peers.ask(share);
    }
    BlockRef missing = steps.missingFor(PublishTuning.BLOCK_PATIENCE_MS);
    if (missing != null) {
      owner.lacks(missing);
    }
  }

  private boolean isBehind() {
    return job.hasSchedule()
        && released.size() > 1
        && clock.millis() - job.closesAtMs(mark.nextBatch()) >= PublishTuning.SINK_STILL_MS / 2;
  }

  private void storeProgress() {
    store.change(
        before -> {
          boolean isFurther = before.mark().nextBatch() < listed.nextBatch();
          AppendProgress next = isFurther ? before.with(listed, allTips()) : before;
          return next.refilling() && hasAllOf(next) ? next.refilled() : next;
        },
        stored -> {
          if (stored != null && stored.refilling()) {
            appender.heardOf(stored.losses());
            peers.askAfter(stored.losses());
          }
          scope.after(PublishTuning.STORE_EVERY_MS, this::storeProgress);
        });
  }

  /** What was known of a log before the last loss was found does not count. */
  private boolean hasAllOf(AppendProgress progress) {
    noteOwnEnds();
    return ends.stream()
        .allMatch(
            end ->
                end.afterLosses() >= progress.losses()
                    && end.tip().entries() >= progress.mark().entries()[end.log()]);
  }

  private void shrank(int log) {
    owner.shrank(from.with(slot.share() == 0 ? listed : mark, allTips()), log);
  }

  private List<Tip> allTips() {
    noteOwnEnds();
    return ends.stream().map(LogAppender.End::tip).toList();
  }

  private void noteOwnEnds() {
    appender.tips().forEach(end -> ends.set(end.log(), end));
  }
}
