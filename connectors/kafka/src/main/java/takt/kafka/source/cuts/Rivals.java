package takt.kafka.source.cuts;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import takt.kafka.source.ends.Grace;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Judges whether another reader of a partition, such as a partner or a second job, could cut a
 * batch otherwise than this one. That takes a record which surfaces between their two looks. A
 * wrong judgement costs an attempt, and never an answer. No I/O.
 */
final class Rivals {
  /** A new reader takes it for granted that it has a rival, until one would have shown itself. */
  private static final long PRESUMED_MS = 1_000;

  private static final long REMEMBERED_MS = 120_000;
  private static final long SILENT_MS = 2_000;

  /** Only the last fetches matter, since older records are sealed or beyond doubt. */
  private static final int MAX_ARRIVALS = 64;

  private record Arrival(long endOffset, long atMs) {}

  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private long firstFetchMs = Long.MAX_VALUE;
  private long untilMs = Long.MAX_VALUE;
  private long nowMs;

  void fetched(Fetches.Fetched fetched, long atMs) {
    nowMs = atMs;
    if (firstFetchMs == Long.MAX_VALUE) {
      firstFetchMs = atMs;
      untilMs = atMs + PRESUMED_MS;
    }
    if (!fetched.messages().isEmpty()) {
      if (arrivals.size() == MAX_ARRIVALS) {
        arrivals.removeFirst();
      }
      arrivals.add(new Arrival(fetched.endOffset(), atMs));
    }
  }

  /** Hears of a seal that this reader has not written. An earlier attempt's is no rival's. */
  void sealed(Seal seal) {
    if (seal.timeMs() - PRESUMED_MS / 2 > firstFetchMs) {
      untilMs = Math.max(untilMs, seal.timeMs() + REMEMBERED_MS);
    }
  }

  /** Goes by how far the stored seals have been read, since a reader may lag. */
  boolean existAt(long sealedMs) {
    return sealedMs < untilMs;
  }

  /**
   * Whether whoever seals a batch will have seen the record that closes it, since that came before
   * any grace ran out. Its timestamp counts too, since this reader's clock may be behind.
   */
  boolean seeClosing(TopicRecord closing, long graceEndMs) {
    return Math.max(nowMs, closing.timeMs()) < graceEndMs;
  }

  /** Whether records are so rare that none will be between its timestamp and its append. */
  boolean seeSilence() {
    return arrivals.isEmpty() || arrivals.getLast().atMs() < nowMs - SILENT_MS;
  }

  /**
   * Whether whoever seals a batch will have seen all its records, which a broker has stamped. It
   * appends one at a time, so each was in the log by the next one's timestamp.
   */
  boolean seeStamped(List<TopicRecord> records, TopicRecord closing, long closeMs, long graceMs) {
    long firstLookMs = closeMs + Math.min(graceMs, Grace.SHORT_MS);
    long seenTo = 0;
    for (Arrival arrival : arrivals) {
      seenTo = arrival.atMs() < firstLookMs ? arrival.endOffset() : seenTo;
    }
    if (records.isEmpty() || records.get(records.size() - 1).offset() < seenTo) {
      return true;
    }
    boolean lookedBusy =
        records.size() > Grace.BUSY_RECORDS && records.get(Grace.BUSY_RECORDS).offset() < seenTo;
    return seeClosing(closing, closeMs + graceMs) && (lookedBusy || closing.timeMs() < firstLookMs);
  }
}
