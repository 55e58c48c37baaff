package takt.kafka.source;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.jspecify.annotations.Nullable;
import takt.connectors.format.Format;
import takt.kafka.Connection;
import takt.kafka.Topics;

/** The producers' side of a job's topic: how much waits in it, and a way in. Thread-safe. */
public final class Inlet implements Closeable {
  /** What a slowed producer may send to each broker. */
  private static final double SLOWED_BYTES_A_SECOND = 128 << 10;

  /** Where appended records lie. Other producers' records may lie between them. */
  public record Appended(int partition, long firstOffset, long lastOffset) {}

  /** A field of the job's records, and whether JSON has it as a string. */
  public record Field(String name, boolean text) {}

  private record Writer(Producer<byte[], byte[]> producer, int maxRecordBytes) {}

  private final PinnedTopic pinned;
  private final InputTopic topic;
  private final String jobName;
  private final long jobId;
  private @Nullable Writer writer;
  private volatile int partitions;

  /** Does not wait for the network. */
  public Inlet(String pinnedSource, String jobName, long jobId) throws IOException {
    pinned = PinnedTopic.read(pinnedSource);
    topic = new InputTopic(pinned);
    partitions = pinned.firstOffsets().size();
    this.jobName = jobName;
    this.jobId = jobId;
  }

  public Format format() {
    return Format.named(pinned.format());
  }

  /** In the order of a CSV record's cells. */
  public List<Field> fields() {
    return pinned.fields();
  }

  /** The id of the Kafka cluster if Takt runs it, or else empty. */
  public String ownCluster() {
    return pinned.ownCluster();
  }

  /** The backlog above which producers are held back. */
  public long bound() {
    return pinned.backlog();
  }

  /** How many offsets lie beyond the job's progress, as its consumer group shows it. */
  public long backlog() throws IOException {
    partitions = topic.verify();
    var progress = Groups.offsets(topic.topics(), pinned.group());
    var ends = topic.topics().offsets(pinned.topic(), partitions, OffsetSpec.latest());
    long backlog = 0;
    for (TopicPartition partition : Topics.partitions(pinned.topic(), ends.size())) {
      OffsetAndMetadata at = progress.get(partition);
      long done =
          (at != null && isOurs(at)) ? at.offset() : pinned.firstOffset(partition.partition());
      backlog += Math.max(0, ends.get(partition.partition()).offset() - done);
    }
    return backlog;
  }

  /** The largest record that the topic takes. */
  public int maxRecordBytes() throws IOException {
    return writer().maxRecordBytes();
  }

  /**
   * Appends records to one partition, in order, and returns once all are durable. After an
   * exception, some of them may be in the log.
   *
   * @param route picks the partition
   */
  public Appended append(List<byte[]> records, int route) throws IOException {
    int partition = Math.floorMod(route, partitions);
    String doing = "append to topic '" + pinned.topic() + "'";
    List<Future<RecordMetadata>> answers = new ArrayList<>(records.size());
    try {
      Producer<byte[], byte[]> producer = writer().producer();
      for (byte[] record : records) {
        var answer = producer.send(new ProducerRecord<>(pinned.topic(), partition, null, record));
        answers.add(answer);
        if (answer.isDone()) {
          pinned.connection().await(doing, answer); // Each further failure would block as long.
        }
      }
    } catch (KafkaException | IllegalStateException e) {
      throw pinned.connection().failure(doing, e);
    }
    long last = -1;
    for (Future<RecordMetadata> answer : answers) {
      last = pinned.connection().await(doing, answer).offset();
    }
    return new Appended(partition, pinned.connection().await(doing, answers.get(0)).offset(), last);
  }

  /**
   * Slows, or stops slowing, all producers but Takt's own, if Takt runs the brokers. Kafka's quotas
   * cannot tell topics apart.
   */
  public void slowProducers(boolean slow) throws IOException {
    if (pinned.ours()) {
      var quotas =
          List.of(
              quota(Connection.CLIENT_ID, slow ? Double.valueOf(1e15) : null),
              quota(null, slow ? Double.valueOf(SLOWED_BYTES_A_SECOND) : null));
      var answer = topic.topics().admin().alterClientQuotas(quotas).all();
      pinned.connection().await("set the producers' quota", answer);
    }
  }

  /** Lets the input of a job that has been deleted be trimmed. */
  public void forgetJob() throws IOException {
    new InputHold(topic.topics(), pinned, jobName, jobId).giveUp();
    for (OffsetAndMetadata committed : Groups.offsets(topic.topics(), pinned.group()).values()) {
      if (isOurs(committed)) {
        Groups.delete(topic.topics(), pinned.group());
        return;
      }
    }
  }

  @Override
  public synchronized void close() {
    topic.close();
    if (writer != null) {
      writer.producer().close(Duration.ZERO);
    }
  }

  /** An earlier job of the same name may have left its offsets in the group. */
  private boolean isOurs(OffsetAndMetadata committed) throws IOException {
    return Groups.number(committed, 0).orElse(~jobId) == jobId;
  }

  /** A null client stands for every other one, and a null rate for no limit. */
  private static ClientQuotaAlteration quota(@Nullable String client, @Nullable Double rate) {
    return new ClientQuotaAlteration(
        new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, client)),
        List.of(new ClientQuotaAlteration.Op("producer_byte_rate", rate)));
  }

  private synchronized Writer writer() throws IOException {
    if (writer == null) {
      int limitBytes = topic.topics().maxBatchBytes(pinned.topic());
      Map<String, Object> settings =
          Map.of(
              "linger.ms", 2,
              "max.block.ms", 5_000,
              "delivery.timeout.ms", 15_000,
              "batch.size", Math.min(256 << 10, limitBytes / 2),
              "max.request.size", Math.max(1 << 20, limitBytes));
      writer =
          new Writer(
              pinned.connection().producer(settings, Map.of()), Topics.maxRecordBytes(limitBytes));
    }
    return writer;
  }
}
