package takt.kafka.source.retention;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
import takt.kafka.ReplicaNotice;
import takt.kafka.SitOutNotice;
import takt.kafka.TopicRisks;
import takt.kafka.ingest.RequestAppender;
import takt.kafka.source.InputTopic;
import takt.kafka.source.cuts.CutTopic;

/**
 * Repeats the submit's check of settings, for an input and the topics of its keys and cuts, from
 * its first use on. Thread-safe.
 */
public final class RiskWatch implements AutoCloseable {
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

  /** A source before version 5 does not say what its submit accepted, so nothing counts. */
  private final List<String> accepted;

  private final long rereadMs;
  private final Map<Role, TopicRisks> found = new ConcurrentSkipListMap<>();
  private final AtomicBoolean isWatching = new AtomicBoolean();
  private volatile boolean closed;
  private volatile Optional<String> refusal = Optional.empty();
  private volatile Optional<String> notice = Optional.empty();
  private volatile @Nullable Boolean canGrow;
  private volatile @Nullable Boolean isOurs;

  public RiskWatch(InputTopic topic, long rereadMs) {
    this.topic = topic;
    this.rereadMs = rereadMs;
    CutTopic.Pin pin = topic.pinned.sharedCuts();
    cuts = pin == null ? null : new CutTopic(pin);
    accepted = Objects.requireNonNullElse(topic.pinned.accepted(), List.of());
  }

  /** Blocks until the first check has worked. It does not wait for the brokers of the cuts. */
  public void start() throws IOException {
    if (!isWatching.get()) {
      check(Role.INPUT);
      check(Role.KEYS);
      if (!isWatching.getAndSet(true)) {
        Stream.of(Role.values()).forEach(role -> repeat(() -> check(role)));
        repeat(this::checkReplicas);
      }
    }
  }

  /** As of the last checks that worked. */
  public Optional<String> refusal() {
    return refusal;
  }

  /** See {@link SitOutNotice} and {@link ReplicaNotice}. */
  public Optional<String> notice() {
    return notice;
  }

  @Override
  public void close() {
    closed = true;
    if (cuts != null) {
      cuts.close();
    }
  }

  private void check(Role role) throws IOException {
    judge(role, look(role));
  }

  private void checkReplicas() throws IOException {
    if (canGrow == null) {
      canGrow = ReplicaNotice.canApply(topic.topics());
    }
    if (isOurs == null) {
      isOurs = topic.topics().copiesIfOurs().isPresent();
    }
    if (isOurs) {
      var input = topic.describe();
      Optional<String> slow = SitOutNotice.of(topic.topics(), input);
      notice = slow.isEmpty() && canGrow ? ReplicaNotice.of(topic.topics(), input) : slow;
    }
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
        found.values().stream().flatMap(its -> its.whyNoLongerSafe(accepted).stream()).findFirst();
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
