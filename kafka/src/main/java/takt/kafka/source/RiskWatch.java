package takt.kafka.source;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.internals.ThreadUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.TopicRisks;

/** Repeats the submit's check of an input's settings, from its first use on. Thread-safe. */
final class RiskWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RiskWatch.class);

  /** Each watch has one check at a time, on a thread of its own, since brokers may be silent. */
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(
          2,
          TimeUnit.SECONDS,
          Executors.newCachedThreadPool(ThreadUtils.createThreadFactory("topic-risks-%d", true)));

  private final InputTopic topic;
  private final long rereadMs;

  /** Where they are not stored, the risks of the first check count as accepted. */
  private @Nullable Collection<String> accepted;

  private volatile boolean isWatching;
  private volatile boolean closed;
  private volatile Optional<String> refusal = Optional.empty();

  RiskWatch(InputTopic topic, long rereadMs) {
    this.topic = topic;
    this.rereadMs = rereadMs;
    accepted = topic.pinned.accepted();
  }

  /** Blocks until the first check has worked. */
  void start() throws IOException {
    if (!isWatching) {
      judge(topic.risks(rereadMs));
    }
  }

  /** As of the last check that worked. */
  Optional<String> refusal() {
    return refusal;
  }

  @Override
  public void close() {
    closed = true;
  }

  private synchronized void judge(TopicRisks risks) {
    if (accepted == null) {
      accepted = risks.names();
    }
    List<String> open = risks.beyond(accepted);
    refusal =
        open.isEmpty()
            ? Optional.empty()
            : Optional.of(
                "topic '%s' is no longer safe (%s). To take the risk instead, give 'takt reconnect' its address with accept=%s"
                    .formatted(
                        topic.pinned.topic(),
                        String.join(". ", open),
                        String.join(",", risks.names())));
    if (!isWatching) {
      isWatching = true;
      LATER.execute(this::checkAgain);
    }
  }

  private void checkAgain() {
    if (closed) {
      return;
    }
    try {
      judge(topic.risks(rereadMs));
    } catch (IOException | RuntimeException e) {
      LOG.debug("The settings of {} could not be checked", topic.pinned, e);
    }
    LATER.execute(this::checkAgain);
  }
}
