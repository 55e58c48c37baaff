package takt.kafka.source.fetch;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.GateWire;
import takt.kafka.Topics;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.ends.BrokerPauses;
import takt.kafka.source.ends.PartitionEnds;

/**
 * Moves cursors on through a topic's committed records. It waits out brokers that are down, and
 * reads another copy where the leader's has a flaw or is out of reach. For one thread.
 */
public final class Fetches implements AutoCloseable {

  /** The last version of a fetch that names its topic, for brokers without ids. */
  private static final short BY_NAME = 12;

  private static final int ANSWER_MS = 5;
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration VERIFY_EVERY = Duration.ofSeconds(1);

  /** How soon what goes by the clock is looked at again. */
  public static final int POLL_MS = 20;

  /**
   * A follower hears what is committed with its next fetch, which by default can take this long.
   */
  public static final long FOLLOWER_LAG_MS = 500;

  /** The topic that is to be read, as opposed to a later one of the same name. */
  public interface Subject {
    Uuid id();

    /** Whether all records need their keys and headers. */
    default boolean keepsMetadata() {
      return false;
    }

    /** May block. It is asked once, and only if gaps are accepted. */
    default boolean isCompacted() throws IOException {
      return false;
    }

    /** Hears that the brokers list no such topic, or another. Throws if it is gone for good. */
    void doubted() throws IOException;

    /** The exception to throw if every copy of a partition has a flaw at this offset. */
    IOException unreadable(int partition, long offset, String flaws) throws IOException;

    /** As {@link #unreadable}, if the flaw of every copy is that it has this gap. */
    default IOException gapped(int partition, Cursor.Gap gap, String flaws) throws IOException {
      return unreadable(partition, gap.first(), flaws);
    }
  }

  /**
   * What one fetch brought of one partition.
   *
   * @param endOffset where it ended, past any markers and aborted records
   * @param atEnd whether its leader, or the stand-in for that, had no more at some moment after
   *     {@code askedAtMs}
   * @param brokersTime whether a broker stamped the last of the records; for an end that {@link
   *     PartitionEnds} vouches for, whether its time is by the ticks of all its brokers
   */
  public record Fetched(
      int partition,
      List<TopicRecord> messages,
      long endOffset,
      boolean atEnd,
      long askedAtMs,
      boolean brokersTime) {
    /** For no records, or ones that their producers stamped. */
    public Fetched(
        int partition, List<TopicRecord> messages, long endOffset, boolean atEnd, long askedAtMs) {
      this(partition, messages, endOffset, atEnd, askedAtMs, false);
    }

    public Fetched withoutEnd() {
      return new Fetched(partition, messages, endOffset, false, 0, brokersTime);
    }

    /** How many times their weight the records take, with their keys and headers. */
    double expansion() {
      if (messages.isEmpty() || !(messages.get(0) instanceof TopicRecord.Whole)) {
        return 1;
      }
      long weightBytes = 0;
      long moreBytes = 0;
      for (TopicRecord message : messages) {
        weightBytes += CutRules.weight(message);
        moreBytes += message instanceof TopicRecord.Whole whole ? whole.unweighedBytes() : 0;
      }
      return 1 + (double) moreBytes / weightBytes;
    }

    Fetched withoutValues() {
      List<TopicRecord> light = messages.stream().map(TopicRecord::withoutValue).toList();
      return new Fetched(partition, light, endOffset, atEnd, askedAtMs, brokersTime);
    }
  }

  /**
   * How long a broker may hold a fetch.
   *
   * @param bytes it answers sooner once it has this much
   */
  public record Hold(int ms, int bytes) {
    public static final Hold NONE = new Hold(0, 1);
  }

  private record Request(
      Node broker, List<Cursor> cursors, long askedAtMs, long sentNanos, int holdMs) {}

  private record Answer(Request request, @Nullable FetchResponse body) {}

  private final BrokerRequests wire;
  private final Subject subject;
  private final LongSupplier clockMs;
  private final @Nullable BrokerPauses pauses;
  private final OverduePartitions delays;
  private final CopySearches searches;
  private final Unpacker unpacker;
  private final Map<Cursor, Request> underWay = new HashMap<>();
  private final Map<Integer, Node> servedBy = new HashMap<>();
  private final Queue<Answer> answers = new ArrayDeque<>();
  private long throttledUntilNanos = System.nanoTime();
  private long verifiedNanos = System.nanoTime() - VERIFY_EVERY.toNanos();

