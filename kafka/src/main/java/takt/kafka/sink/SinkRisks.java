package takt.kafka.sink;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.kafka.KafkaConnection;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;

/**
 * Repeats the submit's check of a sink's settings, on a thread of its own. Only the publisher of
 * the list of batches does, since the others soon wait for that list. Thread-safe.
 */
final class SinkRisks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SinkRisks.class);
  private static final long PAUSE_MS = 2_000;

  /** A check asks brokers that the writes may not need, so a silent one holds them up no longer. */
  private static final long FIRST_CHECK_MS = 5_000;

  private final PinnedSink pinned;
  private final SinkHome home;
  private final Thread thread;
  private final CompletableFuture<Boolean> firstCheck = new CompletableFuture<>();
  private volatile boolean closed;
  private volatile @Nullable LogException refusal;

  SinkRisks(PinnedSink pinned, SinkHome home) {
    this.pinned = pinned;
    this.home = home;
    thread = KafkaConnection.daemon("kafka-risks-" + pinned.base(), this::run);
  }

  static TopicRisks of(Topics topics, LeaderSettings brokers, TopicDescription topic)
      throws IOException {
    TopicRisks risks = new TopicRisks(topics, topic);
    brokers.of(topic).forEach(risks::addForOutput);
    return risks;
  }

  /** The names of the sink's unsafe settings. Blocks. */
  static Set<String> present(Topics topics, PinnedSink pinned) throws IOException {
    Set<String> names = new TreeSet<>();
    LeaderSettings brokers = new LeaderSettings(topics);
    for (String name : pinned.allTopics()) {
      names.addAll(of(topics, brokers, KafkaSink.describe(topics, name)).names());
    }
    return names;
  }

  /**
   * Begins the checks, unless nothing says which risks are accepted. Completes once the first has
   * ended, with whether it worked.
   */
  synchronized CompletableFuture<Boolean> watch() {
    if (pinned.risks() == null || closed) {
      firstCheck.complete(false);
    } else if (thread.getState() == Thread.State.NEW) {
      var unused = firstCheck.completeOnTimeout(false, FIRST_CHECK_MS, TimeUnit.MILLISECONDS);
      thread.start();
    }
    return firstCheck;
  }

  /** As of the last check that worked. */
  @Nullable LogException refusal() {
    return refusal;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  /** The sink publishes on without a topic that gets no rows, so that must not end the checks. */
  private Map<String, TopicRisks> ofExistingTopics(Topics topics) throws IOException {
    LeaderSettings brokers = new LeaderSettings(topics);
    Map<String, TopicRisks> all = new LinkedHashMap<>();
    for (String name : pinned.allTopics()) {
      TopicDescription topic = topics.describe(name).orElse(null);
      if (topic != null) {
        all.put(name, of(topics, brokers, topic));
      }
    }
    return all;
  }

  private void run() {
    do {
      try (Topics topics = new Topics(pinned.connection())) {
        do {
          home.requireAt(topics);
          refusal = refusalOf(ofExistingTopics(topics.tryingOnce()));
          firstCheck.complete(true);
        } while (pause());
      } catch (IOException | RuntimeException e) {
        LOG.debug("The settings of the sink '{}' could not be checked", pinned.base(), e);
        firstCheck.complete(false);
      }
    } while (pause());
  }

  private boolean pause() {
    LockSupport.parkNanos(Duration.ofMillis(PAUSE_MS).toNanos());
    return !closed;
  }

  private @Nullable LogException refusalOf(Map<String, TopicRisks> all) {
    for (var each : all.entrySet()) {
      List<String> open = each.getValue().beyond(requireNonNull(pinned.risks()));
      if (!open.isEmpty()) {
        return new LogException(
            LogException.Kind.REFUSED,
            "the sink's topic '%s', which is no longer safe (%s)"
                .formatted(each.getKey(), String.join(". ", open)),
            "Publishing goes on once that is mended. "
                + Accepted.how(
                    "take the risk instead",
                    "accept",
                    String.join(",", new TreeSet<>(each.getValue().names()))));
      }
    }
    return null;
  }
}
