package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaConnection;
import takt.kafka.ingest.ClaimEntry.Settlement;

/**
 * Knows what each name is tied to, by a {@link ClaimTopic}. Writers need no fence, since the log's
 * order decides between them: each reads up to its own claim, and obeys the first that has the same
 * name. A thread follows the log, so a claim is read as soon as it is durable. Thread-safe.
 */
final class ClaimLog implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ClaimLog.class);
  private static final Duration TRY = Duration.ofSeconds(5);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A settlement waits this long for a claim whose write it can share. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private final ClaimTopic topic;

  /** Each with what is run once it is durable. There is at most one for each claim. */
  private final Map<Settlement, Runnable> unwritten = new LinkedHashMap<>();

  private Claims claims = new Claims(Claims.Budget.OF_PROCESS);

  /** The offset to read next, or -1 if the log is yet to be read from its start. */
  private long position = -1;

  /** Where the log ended when that reading began. */
  private long firstEnd;

  /** The furthest that anybody has waited for since. */
  private long wanted;

  /** The time of the last entry that was read, less this process's running time then. */
  private long clockOffsetMs;

  private volatile String trouble = "";
  private volatile boolean closed;

  /** Does not wait for the network. */
  ClaimLog(KafkaConnection connection, String inputTopicId, Uuid id) {
    topic = new ClaimTopic(connection, inputTopicId, id);
    KafkaConnection.daemon("claims", this::follow).start();
  }

  /** What a name is tied to, as far as the log has been read. Does not wait. */
  synchronized @Nullable Share find(UUID name) {
    return position < firstEnd ? null : claims.find(name);
  }

  /** The same, after reading all that the log had at the call. */
  @Nullable Share findLatest(UUID name, Deadline deadline) throws IOException {
    long end = topic.end(deadline);
    synchronized (this) {
      awaitRead(end, deadline);
      return find(name);
    }
  }

  boolean seemsGone() {
    return topic.seemsGone();
  }

  synchronized boolean hasRoom() {
    return claims.hasRoom(runningMs() + clockOffsetMs);
  }

  /** Waits until the entries before an offset are read, and all that the log had at first. */
  synchronized void awaitRead(long end, Deadline deadline) throws IOException {
    wanted = Math.max(wanted, end);
    while (position < Math.max(firstEnd, end)) {
      if (closed || deadline.hasPassed()) {
        throw new NotStoredException(
            "cannot read the keys in topic '%s': %s"
                .formatted(topic.name, trouble.isEmpty() ? "that takes too long" : trouble));
      }
      await(deadline.left().toNanos());
    }
  }

  /** Stores a claim, and gives those of its parts whose names are not tied to it. */
  BitSet claim(Claim claim, Deadline deadline) throws IOException {
    long end = write(List.of(claim), deadline);
    synchronized (this) {
      awaitRead(end, deadline);
      BitSet lost = new BitSet();
      for (int part = 0; part < claim.parts(); part++) {
        Share share = claims.find(claim.name(part));
        lost.set(
            part,
            share == null
                || share.part() != part
                || !share.claim().piece().slot().equals(claim.piece().slot()));
      }
      return lost;
    }
  }

  /** Waits for a claim's settlement, until it has been known for so long. False if none came. */
  synchronized boolean awaitSettled(Piece.Slot slot, Duration grace) throws IOException {
    for (OptionalLong since = claims.unsettledSinceNanos(slot);
        since.isPresent();
        since = claims.unsettledSinceNanos(slot)) {
      long leftNanos = since.getAsLong() + grace.toNanos() - System.nanoTime();
      if (leftNanos <= 0) {
        return false;
      }
      await(leftNanos);
    }
    return true;
  }

  /** Returns once {@link #find} goes by a settlement. */
  void settle(Settlement settlement, Deadline deadline) throws IOException {
    awaitRead(write(List.of(settlement), deadline), deadline);
  }

  /**
   * Has a settlement written with the next entry. To lose it costs only a search. It calls back
   * only if the settlement is durable, and is in the log just once.
   */
  synchronized void settleSoon(Settlement settlement, Runnable durable) {
    unwritten.putIfAbsent(settlement, durable);
  }

  /** Gives the settlements that wait a moment to share another write, and else writes them. */
  void flushSoon() {
    List<Settlement> waiting;
    synchronized (this) {
      waiting = List.copyOf(unwritten.keySet());
    }
    LockSupport.parkNanos(waiting.isEmpty() ? 0 : LINGER_NANOS);
    synchronized (this) {
      if (waiting.stream().noneMatch(unwritten::containsKey)) {
        return;
      }
    }
    try {
      long unused = write(List.of(), Deadline.after(TRY));
    } catch (IOException e) {
      LOG.debug("A claim in {} stays unsettled: {}", topic.name, e.getMessage());
    }
  }

  /** Call it once no other call is under way. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  /** Returns the offset after the entries once they are durable. */
  private long write(List<ClaimEntry> entries, Deadline deadline) throws IOException {
    Map<Settlement, Runnable> riders;
    long readBefore;
    synchronized (this) {
      riders = new LinkedHashMap<>(unwritten);
      unwritten.clear();
      readBefore = position;
    }
    List<ClaimEntry> all = new ArrayList<>(riders.keySet());
    all.addAll(entries);
    if (all.isEmpty()) {
      return readBefore;
    }
    long first = topic.write(all, deadline);
    if (first < readBefore) {
      startOver();
      throw new IOException("topic '" + topic.name + "' has lost records, and is read anew");
    }
    riders.values().forEach(Runnable::run);
    return first + all.size();
  }

  private void follow() {
    try (topic) {
      while (!closed) {
        try {
          readMore(Deadline.after(TRY));
          trouble = "";
        } catch (IOException | KafkaException e) {
          trouble = String.valueOf(e.getMessage());
          LockSupport.parkNanos(RETRY_NANOS);
        }
      }
    } finally {
      startOver();
    }
  }

  private void readMore(Deadline deadline) throws IOException {
    long from;
    synchronized (this) {
      from = position;
    }
    if (from < 0 || !trouble.isEmpty()) {
      long end = topic.end(deadline);
      long start = topic.firstRemembered(end, deadline);
      if (from < start || from > end) {
        from = start;
        beginAt(start, end);
      }
    }
    apply(from, topic.read(from, deadline));
  }

  private synchronized void beginAt(long start, long end) {
    startOver();
    position = start;
    firstEnd = end;
    notifyAll();
  }

  private synchronized void apply(long from, List<ClaimTopic.Read> entries) {
    if (position != from) {
      return;
    }
    if (entries.isEmpty() && wanted > position) {
      topic.doubtLeader();
    }
    for (ClaimTopic.Read read : entries) {
      claims.apply(read.offset(), read.entry(), read.timeMs());
      clockOffsetMs = read.timeMs() - runningMs();
      position = read.offset() + 1;
    }
    notifyAll();
  }

  private synchronized void startOver() {
    claims.release();
    claims = new Claims(Claims.Budget.OF_PROCESS);
    position = -1;
    wanted = 0;
  }

  private void await(long nanos) throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading topic '" + topic.name + "'");
    }
  }

  private static long runningMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
