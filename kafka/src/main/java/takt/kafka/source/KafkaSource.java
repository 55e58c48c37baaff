package takt.kafka.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.kafka.Connection;

/** A pinned topic, in one process. */
final class KafkaSource implements Source {
  private final PinnedTopic pinned;
  private final SourceContext job;
  private final InputTopic topic;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(task -> Connection.daemon("kafka-ends", task));

  KafkaSource(PinnedTopic pinned, SourceContext job) {
    this.pinned = pinned;
    this.job = job;
    topic = new InputTopic(pinned);
  }

  @Override
  public int partitions() throws IOException {
    return topic.verify();
  }

  @Override
  public OptionalLong origin(long nowMs) throws IOException {
    hold().confirm();
    return OptionalLong.of(pinned.originMs());
  }

  @Override
  public Map<String, String> identity() {
    return Map.of("topic id", pinned.topicId(), "format", pinned.format());
  }

  @Override
  public boolean paced() {
    return true;
  }

  @Override
  public boolean bounded() {
    return false;
  }

  @Override
  public Position start(int partition) {
    return new Position(partition, pinned.firstOffset(partition), 0);
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return Decoders.of(pinned.format(), pinned.decoder(), type, job);
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) {
    CutRules rules =
        new CutRules(context.originMs(), job.intervalMs(), pinned.graceMs(), pinned.capBytes());
    return KafkaReader.open(topic, rules, from, context, timer);
  }

  @Override
  public void committed(List<Position> positions) throws IOException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (Position at : positions) {
      offsets.put(
          new TopicPartition(pinned.topic(), at.partition()),
          Groups.noted(at.offset(), job.jobId()));
    }
    Groups.commit(topic.topics(), pinned.group(), offsets);
  }

  @Override
  public void released(List<Position> positions) throws IOException {
    topic.verify();
    hold().release(positions, System.currentTimeMillis());
  }

  private InputHold hold() throws IOException {
    return new InputHold(topic.topics(), pinned, job.jobName(), job.jobId());
  }

  @Override
  public void close() {
    timer.shutdownNow();
    topic.close();
  }
}
