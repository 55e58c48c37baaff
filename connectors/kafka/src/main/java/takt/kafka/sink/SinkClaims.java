package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import takt.api.connector.LogException;
import takt.connectors.Pins;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;

/**
 * Decides which job goes on in a sink from a batch at which one was exported: the exported job, or
 * any of those that start from the export. It likewise decides between two openings of one job, of
 * which a restore has forgotten the first. Each appends a claim to a topic of one partition, and
 * the first claim holds. Blocks.
 */
record SinkClaims(PinnedSink pinned, SinkHome home, long jobId) {
  private static final int VERSION = 1;

  /**
   * Takt's brokers take records for a topic that expires even when they are short of room, as they
   * take the sink's rows. With their own timestamps, they refuse no worker's clock.
   */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "retention.ms", String.valueOf(Duration.ofDays(3_650).toMillis()),
          "retention.bytes", "-1",
          "cleanup.policy", "delete",
          "message.timestamp.type", "LogAppendTime");

  private static final Set<AclOperation> NEEDED = Set.of(AclOperation.READ, AclOperation.WRITE);

  static final String MAKE_IT =
      "If Takt may not create it, do so with one partition, and keep its records for good.";

  /** How the keys of the notes begin. */
  static final String INPUT = "input";

  static final String RETURN = "return";
  static final String ADDED = "added";

  /** Any of the topic's records. */
  record Written(String key, byte[] value, long timeMs) {
    <T extends Record> T as(Class<T> type) throws IOException {
      return Pins.read(new String(value, UTF_8), VERSION, type);
    }
  }

  /** A record's value. */
  record Claim(String job, long producerId) {}

  /** The value of a record about a topic that an upgrade adds. */
  record Ends(PackedNumbers ends) {}

  /** Creates a topic that lasts as that of claims does, and throws unless it can be used. */
  static void prepare(Topics topics, String topic) throws IOException {
    topics.createIfMissing(topic, 1, SETTINGS);
    topics.requireAllowed(topic, NEEDED);
  }

  /** The claim has the restored job's own id in the place of a producer's, since all share that. */
  void takeOver(long producerId, int generation, Claim ours) throws IOException {
    Claim first = first(markers -> SuccessorWatch.keyOf(producerId, generation), ours);
    if (first.producerId() != ours.producerId()) {
      throw new LogException(
          LogException.Kind.LOST,
          "another job, '%s', has taken over the sink's topic '%s', from a copy of the same archive."
              .formatted(first.job(), pinned.base()),
          "Go on from the archive that it keeps. If it has failed before its first row, delete this"
              + " job and submit it again.");
    }
  }

  /**
   * Notes where an added topic ends, unless the job has done so before, and gives the first note.
   */
  List<Long> firstEnds(String topic, long identity, List<Long> ends) throws IOException {
    try (Topics topics = new Topics(pinned.connection())) {
      prepare(topics, pinned.claims());
    }
    String key = ADDED + "/" + jobId + "/" + EarlierJob.keyOf(topic, identity);
    PackedNumbers first =
        firstAfterAdding(key.getBytes(UTF_8), new Ends(new PackedNumbers(ends)), Ends.class).ends();
    return IntStream.range(0, ends.size())
        .mapToObj(at -> at < first.size() ? Math.min(first.get(at), ends.get(at)) : 0L)
        .toList();
  }

  /** The kind is {@link #INPUT} or {@link #RETURN}. */
  void note(String kind, Record note) throws IOException {
    byte[] key = (kind + "/" + jobId).getBytes(UTF_8);
    byte[] value = Pins.write(VERSION, note).getBytes(UTF_8);
    try (TopicLink link = new TopicLink(pinned.connection(), pinned.claims(), 1)) {
      SinkPartition claims = new SinkPartition(link, pinned.claims(), 0);
      pinned.connection().await("write to " + claims, Tries.of(() -> claims.append(key, value)));
    }
  }

  static List<Written> readAll(KafkaConnection connection, String topic) throws IOException {
    try (TopicLink link = new TopicLink(connection, topic, 1)) {
      SinkPartition claims = new SinkPartition(link, topic, 0);
      return connection.await("read " + claims, Tries.of(() -> readAll(claims)));
    }
  }

  static CompletableFuture<List<Written>> readAll(SinkPartition claims) {
    List<Written> all = new ArrayList<>();
    Consumer<RecordBatch> reader =
        batch ->
            batch.forEach(
                record -> {
                  if (!batch.isControlBatch() && record.hasKey() && record.hasValue()) {
                    byte[] value = Utils.toArray(record.value());
                    all.add(new Written(Utils.utf8(record.key()), value, batch.maxTimestamp()));
                  }
                });
    return claims
        .extent()
        .thenCompose(extent -> claims.scan(extent, extent.start(), extent.end(), reader))
        .thenApply(done -> all);
  }

  /**
   * No row is written without a claim, so this fails, for now, while the topic is of no use.
   *
   * @param key makes the claim's key of the id of the topic of markers
   */
  private Claim first(UnaryOperator<String> key, Claim ours) throws IOException {
    try (Topics topics = new Topics(pinned.connection())) {
      home.requireAt(topics);
      prepare(topics, pinned.claims());
      // A reconnect leaves no note, and the claim must not cost another job its turn.
      if (pinned.isShared()) {
        note(RETURN, new Turns.Return(0, true));
      }
      String markers = topics.describe(pinned.markers()).map(t -> "" + t.topicId()).orElse("");
      return firstAfterAdding(key.apply(markers).getBytes(UTF_8), ours, Claim.class);
    } catch (KafkaFailure | IllegalArgumentException e) {
      throw new LogException(
          LogException.Kind.REFUSED,
          "its claim in topic '%s', without which it writes no row (%s)"
              .formatted(pinned.claims(), e.getMessage()),
          "See that the brokers are up, and that Takt may read and write that topic. " + MAKE_IT);
    }
  }

  void claim(long batch, Claim ours) throws IOException {
    // Claims lapse with the topics that they are about.
    Claim first = first(markers -> jobId + "/" + batch + "/" + markers, ours);
    if (first.producerId() != ours.producerId()) {
      throw new LogException(
          LogException.Kind.LOST,
          "another job, '%s', has taken over the sink's topic '%s' from batch %d, by the same export. Or this job has, before a restore of its cluster."
              .formatted(first.job(), pinned.base(), batch),
          Writers.RIVAL_REMEDY
              + " If the first job is gone and has published nothing, delete the topic '%s' and resume this one."
                  .formatted(pinned.claims()));
    }
  }

  /** Uses the sink's own link, which reaches a leader that Kafka's clients may not. */
  private <T extends Record> T firstAfterAdding(byte[] key, T ours, Class<T> type)
      throws IOException {
    KafkaConnection connection = pinned.connection();
    byte[] value = Pins.write(VERSION, ours).getBytes(UTF_8);
    long unused = TopicEnds.of(connection, pinned.claims(), 1).get(0);
    try (TopicLink link = new TopicLink(connection, pinned.claims(), 1)) {
      SinkPartition claims = new SinkPartition(link, pinned.claims(), 0);
      var first =
          Tries.of(() -> claims.append(key, value).thenCompose(at -> firstBefore(claims, at, key)));
      byte[] found = connection.await("claim " + claims, first).orElse(value);
      return Pins.read(new String(found, UTF_8), VERSION, type);
    }
  }

  private static CompletableFuture<Optional<byte[]>> firstBefore(
      SinkPartition claims, long offset, byte[] key) {
    List<byte[]> values = new ArrayList<>();
    Consumer<RecordBatch> reader =
        batch ->
            batch.forEach(
                record -> {
                  if (record.offset() < offset && ByteBuffer.wrap(key).equals(record.key())) {
                    values.add(Utils.toArray(record.value()));
                  }
                });
    return claims
        .extent()
        .thenCompose(
            extent -> {
              // An end before this claim is a stale leader's, and would hide a rival's.
              if (extent.end() <= offset) {
                throw claims.trouble(
                    LogException.Kind.REFUSED, "which ends too early", TopicLink.MEND_BROKERS);
              }
              return claims.scan(extent, extent.start(), offset, reader);
            })
        .thenApply(done -> values.stream().findFirst());
  }
}
