package takt.kafka.source.fetch;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * A position in a partition, which moves on only over offsets that it has seen. No I/O.
 *
 * <p>No checksum covers the base offset of a record batch, so each must start where the last ended,
 * markers and aborted batches included. That is not enough for the first batch of an answer, since
 * an earlier one with a damaged offset could pose as the one that was asked for. The next batch
 * would then not follow it. So the first counts only if the next does follow it, or if the log has
 * no next.
 */
public final class Cursor {
  /** For {@link #after}: whichever record is there. */
  public static final int ANY_RECORD = -1;

  /**
   * How many times the size of a fetch is unpacked at once. Later batches are fetched again, and a
   * batch that is larger by itself is kept, and unpacked in parts.
   */
  private static final int MAX_EXPANSION = 8;

  /**
   * Says that a broker's copy of the partition does not continue from the cursor as an undamaged
   * one would.
   */
  public static final class Flaw extends Exception {
    private static final long serialVersionUID = 1;

    /** False if a healthy broker could give the same answer for a while. */
    final boolean certain;

    /** Null unless all that is wrong is that offsets are missing. */
    final transient @Nullable Gap gap;

    Flaw(String what, boolean certain) {
      this(what, certain, null);
    }

    Flaw(String what, boolean certain, @Nullable Gap gap) {
      super(what, null, false, false);
      this.certain = certain;
      this.gap = gap;
    }
  }

  /** Offsets that a log passes over. */
  public record Gap(long first, long last) {}

  /** Decides about the gaps in one copy's answer, where the user has accepted gaps. */
  public interface GapRule {
    /** The first that must not be passed over yet, since another copy may have its records. */
    Optional<Gap> firstInDoubt(List<Gap> gaps);
  }

  /** Also sees the markers and aborted batches that the cursor passes over. */
  public interface BatchWatcher {
    void saw(RecordBatch batch, boolean isCommittedData);
  }

  public BatchWatcher watcher = (batch, isCommittedData) -> {};
  public final int partition;
  public final FetchSize size;
  final GapsByCopy gapsByCopy = new GapsByCopy();
  final boolean gaps;
  private final BatchChain chain;

  /** Records before this are not handed out. */
  private long wanted;

  private long next;

  /** Whether a batch is known to start at {@link #next}. */
  private boolean atBoundary;

  private boolean steppedBack;
  private int lastEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;

  /** Of the last record before {@link #offset}. */
  private int witness = Marks.NO_WITNESS;

  /** Whether the log has yet to show that record, before any later one is handed out. */
  private boolean doubting;

  private @Nullable LookBack lookBack;

  /** Records are passed over until one has this timestamp or a later one. */
  private long sinceMs = Long.MIN_VALUE;

  private long untilOffset = Long.MAX_VALUE;

  /** The batch in which {@link #next} lies, if it has been unpacked in part. */
  private Unpacker.@Nullable Batch rest;

  private long firstTimeMs = Long.MIN_VALUE;
  private int firstEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
  private boolean sawBatch;
  private boolean brokersTime;
  private long logStart;
  private long highWatermark;

  /**
   * Starts at any offset.
   *
   * @param gaps whether offsets may be missing; see {@link OffsetGaps}
   */
  public Cursor(int partition, long offset, boolean gaps, int limitBytes) {
    this.partition = partition;
    this.gaps = gaps;
    chain = new BatchChain(gaps);
    size = new FetchSize(limitBytes);
    wanted = offset;
    next = offset;
  }

  /** Makes it go on only in a log whose last record before its offset has this witness. */
  public Cursor after(int expected) {
    witness = offset() == 0 ? Marks.NO_WITNESS : expected;
    doubt();
    return this;
  }

  /** Makes it begin with the first record of this time or later. */
  public Cursor since(long timeMs) {
    sinceMs = timeMs;
    return this;
  }

  /** Makes it leave the rest of an answer packed, once it has reached this offset. */
  void until(long offset) {
    untilOffset = offset;
  }

  /** Hears that the log may have been exchanged, as it can whenever a broker was away. */
  void doubt() {
    if (witness != Marks.NO_WITNESS && !doubting) {
      doubting = true;
      wanted = offset();
      look(new LookBack(wanted));
    }
  }

  public boolean isDoubting() {
    return doubting;
  }

  public int witness() {
    return witness;
  }

  /** The timestamp of the first record that it has seen, usually the one before its start. */
  public long firstTimeMs() {
    return firstTimeMs;
  }

  /** Whether the first batch that it has seen was written before this epoch. */
  public boolean beganBefore(int epoch) {
    return firstEpoch >= 0 && firstEpoch < epoch;
  }

  public boolean hasSeenBatch() {
    return sawBatch;
  }

  /** Whether a broker stamped the last record that it has unpacked. */
  public boolean hasBrokersTime() {
    return brokersTime;
  }