  public Fetches(BrokerRequests wire, Subject subject, LongSupplier clockMs) {
    this(wire, subject, clockMs, null);
  }

  /** Tells {@code pauses} of each answer. */
  Fetches(
      BrokerRequests wire, Subject subject, LongSupplier clockMs, @Nullable BrokerPauses pauses) {
    this.pauses = pauses;
    this.wire = wire;
    this.subject = subject;
    unpacker = new Unpacker(subject::keepsMetadata);
    this.clockMs = clockMs;
    delays = new OverduePartitions(wire);
    searches = new CopySearches(wire, subject, delays);
  }

  /**
   * How much to fetch of each of so many partitions at a time. Compressed text grows about
   * fivefold, and must then fit in what a reader fetches ahead.
   */
  public static int limitBytes(int partitions) {
    return Math.max(64 << 10, Math.min(1 << 20, (3 << 20) / partitions));
  }

  /** The broker that is read while its copy shows no flaw. */
  public static @Nullable Node usualBroker(BrokerRequests wire, Cursor cursor) {
    Node standIn = wire.standIn(cursor.partition);
    return standIn != null ? standIn : wire.leader(cursor.partition);
  }

  /** Empty unless a partition has not answered for a while. */
  public String waitingFor() {
    return delays.describe();
  }

  /** Whether it waits for a broker that is known to be slow, and for none that is not. */
  public boolean awaitsOnlySlowBrokers() {
    return wire.awaitsSlowBroker() && delays.areAllOf(this::isOfSlowBroker);
  }

  private boolean isOfSlowBroker(int partition) {
    return wire.isSlow(servedBy.getOrDefault(partition, wire.leader(partition)));
  }

  /** Stops counting a partition as awaited, since nothing of it is wanted for now. */
  public void rest(int partition) {
    delays.end(partition);
  }

  /** Waits until the cursor has moved on. */
  public List<TopicRecord> awaitMore(Cursor cursor) throws IOException {
    return await(cursor, false);
  }

  /** Waits for the next records. Empty if the partition ends before any. */
  public List<TopicRecord> awaitRecords(Cursor cursor) throws IOException {
    List<TopicRecord> messages = List.of();
    for (long at = -1; at < cursor.offset() && messages.isEmpty(); ) {
      at = cursor.offset();
      messages = await(cursor, true);
    }
    return messages;
  }

  /** Waits until no cursor {@link Cursor#isDoubting}. They must hand out nothing meanwhile. */
  public void awaitChecked(List<Cursor> cursors) throws IOException {
    List<Cursor> left = new ArrayList<>(cursors);
    for (long startNanos = System.nanoTime(); ; poll(left, unused -> Hold.NONE)) {
      if (left.removeIf(cursor -> !cursor.isDoubting())) {
        startNanos = System.nanoTime();
      }
      if (left.isEmpty()) {
        return;
      }
      requirePatience(startNanos, left.get(0));
    }
  }

  @Override
  public void close() {
    unpacker.close();
  }

  private List<TopicRecord> await(Cursor cursor, boolean orEnd) throws IOException {
    long startNanos = System.nanoTime();
    long from = cursor.offset();
    while (true) {
      requirePatience(startNanos, cursor);
      for (Fetched fetched :
          poll(List.of(cursor), unused -> orEnd ? Hold.NONE : new Hold(POLL_MS, 1))) {
        if (fetched.endOffset() > from || (orEnd && fetched.atEnd())) {
          return fetched.messages();
        }
      }
    }
  }

