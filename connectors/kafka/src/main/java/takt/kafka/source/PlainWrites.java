package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.kafka.source.cuts.CutTopic;

/** Appends records that do no harm if they are written twice, and so need no producer id. */
public final class PlainWrites {
  /** A shorter record gains nothing from compression. */
  private static final int COMPRESS_FROM_BYTES = 100;

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** How long brokers may go on refusing a timestamp while their limit is being raised. */
  private static final Duration SETTING_SPREADS = Duration.ofSeconds(5);

  private static final long RETRY_MS = 20;

  private PlainWrites() {}

  /** A request that appends some records to each of some partitions. */
  public static ProduceRequest.Builder request(
      BrokerRequests wire, Map<Integer, SimpleRecord[]> records, int replicatedWithinMs) {
    var topic =
        new ProduceRequestData.TopicProduceData().setName(wire.topic()).setTopicId(wire.topicId());
    records.forEach(
        (partition, its) -> {
          Compression compression =
              its.length == 1 && its[0].value().remaining() < COMPRESS_FROM_BYTES
                  ? Compression.NONE
                  : Compression.gzip().build();
          topic
              .partitionData()
              .add(
                  new ProduceRequestData.PartitionProduceData()
                      .setIndex(partition)
                      .setRecords(MemoryRecords.withRecords(compression, its)));
        });
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(replicatedWithinMs);
    request.topicData().add(topic);
    return ProduceRequest.builder(request);
  }

  /** Returns once the records are durable, all or none of them. */
  public static void append(
      BrokerRequests wire, KafkaConnection connection, int partition, SimpleRecord... records)
      throws IOException {
    appendTo(Uuid.ZERO_UUID, wire, connection, partition, records);
  }

  /** The same, but not to a later topic of that name. A zero id stands for any. */
  public static void appendTo(
      Uuid id,
      BrokerRequests wire,
      KafkaConnection connection,
      int partition,
      SimpleRecord... records)
      throws IOException {
    long startNanos = System.nanoTime();
    boolean limitRaised = false;
    while (true) {
      while (!hasReadyLeader(wire, partition) && !wire.hasOutlasted(startNanos, PATIENCE)) {
        wire.passLeadOn(partition);
        wire.poll(RETRY_MS);
      }
      if (!id.equals(Uuid.ZERO_UUID) && wire.knowsTopic() && !wire.topicId().equals(id)) {
        throw new IOException(wire + " has been made anew");
      }
      ProduceResponse answer =
          wire.ask(
              partition,
              () ->
                  request(
                      wire,
                      Map.of(partition, records),
                      (int)
                          Math.max(wire.timeoutMs(), (System.nanoTime() - startNanos) / 1_000_000)),
              ProduceResponse.class,
              Duration.ZERO);
      Errors error =
          answer == null
              ? Errors.NETWORK_EXCEPTION
              : answer.errorCounts().keySet().iterator().next();
      if (error == Errors.NONE) {
        return;
      }
      if (error == Errors.INVALID_TIMESTAMP && !limitRaised) {
        try (Topics topics = new Topics(connection)) {
          CutTopic.allowEarlyEntries(topics, wire.topic());
        }
        limitRaised = true;
      }
      long waitedNanos = System.nanoTime() - startNanos;
      boolean mayPass =
          error == Errors.INVALID_TIMESTAMP
              ? waitedNanos < SETTING_SPREADS.toNanos()
              : error.exception() instanceof RetriableException
                  && !wire.hasOutlasted(startNanos, PATIENCE);
      if (!mayPass) {
        throw connection.failure("write to topic '" + wire.topic() + "'", error.exception());
      }
      wire.refresh();
      wire.poll(RETRY_MS);
    }
  }

  private static boolean hasReadyLeader(BrokerRequests wire, int partition) {
    Node leader = wire.leader(partition);
    return leader != null && wire.isReady(leader);
  }
}