  /** As of the last answer. */
  public long highWatermark() {
    return highWatermark;
  }

  /** Every record before this offset has been handed out. */
  public long offset() {
    return Math.max(wanted, next);
  }

  long fetchOffset() {
    return next;
  }

  int limitBytes() {
    return size.bytes();
  }

  /** With this a broker can tell if its log is no longer the one that has been read so far. */
  public Optional<Integer> lastEpoch() {
    return lastEpoch < 0 ? Optional.empty() : Optional.of(lastEpoch);
  }

  /** Moves past one record that the caller wrote here itself. */
  public void skipOwn() {
    next = offset() + 1;
    witness = Marks.NO_WITNESS;
    atBoundary = true;
    lastEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
  }

  /** Gives up looking at the batch before the start. Returns false if it was not doing so. */
  boolean returnToStart() {
    boolean before = next < wanted;
    next = offset();
    atBoundary &= !before;
    lookBack = null;
    return before;
  }

  /**
   * Takes the answer to a fetch from {@link #fetchOffset}, and moves past what it proves.
   *
   * @param leaderEpoch the highest that a sound batch can have
   */
  public List<TopicRecord> advance(
      PartitionData answer, int leaderEpoch, Unpacker unpacker, GapRule rule) throws Flaw {
    logStart = answer.logStartOffset();
    highWatermark = answer.highWatermark();
    if (doubting && lookBack == null) {
      if (logStart >= 0 && logStart < wanted) {
        look(new LookBack(wanted));
        return List.of();
      }
      believe();
    } else if (doubting && answer.lastStableOffset() <= next) {
      // Only a fetch from the offset itself tells a log that has lost it from one that lags.
      returnToStart();
      return List.of();
    }
    try {
      List<RecordBatch> batches = proven(answer);
      return sift(
          unpack(
              gaps ? BatchChain.beforeGapInDoubt(batches, offset(), rule) : batches,
              answer,
              leaderEpoch,
              unpacker));
    } catch (Flaw flaw) {
      if (!doubting || !(witness == ANY_RECORD || (gaps && !flaw.certain))) {
        throw flaw;
      }
      // The offsets before the start are missing, which is nothing to a reader that begins there.
      returnToStart();
      believe();
      size.fit(0);
      return List.of();
    } catch (KafkaException | IllegalArgumentException e) { // The latter for a length near 2^31.
      throw damaged(e);
    }
  }

  /** Whether it can move on without a fetch, by {@link #advanceInBatch}. */
  public boolean isInBatch() {
    return rest != null;
  }

  List<TopicRecord> advanceInBatch() throws Flaw {
    Unpacker.Batch batch = requireNonNull(rest);
    List<TopicRecord> messages = new ArrayList<>();
    try {
      batch.read(unpackFrom(), maxUnpackedBytes(), messages);
    } catch (KafkaException | IllegalArgumentException e) {
      leaveBatch();
      throw damaged(e);
    }
    next = batch.nextOffset();
    if (batch.hasEnded()) {
      atBoundary = true;
      leaveBatch();
    }
    return sift(messages);
  }

  private Flaw damaged(RuntimeException cause) {
    return new Flaw("is damaged at offset %d (%s)".formatted(next, cause.getMessage()), true);
  }

  private void look(LookBack search) {
    leaveBatch();
    lookBack = search;
    next = search.from();
    atBoundary = false;
    steppedBack = false;
  }

  private void leaveBatch() {
    if (rest != null) {
      rest.close();
      rest = null;
    }
  }

  private void believe() {
    doubting = false;
    lookBack = null;
    witness = Math.max(witness, Marks.NO_WITNESS);
  }

  /** Of the records that it has just moved over, those that are to be handed out. */
  private List<TopicRecord> sift(List<TopicRecord> messages) throws Flaw {
    if (firstTimeMs == Long.MIN_VALUE && !messages.isEmpty()) {
      firstTimeMs = messages.get(0).timeMs();
    }
    int first = 0;
    LookBack search = lookBack;
    if (search != null) {
      while (first < messages.size() && search.takes(messages.get(first))) {
        first++;
      }
      if (next < wanted || !judge(search)) {
        return List.of();
      }
    }
    if (first < messages.size()) {
      witness = messages.get(messages.size() - 1).witness();
    }
    while (first < messages.size() && messages.get(first).timeMs() < sinceMs) {
      first++;
    }
    sinceMs = first < messages.size() ? Long.MIN_VALUE : sinceMs;
    return first == 0 ? messages : messages.subList(first, messages.size());
  }