  private void requirePatience(long startNanos, Cursor cursor) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while reading " + wire);
    }
    // A quota can silence a broker for as long as it likes, so only time without one counts.
    if (wire.hasOutlasted(Math.max(startNanos, throttledUntilNanos), PATIENCE)
        && !wire.awaitsSlowBroker()) {
      String reason = waitingFor();
      throw new IOException(
          "no broker serves offset %d of partition %d of %s%s"
              .formatted(
                  cursor.offset(),
                  cursor.partition,
                  wire,
                  reason.isEmpty() ? "" : "; waited for " + reason));
    }
  }

  /**
   * Fetches for those of the cursors that have no fetch under way, and waits briefly for answers.
   *
   * @param holds for the cursors that share a fetch
   */
  public List<Fetched> poll(Collection<Cursor> cursors, Function<List<Cursor>, Hold> holds)
      throws IOException {
    return poll(cursors, holds, POLL_MS);
  }

  /** Waits up to so long, or until the first hold is over if that is later. */
  public List<Fetched> poll(
      Collection<Cursor> cursors, Function<List<Cursor>, Hold> holds, int waitMs)
      throws IOException {
    Map<Node, List<Cursor>> byBroker = new HashMap<>();
    List<Fetched> fetched = new ArrayList<>();
    for (Cursor cursor : cursors) {
      if (cursor.isInBatch()) {
        goOnInBatch(cursor, fetched);
        continue;
      }
      Node broker = delays.mayAsk(cursor.partition) ? searches.brokerFor(cursor) : null;
      Request earlier = underWay.get(cursor);
      if (broker != null && (earlier == null || earlier.broker().id() != broker.id())) {
        byBroker.computeIfAbsent(broker, unused -> new ArrayList<>()).add(cursor);
      }
    }
    if (isSubject()) {
      byBroker.forEach((broker, its) -> send(broker, its, holds));
    }
    wire.poll(answers.isEmpty() && fetched.isEmpty() ? Math.max(waitMs, heldMs(cursors)) : 0);
    while (!answers.isEmpty()) {
      take(answers.remove(), fetched);
    }
    return fetched;
  }

  /**
   * How long the brokers may yet hold all these cursors' fetches, with time for an answer. A thread
   * that wakes meanwhile finds nothing to do, and takes as long as a thousand records do.
   */
  private long heldMs(Collection<Cursor> cursors) {
    long nowNanos = System.nanoTime();
    long leastMs = cursors.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Cursor cursor : cursors) {
      Request sent = underWay.get(cursor);
      long leftMs =
          sent == null ? 0 : sent.holdMs() + ANSWER_MS - (nowNanos - sent.sentNanos()) / 1_000_000;
      leastMs = Math.min(leastMs, leftMs);
    }
    return leastMs;
  }

  private void goOnInBatch(Cursor cursor, List<Fetched> into) throws IOException {
    try {
      List<TopicRecord> messages = cursor.advanceInBatch();
      into.add(
          new Fetched(
              cursor.partition, messages, cursor.offset(), false, 0, cursor.hasBrokersTime()));
    } catch (Cursor.Flaw flaw) {
      searches.flawed(cursor, servedBy.getOrDefault(cursor.partition, Node.noNode()), flaw);
    }
  }

  private boolean isSubject() throws IOException {
    boolean same = wire.knowsTopic() && wire.topicId().equals(subject.id());
    if (!same) {
      wire.refresh();
      if ((wire.knowsTopic() || wire.missesTopic())
          && System.nanoTime() - verifiedNanos >= VERIFY_EVERY.toNanos()) {
        subject.doubted();
        verifiedNanos = System.nanoTime();
      }
    }
    return same;
  }

  private void send(Node broker, List<Cursor> cursors, Function<List<Cursor>, Hold> holds) {
    if (!wire.isReady(broker)) {
      return;
    }
    // An answer that the broker caps is sure to have a batch only for its first partition.
    Collections.rotate(cursors, ThreadLocalRandom.current().nextInt(cursors.size()));
    Hold hold = holds.apply(cursors);
    Uuid id = subject.id();
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    Request request =
        new Request(broker, cursors, clockMs.getAsLong(), System.nanoTime(), hold.ms());
    for (Cursor cursor : cursors) {
      wanted.put(
          new TopicPartition(wire.topic(), cursor.partition),
          new FetchRequest.PartitionData(
              id,
              cursor.fetchOffset(),
              FetchRequest.INVALID_LOG_START_OFFSET,
              cursor.limitBytes(),
              wire.leaderEpoch(cursor.partition),
              cursor.lastEpoch()));
      underWay.put(cursor, request);
    }
    short version = id.equals(Uuid.ZERO_UUID) ? BY_NAME : ApiKeys.FETCH.latestVersion();
    var fetch =
        FetchRequest.Builder.forConsumer(version, hold.ms(), hold.bytes(), wanted)
            .isolationLevel(IsolationLevel.READ_COMMITTED);
    wire.fetch(
        broker,
        // Another job's held rows are committed, and count in the ends by which batches are cut.
        Topics.isOurs(String.valueOf(wire.clusterId())) ? GateWire.passing(fetch) : fetch,
        hold.ms(),
        body -> {
          if (pauses != null && body != null) {
            pauses.answered(broker, request.askedAtMs(), hold.ms(), clockMs.getAsLong());
          }
          answers.add(new Answer(request, body));
        });
  }

  private void take(Answer answer, List<Fetched> into) throws IOException {
    Map<Integer, PartitionData> parts = new HashMap<>();
    if (answer.body() != null) {
      if (answer.body().throttleTimeMs() > 0) {
        throttledUntilNanos = System.nanoTime() + answer.body().throttleTimeMs() * 1_000_000L;
      }
      for (var topic : answer.body().data().responses()) {
        topic.partitions().forEach(part -> parts.put(part.partitionIndex(), part));
      }
    }
    long tookMs = (System.nanoTime() - answer.request().sentNanos()) / 1_000_000;
    for (Cursor cursor : answer.request().cursors()) {
      if (underWay.remove(cursor, answer.request())) {
        if (answer.body() == null) {
          cursor.doubt();
        }
        if (answer.body() != null) {
          cursor.size.answered(tookMs);
        } else if (tookMs >= wire.timeoutMs()) {
          cursor.size.timedOut();
        }
        try {
          take(cursor, parts.get(cursor.partition), answer.request(), into);
        } catch (Cursor.Flaw flaw) {
          searches.flawed(cursor, answer.request().broker(), flaw);
        }
      }
    }
  }

  private void take(
      Cursor cursor, @Nullable PartitionData part, Request request, List<Fetched> into)
      throws Cursor.Flaw {
    Errors error = part == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(part.errorCode());
    long from = cursor.fetchOffset();
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      if (cursor.returnToStart()) {
        return;
      }
      throw new Cursor.Flaw("does not hold offset " + from, true);
    }
    if (error == Errors.CORRUPT_MESSAGE) {
      throw new Cursor.Flaw("is damaged at offset " + from, true);
    }
    if (error == Errors.KAFKA_STORAGE_ERROR) {
      throw new Cursor.Flaw("cannot be read at offset " + from, false);
    }
    if (part == null || error != Errors.NONE) {
      if (part != null) {
        cursor.doubt();
      }
      if (!searches.maybeTurn(cursor)) {
        delays.refused(cursor.partition, error, null);
      }
      return;
    }
    if (FetchResponse.isDivergingEpoch(part)) {
      throw new Cursor.Flaw("has lost records before offset " + from, true);
    }
    long reached = cursor.offset();
    servedBy.put(cursor.partition, request.broker());
    List<TopicRecord> messages =
        cursor.advance(
            part,
            wire.leaderEpoch(cursor.partition).orElse(-1),
            unpacker,
            gaps -> {
              cursor.gapsByCopy.note(request.broker().id(), gaps);
              return gaps.stream()
                  .filter(gap -> !searches.copiesToAsk(cursor, gap).isEmpty())
                  .findFirst();
            });
    if (pauses != null) {
      pauses.gave(request.broker(), messages, clockMs.getAsLong());
    }
    boolean leads = request.broker().equals(wire.leader(cursor.partition));
    boolean atEnd =
        cursor.fetchOffset() >= part.lastStableOffset()
            && !cursor.isDoubting()
            && (leads || request.broker().equals(wire.standIn(cursor.partition)));
    if (atEnd || cursor.offset() > reached) {
      searches.end(cursor);
      delays.end(cursor.partition);
    } else if (part.lastStableOffset() <= from) {
      searches.maybeTurn(cursor);
    }
    long knownAtMs = request.askedAtMs() - (leads ? 0 : FOLLOWER_LAG_MS);
    into.add(
        new Fetched(
            cursor.partition,
            messages,
            cursor.offset(),
            atEnd,
            knownAtMs,
            cursor.hasBrokersTime()));
  }
}
