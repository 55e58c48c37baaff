package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.SinkContext;
import takt.api.connector.WholeBatch;
import takt.connectors.Pins;
import takt.connectors.format.Format;
import takt.kafka.Topics;

/**
 * Writes a shard through two transactional producers, whose ids are the same for all the shard's
 * writers. They take turns, since Kafka lets an id begin a transaction only well after it has
 * confirmed the one before. A writer never goes on after an error: only a new claim can tell what
 * has been committed.
 */
final class KafkaShardWriter implements ShardWriter {
  /** A successor aborts a dead writer's transaction at once, so this matters only without one. */
  static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(60);

  private static final Logger LOG = LoggerFactory.getLogger(KafkaShardWriter.class);
  private static final int MARKER_VERSION = 1;
  private static final int QUOTED_BYTES = 256;

  /** A record of the topic that lists whole batches. */
  record Marker(String job, long batch, long lastBatch, long records, String digest) {
    byte[] encode() throws IOException {
      return Pins.write(MARKER_VERSION, this).getBytes(UTF_8);
    }
  }

  private final PinnedSink pinned;
  private final SinkContext job;
  private final int shard;
  private final Format format;
  private final List<OutputTopic> outputs;

  /** The first has the open transaction, or gets the next. */
  private final Deque<Transactions> turns = new ArrayDeque<>();

  private final ProgressLog progress;
  private ShardProgress claimedAt = ShardProgress.START;

