package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;

/**
 * Looks in the topic of claims for a restored job that has taken a job's sink over. Thread-safe.
 */
final class SuccessorWatch implements AutoCloseable {
  private final PinnedSink pinned;
  private final SinkPartition claims;
  private final WitnessedEnd lastClaim;
  private final long producerId;
  private final int generation;

  /** Where the topic ended when it last had no such claim. */
  private volatile long clearTo;

  SuccessorWatch(PinnedSink pinned, long producerId, int generation) {
    this.pinned = pinned;
    this.producerId = producerId;
    this.generation = generation;
    TopicLink link = new TopicLink(pinned.connection(), pinned.claims(), 1);
    claims = new SinkPartition(link, pinned.claims(), 0);
    lastClaim = new WitnessedEnd(claims);
  }

  /** The key of a generation's claim. */
  static String keyOf(long producerId, int generation) {
    return prefix(producerId) + generation;
  }

  private static String prefix(long producerId) {
    return "heir/" + producerId + "/";
  }

  /** Passes a result on if no later generation has made its claim before the call. */
  <T> CompletableFuture<T> unlessTakenOver(T result) {
    return lastClaim
        .find()
        .thenCompose(
            end ->
                end == clearTo
                    ? CompletableFuture.completedFuture(null)
                    : claims.extent().thenCompose(this::read))
        .thenApply(none -> result);
  }

  private CompletableFuture<Void> read(SinkPartition.Extent extent) {
    return claims
        .scan(
            extent, extent.start(), extent.end(), batch -> batch.forEach(one -> refuse(one.key())))
        .thenRun(() -> clearTo = extent.end());
  }

  private void refuse(@Nullable ByteBuffer key) {
    Matcher restoredJob =
        Pattern.compile(prefix(producerId) + "([0-9]{1,9})")
            .matcher(key == null ? "" : UTF_8.decode(key));
    if (restoredJob.matches() && Integer.parseInt(restoredJob.group(1)) > generation) {
      throw new CompletionException(
          new LogException(
              LogException.Kind.LOST,
              "another job has taken over the sink's topic '%s' from this job's archive, and goes on in its place."
                  .formatted(pinned.base()),
              "Delete this job, with --drop-unpublished."));
    }
  }

  @Override
  public void close() {
    claims.link().close();
  }
}
