package takt.engine.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.api.connector.GatedLogs;
import takt.api.connector.GatedLogs.Write;
import takt.api.connector.LogException;
import takt.api.connector.Logs.Tip;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.protocol.ClusterClock;

/**
 * Appends entries to a publisher's logs. A log has one request under way at a time. After any
 * failure its end is looked up again, and entries that it turns out to have are not sent twice.
 * Times are by the loop's clock, since the cluster's may be set back.
 */
final class LogAppender {
  /** Hears how the logs fare. */
  interface Trouble {
    void failed(Throwable cause);

    /** No log is in trouble any more. */
    void recovered();
  }

  /**
   * @param afterLosses how many of the sink's losses were known when the log was last looked at
   */
  record End(int log, Tip tip, long afterLosses) {}

  /** Records that a log has removed, which may have been the job's, of batches up to this one. */
  private record PossibleLoss(Tip ifUnwritten, long lastBatch) {}

  /** How the requests for one log fare. */
  private static final class Link {
    final int log;
    final LogTail tail;

    /** When the request was made that confirmed the tip. */
    long confirmedAtMs;

    /** How long its last write took. */
    long writeMs;

    long afterLosses;
    boolean wasLookedAt;
    boolean confirmed;
    boolean busy;
    boolean refused;
    long pauseMs;
    @Nullable PossibleLoss doubt;

    Link(int log, long first, Tip tip) {
      this.log = log;
      tail = new LogTail(log, first, tip);
    }
  }

  private final Scope scope;
  private final ClusterClock clock;
  private final OpenLogs openLogs;
  private final WrittenBound written;
  private final WriterNotice notice;
  private final ForgottenEntries forgotten;
  private final Supplier<ReleaseRule> rule;
  private final Trouble trouble;
  private final Runnable moved;
  private final IntConsumer shrank;
  private final Map<Integer, Link> links = new TreeMap<>();
  private boolean scheduled;
  private int troubled;

  /** How many writes of rows are under way. */
  private int writing;

  private long losses;

  /** Every entry that is yet to be released is of a later batch. */
  private long releasedThrough;

  /** {@code shrank} hears of a log that ends before the entries at hand, and must end the scope. */
  LogAppender(
      Scope scope,
      ClusterClock clock,
      OpenLogs openLogs,
      AppendProgress from,
      IntPredicate isOwn,
      WrittenBound written,
      WriterNotice notice,
      ForgottenEntries forgotten,
      Supplier<ReleaseRule> rule,
      Trouble trouble,
      Runnable moved,
      IntConsumer shrank) {
    this.scope = scope;
    this.clock = clock;
    this.openLogs = openLogs;
    this.written = written;
    this.notice = notice;
    this.forgotten = forgotten;
    releasedThrough = from.mark().nextBatch() - 1;
    this.rule = rule;
    this.trouble = trouble;
    this.moved = moved;
    this.shrank = shrank;
    losses = from.losses();
    for (int log = 0; log < from.tips().size(); log++) {
      if (isOwn.test(log)) {
        links.put(log, new Link(log, from.mark().entries()[log], from.tip(log)));
      }
    }
    scope.every(PublishTuning.LOOK_EVERY_MS / 4, this::schedule);
    if (openLogs.gated() != null) {
      scope.every(PublishTuning.OPEN_AGAIN_MS, this::openAgain);
    }
    schedule();
  }

  private void openAgain() {
    links.values().forEach(link -> link.tail.doubtOpening());
    sendOpenings();
  }

  private void sendOpenings() {
    GatedLogs gated = openLogs.gated();
    if (gated == null || gated.gate() != GatedLogs.Gate.PRESENT) {
      return;
    }
    List<GatedLogs.Opening> openings = new ArrayList<>();
    for (Link link : links.values()) {
      GatedLogs.Opening next = isList(link) ? null : link.tail.takeOpening();
      if (next != null) {
        openings.add(next);
      }
    }
    if (!openings.isEmpty()) {
      gated.open(openings);
    }
  }

  private boolean isList(Link link) {
    return link.log == openLogs.logCount - 1;
  }

  /**
   * Takes a log's next entries, and returns the index after them. {@link Bypasses} may have
   * released them before.
   */
  long release(int log, long first, List<SizedChunk> chunks, CommittedBatch of) {
    LogTail entries = link(log).tail;
    long next = entries.add(first, chunks, of.whole().batch(), forgotten.noticeNeededFor(of));
    entries.dropDurable(notice.of(log));
    schedule();
    return next;
  }

  /** Lets readers have the released entries before these ends, by log. */
  void open(Map<Integer, Long> ends) {
    ends.forEach((log, end) -> link(log).tail.openBefore(end));
    schedule();
  }

