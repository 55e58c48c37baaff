package takt.server.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import takt.client.Decision;
import takt.client.Decisions;
import takt.client.Room;
import takt.client.TaktClient;
import takt.connectors.format.Format;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.pick.RecordId;
import takt.kafka.ingest.AppendedRecords;
import takt.kafka.ingest.KeyedRequest;
import takt.kafka.ingest.RequestAppender;
import takt.kafka.source.TopicIngest;
import takt.kafka.source.schemas.TopicLayout;
import takt.runtime.input.PartitionSet;
import takt.server.http.HttpError;
import takt.server.ingest.InputRules;

/** Appends calls to the topic of one source of one job, and waits for their rows. Thread-safe. */
final class Inlet {
  /**
   * New records get 429 while one has waited this long beyond the batch interval. It outlasts a
   * usual recovery, and is half of a call's usual wait.
   */
  private static final Duration MAX_LAG = Duration.ofSeconds(5);

  private final Endpoint.Member source;
  private final int sourceIndex;
  private final TopicIngest topic;
  private final RequestAppender appender;
  private final Decisions decisions;
  private final long bound;

  /** When a new record came such that neither it nor any later one has an outcome yet. */
  private final AtomicReference<@Nullable Long> probe = new AtomicReference<>();

  /** The new records that have no decision yet, whether or not their calls still wait. */
  private final AtomicLong undecided = new AtomicLong();

  /** The latest record of the job that is known to have this source. */
  private volatile JobRecord checked;

  private volatile int partitions;

  private Inlet(JobRecord job, int sourceIndex, TopicIngest topic, Decisions decisions) {
    this.sourceIndex = sourceIndex;
    this.topic = topic;
    this.decisions = decisions;
    source = job.spec().source().parts().get(sourceIndex);
    appender = topic.appender();
    bound = topic.bound();
    partitions = topic.partitions();
    checked = job;
  }

  /**
   * Throws {@link HttpError} for a job that can give no decisions.
   *
   * @param deleted is run once the job is gone, and must not block
   */
  static Inlet open(TaktClient client, Room room, JobRecord job, String source, Runnable deleted)
      throws IOException {
    String name = job.spec().name();
    int index = InputRules.kafkaSource(job, source);
    if (job.mode().iterates()) {
      throw new HttpError(409, "job '" + name + "' iterates, so a record has no rows of its own");
    }
    if (job.spec().sink().equals(Endpoint.DISCARD)) {
      throw new HttpError(
          409, "job '" + name + "' discards its rows, so it has none to answer with");
    }
    String pinned = job.spec().source().parts().get(index).pinned();
    Format format = TopicLayout.of(pinned).format();
    if (format != Format.JSON) {
      throw new HttpError(
          415, "job '%s' reads %s records, and a call's record is JSON".formatted(name, format));
    }
    TopicIngest topic =
        new TopicIngest(
            pinned, Endpoint.partName(name, source), job.id(), job.spec().settings().rereadMs());
    return new Inlet(job, index, topic, client.decisions(job, room, deleted));
  }

  boolean isFor(JobRecord job) {
    return job.id() == checked.id() && job.spec().source().parts().indexOf(source) == sourceIndex;
  }

  /** Whether the job is still there, and reaches its topic as it did. */
  @SuppressWarnings("ReferenceEquality") // To compare pins for each call would take too long.
  boolean isCurrent() {
    JobRecord job = decisions.job();
    if (job != checked) {
      if (!isFor(job)) {
        return false;
      }
      partitions = Math.max(partitions, job.partitionSet().count(sourceIndex));
      checked = job;
    }
    return decisions.isOpen();
  }

  boolean doubtsKeys() {
    return appender.doubtsKeys();
  }

  /** Blocks until it knows all by which these requests are to be judged. */
  void catchUp(List<KeyedRequest> requests) throws IOException {
    decisions.catchUp();
    int unused =
        appender.maxRecordBytes(requests.stream().mapToInt(Inlet::sizeBytes).max().orElse(0));
    appender.prepare();
    topic.watchSettings();
  }

  /**
   * Why a request cannot be taken, as far as is known, however often it comes. If that depends on
   * keys that cannot be read, it is told to come again.
   */
  Optional<HttpError> lastingRefusal(KeyedRequest request) {
    try {
      return refusalByKeys(request);
    } catch (IOException e) {
      return Optional.of(HttpError.notNow(String.valueOf(e.getMessage())));
    }
  }

