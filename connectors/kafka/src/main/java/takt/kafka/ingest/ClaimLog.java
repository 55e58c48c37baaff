package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** So the index is swept four times while its keys are replaced once. */
  private static final int SWEEP_ROWS_A_PART = 4;

  private static final int IDLE_SWEEP_ROWS = 5_000;

  private interface Question<T> {
    T askOf(Claims claims) throws IOException;
  }

  private final ClaimTopic topic;
  private final Path folder;
  private final KeyRoom room;

  /** Each with what is run once it is durable. There is at most one for each claim. */
  private final Map<Settlement, Runnable> unwritten = new LinkedHashMap<>();

  /** Only the thread that follows the log opens, changes and closes it. */
  private @Nullable Claims claims;

  /** The offset to read next, or -1 if the claims are yet to be opened. */
  private volatile long position = -1;

  /** Where the log ended when they were opened. */
  private volatile long firstEnd;

  /** The furthest that anybody has waited for since. */
  private long wanted;

  private volatile String trouble = "";
  private volatile boolean closed;

  /** Does not wait for the network. */
  ClaimLog(KafkaConnection connection, String inputTopicId, Uuid id) throws NotStoredException {
    this(connection, inputTopicId, id, folderFor(inputTopicId));
  }

  ClaimLog(KafkaConnection connection, String inputTopicId, Uuid id, Path folder) {
    this.folder = folder;
    topic = new ClaimTopic(connection, inputTopicId, id);
    room = new KeyRoom(connection, topic.name, folder);
    KafkaConnection.daemon("claims", this::follow).start();
    KafkaConnection.daemon("claims-upkeep", () -> new ClaimUpkeep(this).run(room)).start();
  }

  /** What a name is tied to, as far as the log has been read. Does not wait for the network. */
  @Nullable Share find(UUID name) throws IOException {
    return position < firstEnd
        ? null
        : ask(open -> Optional.ofNullable(open.find(name))).orElse(null);
  }

  /** The same, after reading all that the log had at the call. */
  @Nullable Share findLatest(UUID name, Deadline deadline) throws IOException {
    long end = topic.end(deadline);
    synchronized (this) {
      awaitRead(end, deadline);
      return find(name);
    }
  }

  /** Whether a name is tied, as far as the log has been read. Fails while it is read anew. */
  boolean has(UUID name) throws IOException {
    return ask(open -> open.find(name) != null);
  }

  boolean seemsGone() {
    return topic.seemsGone();
  }

  /** Why no new key can be taken. */
  Optional<String> whyNoNewKey() throws IOException {
    if (ask(Claims::lacksClaims)) {
      return Optional.of(
          ("records of topic '%s' have been deleted with their idempotency keys, so a request that"
                  + " is sent again would be stored twice. Once no client sends an earlier request"
                  + " again, delete that topic")
              .formatted(topic.name));
    }
    return room.lack(rememberedBytes());
  }

  long rememberedBytes() throws IOException {
    return ask(Claims::rememberedBytes);
  }

  ClaimEntry.@Nullable Tick nextTick() throws IOException {
    return ask(open -> Optional.ofNullable(open.nextTick())).orElse(null);
  }

  boolean isClosed() {
    return closed;
  }

  /** Waits until the entries before an offset are read, and all that the log had at first. */
  synchronized void awaitRead(long end, Deadline deadline) throws IOException {
    wanted = Math.max(wanted, end);
    while (position < Math.max(firstEnd, end)) {
      if (closed || deadline.hasPassed()) {
        throw new NotStoredException(
            "cannot read the keys in topic '%s': %s"
                .formatted(
                    topic.name,
                    trouble.isEmpty()
                        ? "it is at offset %d of %d".formatted(position, Math.max(firstEnd, end))
                        : trouble));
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
        Share share = find(claim.name(part));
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
    while (true) {
      awaitRead(0, Deadline.after(TRY));
      OptionalLong since = ask(open -> open.unsettledSinceNanos(slot));
      if (since.isEmpty()) {
        return true;
      }
      long leftNanos = since.getAsLong() + grace.toNanos() - System.nanoTime();
      if (leftNanos <= 0) {
        return false;
      }
      await(leftNanos);
    }
  }

  /** Returns once {@link #find} goes by an entry. */
  void add(ClaimEntry entry, Deadline deadline) throws IOException {
    awaitRead(write(List.of(entry), deadline), deadline);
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
      try {
        closeClaims();
        IndexFolders.giveBack(folder);
      } catch (IOException e) {
        LOG.warn("Cannot clean {} up: {}", folder, e.toString());
      }
    }
  }

  private void readMore(Deadline deadline) throws IOException {
    long from;
    Claims open;
    synchronized (this) {
      from = position;
      open = claims;
    }
    if (open == null || from < 0 || (!trouble.isEmpty() && !reaches(from, deadline))) {
      openClaims(deadline);
      return;
    }
    apply(topic.read(from, deadline), open);
  }

  private boolean reaches(long offset, Deadline deadline) throws IOException {
    return offset <= topic.end(deadline) && offset >= topic.start(deadline);
  }

  /** Goes on from what is on disk if the log still has the last entry of that, and else anew. */
  private void openClaims(Deadline deadline) throws IOException {
    closeClaims();
    long end = topic.end(deadline);
    long start = topic.start(deadline);
    Claims open = new Claims(folder);
    synchronized (this) {
      claims = open;
    }
    long last = open.lastEntry();
    if (last >= 0 && (last < start || last >= end || !hasLastEntryOf(open))) {
      open.discard();
      return;
    }
    if (last < 0) {
      open.beginAfterGap(
          start == 0 || topic.hasAgedOut(start, end, Deadline.after(TRY)) ? 0 : start);
    }
    synchronized (this) {
      firstEnd = end;
      position = Math.max(start, last + 1);
      notifyAll();
    }
  }

  private boolean hasLastEntryOf(Claims open) throws IOException {
    return topic.readSome(open.lastEntry(), Deadline.after(TRY)).stream().anyMatch(open::endsWith);
  }

  private void apply(List<ClaimTopic.Read> entries, Claims open) throws IOException {
    int parts = 0;
    for (ClaimTopic.Read read : entries) {
      synchronized (this) {
        if (position < 0) {
          return;
        }
        try {
          open.apply(read);
        } catch (IOException e) {
          startOver();
          throw e;
        }
        position = read.offset() + 1;
      }
      parts += read.entry() instanceof Claim claim ? claim.parts() : 0;
    }
    synchronized (this) {
      if (entries.isEmpty() && wanted > position) {
        topic.doubtLeader();
      }
      notifyAll();
    }
    boolean unused = open.sweep(entries.isEmpty() ? IDLE_SWEEP_ROWS : SWEEP_ROWS_A_PART * parts);
  }

  private synchronized <T> T ask(Question<T> question) throws NotStoredException {
    if (claims == null || position < firstEnd) {
      throw new NotStoredException("the keys in topic '" + topic.name + "' are being read anew");
    }
    try {
      return question.askOf(claims);
    } catch (IOException e) {
      startOver();
      throw new NotStoredException(String.valueOf(e.getMessage()));
    }
  }

  private synchronized void startOver() {
    position = -1;
    wanted = 0;
  }

  private void closeClaims() throws IOException {
    Claims open;
    synchronized (this) {
      startOver();
      open = claims;
      claims = null;
    }
    if (open != null) {
      open.close();
    }
  }

  private static Path folderFor(String inputTopicId) throws NotStoredException {
    try {
      return IndexFolders.take(ClaimTopic.nameFor(inputTopicId) + Claims.LAYOUT);
    } catch (IOException e) {
      throw new NotStoredException("cannot make a folder for idempotency keys: " + e);
    }
  }

  private void await(long nanos) throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading topic '" + topic.name + "'");
    }
  }
}
