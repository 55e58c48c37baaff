package takt.tools.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import takt.client.Json;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.tools.bench.BenchCluster;

/**
 * The topic {@code TOPIC.load}, through which the parts of a load agree on a start and pass on
 * their results. Its broker's clock is the common one.
 */
final class LoadMeeting implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final long PATIENCE_MS = 300_000;
  private static final long LEAD_MS = 3_000;
  private static final int CLOCK_ROUNDS = 20;

  /** What a part has found, beside its sums. */
  record Result(long acknowledged, List<Latencies.Sent> periods, List<String> problems) {}

  /**
   * A part is there, or says one of the other things.
   *
   * @param plan stands for the profile and the number of parts, which must be the same for all
   */
  record Note(
      int part, int plan, long startMs, AnswerSums.@Nullable Sums sums, @Nullable Result result) {}

  private final KafkaConnection connection;
  private final TopicPartition topic;
  private final LoadPart part;
  private final int plan;
  private final Producer<byte[], byte[]> producer;
  private final Consumer<byte[], byte[]> consumer;

  /** How far the broker's clock is ahead, plus the quickest way there. */
  private long aheadMs = Long.MAX_VALUE;

  LoadMeeting(TopicFeed feed, LoadPart part) throws IOException {
    this.part = part;
    connection = feed.connection();
    topic = new TopicPartition(feed.topic() + ".load", 0);
    plan = List.of(feed.log().profile().json(), part.count()).hashCode();
    try (Topics topics = new Topics(connection)) {
      topics.createIfMissing(topic.topic(), 1, Map.of("message.timestamp.type", "LogAppendTime"));
    }
    producer = connection.producer(Map.of("linger.ms", 0), Map.of());
    consumer = connection.consumer();
    consumer.assign(List.of(topic));
    consumer.seekToEnd(List.of(topic));
    long unused = consumer.position(topic);
  }

  /** Waits for all parts, and returns when they start, by this machine's clock. */
  long awaitStart() throws IOException {
    Set<Integer> present = new HashSet<>();
    long untilMs = System.currentTimeMillis() + PATIENCE_MS;
    for (int round = 0; ; round++) {
      long sentMs = System.currentTimeMillis();
      aheadMs = Math.min(aheadMs, send(new Note(part.index(), plan, 0, null, null)) - sentMs);
      if (round < CLOCK_ROUNDS) {
        continue;
      }
      BenchCluster.sleep(POLL.toMillis());
      for (Note note : poll(untilMs, "start")) {
        if (note.startMs() > 0) {
          return note.startMs() - aheadMs;
        }
        present.add(note.part());
      }
      if (part.index() == 0 && present.size() == part.count()) {
        long startMs = System.currentTimeMillis() + LEAD_MS;
        send(new Note(0, plan, startMs + aheadMs, null, null));
        return startMs;
      }
    }
  }

  void tell(List<AnswerSums.Sums> sums, Result result) throws IOException {
    for (AnswerSums.Sums each : sums) {
      var unused = producer.send(record(new Note(part.index(), plan, 0, each, null)));
    }
    send(new Note(part.index(), plan, 0, null, result));
  }

  /** Waits for the results of all parts, and adds up their sums. */
  List<Result> collect(AnswerSums total) throws IOException {
    List<Result> results = new ArrayList<>();
    long untilMs = System.currentTimeMillis() + PATIENCE_MS;
    while (results.size() < part.count()) {
      for (Note note : poll(untilMs, "finish")) {
        if (note.sums() != null) {
          total.add(List.of(note.sums()));
        } else if (note.result() != null) {
          results.add(note.result());
        }
      }
    }
    return results;
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  /** Returns the broker's time. */
  private long send(Note note) throws IOException {
    return connection.await("write to '" + topic + "'", producer.send(record(note))).timestamp();
  }

  private ProducerRecord<byte[], byte[]> record(Note note) throws IOException {
    return new ProducerRecord<>(topic.topic(), 0, null, Json.MAPPER.writeValueAsBytes(note));
  }

  private List<Note> poll(long untilMs, String verb) throws IOException {
    if (System.currentTimeMillis() > untilMs) {
      throw new IOException("not all %d parts of the load did %s".formatted(part.count(), verb));
    }
    List<Note> notes = new ArrayList<>();
    try {
      for (var record : consumer.poll(POLL)) {
        notes.add(Json.MAPPER.readValue(record.value(), Note.class));
      }
    } catch (KafkaException e) {
      throw connection.failure("read '" + topic + "'", e);
    }
    if (notes.stream().anyMatch(note -> note.plan() != plan)) {
      throw new IllegalArgumentException("the parts differ in their profile or their number");
    }
    return notes;
  }
}
