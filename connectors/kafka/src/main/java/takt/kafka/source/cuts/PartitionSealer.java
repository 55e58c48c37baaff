package takt.kafka.source.cuts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.kafka.source.ends.FutureRecords;
import takt.kafka.source.ends.Grace;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Assigns one partition's records to batches, from its seals and their timestamps alone, and
 * proposes the next seal. No I/O, and no lock.
 *
 * <p>A record's time is the highest of three: the time of the record before it, the time of the
 * seal before it, and its own timestamp. The timestamp is ignored if it lies beyond the seal after
 * the record. A seal with a lower time than an earlier seal is ignored too. So whoever reads the
 * same seals makes the same batches. Clocks and the pace of fetches decide only what is proposed.
 *
 * <p>A source that a job adds has records from before its first batch. They go in that batch, but
 * only for this job: no seal says so, since other jobs may have yet to cut them.
 */
public final class PartitionSealer {
  /** The most seals that are read ahead of the records. One fetch may exceed it. */
  private static final int MAX_SEALS_AHEAD = 4_096;

  /** The most batches that run ahead of their seals. A longer range is worth its one round. */
  private static final int MAX_FORESEEN = 32;

  /**
   * Until producers that stamp have been silent for this long, the clock closes only the awaited
   * batch.
   */
  private static final long SILENT_MS = 5_000;

  /** How often a seal names an offset that has not changed, for readers that missed it. */
  private static final long RESTATE_MS = 60_000;

  /** The seals of so long a time include all of one such period, and so a named offset. */
  static final long LOOK_BACK_MS = 2 * RESTATE_MS;

  /** Brokers refuse an entry whose timestamp is an hour ahead. */
  private static final long MAX_UNTIL_MS = 1_800_000;

  private final CutRules rules;
  private final boolean neverCut;

  /**
   * Whether its next records may be older than its start: the source is new to the job, or the cap
   * has put them off. It then takes the seals from before its start too.
   */
  private final boolean mayHaveHistory;

  private final DueRecords due;
  private final Grace grace;
  private final OwnSeal own;
  private final Rivals rivals = new Rivals();
  private final Deque<TopicRecord> unsealed = new ArrayDeque<>();
  private final FutureRecords future = new FutureRecords(this::take);

  /** Of those that are in the future too. */
  private long unsealedBytes;

  private long fetchedTo;

  /** The seals that the fetches have not reached. */
  private final Deque<Seal> ahead = new ArrayDeque<>();

  /** No record counts as earlier than this. */
  private long startMs;

  /** The last seal, or else one that stands for the reader's start. */
  private Seal last;

  /** The highest offset that a stored seal has named, or -1 before the first seal. */
  private long storedOffset = -1;

  private long timeMs;

  /** What {@link #timeMs} would be if no seal had raised it. */
  private long ownTimeMs = Long.MIN_VALUE;

  /** The highest timestamp of an unsealed record that is believed. */
  private long newestMs = Long.MIN_VALUE;

  private long fetchedAtMs;

  /** Whether a broker stamped the last record. */
  private boolean brokersTime;

  /** The last record that was fetched well before the time of its timestamp. */
  private long earlyOffset = -1;

  /** The highest value that {@link #newestMs} has had. */
  private long activeMs = Long.MIN_VALUE;

  /** All that the partition held at this time has been fetched. */
  private long endSeenMs;

  /** When the reader's first batch opens, once it has been asked for one. */
  private @Nullable Long firstOpenMs;

  public PartitionSealer(Position from, CutRules rules, DueRecords due) {
    this.rules = rules;
    this.due = due;
    grace = new Grace(rules.graceMs());
    own = new OwnSeal(rules);
    fetchedTo = from.offset();
    neverCut = Marks.isUncut(from);
    mayHaveHistory = neverCut ? from.partition() < rules.firstPartitions() : Marks.isCapped(from);
    startMs = rules.openMs(Marks.dueBatch(from));
    timeMs = startMs;
    last = standIn(from.offset());
  }

