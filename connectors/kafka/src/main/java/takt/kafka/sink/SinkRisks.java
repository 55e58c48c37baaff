package takt.kafka.sink;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;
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
  private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();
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

  /** Refuses a login that may not read a topic's settings. Blocks. */
  static void requireCheckable(Topics topics, String name) throws IOException {
    try {
      var unused = topics.settings(name);
    } catch (KafkaFailure e) {
      if (e.is(AuthorizationException.class)) {
        throw new IllegalArgumentException(
            "Takt's login at %s lacks DescribeConfigs on topic '%s', so it cannot check that the topic is safe; add the ACL"
                .formatted(topics.connection(), name),
            e);
      }
      throw e;
    }
  }

  /** Begins the checks, unless nothing says which risks are accepted. */
  synchronized void watch() {
    if (pinned.risks() == null) {
      firstCheck.complete(null);
    } else if (!closed && thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  /**
   * Completes once a check has given a verdict. If the first is late, this partition's leader is
   * asked for the topics' settings, and it fails for now if that does not tell them either.
   */
  CompletableFuture<Void> awaitVerdict(SinkPartition reached) {
    watch();
    return firstCheck.isDone()
        ? firstCheck
        : firstCheck
            .copy()
            .orTimeout(FIRST_CHECK_MS, TimeUnit.MILLISECONDS)
            .exceptionallyCompose(
                late ->
                    TopicSettings.risks(reached, pinned.allTopics())
                        .thenAccept(risks -> decide(refusalOf(risks), false)));
  }

  /** A verdict that is not whole counts only as the first. */
  private synchronized void decide(@Nullable LogException verdict, boolean isWhole) {
    if (isWhole || !firstCheck.isDone()) {
      refusal = verdict;
      firstCheck.complete(null);
    }
  }

  /** As of the last check that gave a verdict. */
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
        TopicRisks risks = new TopicRisks(topics, topic);
        brokers.ofThoseThatAnswer(topic).forEach(risks::addForOutput);
        all.put(name, risks);
      }
    }
    return all;
  }

  private void run() {
    do {
      try (Topics topics = new Topics(pinned.connection())) {
        do {
          home.requireAt(topics);
          decide(refusalOf(ofExistingTopics(topics.tryingOnce())), true);
        } while (pause());
      } catch (IOException | RuntimeException e) {
        LOG.debug("The settings of the sink '{}' could not be checked", pinned.base(), e);
        // A denial lasts, and would otherwise keep the last verdict for good.
        if (e instanceof KafkaFailure failure && failure.is(AuthorizationException.class)) {
          decide(unchecked(String.valueOf(e.getMessage())), true);
        }
      }
    } while (pause());
  }

  private LogException unchecked(String why) {
    return new LogException(
        LogException.Kind.REFUSED,
        "a check of the settings of the sink '%s' (%s)".formatted(pinned.base(), why),
        "Give Takt's login DescribeConfigs on the sink's topics; publishing then goes on.");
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
