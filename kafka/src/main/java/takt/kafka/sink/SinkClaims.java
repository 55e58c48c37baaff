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

  /** A record's value. */
  record Claim(String job, long producerId) {}

  /** Creates a topic that lasts as that of claims does, and throws unless it can be used. */
  static void prepare(Topics topics, String topic) throws IOException {
    topics.createIfMissing(topic, 1, SETTINGS);
    topics.requireAllowed(topic, NEEDED);
  }

  /** The claim has the heir's own id in the place of a producer's, since all share that. */
  void takeOver(long producerId, int generation, Claim ours) throws IOException {
    Claim first = first(markers -> HeirWatch.keyOf(producerId, generation), ours);
    if (first.producerId() != ours.producerId()) {
      throw new LogException(
          LogException.Kind.LOST,
          "another job, '%s', has taken over the sink's topic '%s', from a copy of the same archive."
              .formatted(first.job(), pinned.base()),
          "Go on from the archive that it keeps. If it has failed before its first row, delete this job and submit it again.");
    }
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

      String markers = topics.describe(pinned.markers()).map(t -> "" + t.topicId()).orElse("");
      return firstAfterAdding(key.apply(markers).getBytes(UTF_8), ours);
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
  private Claim firstAfterAdding(byte[] key, Claim ours) throws IOException {
    KafkaConnection connection = pinned.connection();
    byte[] value = Pins.write(VERSION, ours).getBytes(UTF_8);
    long unused = TopicEnds.of(connection, pinned.claims(), 1).get(0);
    try (TopicLink link = new TopicLink(connection, pinned.claims(), 1)) {
      SinkPartition claims = new SinkPartition(link, pinned.claims(), 0);
      var first =
          Tries.of(() -> claims.append(key, value).thenCompose(at -> firstBefore(claims, at, key)));
      byte[] found = connection.await("claim " + claims, first).orElse(value);
      return Pins.read(new String(found, UTF_8), VERSION, Claim.class);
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