  /** Ends a search that has reached the offset. Returns whether the records after it count. */
  private boolean judge(LookBack search) throws Flaw {
    TopicRecord found = search.found(gaps);
    LookBack wider = found == null && !gaps ? search.wider(logStart) : null;
    if (wider != null) {
      look(wider);
      return false;
    }
    if (witness == ANY_RECORD) {
      witness = found == null ? Marks.NO_WITNESS : found.witness();
      look(search);
      returnToStart();
      believe();
      return false;
    }
    if (found != null && found.witness() != witness) {
      look(new LookBack(wanted));
      throw new Flaw("has other records before offset " + wanted, true);
    }
    believe();
    return true;
  }

  private long unpackFrom() {
    return lookBack == null ? offset() : Math.max(next, lookBack.from());
  }

  private long maxUnpackedBytes() {
    return (long) MAX_EXPANSION * size.usualBytes;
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
    boolean cutShort = records.sizeInBytes() >= limitBytes() || wholeBytes < records.sizeInBytes();
    // A broker caps its answer by its own limit and by quotas, so two batches may never fit.
    boolean followed = batches.size() == 1 && chain.isFollowed(batches.get(0), records);
    cutShort &= !(batches.size() == 1 && isCappedByBroker(records, wholeBytes));
    if (batches.isEmpty()
        || (batches.size() == 1 && cutShort && !followed && batches.get(0).isValid())) {
      askForMore(records.sizeInBytes());
      return List.of();
    }
    RecordBatch first = batches.get(0);
    first.ensureValid();
    if (first.lastOffset() < next
        || (first.baseOffset() > next && !(gaps && BatchChain.isInLog(first, answer)))
        || (first.baseOffset() < next && atBoundary)) {
      throw BatchChain.jump(next, batches, answer);
    }
    if (followed) {
      return batches;
    }
    if (batches.size() == 1
        && !(atBoundary || steppedBack || (doubting && !gaps)) // A witness covers its offset too.
        && first.baseOffset() > answer.logStartOffset()) {
      // No later batch confirms its offsets, so the batch before it is fetched to do that.
      next = Math.min(next, first.baseOffset()) - 1;
      steppedBack = true;
      return List.of();
    }
    int count = 0;
    while (count < batches.size()
        && chain.isVouchedFor(batches, count, cutShort)
        && (!gaps || count == 0 || BatchChain.isInLog(batches.get(count), answer))) {
      count++;
    }
    if (count == 0) {
      throw BatchChain.jump(first.nextOffset(), batches.subList(1, batches.size()), answer);
    }
    return batches.subList(0, count);
  }

  /** Whether the answer ends too soon to show the next offset, though more was asked for. */
  private boolean isCappedByBroker(Records records, int wholeBytes) {
    return records.sizeInBytes() < limitBytes() && records.sizeInBytes() - wholeBytes < Long.BYTES;
  }

  private void askForMore(int answerBytes) throws Flaw {
    if (!size.growBeyond(answerBytes)) {
      throw new Flaw("has no whole batch at offset " + next, answerBytes > 0);
    }
  }

  /** Changes the cursor only once nothing more can fail. */
  private List<TopicRecord> unpack(
      List<RecordBatch> batches, PartitionData answer, int leaderEpoch, Unpacker unpacker) {
    if (batches.isEmpty()) {
      return List.of();
    }
    List<TopicRecord> messages = new ArrayList<>();
    AbortFilter aborts = new AbortFilter(answer.abortedTransactions());
    long from = unpackFrom();
    long end = next;
    long weightBytes = 0;
    long largestBytes = 0;
    int epoch = lastEpoch;
    boolean stamped = brokersTime;
    RecordBatch unfinished = null;
    for (RecordBatch batch : batches) {
      end = batch.nextOffset();
      boolean isCommittedData = aborts.isCommittedData(batch);
      watcher.saw(batch, isCommittedData);
      if (isCommittedData) {
        stamped = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
        try (Unpacker.Batch records = unpacker.open(batch)) {
          weightBytes += records.read(from, maxUnpackedBytes(), messages);
          end = records.nextOffset();
          unfinished = records.hasEnded() ? null : batch;
        }
      }
      largestBytes = Math.max(largestBytes, batch.sizeInBytes());
      // No checksum covers a batch's epoch either, and an epoch can only rise.
      epoch = Math.max(epoch, Math.min(leaderEpoch, batch.partitionLeaderEpoch()));
      if (weightBytes >= maxUnpackedBytes() || end >= untilOffset) {
        break;
      }
    }
    if (unfinished != null) {
      // A copy, which does not keep the whole answer in memory.
      ByteBuffer copy = ByteBuffer.allocate(unfinished.sizeInBytes());
      unfinished.writeTo(copy);
      rest = unpacker.open(MemoryRecords.readableRecords(copy.flip()).batches().iterator().next());
    }
    sawBatch = true;
    brokersTime = stamped;
    next = end;
    atBoundary = unfinished == null;
    lastEpoch = epoch;
    firstEpoch = firstEpoch < 0 ? batches.get(0).partitionLeaderEpoch() : firstEpoch;
    size.fit(largestBytes);
    return messages;
  }
}
