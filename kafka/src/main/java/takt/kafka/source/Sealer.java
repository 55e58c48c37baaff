package takt.kafka.source;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;

/**
 * Gives one partition's records their batches, from its seals and their timestamps alone, and
 * proposes the next seal. No I/O, and no lock.
 *
 * <p>A record's time is the highest of these: the time of the record before it, that of the seal
 * before it, and its own timestamp, unless that lies beyond the seal after it. A seal with a lower
 * time than an earlier one is void. So whoever reads the same seals makes the same batches. Clocks
 * and the pace of fetches decide only what is proposed.
 */
final class Sealer {
  /** Seals are not read further ahead of the records than this, but for one fetch. */
  private static final int MAX_SEALS_AHEAD = 4_096;

  private final CutRules rules;
  private final DueRecords due;
  private final Deque<Message> unsealed = new ArrayDeque<>();
  private long unsealedBytes;
  private long fetchedTo;

  /** The seals that the fetches have not reached. */
  private final Deque<Seal> ahead = new ArrayDeque<>();

  /** The last seal, or else one that stands for the reader's start. */
  private Seal last;

  private boolean anyStored;
  private long timeMs;

  /** What {@link #timeMs} would be if no seal had raised it. */
  private long ownTimeMs = Long.MIN_VALUE;

  /** The highest unsealed timestamp up to {@link #believedMs}. */
  private long newestMs = Long.MIN_VALUE;

  private long believedMs;

  /** All that the partition held a grace after this time has been fetched. */
  private long quietMs = Long.MIN_VALUE;

  /** When the reader's first batch opens, once it has been asked for one. */
  private @Nullable Long firstOpenMs;

  Sealer(Position from, CutRules rules, DueRecords due) {
    this.rules = rules;
    this.due = due;
    fetchedTo = from.offset();
    timeMs = sealsFromMs(from, rules);
    last = new Seal(from.offset(), timeMs);
  }

  /** Seals of an earlier time say nothing about the records from this position on. */
  static long sealsFromMs(Position from, CutRules rules) {
    return rules.openMs(from.mark() / 2);
  }

  /** Nothing is proposed before this, since a reader that only replays must leave no seal. */
  void cutFrom(long batch) {
    if (firstOpenMs == null) {
      firstOpenMs = rules.openMs(batch);
    }
  }

  void add(Fetches.Fetched fetched, long nowMs) {
    believedMs = nowMs + CutRules.AHEAD_MS;
    for (Message message : fetched.messages()) {
      unsealed.add(message);
      unsealedBytes += CutRules.weight(message);
      noteTimestamp(message);
    }
    fetchedTo = Math.max(fetchedTo, fetched.endOffset());
    if (fetched.atEnd()) {
      quietMs = Math.max(quietMs, fetched.askedAtMs() - rules.graceMs());
    }
    applySeals();
  }

  /** Takes seals in the order in which they are stored. */
  void add(List<Seal> seals) {
    for (Seal seal : seals) {
      if (seal.timeMs() >= last.timeMs()) {
        last = new Seal(Math.max(seal.offset(), last.offset()), seal.timeMs());
        ahead.add(last);
        anyStored = true;
      }
    }
    applySeals();
  }

  /** The seal that would let more be cut, if there is one. */
  @Nullable Seal proposal() {
    if (firstOpenMs == null) {
      return null;
    }
    if (last.timeMs() < firstOpenMs || (!anyStored && firstOpenMs > rules.originMs())) {
      // The job has cut earlier batches without these records, as when a partition is new.
      return new Seal(last.offset(), firstOpenMs);
    }
    long reachedMs = reachedMs();
    boolean closesBatch = rules.batchAt(reachedMs) > rules.batchAt(last.timeMs());
    boolean fillsCap = !unsealed.isEmpty() && heldBytes() >= rules.capBytes();
    return (ahead.isEmpty() && (closesBatch || fillsCap)) ? new Seal(fetchedTo, reachedMs) : null;
  }

  /** When the partition's end will next be worth knowing. */
  long nextQuietMs() {
    return rules.closeMs(rules.batchAt(reachedMs())) + rules.graceMs();
  }

  boolean hasRoomForSeals() {
    return ahead.size() < MAX_SEALS_AHEAD;
  }

  /** An offset that a seal names and that the partition seems not to reach; else -1. */
  long missingOffset() {
    return (!ahead.isEmpty() && quietMs > last.timeMs()) ? last.offset() : -1;
  }

  long heldBytes() {
    return unsealedBytes + due.heldBytes();
  }

  private long reachedMs() {
    return Math.max(last.timeMs(), Math.max(newestMs, quietMs));
  }

  private void noteTimestamp(Message message) {
    if (message.timeMs() > newestMs && message.timeMs() <= believedMs) {
      newestMs = message.timeMs();
    }
  }

  private void applySeals() {
    if (ahead.isEmpty()) {
      return;
    }
    while (!ahead.isEmpty()) {
      Seal seal = ahead.getFirst();
      assignUpTo(seal);
      if (fetchedTo < seal.offset()) {
        break;
      }
      timeMs = ahead.removeFirst().timeMs();
      due.reach(seal.offset(), rules.batchAt(timeMs));
    }
    newestMs = Long.MIN_VALUE;
    unsealed.forEach(this::noteTimestamp);
  }

  private void assignUpTo(Seal seal) {
    long batch = rules.batchAt(timeMs);
    boolean late = rules.batchAt(ownTimeMs) < batch;
    while (!unsealed.isEmpty() && unsealed.getFirst().offset() < seal.offset()) {
      Message message = unsealed.removeFirst();
      unsealedBytes -= CutRules.weight(message);
      if (message.timeMs() > ownTimeMs && message.timeMs() <= seal.timeMs()) {
        ownTimeMs = message.timeMs();
        timeMs = Math.max(timeMs, ownTimeMs);
        batch = rules.batchAt(timeMs);
        late = rules.batchAt(ownTimeMs) < batch;
      }
      due.add(message, batch, late);
    }
  }
}
