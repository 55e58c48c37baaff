package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Position;
import takt.kafka.Connection;
import takt.kafka.KafkaFailure;

/** The thread that fetches ahead for one reader. It waits out brokers that are down. */
final class Fetcher {
  /** Where the records go. */
  interface Queues {
    /** Waits until some partitions have room, and lists them; none once the reader is closed. */
    List<TopicPartition> awaitRoom() throws InterruptedException;

    void add(ConsumerRecords<byte[], byte[]> records);

    void fail(IOException cause);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

  /** Also how long a partition that has room again may stay paused. */
  private static final Duration POLL = Duration.ofMillis(25);

  private static final Duration VERIFY_IDLE = Duration.ofSeconds(1);

  /** Long enough for the consumer to be handed back, so that the next reader gets it. */
  private static final long STOP_WAIT_MS = 20;

  private final InputTopic topic;
  private final List<Position> from;
  private final Queues queues;
  private final Thread thread = Connection.daemon("kafka-fetch", this::run);
  private @Nullable Consumer<byte[], byte[]> polling;
  private volatile boolean stopped;

  private Fetcher(InputTopic topic, List<Position> from, Queues queues) {
    this.topic = topic;
    this.from = from;
    this.queues = queues;
  }

  static Fetcher start(InputTopic topic, List<Position> from, Queues queues) {
    Fetcher fetcher = new Fetcher(topic, List.copyOf(from), queues);
    fetcher.thread.start();
    return fetcher;
  }

  void stop() {
    stopped = true;
    synchronized (this) {
      if (polling != null) {
        polling.wakeup();
      }
    }
    try {
      thread.join(STOP_WAIT_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    InputTopic.Link link = null;
    try {
      link = topic.borrow();
      try {
        setPolling(link.consumer);
        fetch(link);
      } catch (OffsetOutOfRangeException e) {
        throw topic.explain(e);
      } finally {
        setPolling(null);
      }
      topic.giveBack(link);
    } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
      queues.fail(
          e instanceof IOException known
              ? known
              : topic.pinned.connection().failure("read topic '" + topic.pinned.topic() + "'", e));
      if (link != null) {
        link.discard();
      }
    }
  }

  private synchronized void setPolling(@Nullable Consumer<byte[], byte[]> consumer) {
    polling = consumer;
  }

  private void fetch(InputTopic.Link link) throws IOException, InterruptedException {
    Consumer<byte[], byte[]> consumer = link.consumer;
    List<TopicPartition> all = from.stream().map(this::partition).toList();
    consumer.assign(all);
    from.forEach(at -> consumer.seek(partition(at), at.offset()));
    long verifiedNanos = System.nanoTime();
    for (var open = queues.awaitRoom(); !open.isEmpty(); open = queues.awaitRoom()) {
      Set<TopicPartition> full = new HashSet<>(all);
      open.forEach(full::remove);
      consumer.pause(full);
      consumer.resume(open);
      ConsumerRecords<byte[], byte[]> records = poll(consumer, POLL);
      boolean moved = !records.nextOffsets().isEmpty();
      if (moved || System.nanoTime() - verifiedNanos > VERIFY_IDLE.toNanos()) {
        verifiedNanos = System.nanoTime();
        if (verify(link) && moved) {
          queues.add(records);
        }
      }
    }
  }

  /** A pooled consumer may still hold the wake-up that ended its last use. */
  static ConsumerRecords<byte[], byte[]> poll(Consumer<byte[], byte[]> consumer, Duration limit) {
    try {
      return consumer.poll(limit);
    } catch (WakeupException e) {
      return ConsumerRecords.empty();
    }
  }

  /** False if the reader was closed before the brokers answered. */
  private boolean verify(InputTopic.Link link) throws IOException {
    while (!stopped) {
      try {
        topic.verify(link);
        return true;
      } catch (KafkaFailure e) {
        if (!e.is(RetriableException.class)) {
          throw e;
        }
        LOG.warn("Waiting for the brokers: {}", e.getMessage());
      }
    }
    return false;
  }

  private TopicPartition partition(Position at) {
    return new TopicPartition(topic.pinned.topic(), at.partition());
  }
}
