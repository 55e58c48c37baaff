package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.kafka.KafkaConnection;

/**
 * Lets a publisher write only in its job's {@linkplain Turns turn}. No submit or resume passes
 * beside a job that is at work, so a write waits for a look at the claims only after a pause.
 * Thread-safe.
 */
final class TurnWatch implements AutoCloseable {
  /** Shorter than the silence after which {@link SinkHistory#isAtWork} says no. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long LOOK_EVERY_NANOS = Duration.ofSeconds(1).toNanos();

  private final PinnedSink pinned;
  private final long jobId;
  private final SinkPartition claims;

  /** When the last look or write began that has succeeded. */
  private long activeNanos = System.nanoTime() - PAUSE_NANOS;

  private CompletableFuture<Void> look = completedFuture(null);
  private long lookNanos = activeNanos;
  private boolean isConnected;

  /** Where the topic ended when the job last had its turn; negative until it has had it. */
  private volatile long clearTo = -1;

  private volatile @Nullable LogException lost;

  TurnWatch(PinnedSink pinned, long jobId) {
    this.pinned = pinned;
    this.jobId = jobId;
    claims =
        new SinkPartition(
            new TopicLink(pinned.connection(), pinned.claims(), 1), pinned.claims(), 0);
  }

  /** Spares the first write the wait for a connection. */
  synchronized void connect() {
    if (!isConnected && !pinned.isShared()) {
      isConnected = true;
      var unused = claims.end();
    }
  }

  /**
   * Completes once a write may be sent, as a rule at once.
   *
   * @param reached any partition of the sink
   */
  synchronized CompletableFuture<Void> beforeWrite(SinkPartition reached) {
    LogException refusal = lost;
    if (refusal != null) {
      return failedFuture(refusal);
    }
    long nowNanos = System.nanoTime();
    if (pinned.isShared() || nowNanos - activeNanos < PAUSE_NANOS) {
      return completedFuture(null);
    }
    return look.isDone() || nowNanos - lookNanos >= PAUSE_NANOS ? lookAnew(reached) : look;
  }

  /** Finds a job that has begun in the very moment in which this one came back. */
  synchronized void lookNowAndThen(SinkPartition reached) {
    if (!pinned.isShared() && look.isDone() && System.nanoTime() - lookNanos >= LOOK_EVERY_NANOS) {
      var unused = lookAnew(reached);
    }
  }

  /** Notes that a write or a look has succeeded, which began at this time. */
  synchronized void wasActiveAt(long nanos) {
    activeNanos = nanos - activeNanos > 0 ? nanos : activeNanos;
  }

  private CompletableFuture<Void> lookAnew(SinkPartition reached) {
    long startNanos = System.nanoTime();
    lookNanos = startNanos;
    look =
        claims
            .end()
            .thenCompose(end -> end == clearTo ? completedFuture(null) : read(end))
            .exceptionallyCompose(failure -> unlessDeleted(reached, failure))
            .thenRun(() -> wasActiveAt(startNanos));
    return look;
  }

  private CompletableFuture<Void> read(long end) {
    return SinkClaims.readAll(claims)
        .thenAcceptAsync(
            records -> {
              try {
                requireTurn(new Turns(records));
              } catch (IOException e) {
                throw new CompletionException(e);
              }
              clearTo = end;
            },
            check -> KafkaConnection.daemon("kafka-turn-" + pinned.base(), check).start());
  }

  /**
   * Blocks. A job of an earlier release that begins beside this one may mean to share the sink, so
   * those count only before this publisher's first write.
   */
  private void requireTurn(Turns turns) throws IOException {
    Turns.Turn rival = turns.rivalOf(jobId).orElse(null);
    for (Turns.Turn other : clearTo < 0 ? turns.unknownTo(jobId) : List.<Turns.Turn>of()) {
      if (rival == null
          && Succession.of(pinned.connection(), pinned.markers(), jobId, other.id())
              == Succession.AFTER) {
        rival = other;
      }
    }
    if (rival != null) {
      LogException refusal =
          new LogException(
              LogException.Kind.LOST,
              "job '%s' has begun to fill the sink's topic '%s' while this job wrote nothing, so going on could repeat its rows."
                  .formatted(rival.job(), pinned.base()),
              "Go on with that job, or submit this job's export with another sink. To have the rows"
                  + " of both, give 'takt reconnect' the sink's address with accept=shared_topic,"
                  + " and resume this job.");
      lost = refusal;
      throw refusal;
    }
  }

  /** Nobody has claimed a sink without the topic, since a claim makes it again. */
  private CompletableFuture<Void> unlessDeleted(SinkPartition reached, Throwable failure) {
    return reached
        .ask(new MetadataRequest.Builder(List.of(pinned.claims()), false), MetadataResponse.class)
        .thenCompose(
            answer ->
                lost == null
                        && answer.errors().get(pinned.claims()) == Errors.UNKNOWN_TOPIC_OR_PARTITION
                    ? completedFuture(null)
                    : failedFuture(failure));
  }

  @Override
  public void close() {
    claims.link().close();
  }
}
