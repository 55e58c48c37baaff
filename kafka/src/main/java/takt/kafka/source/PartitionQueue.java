package takt.kafka.source;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;

/**
 * One partition's fetched records, and the decision where its batches end. No I/O, and no lock.
 *
 * <p>A record is <em>due</em> in the batch of the highest timestamp up to it, leaving out those in
 * the future. A batch can be cut once a later one's record has come, the cap is reached, or the
 * partition was seen to end there after the grace had passed. A {@link Position#mark} is twice the
 * batch in which the last record was due, plus one if the cap ended the cut.
 */
final class PartitionQueue {
  /**
   * With this many records in a batch, the next is about to come, and silence more likely means
   * that the producer is held up. Waiting longer then spares records from being late.
   */
  private static final int BUSY_RECORDS = 16;

  private static final int BUSY_GRACES = 3;
  private static final byte[] NO_VALUE = {};

  /** Some consecutive records of a fetch. */
  record Slice(long[] offsets, long[] due, byte[][] values, int start, int end) {
    void handTo(RecordSink into) {
      for (int i = start; i < end; i++) {
        into.accept(offsets[i], values[i], 0, values[i].length);
      }
    }

    Slice part(int from, int to) {
      return new Slice(offsets, due, values, from, to);
    }
  }

  /** A batch's records, and where they end. */
  record Taken(List<Slice> slices, Cut cut) {}

  final int partition;
  private final CutRules rules;
  private final Deque<Slice> slices = new ArrayDeque<>();
  private long heldBytes;
  private long heldRecords;
  private long fetchedTo;
  private long lastDue;
  private long promised;

  /** All that the partition held at this time has been fetched. */
  private long completeAtMs = Long.MIN_VALUE;

  /** An end that the fetches have not reached yet, and when it was asked for. */
  private long end = -1;

  private long endAtMs;

  PartitionQueue(Position from, CutRules rules) {
    this.rules = rules;
    partition = from.partition();
    fetchedTo = from.offset();
    lastDue = from.mark() / 2;
  }

  /** A record without a value reads as one with an empty value. */
  static byte[] valueOf(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null ? NO_VALUE : record.value();
  }

  /**
   * Takes what a fetch brought.
   *
   * @param nextOffset where the fetch ended, past any markers and aborted records
   */
  void add(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset, long nowMs) {
    int count = records.size();
    Slice slice = new Slice(new long[count], new long[count], new byte[count][], 0, count);
    long laterFromMs = rules.closeMs(lastDue);
    for (int i = 0; i < count; i++) {
      ConsumerRecord<byte[], byte[]> record = records.get(i);
      if (record.timestamp() >= laterFromMs && record.timestamp() <= nowMs + CutRules.AHEAD_MS) {
        lastDue = rules.batchAt(record.timestamp());
        laterFromMs = rules.closeMs(lastDue);
      }
      slice.offsets[i] = record.offset();
      slice.due[i] = lastDue;
      slice.values[i] = valueOf(record);
      heldBytes += slice.values[i].length + CutRules.RECORD_OVERHEAD_BYTES;
    }
    if (count > 0) {
      slices.add(slice);
      heldRecords += count;
    }
    fetchedTo = Math.max(fetchedTo, nextOffset);
    checkEnd();
  }

  /** Hears where the partition ended, at some moment after the given time. */
  void endedAt(long offset, long askedAtMs) {
    if (end < 0) {
      end = offset;
      endAtMs = askedAtMs;
      checkEnd();
    }
  }

  /** Whether an end is known that only more fetching can reach. */
  boolean isBehindEnd() {
    return end >= 0;
  }

  /** From when on the partition's end closes a batch. */
  long quietFromMs(long batch) {
    return rules.closeMs(batch) + rules.graceMs() * (heldRecords >= BUSY_RECORDS ? BUSY_GRACES : 1);
  }

  boolean canCut(long batch) {
    return holdsAllOf(batch) || promised > batch || completeAtMs >= quietFromMs(batch);
  }

  /** Whether to stop fetching, when this batch is the next to be cut. */
  boolean isFull(long batch, long shareBytes) {
    return heldBytes >= rules.capBytes() || (heldBytes >= shareBytes && holdsAllOf(batch));
  }

  Taken cut(long batch, Position from) {
    List<Slice> taken = new ArrayList<>();
    long takenBytes = 0;
    long due = from.mark() / 2;
    long overdue = 0;
    while (promised <= batch && !slices.isEmpty()) {
      Slice slice = slices.removeFirst();
      int to = slice.start;
      for (; to < slice.end && slice.due[to] <= batch && takenBytes < rules.capBytes(); to++) {
        takenBytes += slice.values[to].length + CutRules.RECORD_OVERHEAD_BYTES;
        due = slice.due[to];
        overdue += due < batch ? 1 : 0;
      }
      taken.add(slice.part(slice.start, to));
      heldRecords -= to - slice.start;
      if (to < slice.end) {
        slices.addFirst(slice.part(to, slice.end));
        break;
      }
    }
    heldBytes -= takenBytes;
    Slice next = slices.peekFirst();
    promised = Math.max(promised, Math.max(batch + 1, nextDue()));
    long offset = next == null ? fetchedTo : next.offsets[next.start];
    long mark = 2 * due + (takenBytes >= rules.capBytes() ? 1 : 0);
    // What the cap put off goes to the same batch in every run, so it is not late.
    long late = from.mark() % 2 == 1 ? 0 : overdue;
    return new Taken(taken, new Cut(new Position(partition, offset, mark), promised, late));
  }

  private boolean holdsAllOf(long batch) {
    return lastDue > batch || heldBytes >= rules.capBytes();
  }

  /** The first batch that may get a record which is not late. */
  private long nextDue() {
    Slice next = slices.peekFirst();
    if (next != null) {
      return next.due[next.start];
    }
    return completeAtMs == Long.MIN_VALUE ? 0 : rules.batchAt(completeAtMs - rules.graceMs());
  }

  private void checkEnd() {
    if (end >= 0 && fetchedTo >= end) {
      completeAtMs = Math.max(completeAtMs, endAtMs);
      end = -1;
    }
  }
}