  /** Seals of an earlier time say nothing new. */
  public long sealsFromMs() {
    return Math.max(last.timeMs(), startMs - LOOK_BACK_MS);
  }

  /** How far its start and the seals have come. */
  public long sealedMs() {
    return Math.max(last.timeMs(), startMs);
  }

  /** Whether it takes no seals before {@link #cutFrom}, since its position names no batch. */
  public boolean awaitsFirstBatch() {
    return neverCut && firstOpenMs == null;
  }

  /**
   * Hears the first batch that will be cut. Nothing is proposed before this call, since a reader
   * that only replays must store no seal.
   */
  public void cutFrom(long batch) {
    if (firstOpenMs == null) {
      firstOpenMs = rules.openMs(batch);
      if (neverCut) {
        startMs = firstOpenMs;
        timeMs = startMs;
        last = standIn(last.offset());
      }
    }
  }

  public void add(Fetches.Fetched fetched, long nowMs) {
    if (!fetched.messages().isEmpty()) {
      brokersTime = fetched.brokersTime();
    }
    fetchedAtMs = nowMs;
    rivals.fetched(fetched, nowMs);
    if (fetched.endOffset() - fetchedTo > fetched.messages().size()) {
      grace.sawTransaction(nowMs);
    }
    for (TopicRecord message : fetched.messages()) {
      unsealedBytes += CutRules.weight(message);
      if (message.timeMs() > nowMs + CutRules.AHEAD_MS / 2) {
        earlyOffset = message.offset();
      }
    }
    future.add(fetched.messages(), brokersTime, nowMs);
    if (heldBytes() >= rules.capBytes()) {
      future.believeAll();
    }
    activeMs = Math.max(activeMs, newestMs);
    fetchedTo = Math.max(fetchedTo, fetched.endOffset());
    if (fetched.atEnd()) {
      endSeenMs = Math.max(endSeenMs, fetched.askedAtMs());
      grace.brokersTick(fetched.brokersTime());
    }
    applySeals();
  }

  /** Takes seals in the order in which they are stored. */
  public void add(List<Seal> seals) {
    for (Seal seal : seals) {
      if (seal.timeMs() >= last.timeMs()) {
        last = new Seal(Math.max(seal.offset(), last.offset()), seal.timeMs(), seal.implied());
        ahead.add(last);
        own.stored(last);
        storedOffset = Math.max(storedOffset, seal.offset());
      }
    }
    applySeals();
  }

  /** Hears that another reader wrote this seal. */
  public void rivalSealed(Seal seal) {
    rivals.sealed(seal);
  }

  /** Whether only a further seal can let this batch be cut. */
  public boolean needsSeal(long batch) {
    return firstOpenMs != null && ahead.isEmpty() && !due.canCut(batch);
  }

  /** The seal that would let more be cut, if there is one, while this batch is the next. */
  public @Nullable Seal proposal(long batch) {
    if (firstOpenMs == null) {
      return null;
    }
    if (lacksOwnStart() && !mayHaveHistory) {
      return new Seal(last.offset(), firstOpenMs);
    }
    Seal seal = ahead.isEmpty() ? own.choose(freshSeal(batch)) : null;
    if (seal == null) {
      return null;
    }
    // An offset of 0 counts as that of the seal before it, and takes next to no room.
    boolean known =
        seal.offset() == storedOffset && seal.timeMs() / RESTATE_MS == last.timeMs() / RESTATE_MS;
    return known ? new Seal(0, seal.timeMs()) : seal;
  }

  /** Whether a seal after the earlier one, up to the later one, has named its offset. */
  static boolean restatesBetween(Seal earlier, Seal later) {
    return later.timeMs() / RESTATE_MS > earlier.timeMs() / RESTATE_MS;
  }

  /** A seal that changes nothing, for an entry that only says how far the cap may cut. */
  public Seal repeatedSeal() {
    return new Seal(last.offset(), last.timeMs());
  }

