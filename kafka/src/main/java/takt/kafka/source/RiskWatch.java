package takt.kafka.source;

import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.internals.ThreadUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicRisks;
import takt.kafka.ingest.RequestAppender;

/**
 * Repeats the submit's check of settings, for an input and the topics of its keys and cuts, from
 * its first use on. Thread-safe.
 */
final class RiskWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RiskWatch.class);

  /** Each check runs once at a time, on a thread of its own, since brokers may be silent. */
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(
          2,
          TimeUnit.SECONDS,
          Executors.newCachedThreadPool(ThreadUtils.createThreadFactory("topic-risks-%d", true)));

  private enum Role {
    INPUT,
    KEYS,
    CUTS
  }

  private interface Check {
    void run() throws IOException;
  }

  private final InputTopic topic;
  private final @Nullable CutTopic cuts;
  private final AcceptedRisks acceptedRisks;
  private final long rereadMs;
  private final Map<Role, TopicRisks> found = new ConcurrentSkipListMap<>();
  private final AtomicBoolean isWatching = new AtomicBoolean();
  private volatile boolean closed;
  private volatile Optional<String> refusal = Optional.empty();

  RiskWatch(InputTopic topic, String jobName, long jobId, long rereadMs) {
    this.topic = topic;

    this.rereadMs = rereadMs;
    CutTopic.Pin pin = topic.pinned.sharedCuts();
    cuts = pin == null ? null : new CutTopic(pin);
    acceptedRisks = new AcceptedRisks(topic, jobName, jobId, this::firstRisks);
  }

  /** Blocks until the first check has worked. It does not wait for the brokers of the cuts. */
  void start() throws IOException {
    if (!isWatching.get()) {
      check(Role.INPUT);
      check(Role.KEYS);
      if (!isWatching.getAndSet(true)) {
        Stream.of(Role.values()).forEach(role -> repeat(() -> check(role)));
        repeat(acceptedRisks::keep);
      }
    }
  }

  /** As of the last checks that worked. */
  Optional<String> refusal() {
    return refusal;
  }

  @Override
  public void close() {
    closed = true;
    if (cuts != null) {
      cuts.close();
    }
  }

  private void check(Role role) throws IOException {
    Optional<TopicRisks> risks = look(role);
    if (risks.filter(its -> !its.names().isEmpty()).isPresent()) {
      acceptedRisks.learn();
    }
    judge(role, risks);
  }

  private Set<String> firstRisks() throws IOException {
    Set<String> names = new HashSet<>();
    for (Role role : Role.values()) {
      // A topic that has been judged without the accepted risks had none.
      if (!found.containsKey(role)) {
        look(role).ifPresent(its -> names.addAll(its.names()));
      }
    }
    return names;
  }

  /** Empty if there is no such topic. */
  private Optional<TopicRisks> look(Role role) throws IOException {
    return switch (role) {
      case INPUT -> Optional.of(topic.risks(rereadMs));
      case KEYS -> ofKeys();
      case CUTS -> cuts == null ? Optional.empty() : cuts.risks(topic, rereadMs);
    };
  }

  private Optional<TopicRisks> ofKeys() throws IOException {
    try {
      return RequestAppender.risksOfKeys(topic.topics(), topic.pinned.topicId());
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
      return Optional.empty(); // Such a login can store no key.
    }
  }

  private synchronized void judge(Role role, Optional<TopicRisks> risks) {
    risks.ifPresentOrElse(its -> found.put(role, its), () -> found.remove(role));
    refusal =
        found.values().stream()
            .flatMap(its -> its.whyNoLongerSafe(acceptedRisks.names()).stream())
            .findFirst();
  }

  private void repeat(Check check) {
    LATER.execute(
        () -> {
          if (closed) {
            return;
          }
          try {
            check.run();
          } catch (IOException | RuntimeException e) {
            LOG.debug("The settings of {} could not be checked", topic.pinned, e);
          }
          repeat(check);
        });
  }
}