  /** Notes that all entries of a batch, and of those before it, are released. */
  void releasedAllOf(CommittedBatch batch) {
    releasedThrough = batch.whole().lastBatch();
    if (forgotten.awaitsReleases()) {
      schedule();
    }
  }

  /** Has every log looked at again if a loss is news, since a log seldom loses entries alone. */
  void heardOf(long lossesSoFar) {
    if (lossesSoFar > losses) {
      losses = lossesSoFar;
      schedule();
    }
  }

  /** Whether the released entries before this index are durable. */
  boolean has(int log, long end) {
    return link(log).tail.first() >= end;
  }

  /**
   * The logs that a request since this time has shown to have all entries before a mark. The others
   * are looked at.
   */
  BitSet holdingSince(long sinceMs, AppendProgress.Mark mark) {
    BitSet logs = new BitSet();
    for (Link link : links.values()) {
      link.confirmed &= link.confirmedAtMs >= sinceMs;
      logs.set(link.log, link.confirmed && link.tail.tip().entries() >= mark.entries()[link.log]);
    }
    schedule();
    return logs;
  }

  /** Like {@link #has}, for these ends by log. */
  boolean hasAll(Map<Integer, Long> ends) {
    return ends.entrySet().stream().allMatch(end -> has(end.getKey(), end.getValue()));
  }

  /** A log of rows whose last write took longer than this, or -1. */
  int slowerThan(long limitMs) {
    return links.values().stream()
        .filter(link -> link.log < openLogs.logCount - 1 && link.writeMs > limitMs)
        .mapToInt(link -> link.log)
        .findFirst()
        .orElse(-1);
  }

  List<End> tips() {
    return links.values().stream()
        .map(link -> new End(link.log, link.tail.tip(), link.afterLosses))
        .toList();
  }

  private Link link(int log) {
    return Objects.requireNonNull(links.get(log));
  }

  /** Waits for the loop's next turn, so that a broker gets all its logs in one request. */
  private void schedule() {
    if (!scheduled) {
      scheduled = true;
      scope.execute(this::send);
    }
  }

  private void send() {
    scheduled = false;
    long nowMs = scope.millis();
    sendOpenings();
    ReleaseRule now = rule.get();
    // Logs that are written ahead go together. Out of step, they would take turns on a connection.
    boolean awaitsRound = now == ReleaseRule.GATE && writing > 0;
    List<Write> writes = new ArrayList<>();
    for (Link link : links.values()) {
      if (link.busy) {
        continue;
      }
      // A log with entries to write is looked up only half as often, so that a look seldom delays a
      // write.
      long limitMs =
          link.tail.hasToWrite(now) ? 2 * PublishTuning.LOOK_EVERY_MS : PublishTuning.LOOK_EVERY_MS;
      if (link.tail.mayHaveOthers()) {
        link.busy = true;
        notice.refresh(() -> explain(link));
      } else if (forgotten.hasSurplus(link.log, link.tail.end(), releasedThrough)) {
        link.busy = true;
        failed(link, forgotten.refusal(link.log, link.tail.end(), releasedThrough + 1), false);
      } else if (!link.confirmed
          || link.afterLosses < losses
          || nowMs - link.confirmedAtMs > limitMs) {
        link.busy = true;
        Tip known = link.tail.tip();
        long knownLosses = losses;
        openLogs.ask(
            scope,
            () -> openLogs.logs.find(link.log, known),
            tip -> {
              link.afterLosses = knownLosses;
              confirmed(link, tip, nowMs, null);
            },
            cause -> lookFailed(link, cause));
      } else if (link.tail.hasToWrite(now) && !notice.covers(link.log)) {
        notice.give(this::explainedLogs, this::schedule);
      } else if (link.tail.hasToWrite(now) && (isList(link) || !awaitsRound)) {
        link.busy = true;
        writing += isList(link) ? 0 : 1;
        writes.add(link.tail.nextWrite(now));
      }
    }
    if (!writes.isEmpty()) {
      openLogs.sender.run(
          scope,
          () -> writeUnlessStale(writes, nowMs),
          answers -> {
            for (int i = 0; i < answers.size(); i++) {
              Write write = writes.get(i);
              openLogs.await(
                  scope,
                  answers.get(i),
                  tip -> confirmed(answered(write), tip, nowMs, write),
                  cause -> failed(answered(write), cause, true));
            }
          },
          cause -> writes.forEach(write -> failed(answered(write), cause, true)));
    }
  }

  private Link answered(Write write) {
    Link link = link(write.append().log());
    if (!isList(link) && --writing == 0) {
      schedule();
    }
    return link;
  }

  /** One notice serves them all. A log that is yet to be looked at must stay without. */
  private int[] explainedLogs() {
    return links.values().stream()
        .filter(link -> link.confirmed && link.tail.isExplained())
        .mapToInt(link -> link.log)
        .toArray();
  }

