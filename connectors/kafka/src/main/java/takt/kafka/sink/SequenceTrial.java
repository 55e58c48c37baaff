package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;

/**
 * Tries at a submit whether brokers that Takt does not run can keep each row once. That rests on
 * their check of a producer's sequences, which a service can lack though it speaks Kafka's
 * protocol. The trial leaves one record in the topic of claims. Blocks.
 */
record SequenceTrial(KafkaSink sink) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final byte[] KEY = "trial".getBytes(UTF_8);

  /** Throws a message for the user if the brokers fail it. */
  void run() throws IOException {
    KafkaConnection connection = sink.pinned().connection();
    String topic = sink.pinned().claims();
    requireVersions(connection, topic);
    long producerId = sink.newProducerId();
    try (TopicLink link = new TopicLink(connection, topic, 1)) {
      SinkPartition partition = new SinkPartition(link, topic, 0);
      for (int records : new int[] {1, 2}) {
        var isTaken = Tries.of(() -> writeAtSequenceZero(partition, producerId, records));
        if (connection.await("write to " + partition, isTaken) != (records == 1)) {
          throw unfit("do not check an idempotent producer's sequences as Kafka does");
        }
      }
    }
  }

  private void requireVersions(KafkaConnection connection, String topic) throws IOException {
    try (BrokerRequests wire = new BrokerRequests(connection, topic)) {
      wire.takeDetours();
      var offered =
          wire.ask(0, ApiVersionsRequest.Builder::new, ApiVersionsResponse.class, PATIENCE);
      if (offered == null) {
        return; // The writes fail too if a version is lacking, only with fewer words.
      }
      if (offered.apiVersion(ApiKeys.INIT_PRODUCER_ID.id) == null) {
        throw unfit("have no idempotent producers");
      }
      var produce = offered.apiVersion(ApiKeys.PRODUCE.id);
      if (produce == null || produce.maxVersion() < SharedRequest.OLDEST_PRODUCE) {
        throw unfit("lack version " + SharedRequest.OLDEST_PRODUCE + " of the request Produce");
      }
    }
  }

  /** False if the sequence is refused. */
  private static CompletableFuture<Boolean> writeAtSequenceZero(
      SinkPartition partition, long producerId, int count) {
    var record = new SimpleRecord(System.currentTimeMillis(), KEY, new byte[0]);
    SimpleRecord[] records = Collections.nCopies(count, record).toArray(SimpleRecord[]::new);
    return partition
        .write(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, 0, records))
        .thenApply(
            answer -> {
              Errors error = Errors.forCode(answer.errorCode());
              if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
                  || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
                return false;
              }
              partition.check(answer.errorCode(), answer.errorMessage());
              return true;
            });
  }

  private IllegalArgumentException unfit(String why) {
    return new IllegalArgumentException(
        "the brokers at %s %s, so a sink there cannot have each row exactly once; give another sink"
            .formatted(sink.pinned().connection(), why));
  }
}
