package takt.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import takt.client.Json;
import takt.connectors.format.Format;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.platform.Daemons;

/**
 * An ordinary {@code read_committed} consumer of the fraud job's sink, which times each answer from
 * when its record was due, and checks it.
 */
public final class Listener implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);

  /** What the consumer got at a moment of the log's time. */
  private record Poll(ConsumerRecords<byte[], byte[]> records, long logMs) {}

  private final TopicFeed feed;
  private final AnswerCheck audit;
  private final KafkaConnection connection;
  private final String markers;
  private final Consumer<byte[], byte[]> consumer;

  /** Two threads, so that checking some answers does not delay the next. */
  private final Thread poller = Daemons.unstarted("listen", this::poll);

  private final Thread checker = Daemons.unstarted("check", this::check);
  private final BlockingQueue<Poll> polls = new ArrayBlockingQueue<>(256);
  private final Answer answer = new Answer();
  private final AtomicLong recentWorstMs = new AtomicLong();
  private final AtomicLong listedRecords = new AtomicLong();
  private final Map<TopicPartition, Long> lastBatches = new HashMap<>();
  private long startMs;
  private Periods periods = new Periods(Timing.after(0));
  private volatile long lastWhole = -1;
  private volatile boolean closed;

  /** Connects to a sink, to hear what it gets from now on. */
  public Listener(String sink, TopicFeed feed) throws IOException {
    this(sink, feed, new Audit(feed), LoadPart.WHOLE);
  }

  /** Hears the list of whole batches, and a part of the other topics' partitions. */
  Listener(String sink, TopicFeed feed, AnswerCheck audit, LoadPart part) throws IOException {
    this(parse(sink).connection(), parse(sink).topic(), feed, audit, part);
  }

  Listener(
      KafkaConnection connection, String sink, TopicFeed feed, AnswerCheck audit, LoadPart part)
      throws IOException {
    this.feed = feed;
    this.audit = audit;
    this.connection = connection;
    markers = sink + "._batches";
    Map<TopicPartition, Long> ends = new HashMap<>();
    try (Topics topics = new Topics(connection)) {
      for (String topic : List.of(sink, sink + ".rejects", markers)) {
        int count =
            topics
                .describe(topic)
                .orElseThrow(
                    () -> new IOException(topics.missing(topic) + "; submit the job first"))
                .partitions()
                .size();
        List<Topics.Offset> found = topics.offsets(topic, count, OffsetSpec.latest());
        Topics.partitions(topic, count).stream()
            .filter(each -> topic.equals(markers) || part.has(each.partition()))
            .forEach(each -> ends.put(each, found.get(each.partition()).offset()));
      }
    }
    consumer = connection.consumer();
    consumer.assign(ends.keySet());
    ends.forEach(consumer::seek);
  }

  private static KafkaAddress parse(String sink) {
    KafkaAddress from = KafkaAddress.parse(sink, List.of("format", "config"));
    if (from.format() != Format.JSON) {
      throw new IllegalArgumentException("only a sink with format=json can be timed");
    }
    return from;
  }

  /** Starts to listen. */
  public void start(long logStartMs, Timing timing) {
    startMs = logStartMs;
    periods = new Periods(timing);
    poller.start();
    checker.start();
  }

  public long answered() {
    return audit.answered();
  }

  /** The last batch that the sink lists as whole. */
  public long lastWhole() {
    return lastWhole;
  }

  /** How many records the batches have that the sink lists as whole. */
  long listedRecords() {
    return listedRecords.get();
  }

  /** The worst latency since the last call. */
  long takeWorstMs() {
    return recentWorstMs.getAndSet(0);
  }

  /** Call once the listener is closed. */
  Periods periods() {
    return periods;
  }

  public void problem(String text) {
    audit.problem(text);
  }

  /** Stops listening, and checks all that was heard. */
  public LoadReport finish(long acknowledged, long intervalMs) {
    close();
    Latencies latencies = periods.whole();
    return new LoadReport(
        startMs,
        acknowledged,
        answered(),
        latencies.summary(),
        periods.summaries(),
        latencies.stalls(),
        feed.isAllOfTopic(),
        audit.finish(intervalMs));
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      poller.join();
      checker.join();
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void poll() {
    try {
      while (!closed) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
        polls.put(new Poll(records, System.currentTimeMillis() - startMs));
      }
    } catch (KafkaException | InterruptedException e) {
      problem(String.valueOf(connection.failure("read the sink", e).getMessage()));
    }
  }

  private void check() {
    while (poller.isAlive() || !polls.isEmpty()) {
      try {
        Poll next = polls.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
        if (next != null) {
          take(next);
        }
      } catch (IOException | ArithmeticException | InterruptedException e) {
        problem("the sink holds a record that cannot be checked: " + e.getMessage());
      }
    }
  }

  private void take(Poll poll) throws IOException {
    for (TopicPartition partition : poll.records().partitions()) {
      if (partition.topic().equals(markers)) {
        takeMarkers(poll.records().records(partition));
      } else {
        takeAnswers(partition, poll.records().records(partition), poll.logMs());
      }
    }
  }

  private void takeMarkers(List<ConsumerRecord<byte[], byte[]>> records) throws IOException {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      JsonNode marker = Json.MAPPER.readTree(record.value());
      if (lastWhole >= 0 && marker.path("batch").asLong() != lastWhole + 1) {
        problem("topic '" + markers + "' lists " + marker + " after batch " + lastWhole);
      }
      lastWhole = marker.path("last_batch").asLong();
      listedRecords.addAndGet(marker.path("records").asLong());
    }
  }

  private void takeAnswers(
      TopicPartition from, List<ConsumerRecord<byte[], byte[]>> records, long logMs)
      throws IOException {
    long lastBatch = lastBatches.getOrDefault(from, -1L);
    long oldestMs = Long.MAX_VALUE;
    long worstMs = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      answer.read(record.value());
      if (answer.batch < lastBatch) {
        problem(from + " shows batch " + answer.batch + " after batch " + lastBatch);
      }
      lastBatch = answer.batch;
      long index = feed.indexOf(answer);
      if (index >= 0) {
        audit.take(answer, index);
        long dueMicros = feed.log().logTimeMicros(answer.partition, index);
        worstMs = Math.max(worstMs, logMs - dueMicros / 1000);
        if (periods.record(dueMicros, logMs * 1000 - dueMicros)) {
          oldestMs = Math.min(oldestMs, dueMicros / 1000);
        }
      }
    }
    lastBatches.put(from, lastBatch);
    periods.came(oldestMs, logMs);
    recentWorstMs.accumulateAndGet(worstMs, Math::max);
  }
}