  /** The notices were read after the tip, so they include that of whoever wrote its entries. */
  private void explain(Link link) {
    link.tail.dropDurable(notice.of(link.log));
    if (link.tail.mayHaveOthers()) {
      failed(
          link,
          forgotten.refusal(
              link.log, link.tail.first(), Objects.requireNonNull(link.tail.next()).batch()),
          false);
    } else {
      link.busy = false;
      schedule();
      moved.run();
    }
  }

  /**
   * Checks the time again on the sender's thread, since the process may have been frozen since the
   * loop asked.
   */
  private List<CompletableFuture<Tip>> writeUnlessStale(List<Write> writes, long askedAtMs)
      throws IOException {
    if (scope.millis() - askedAtMs > PublishTuning.LOOK_EVERY_MS) {
      throw new IOException("a write has waited too long to be sent");
    }
    long timeMs = clock.millisAt(askedAtMs);
    List<CompletableFuture<Tip>> answers =
        List.copyOf(
            openLogs.logs instanceof GatedLogs gated
                ? gated.write(writes, timeMs)
                : openLogs.logs.append(writes.stream().map(Write::append).toList(), timeMs));
    if (answers.size() != writes.size()) {
      throw new IOException("the sink has not answered each append");
    }
    return answers;
  }

  /**
   * Settles a doubt about records that a log has removed. They held none of the entries that are
   * still to be written if those are of later batches than anybody could have written. Otherwise
   * only an operator can say that they may be written.
   */
  private void lookFailed(Link link, Throwable cause) {
    if (!(cause instanceof LogException unsure) || unsure.ifUnwritten() == null) {
      failed(link, cause, false);
      return;
    }
    PossibleLoss doubt = link.doubt;
    if (doubt == null) {
      written.find(
          link.log,
          lastBatch -> {
            link.doubt = new PossibleLoss(Objects.requireNonNull(unsure.ifUnwritten()), lastBatch);
            lookFailed(link, cause);
          });
      return;
    }
    LogTail.Due next = link.tail.next();
    if (next == null ? releasedThrough >= doubt.lastBatch() : next.batch() > doubt.lastBatch()) {
      lookPast(link, doubt.ifUnwritten());
    } else if (next == null) {
      failed(link, cause, false);
    } else {
      openLogs.sender.run(
          scope,
          () -> {
            openLogs.logs.allowRepeats(next.batch(), unsure);
            return doubt.ifUnwritten();
          },
          tip -> lookPast(link, tip),
          refusal -> failed(link, refusal, false));
    }
  }

  /** The entries before the mark were durable, even if the tip is older than that. */
  private void lookPast(Link link, Tip removed) {
    long entries = Math.max(removed.entries(), link.tail.first());
    link.tail.found(
        new Tip(entries, removed.offset(), removed.identity(), entries, 0, removed.era()));
    link.doubt = null;
    link.confirmed = false;
    link.busy = false;
    schedule();
  }

  private void confirmed(Link link, Tip tip, long askedAtMs, @Nullable Write wrote) {
    link.doubt = null;
    if (tip.entries() < link.tail.first()) {
      link.tail.found(tip);
      shrank.accept(link.log);
      return;
    }
    // A log that refuses writes still answers looks, so a look alone does not show that it has
    // recovered.
    boolean sound = wrote != null || !link.refused || tip.entries() > link.tail.tip().entries();
    if (wrote == null) {
      link.tail.found(tip);
    } else {
      link.tail.wrote(wrote, tip);
    }
    link.confirmedAtMs = askedAtMs;
    link.writeMs = wrote != null ? scope.millis() - askedAtMs : link.writeMs;
    link.confirmed = true;
    link.busy = false;
    link.tail.dropDurable(notice.of(link.log));
    if (!link.wasLookedAt && tip.entries() > link.tail.end()) {
      forgotten.foundAhead(link.log, tip.entries(), this::schedule);
    }
    link.wasLookedAt = true;
    if (sound) {
      troubled -= link.pauseMs > 0 ? 1 : 0;
      link.pauseMs = 0;
      link.refused = false;
      if (troubled == 0) {
        trouble.recovered();
      }
    }
    schedule();
    moved.run();
  }

  private void failed(Link link, Throwable cause, boolean wrote) {
    troubled += link.pauseMs == 0 ? 1 : 0;
    link.confirmed = false;
    link.refused |= wrote;
    link.pauseMs =
        Math.min(
            PublishTuning.LONGEST_PAUSE_MS,
            Math.max(PublishTuning.FIRST_PAUSE_MS, 2 * link.pauseMs));
    scope.after(
        link.pauseMs,
        () -> {
          link.busy = false;
          schedule();
        });
    trouble.failed(cause);
  }
}