  private KafkaShardWriter(
      PinnedSink pinned, SinkContext job, int shard, List<OutputTopic> outputs, boolean fencedEach)
      throws IOException {
    this.pinned = pinned;
    this.job = job;
    this.shard = shard;
    this.outputs = outputs;
    format = Format.named(pinned.format());
    var limits = outputs.stream().mapToInt(topic -> topic.maxBatchBytes).summaryStatistics();
    progress = new ProgressLog(pinned, job.jobId());
    String id = "takt-" + pinned.topics().get(0) + "-" + job.jobId() + "-" + shard;
    try {
      for (String each : List.of(id, id + "-b")) {
        turns.add(new Transactions(producer(each, limits), fencedEach));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  static ShardWriter claim(PinnedSink pinned, SinkContext job, int shard) throws IOException {
    List<OutputTopic> outputs = new ArrayList<>();
    boolean fencedEach;
    try (Topics topics = new Topics(pinned.connection())) {
      fencedEach = topics.fencesEachTransaction();
      requireSameProgressTopic(topics, pinned);
      for (SinkContext.Output output : job.outputs()) {
        String name = pinned.topics().get(outputs.size());
        outputs.add(new OutputTopic(topics, name, output, shard, pinned.shards()));
      }
    }
    KafkaShardWriter writer = new KafkaShardWriter(pinned, job, shard, outputs, fencedEach);
    try {
      writer.attempt("claim", writer::fenceThenReadProgress);
      return writer;
    } catch (IOException | RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  @Override
  public ShardProgress claimedAt() {
    return claimedAt;
  }

  @Override
  public void write(long batch, int output, Rows rows) throws IOException {
    OutputTopic topic = outputs.get(output);
    List<Header> headers =
        topic.hasOrigin()
            ? null
            : List.of(new RecordHeader("batch", Long.toString(batch).getBytes(UTF_8)));
    int limitBytes = Topics.maxRecordBytes(topic.maxBatchBytes);
    attempt(
        "write",
        () -> {
          while (rows.next()) {
            byte[] value = RowEncoding.encode(format, topic.output.columns(), rows);
            if (value.length > limitBytes) {
              divert(topic, batch, rows, value.length);
            } else {
              turns
                  .element()
                  .send(
                      new ProducerRecord<>(
                          topic.name, topic.nextPartition(), null, null, value, headers));
            }
          }
          turns.element().flush();
        });
  }

  @Override
  public void whole(WholeBatch batch) throws IOException {
    String digest = HexFormat.of().toHexDigits(batch.digest());
    byte[] value =
        new Marker(job.jobName(), batch.batch(), batch.lastBatch(), batch.records(), digest)
            .encode();
    attempt(
        "write",
        () -> turns.element().send(new ProducerRecord<>(pinned.markers(), 0, null, value)));
  }

  @Override
  public void commit(ShardProgress next) throws IOException {
    attempt(
        "commit",
        () -> {
          var unused = turns.element().commitWith(progress.record(shard, next));
        });
    turns.add(turns.remove());
    outputs.forEach(OutputTopic::endTurn);
  }

  @Override
  public long othersNextBatch(long wanted) throws IOException {
    try {
      return progress.othersNextBatch(shard, wanted);
    } catch (KafkaException e) {
      throw pinned.connection().failure("read topic '" + pinned.progress() + "'", e);
    }
  }

  @Override
  public void close() {
    boolean interrupted = Thread.interrupted();
    try (progress) {
      for (Transactions each : turns) {
        try {
          each.close();
        } catch (KafkaException e) {
          LOG.debug(pinned.connection().failure("close a producer", e).getMessage());
        }
      }
    } catch (KafkaException e) {
      LOG.debug(pinned.connection().failure("close a consumer", e).getMessage());
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private Producer<byte[], byte[]> producer(String id, IntSummaryStatistics limits)
      throws IOException {
    Map<String, Object> defaults = new HashMap<>();
    defaults.put("linger.ms", 10);
    defaults.put("compression.type", "lz4"); // Twice the bytes of zstd, and a third less time.
    defaults.put("max.block.ms", 15_000);
    defaults.put("delivery.timeout.ms", 15_000);
    defaults.put("transaction.timeout.ms", (int) TRANSACTION_TIMEOUT.toMillis());
    defaults.put("batch.size", Math.min(1 << 20, limits.getMin() / 4 * 3));
    int requestBytes = Math.max(1 << 20, limits.getMax());
    return pinned
        .connection()
        .producer(defaults, Map.of("transactional.id", id, "max.request.size", requestBytes));
  }

  private static void requireSameProgressTopic(Topics topics, PinnedSink pinned)
      throws IOException {
    String id = topics.describe(pinned.progress()).map(t -> t.topicId().toString()).orElse("");
    if (!id.equals(pinned.progressId())) {
      throw new IOException(
          ("topic '%s' at %s has been deleted, so what was published is not known and nothing more"
                  + " will be; 'takt read' has the output")
              .formatted(pinned.progress(), pinned.connection()));
    }
  }

  /**
   * A deposed leader can report an old end of the progress topic, but cannot acknowledge a record.
   * So the writer reads up to a record of its own.
   *
   * <p>That record goes through the id that was taken first. So the next writer to get this far
   * takes both ids after this one did, and two writers never go on with one id each.
   */
  private void fenceThenReadProgress() throws IOException {
    turns.forEach(Transactions::takeOver);
    Future<RecordMetadata> probe = turns.element().commitWith(progress.probe());
    progress.readUpTo(pinned.connection().await("claim a shard", probe).offset() + 1);
    claimedAt = progress.of(shard);
  }

  private void divert(OutputTopic from, long batch, Rows row, int sizeBytes) throws IOException {
    OutputTopic rejects = outputs.get(outputs.size() - 1);
    byte[] json = row.json();
    String start = new String(json, 0, Math.min(json.length, QUOTED_BYTES), UTF_8);
    byte[] value = RowEncoding.encode(format, from.tooLarge(batch, row, sizeBytes, start));
    if (value.length > Topics.maxRecordBytes(rejects.maxBatchBytes)) {
      value = RowEncoding.encode(format, from.tooLarge(batch, row, sizeBytes, ""));
    }
    turns.element().send(new ProducerRecord<>(rejects.name, rejects.nextPartition(), null, value));
  }

  private interface Step {
    void run() throws IOException;
  }

  private void attempt(String verb, Step step) throws IOException {
    try {
      step.run();
    } catch (KafkaException | IllegalStateException e) {
      throw pinned.connection().failure(verb + " the output for '" + outputs.get(0).name + "'", e);
    }
  }
}