  /** Hears that the {@link #proposal} may be sent. */
  public void bind(long batch) {
    Seal seal = lacksOwnStart() ? null : own.choose(freshSeal(batch));
    if (seal != null) {
      own.bind(seal, newestMs);
    }
  }

  private @Nullable Seal freshSeal(long batch) {
    long quietBatch = rules.batchAt(quietMs());
    if (!brokersTime && activeMs > endSeenMs - SILENT_MS) {
      // Closes only the awaited batch, so a job that lags gives slow producers that much more time.
      quietBatch = Math.min(quietBatch, Math.max(batch + 1, rules.batchAt(rules.backlogEndMs())));
    }
    long reachedMs = reachedMs(Math.min(rules.openMs(quietBatch), quietMs()));
    boolean closesBatch = rules.batchAt(reachedMs) > rules.batchAt(sealedMs());
    boolean fillsCap = !unsealed.isEmpty() && heldBytes() >= rules.capBytes();
    return closesBatch || fillsCap ? new Seal(future.firstOffsetOr(fetchedTo), reachedMs) : null;
  }

  /**
   * The end of the last batch that the records in hand would fill to the cap, starting with this
   * one; 0 if there is none. Such a batch is cut without a seal of its own time.
   */
  public long cappedUntilMs(long batch) {
    long batches = Math.min(heldBytes() / rules.capBytes(), heldRecords());
    return batches == 0
        ? 0
        : Math.min(rules.openMs(batch + batches), future.believedMs() + MAX_UNTIL_MS);
  }

  /**
   * The cut that this reader's own seal makes, if no {@linkplain Rivals rival} is likely to store
   * another first; else null. The batches before may have been cut in this way too.
   *
   * @param leastGraceMs of all jobs that seal the partition
   */
  public DueRecords.@Nullable Taken foresee(long batch, Position from, long leastGraceMs) {
    long closeMs = rules.closeMs(batch);
    if (!needsSeal(batch)
        || lacksOwnStart()
        || last.implied()
        || last.timeMs() >= closeMs
        || rules.openMs(batch) < rules.backlogEndMs()
        || heldBytes() >= rules.capBytes()) {
      return null;
    }
    Seal seal = own.choose(freshSeal(batch));
    if (seal == null
        || seal.timeMs() < closeMs
        || seal.timeMs() - sealedMs() > MAX_FORESEEN * rules.intervalMs()) {
      return null;
    }
    List<TopicRecord> records = new ArrayList<>(unsealed.size());
    TopicRecord closing = null;
    long openMs = rules.openMs(batch);
    long ownMs = ownTimeMs;
    int late = 0;
    for (TopicRecord message : unsealed) {
      if (message.offset() >= seal.offset() || message.timeMs() >= closeMs) {
        closing = message.offset() < seal.offset() ? message : null;
        break;
      }
      ownMs = Math.max(ownMs, message.timeMs());
      if (message.offset() >= from.offset()) {
        records.add(message);
        late += ownMs < openMs && batch > 0 ? 1 : 0;
      }
    }
    // A seal on its way, of any reader, may have ignored a timestamp that lay in the future.
    if ((closing != null && closing.offset() <= earlyOffset)
        || (rivals.existAt(last.timeMs())
            && !rivalsAgree(records, closing, closeMs, leastGraceMs))) {
      return null;
    }
    own.bind(seal, newestMs);
    long endOffset = closing == null ? seal.offset() : closing.offset();
    return due.foresee(batch, from, records, late, endOffset);
  }

  private boolean rivalsAgree(
      List<TopicRecord> records, @Nullable TopicRecord closing, long closeMs, long graceMs) {
    if (closing == null) {
      return grace.isCalm(fetchedAtMs) && rivals.seeSilence();
    }
    return brokersTime
        ? rivals.seeStamped(records, closing, closeMs, graceMs)
        : rivals.seeClosing(closing, closeMs + graceMs);
  }

