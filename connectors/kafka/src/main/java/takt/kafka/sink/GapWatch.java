package takt.kafka.sink;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.AuditedLogs;
import takt.api.connector.AuditedLogs.Term;
import takt.api.connector.LogException;
import takt.api.connector.Logs.Tip;
import takt.kafka.KafkaConnection;
import takt.kafka.sink.GapReading.Author;
import takt.kafka.sink.GapReading.Gap;
import takt.kafka.sink.SinkPartition.Extent;

/**
 * Looks for rows that one topic's partitions have lost before rows that they still have, or before
 * the job took them over. Those cannot be put back in order. Files change only while a broker is
 * down, so a publisher reads a partition once for each leader epoch. That happens on a thread and a
 * connection of its own, and slowly unless somebody {@linkplain ReadingPace waits}. Thread-safe.
 */
final class GapWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GapWatch.class);

  /** These get a reading of their own, since one of a long partition takes hours to reach them. */
  private static final long NEWEST_OFFSETS = 10_000_000;

  /** After each fetch of about a mebibyte. */
  private static final long PAUSE_MS = 50;

  /**
   * The same while nothing casts doubt on the partitions. At the usual pace, the readings after one
   * move of its leads doubled what a broker sent.
   */
  private static final long LEISURELY_PAUSE_MS = 400;

  private static final long RETRY_MS = 1_000;
  private static final int FAILURES_A_WARNING = 60;

  /** What a reading covers. */
  private enum Part {
    /** The {@link EarlierPage}s, which the other parts need. */
    PAGES,
    /** The record batch before the job's opening; see {@link Inheritance}. */
    SEAM,
    /** See {@link HoleSearch}. */
    SAMPLES,
    NEWEST,
    WHOLE
  }

  private record Task(int partition, Part part) {}

  private record LetIn(Term term, long atNanos) {}

  private final PinnedSink pinned;
  private final SinkHome home;
  private final SinkPlan.Topic topic;
  private final Writers writers;
  private final WatchedJobs earlier;
  private final long acceptedBeforeMs;
  private final Consumer<LogException> found;

  /** By partition, the last for which it is read. */
  private final Map<Integer, Term> terms = new HashMap<>();

  /** By partition, the last in which some publisher has read all of it. */
  private final Map<Integer, Term> sound = new HashMap<>();

  /** By partition, when a look last ended with the word that rows may be written. */
  private final Map<Integer, LetIn> letIn = new ConcurrentHashMap<>();

  /**
   * Partitions whose leader may have started since rows were let in, until somebody has read them.
   */
  private final Set<Integer> doubted = new HashSet<>();

  private final ReadingPace pace = new ReadingPace();

  /** Why the last fetch has failed, if it has. */
  private volatile String trouble = "";

  /** They take turns, with one fetch each. */
  private final Map<Task, GapReading> running = new LinkedHashMap<>();

  /** These start once the running one has ended, which new leaders could otherwise prevent. */
  private final Map<Task, GapReading> waiting = new HashMap<>();

  private @Nullable Thread reader;
  private boolean closed;

  GapWatch(
      PinnedSink pinned,
      SinkHome home,
      SinkPlan.Topic topic,
      Writers writers,
      WatchedJobs earlier,
      Consumer<LogException> found) {
    this.pinned = pinned;
    this.home = home;
    this.topic = topic;
    this.writers = writers;
    this.earlier = earlier;
    acceptedBeforeMs = pinned.acceptedOrNothing().gapsBeforeMs();
    this.found = found;
  }

  /** Whether an operator has accepted that rows are missing before a record with this timestamp. */
  boolean areAcceptedAt(long timestampMs) {
    return acceptedBeforeMs > Math.max(0, timestampMs);
  }

  /**
   * Has a partition read up to a tip, unless that was done under its present leader.
   *
   * @param lastRowMs the timestamp of the job's last row there, or else the present time
   * @return ends once rows may be written, or a gap is reported
   */
  CompletableFuture<Void> check(SinkPartition partition, Extent extent, Tip tip, long lastRowMs) {
    return leaderHasRunOn(partition, extent)
        .thenCompose(hasRunOn -> check(partition.index(), extent, tip, lastRowMs, !hasRunOn))
        .thenRun(() -> letIn.put(partition.index(), new LetIn(termOf(extent), System.nanoTime())));
  }

  /**
   * Whether a new leader has served without a break since rows were last let in. Takt's brokers can
   * get a gap only as they start, so rows need not wait for the reading where the lead has just
   * moved between running ones.
   */
  private CompletableFuture<Boolean> leaderHasRunOn(SinkPartition partition, Extent extent) {
    LetIn last = letIn.get(partition.index());
    if (last == null
        || !extent.keepsGaps()
        || last.term().identity() != extent.identity()
        || last.term().equals(termOf(extent))) {
      return CompletableFuture.completedFuture(false);
    }
    return partition
        .leadersUptime()
        .thenApply(uptime -> uptime.toNanos() > System.nanoTime() - last.atNanos());
  }

  private synchronized CompletableFuture<Void> check(
      int partition, Extent extent, Tip tip, long lastRowMs, boolean rowsWait) {
    Term term = termOf(extent);
    if (!closed && !areAcceptedAt(lastRowMs) && !term.equals(terms.put(partition, term))) {
      begin(partition, extent, tip);
      if (rowsWait && isUnread(partition)) {
        pace.hold(partition);
        doubted.add(partition);
        notifyAll();
      }
      noteIfRead(partition);
    }
    return pace.released(partition);
  }

  /** See {@link AuditedLogs#soundTerm}. */
  synchronized @Nullable Term soundTerm(int partition) {
    Term term = sound.get(partition);
    return term != null && term.equals(terms.get(partition)) ? term : null;
  }

  /** The partition is read all the same, since some brokers keep an epoch through a restart. */
  synchronized void recall(int partition, Term term) {
    if (soundTerm(partition) == null) {
      sound.put(partition, term);
    }
    if (!isUnread(partition)) {
      doubted.remove(partition);
      pace.release(partition);
    }
  }

  /** Throws until a partition's reading has ended. */
  synchronized void requireRead(SinkPartition partition) throws LogException {
    if (isUnread(partition.index())) {
      pace.hurry();
      notifyAll();
      throw new LogException(
          LogException.Kind.REFUSED,
          "%s to be read for lost rows%s".formatted(partition, trouble),
          "The job ends once that is done. "
              + Accepted.how("end it unchecked", Accepted.GAPS, System.currentTimeMillis()));
    }
  }

  private static Term termOf(Extent extent) {
    return new Term(extent.identity(), extent.leaderEpoch());
  }

  private boolean isUnread(int partition) {
    return terms.containsKey(partition) && soundTerm(partition) == null;
  }

  /** The samples and the newest offsets can show nothing that the whole reading has not. */
  private void noteIfRead(int partition) {
    if (!closed
        && Stream.of(Part.PAGES, Part.SEAM, Part.WHOLE)
            .noneMatch(part -> running.containsKey(new Task(partition, part)))) {
      for (Part part : List.of(Part.SAMPLES, Part.NEWEST)) {
        running.remove(new Task(partition, part));
        waiting.remove(new Task(partition, part));
      }
      sound.put(partition, requireNonNull(terms.get(partition)));
      doubted.remove(partition);
      pace.release(partition);
    }
  }

  private void begin(int partition, Extent extent, Tip tip) {
    if (earlier.needsPages(topic.name(), extent.identity())) {
      add(
          new Task(partition, Part.PAGES),
          new GapReading(extent, authors(partition, extent, tip), 0));
    } else {
      plan(partition, extent, tip);
    }
  }

  private synchronized void plan(int partition, Extent extent, Tip tip) {
    List<Author> authors = authors(partition, extent, tip);
    Inheritance inherited = topic.inherited();
    if (inherited != null && inherited.endOf(partition) > 0 && acceptedBeforeMs == 0) {
      add(new Task(partition, Part.SEAM), new GapReading(extent, authors, 0));
    }
    long end = GapReading.endOf(extent, authors);
    if (end > extent.start() && isUnread(partition)) {
      add(new Task(partition, Part.SAMPLES), new HoleSearch(extent, authors));
    }
    if (end - NEWEST_OFFSETS > extent.start()) {
      add(new Task(partition, Part.NEWEST), new GapReading(extent, authors, end - NEWEST_OFFSETS));
    }
    if (end > extent.start() || authors.size() > 1) {
      add(new Task(partition, Part.WHOLE), new GapReading(extent, authors, 0));
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    pace.releaseAll();
    if (reader != null) {
      reader.interrupt();
    }
  }

  private List<Author> authors(int partition, Extent extent, Tip tip) {
    List<Author> authors = new ArrayList<>();
    authors.add(new Author(writers.producerIds(), acceptedBeforeMs, tip, false));
    for (EarlierJob job : earlier.atHand()) {
      Tip last = job.tipOf(topic.name(), partition, extent.identity());
      if (last != null && (last.lastEnd() == 0 || last.lastEnd() > extent.start())) {
        authors.add(new Author(job.producerIds(), job.gapsBeforeMs(), last, true));
      }
    }
    return authors;
  }

  private void add(Task task, GapReading reading) {
    (running.containsKey(task) && task.part() != Part.SAMPLES ? waiting : running)
        .put(task, reading);
    if (reader == null) {
      reader = KafkaConnection.daemon("kafka-gaps-" + topic.name(), this::run);
      reader.start();
    }
  }

  private void run() {
    try (TopicLink link =
        new TopicLink(pinned.connection(), home, topic.name(), topic.partitions())) {
      int failures = 0;
      for (var turn = nextTurn(); turn != null; turn = nextTurn()) {
        Task task = turn.getKey();
        SinkPartition partition = new SinkPartition(link, topic.name(), task.partition());
        try {
          endTurn(task, turn.getValue(), step(partition, task.part(), turn.getValue()));
          trouble = "";
          pause();
        } catch (ExecutionException e) {
          trouble =
              ", which fails for now (" + requireNonNullElse(e.getCause(), e).getMessage() + ")";
          if (++failures % FAILURES_A_WARNING == 0) {
            LOG.warn("Cannot check {} for gaps yet: {}", partition, String.valueOf(e.getCause()));
          }
          endTurn(task, turn.getValue(), afterFailure(partition, turn.getValue()));
          Thread.sleep(isAwaited() ? PAUSE_MS : RETRY_MS);
        }
      }
    } catch (InterruptedException e) {
      // The sink is closed.
    }
  }

  private synchronized Map.@Nullable Entry<Task, GapReading> nextTurn() {
    if (closed || running.isEmpty()) {
      reader = null;
      return null;
    }
    return Map.Entry.copyOf(
        running.entrySet().stream()
            .filter(turn -> !pace.holdsAny() || pace.holds(turn.getKey().partition()))
            .findFirst()
            .orElseThrow());
  }

  /** Ends early if somebody begins to wait. */
  @SuppressWarnings("WaitNotInLoop") // A pause that is too short does no harm.
  private synchronized void pause() throws InterruptedException {
    if (!pace.isAwaited()) {
      wait(doubted.isEmpty() ? LEISURELY_PAUSE_MS : PAUSE_MS);
    }
  }

  private synchronized boolean isAwaited() {
    return pace.isAwaited();
  }

  private synchronized void endTurn(Task task, GapReading reading, @Nullable GapReading rest) {
    if (!running.remove(task, reading)) {
      return; // A new leader's samples have taken its place.
    }
    GapReading next = rest != null ? rest : waiting.remove(task);
    if (next != null) {
      running.put(task, next);
    }
    noteIfRead(task.partition());
    for (int partition : pace.fetched()) {
      if (!(running.get(new Task(partition, Part.SAMPLES)) instanceof HoleSearch search
          && search.suspects())) {
        pace.release(partition);
      }
    }
  }

  /** Returns what is left to read, if anything. */
  private @Nullable GapReading step(SinkPartition partition, Part part, GapReading reading)
      throws InterruptedException, ExecutionException {
    if (part == Part.PAGES) {
      planWithPages(partition, reading);
      return null;
    }
    if (part != Part.SEAM && !reading.isOver()) {
      reading.fetch(partition);
      if (!reading.isOver()) {
        return reading;
      }
    }
    Gap gap = part == Part.SEAM ? lostSeam(partition) : reading.gap();
    if (gap == null) {
      return null;
    }
    // Offsets from before and after a new topic or a new leader need not be of the same records.
    Extent now = partition.extent().get();
    if (!termOf(now).equals(termOf(reading.extent))) {
      return anew(reading, now, gap.seenFrom());
    }
    report(
        "%s has lost %s; 'takt read' has those that the store keeps."
            .formatted(partition, gap.what()),
        gap.nextRowMs());
    return null;
  }

  private void planWithPages(SinkPartition partition, GapReading reading)
      throws ExecutionException {
    try {
      if (earlier.readPages(topic.name(), reading.extent.identity())) {
        plan(partition.index(), reading.extent, reading.authors.get(0).tip());
      } else {
        report(
            "the topic '%s' has lost what exported jobs wrote to the sink, so their rows may be lost too."
                .formatted(pinned.pages()),
            0);
      }
    } catch (IOException e) {
      throw new ExecutionException(e);
    }
  }

  private @Nullable Gap lostSeam(SinkPartition partition)
      throws InterruptedException, ExecutionException {
    Inheritance inherited = topic.inherited();
    return inherited != null && inherited.isLost(partition, partition.extent().get()).get()
        ? new Gap(
            "records before offset %d, where this job took over from an earlier one. This job cannot write that one's rows again"
                .formatted(inherited.endOf(partition.index())),
            0,
            0)
        : null;
  }

  /** Retention may have passed the reading, or the partition may no longer reach that far. */
  private static @Nullable GapReading afterFailure(SinkPartition partition, GapReading reading)
      throws InterruptedException {
    try {
      Extent now = partition.extent().get();
      boolean isAsBefore =
          now.identity() == reading.extent.identity()
              && now.start() <= reading.next()
              && now.end() >= reading.end;
      return isAsBefore ? reading : anew(reading, now, 0);
    } catch (ExecutionException e) {
      return reading;
    }
  }

  /** Null if the topic was made anew, which the next look has read. */
  private static @Nullable GapReading anew(GapReading reading, Extent now, long from) {
    if (now.identity() != reading.extent.identity()) {
      return null;
    }
    return reading instanceof HoleSearch
        ? new HoleSearch(now, reading.authors)
        : new GapReading(now, reading.authors, from);
  }

  /** The first gap fails the job, so nothing more is read. */
  private synchronized void report(String loss, long nextRowMs) {
    if (closed) {
      return;
    }
    closed = true;

    found.accept(
        new LogException(LogException.Kind.LOST, loss, Accepted.howToResumeBehind(nextRowMs)));
    pace.releaseAll();
  }
}
