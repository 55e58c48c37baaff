package takt.kafka.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * A position in a partition, which moves on only over offsets that it has seen. No I/O.
 *
 * <p>No checksum covers the base offset of a record batch, so each must start where the last ended,
 * markers and aborted batches included. That is not enough for the first batch of an answer, since
 * an earlier one with a damaged offset could pose as the one that was asked for. The next batch
 * would then not follow it. So the first counts only if the next does follow it, or if the log has
 * no next.
 */
final class Cursor {
  /** Holds two of the largest requests that brokers take by default. */
  private static final int MAX_LIMIT_BYTES = 256 << 20;

  /** How many times the size of a fetch is unpacked from it. The rest is fetched again. */
  private static final int MAX_EXPANSION = 8;

  /**
   * Says that a broker's copy of the partition does not continue from the cursor as an undamaged
   * one would.
   */
  static final class Flaw extends Exception {
    private static final long serialVersionUID = 1;

    /** False if a healthy broker could give the same answer for a while. */
    final boolean certain;

    Flaw(String what, boolean certain) {
      super(what, null, false, false);
      this.certain = certain;
    }
  }

  final int partition;
  private final boolean gaps;
  private final int usualLimitBytes;
  private int limitBytes;

  /** Records before this are not handed out. */
  private long wanted;

  private long next;

  /** Whether a batch is known to start at {@link #next}. */
  private boolean atBoundary;

  private boolean steppedBack;
  private int lastEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;

  /**
   * Starts at any offset.
   *
   * @param gaps whether offsets may be missing, as in a compacted topic
   */
  Cursor(int partition, long offset, boolean gaps, int limitBytes) {
    this.partition = partition;
    this.gaps = gaps;
    this.limitBytes = limitBytes;
    usualLimitBytes = limitBytes;
    wanted = offset;
    next = offset;
  }

  /** Every record before this offset has been handed out. */
  long offset() {
    return Math.max(wanted, next);
  }

  long fetchOffset() {
    return next;
  }

  int limitBytes() {
    return limitBytes;
  }

  /** With this a broker can tell if its log is no longer the one that has been read so far. */
  Optional<Integer> lastEpoch() {
    return lastEpoch < 0 ? Optional.empty() : Optional.of(lastEpoch);
  }

  /** Moves past one record that the caller wrote here itself. */
  void skipOwn() {
    next = offset() + 1;
    atBoundary = true;
    lastEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
  }

  /** Gives up looking at the batch before the start. Returns false if it was not doing so. */
  boolean returnToStart() {
    boolean before = next < wanted;
    next = offset();
    atBoundary &= !before;
    return before;
  }

  /**
   * Takes the answer to a fetch from {@link #fetchOffset}, and moves past what it proves.
   *
   * @param leaderEpoch the highest that a sound batch can have
   */
  List<TopicRecord> advance(PartitionData answer, int leaderEpoch, Unpacker unpacker) throws Flaw {
    try {
      return unpack(proven(answer), answer, leaderEpoch, unpacker);
    } catch (KafkaException | IllegalArgumentException e) { // The latter for a length near 2^31.
      throw new Flaw("is damaged at offset %d (%s)".formatted(next, e.getMessage()), true);
    }
  }

  private List<RecordBatch> proven(PartitionData answer) throws Flaw {
    Records records = FetchResponse.recordsOrFail(answer);
    List<RecordBatch> batches = new ArrayList<>();
    int wholeBytes = 0;
    for (RecordBatch batch : records.batches()) {
      batches.add(batch);
      wholeBytes += batch.sizeInBytes();
      if (!batch.isValid()) {
        break;
      }
    }
    if (records.sizeInBytes() == 0 && answer.lastStableOffset() <= next) {
      atBoundary |= answer.lastStableOffset() == next;
      return List.of();
    }
    boolean cutShort = records.sizeInBytes() >= limitBytes || wholeBytes < records.sizeInBytes();
    if (batches.isEmpty() || (batches.size() == 1 && cutShort && batches.get(0).isValid())) {
      askForMore(records.sizeInBytes());
      return List.of();
    }
    RecordBatch first = batches.get(0);
    first.ensureValid();
    if (first.lastOffset() < next
        || (first.baseOffset() > next && !gaps)
        || (first.baseOffset() < next && atBoundary)) {
      throw jump(next, first);
    }
    if (batches.size() == 1
        && !(atBoundary || steppedBack)
        && first.baseOffset() > answer.logStartOffset()) {
      // No later batch confirms its offsets, so the batch before it is fetched to do that.
      next = Math.min(next, first.baseOffset()) - 1;
      steppedBack = true;
      return List.of();
    }
    int count = 0;
    while (count < batches.size() && isVouchedFor(batches, count, cutShort)) {
      count++;
    }
    if (count == 0) {
      throw jump(first.nextOffset(), batches.get(1));
    }
    return batches.subList(0, count);
  }

  private boolean isVouchedFor(List<RecordBatch> batches, int index, boolean cutShort) {
    RecordBatch batch = batches.get(index);
    boolean last = index == batches.size() - 1;
    if (last && !batch.isValid()) {
      return false;
    }
    if (index > 0 && !follows(batches.get(index - 1), batch)) {
      return false;
    }
    if (index > 0 && batch.baseOffset() == batches.get(index - 1).nextOffset()) {
      return true;
    }
    return last ? !cutShort : follows(batch, batches.get(index + 1));
  }

  private boolean follows(RecordBatch before, RecordBatch batch) {
    long skipped = batch.baseOffset() - before.nextOffset();
    return skipped == 0 || (gaps && skipped > 0);
  }

  private void askForMore(int answerBytes) throws Flaw {
    if (limitBytes >= MAX_LIMIT_BYTES) {
      throw new Flaw("has no whole batch at offset " + next, answerBytes > 0);
    }
    limitBytes = (int) Math.min(MAX_LIMIT_BYTES, 2L * Math.max(limitBytes, answerBytes));
  }

  private static Flaw jump(long expected, RecordBatch found) {
    return new Flaw(
        "has offset %d where %d should be".formatted(found.baseOffset(), expected), true);
  }

  /** Changes the cursor only once nothing more can fail. */
  private List<TopicRecord> unpack(
      List<RecordBatch> batches, PartitionData answer, int leaderEpoch, Unpacker unpacker) {
    if (batches.isEmpty()) {
      return List.of();
    }
    List<TopicRecord> messages = new ArrayList<>();
    AbortFilter aborts = new AbortFilter(answer.abortedTransactions());
    long from = offset();
    long end = next;
    long valueBytes = 0;
    long largestBytes = 0;
    int epoch = lastEpoch;
    for (RecordBatch batch : batches) {
      if (aborts.isCommittedData(batch)) {
        valueBytes += unpacker.unpack(batch, from, messages);
      }
      end = batch.nextOffset();
      largestBytes = Math.max(largestBytes, batch.sizeInBytes());
      // No checksum covers a batch's epoch either, and an epoch can only rise.
      epoch = Math.max(epoch, Math.min(leaderEpoch, batch.partitionLeaderEpoch()));
      if (valueBytes >= (long) MAX_EXPANSION * usualLimitBytes) {
        break;
      }
    }
    next = end;
    atBoundary = true;
    lastEpoch = epoch;
    limitBytes = (int) Math.min(MAX_LIMIT_BYTES, Math.max(usualLimitBytes, 3 * largestBytes));
    return messages;
  }
}