  /**
   * When the next batch's grace ends, so that it is worth asking whether the partition has ended.
   */
  public long nextQuietMs() {
    return nextCloseMs() + graceMs();
  }

  /**
   * When a further record could first let a batch be cut. That is now if another reader's seal is
   * ahead of the fetched records.
   */
  public long nextNeedMs() {
    return ahead.isEmpty() ? nextCloseMs() : 0;
  }

  /** When the first batch ends that neither a record nor a seal has closed. */
  public long nextCloseMs() {
    return rules.closeMs(rules.batchAt(Math.max(startMs, reachedMs(quietMs()))));
  }

  public boolean isBusy() {
    return heldRecords() >= Grace.BUSY_RECORDS;
  }

  public boolean hasRoomForSeals() {
    return ahead.size() < MAX_SEALS_AHEAD;
  }

  /** An offset that a seal names and that the partition seems not to reach; else -1. */
  public long missingOffset() {
    return (!ahead.isEmpty() && quietMs() > sealedMs()) ? last.offset() : -1;
  }

  public long heldRecords() {
    return unsealed.size() + future.size() + due.heldRecords();
  }

  public long heldBytes() {
    return unsealedBytes + due.heldBytes();
  }

  /**
   * Whether the job has cut earlier batches without these seals, as when their topic was deleted.
   */
  private boolean lacksOwnStart() {
    return firstOpenMs != null
        && (last.timeMs() < firstOpenMs || (storedOffset < 0 && firstOpenMs > rules.originMs()));
  }

  /** Stands for the last seal until one has been read. */
  private Seal standIn(long offset) {
    return new Seal(offset, mayHaveHistory ? Math.min(startMs, rules.ownOriginMs()) : startMs);
  }

  private long graceMs() {
    return grace.ms(fetchedAtMs, isBusy(), rivals.existAt(last.timeMs()));
  }

  /** A record from before this time has had its grace. */
  private long quietMs() {
    return endSeenMs - graceMs();
  }

  private long reachedMs(long quietMs) {
    return Math.max(last.timeMs(), Math.max(newestMs, quietMs));
  }

  private void take(TopicRecord message) {
    unsealed.add(message);
    own.follows(message);
    noteTimestamp(message);
  }

  private void noteTimestamp(TopicRecord message) {
    if (message.timeMs() > newestMs && message.timeMs() <= future.believedMs()) {
      newestMs = message.timeMs();
    }
  }

  private void applySeals() {
    if (ahead.isEmpty()) {
      return;
    }
    future.releaseBefore(last.offset());
    while (!ahead.isEmpty()) {
      Seal seal = ahead.getFirst();
      assignUpTo(seal);
      if (fetchedTo < seal.offset()) {
        break;
      }
      if (seal.implied() && seal.offset() == 0) {
        due.isAbsent(rules.batchAt(timeMs), rules.batchAt(seal.timeMs()));
      }
      timeMs = Math.max(startMs, ahead.removeFirst().timeMs());
      due.reach(seal.offset(), rules.batchAt(timeMs));
    }
    newestMs = Long.MIN_VALUE;
    unsealed.forEach(this::noteTimestamp);
  }

  private void assignUpTo(Seal seal) {
    long batch = rules.batchAt(timeMs);
    boolean late = rules.batchAt(ownTimeMs) < batch;
    while (!unsealed.isEmpty() && unsealed.getFirst().offset() < seal.offset()) {
      TopicRecord message = unsealed.removeFirst();
      unsealedBytes -= CutRules.weight(message);
      if (message.timeMs() > ownTimeMs && message.timeMs() <= seal.timeMs()) {
        ownTimeMs = message.timeMs();
        timeMs = Math.max(timeMs, ownTimeMs);
        batch = rules.batchAt(timeMs);
        late = rules.batchAt(ownTimeMs) < batch;
      }
      if (late) {
        grace.wasTooShort(rules.openMs(batch));
      }
      due.add(message, batch, late);
    }
  }
}
