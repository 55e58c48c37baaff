package takt.engine.publish;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Chunk;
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

  /**
   * Entries that wait to be written, and the batch that they are of.
   *
   * @param notice see {@link ForgottenEntries#noticeNeededFor}
   */
  private record Due(long first, SizedChunk chunk, long batch, long notice) {
    long end() {
      return first + chunk.count();
    }
  }

  /** Records that a log has removed, which may have been the job's, of batches up to this one. */
  private record PossibleLoss(Tip ifUnwritten, long lastBatch) {}

  private static final class Tail {
    final int log;
    final Deque<Due> pending = new ArrayDeque<>();
    Tip tip;

    /** The index of the first pending chunk's first entry; all before it are durable. */
    long first;

    /** The index after the last pending entry. */
    long end;

    /** When the request was made that confirmed the tip. */
    long confirmedAtMs;

    long afterLosses;

    /** The log's {@link WriterNotice} when entries were last dropped. */
    long notice;

    boolean wasLookedAt;
    boolean confirmed;
    boolean busy;
    boolean refused;
    long pauseMs;
    @Nullable PossibleLoss doubt;

    Tail(int log, long first, Tip tip) {
      this.log = log;
      this.first = first;
      end = first;
      this.tip = tip;
    }

    void dropDurable(long noticeNow) {
      notice = noticeNow;
      while (!pending.isEmpty() && pending.getFirst().end() <= tip.entries() && !mayHaveOthers()) {
        first = pending.removeFirst().end();
      }
    }

    /** Two passes may cut a batch into other chunks. A write ends where those overlap. */
    Logs.Append nextAppend() {
      long start = pending.getFirst().first();
      long next = start;
      List<Chunk> chunks = new ArrayList<>();
      for (Due due : pending) {
        if (due.first() != next) {
          break;
        }
        chunks.add(due.chunk().chunk());
        next = due.end();
      }
      return new Logs.Append(log, tip, chunks, (int) (tip.entries() - start));
    }

    /**
     * Whether the log has entries in the place of pending ones that nobody is known to have sent.
     */
    boolean mayHaveOthers() {
      return tip.entries() > first && !pending.isEmpty() && pending.getFirst().notice() > notice;
    }

    boolean isExplained() {
      return confirmed && tip.entries() <= end && !mayHaveOthers();
    }
  }

  private final Scope scope;
  private final ClusterClock clock;
  private final OpenLogs openLogs;
  private final WrittenBound written;
  private final WriterNotice notice;
  private final ForgottenEntries forgotten;
  private final Trouble trouble;
  private final Runnable moved;
  private final IntConsumer shrank;
  private final Map<Integer, Tail> tails = new TreeMap<>();
  private boolean scheduled;
  private int troubled;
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
    this.trouble = trouble;
    this.moved = moved;
    this.shrank = shrank;
    losses = from.losses();
    for (int log = 0; log < from.tips().size(); log++) {
      if (isOwn.test(log)) {
        tails.put(log, new Tail(log, from.mark().entries()[log], from.tip(log)));
      }
    }
    scope.every(PublishTuning.LOOK_EVERY_MS / 4, this::schedule);
    schedule();
  }

  /**
   * Lets a log's entries be written, and returns the index after them. {@link Bypasses} may have
   * released them before.
   */
  long release(int log, long first, List<SizedChunk> chunks, CommittedBatch of) {
    Tail tail = tail(log);
    long needed = forgotten.noticeNeededFor(of);
    if (first > tail.end) {
      throw new IllegalStateException("entry " + first + " is released before " + tail.end);
    }
    long next = first;
    for (SizedChunk chunk : chunks) {
      Due due = new Due(next, chunk, of.whole().batch(), needed);
      next = due.end();
      if (next > tail.end) {
        tail.pending.add(due);
        tail.end = next;
      }
    }
    tail.dropDurable(notice.of(log));
    schedule();
    return next;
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
    return tail(log).first >= end;
  }

  /**
   * The logs that a request since this time has shown to have all entries before a mark. The others
   * are looked at.
   */
  BitSet holdingSince(long sinceMs, AppendProgress.Mark mark) {
    BitSet logs = new BitSet();
    for (Tail tail : tails.values()) {
      tail.confirmed &= tail.confirmedAtMs >= sinceMs;
      logs.set(tail.log, tail.confirmed && tail.tip.entries() >= mark.entries()[tail.log]);
    }
    schedule();
    return logs;
  }

  /** Like {@link #has}, for these ends by log. */
  boolean hasAll(Map<Integer, Long> ends) {
    return ends.entrySet().stream().allMatch(end -> has(end.getKey(), end.getValue()));
  }

  List<End> tips() {
    return tails.values().stream()
        .map(tail -> new End(tail.log, tail.tip, tail.afterLosses))
        .toList();
  }

  private Tail tail(int log) {
    return Objects.requireNonNull(tails.get(log));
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
    List<Logs.Append> appends = new ArrayList<>();
    for (Tail tail : tails.values()) {
      if (tail.busy) {
        continue;
      }
      // A log with entries to write is looked up only half as often, so that a look seldom delays a
      // write.
      long limitMs =
          tail.pending.isEmpty() ? PublishTuning.LOOK_EVERY_MS : 2 * PublishTuning.LOOK_EVERY_MS;
      if (tail.mayHaveOthers()) {
        tail.busy = true;
        notice.refresh(() -> explain(tail));
      } else if (forgotten.hasSurplus(tail.log, tail.end, releasedThrough)) {
        tail.busy = true;
        failed(tail, forgotten.refusal(tail.log, tail.end, releasedThrough + 1), false);
      } else if (!tail.confirmed
          || tail.afterLosses < losses
          || nowMs - tail.confirmedAtMs > limitMs) {
        tail.busy = true;
        Tip known = tail.tip;
        long knownLosses = losses;
        openLogs.ask(
            scope,
            () -> openLogs.logs.find(tail.log, known),
            tip -> {
              tail.afterLosses = knownLosses;
              confirmed(tail, tip, nowMs, false);
            },
            cause -> lookFailed(tail, cause));
      } else if (!tail.pending.isEmpty() && !notice.covers(tail.log)) {
        notice.give(this::explainedLogs, this::schedule);
      } else if (!tail.pending.isEmpty()) {
        tail.busy = true;
        appends.add(tail.nextAppend());
      }
    }
    if (!appends.isEmpty()) {
      openLogs.sender.run(
          scope,
          () -> appendUnlessStale(appends, nowMs),
          answers -> {
            for (int i = 0; i < answers.size(); i++) {
              Tail tail = tail(appends.get(i).log());
              openLogs.await(
                  scope,
                  answers.get(i),
                  tip -> confirmed(tail, tip, nowMs, true),
                  cause -> failed(tail, cause, true));
            }
          },
          cause -> appends.forEach(append -> failed(tail(append.log()), cause, true)));
    }
  }

  /** One notice serves them all. A log that is yet to be looked at must stay without. */
  private int[] explainedLogs() {
    return tails.values().stream().filter(Tail::isExplained).mapToInt(tail -> tail.log).toArray();
  }

  /** The notices were read after the tip, so they include that of whoever wrote its entries. */
  private void explain(Tail tail) {
    tail.dropDurable(notice.of(tail.log));
    if (tail.mayHaveOthers()) {
      failed(tail, forgotten.refusal(tail.log, tail.first, tail.pending.getFirst().batch()), false);
    } else {
      tail.busy = false;
      schedule();
      moved.run();
    }
  }

  /**
   * Checks the time again on the sender's thread, since the process may have been frozen since the
   * loop asked.
   */
  private List<CompletableFuture<Tip>> appendUnlessStale(List<Logs.Append> appends, long askedAtMs)
      throws IOException {
    if (scope.millis() - askedAtMs > PublishTuning.LOOK_EVERY_MS) {
      throw new IOException("a write has waited too long to be sent");
    }
    List<CompletableFuture<Tip>> answers =
        List.copyOf(openLogs.logs.append(appends, clock.millisAt(askedAtMs)));
    if (answers.size() != appends.size()) {
      throw new IOException("the sink has not answered each append");
    }
    return answers;
  }

  /**
   * Settles a doubt about records that a log has removed. They held none of the entries that are
   * still to be written if those are of later batches than anybody could have written. Otherwise
   * only an operator can say that they may be written.
   */
  private void lookFailed(Tail tail, Throwable cause) {
    if (!(cause instanceof LogException unsure) || unsure.ifUnwritten() == null) {
      failed(tail, cause, false);
      return;
    }
    PossibleLoss doubt = tail.doubt;
    if (doubt == null) {
      written.find(
          tail.log,
          lastBatch -> {
            tail.doubt = new PossibleLoss(Objects.requireNonNull(unsure.ifUnwritten()), lastBatch);
            lookFailed(tail, cause);
          });
      return;
    }
    Due next = tail.pending.peekFirst();
    if (next == null ? releasedThrough >= doubt.lastBatch() : next.batch() > doubt.lastBatch()) {
      lookPast(tail, doubt.ifUnwritten());
    } else if (next == null) {
      failed(tail, cause, false);
    } else {
      openLogs.sender.run(
          scope,
          () -> {
            openLogs.logs.allowRepeats(next.batch(), unsure);
            return doubt.ifUnwritten();
          },
          tip -> lookPast(tail, tip),
          refusal -> failed(tail, refusal, false));
    }
  }

  /** The entries before the mark were durable, even if the tip is older than that. */
  private void lookPast(Tail tail, Tip removed) {
    long entries = Math.max(removed.entries(), tail.first);
    tail.tip = new Tip(entries, removed.offset(), removed.identity(), entries, 0, removed.era());
    tail.doubt = null;
    tail.confirmed = false;
    tail.busy = false;
    schedule();
  }

  private void confirmed(Tail tail, Tip tip, long askedAtMs, boolean wrote) {
    tail.doubt = null;
    if (tip.entries() < tail.first) {
      tail.tip = tip;
      shrank.accept(tail.log);
      return;
    }
    // A log that refuses writes still answers looks, so a look alone does not show that it has
    // recovered.
    boolean sound = wrote || !tail.refused || tip.entries() > tail.tip.entries();
    tail.tip = tip;
    tail.confirmedAtMs = askedAtMs;
    tail.confirmed = true;
    tail.busy = false;
    tail.dropDurable(notice.of(tail.log));
    if (!tail.wasLookedAt && tip.entries() > tail.end) {
      forgotten.foundAhead(tail.log, tip.entries(), this::schedule);
    }
    tail.wasLookedAt = true;
    if (sound) {
      troubled -= tail.pauseMs > 0 ? 1 : 0;
      tail.pauseMs = 0;
      tail.refused = false;
      if (troubled == 0) {
        trouble.recovered();
      }
    }
    schedule();
    moved.run();
  }

  private void failed(Tail tail, Throwable cause, boolean wrote) {
    troubled += tail.pauseMs == 0 ? 1 : 0;
    tail.confirmed = false;
    tail.refused |= wrote;
    tail.pauseMs =
        Math.min(
            PublishTuning.LONGEST_PAUSE_MS,
            Math.max(PublishTuning.FIRST_PAUSE_MS, 2 * tail.pauseMs));
    scope.after(
        tail.pauseMs,
        () -> {
          tail.busy = false;
          schedule();
        });
    trouble.failed(cause);
  }
}