  private Optional<HttpError> refusalByKeys(KeyedRequest request) throws IOException {
    JobRecord job = decisions.job();
    if (job.state() == JobState.FAILED
        && job.spec().archiving() != null
        && appender.hasRead(request.key())) {
      // Its restored job answers, or it is a restored job whose batches have come out otherwise.
      return Optional.of(
          new HttpError(
              503,
              "job '%s' has failed, and another may go on from its archive; send the call again where the job runs"
                  .formatted(job.spec().name())));
    }
    Optional<String> unsafe = topic.whyClosed().or(topic::whyNoNewKey);
    if (unsafe.isPresent() && !appender.hasRead(request.key())) {
      return unsafe.map(why -> new HttpError(409, why));
    }
    boolean runs =
        job.state().isActive() || (job.state() == JobState.STOPPED && job.upgrade() != null);
    boolean fits = appender.isPreparedFor(sizeBytes(request));
    if ((runs && fits && !topic.isRange()) || appender.hasRead(request.key())) {
      return Optional.empty();
    }
    String why =
        topic.isRange()
            ? "reads a fixed range of its topic"
            : runs
                ? "reads a topic that takes no record of " + sizeBytes(request) + " bytes"
                : "is " + job.state().name().toLowerCase(Locale.ROOT);
    return Optional.of(
        new HttpError(
            runs && !topic.isRange() ? 413 : 409,
            "job '" + job.spec().name() + "' " + why + "; nothing was stored"));
  }

  /** A repeat is answered also while new records are refused. */
  void decide(KeyedRequest request, CompletableFuture<Decision> decision, Runnable appended) {
    boolean isNew = !appender.hasSeen(request.key());
    Optional<String> overload = isNew ? overload().or(topic::whyTooEarly) : Optional.empty();
    overload.ifPresent(why -> decision.completeExceptionally(HttpError.notNow(why)));
    if (overload.isPresent()) {
      appended.run();
      return;
    }
    Runnable over = isNew ? begin() : () -> {};
    var unused =
        appender
            .submit(request, ThreadLocalRandom.current().nextInt(partitions))
            .whenComplete((stored, failure) -> appended.run())
            .thenCompose(this::requireRead)
            .thenCompose(stored -> decisionOf(stored, isNew ? null : decision))
            .whenComplete(
                (found, failure) -> {
                  over.run();
                  if (failure == null) {
                    decision.complete(found);
                  } else {
                    decision.completeExceptionally(
                        Objects.requireNonNullElse(failure.getCause(), failure));
                  }
                });
  }

  /** The calls under way get their appends finished, and are told to ask again. */
  void close() {
    decisions.close();
    topic.close();
  }

  private CompletableFuture<AppendedRecords> requireRead(AppendedRecords stored) {
    return topic
        .passesOver(stored.partition(), stored.firstOffset())
        .thenApply(
            isPassed -> {
              if (isPassed) {
                throw InputRules.beforeTheStart();
              }
              return stored;
            });
  }

  /**
   * @param until ends the wait, if it is given
   */
  private CompletableFuture<Decision> decisionOf(
      AppendedRecords stored, @Nullable CompletableFuture<?> until) {
    CompletableFuture<Decision> found =
        decisions.of(
            new RecordId(
                PartitionSet.number(sourceIndex, stored.partition()), stored.firstOffset()));
    if (until != null) {
      var unused = until.whenComplete((decision, failure) -> found.cancel(false));
    }
    return found;
  }

  /** Counts a new record, until what it returns is run. */
  private Runnable begin() {
    long sinceNanos = System.nanoTime();
    undecided.incrementAndGet();
    probe.compareAndSet(null, sinceNanos);
    return () -> {
      undecided.decrementAndGet();
      probe.updateAndGet(open -> open == null || open - sinceNanos <= 0 ? null : open);
    };
  }

  private static int sizeBytes(KeyedRequest request) {
    return request.content().get(0).length;
  }

  /** It goes by commits alone, so a sink that is away stops no decision. */
  private Optional<String> overload() {
    Long sinceNanos = probe.get();
    long waitedMs =
        sinceNanos == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
    if (waitedMs > MAX_LAG.toMillis() + checked.spec().settings().intervalMs()) {
      return Optional.of(
          "an earlier record has waited "
              + waitedMs / 1000
              + " s for its decision; 'takt status' says if the job is behind");
    }
    long records = undecided.get();
    return records < bound
        ? Optional.empty()
        : Optional.of(records + " records wait for the job, whose bound is " + bound);
  }
}
