package takt.kafka.ingest;

import java.io.IOException;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import takt.kafka.Connection;
import takt.kafka.Wire;

/** Sends pieces in requests of its own, since Kafka's producer chooses its ids itself. */
final class PieceSender implements KeyedAppends.Sender {
  private static final Compression COMPRESSION = Compression.zstd().level(1).build();
  private static final short ALL_REPLICAS = -1;
  private static final long RETRY_MS = 50;

  /** Later versions name a topic by an id, which some brokers do not give. */
  private static final short LAST_VERSION = 12;

  private final Connection connection;
  private final String topic;

  /** There are no more than there were once calls at the same time. */
  private final Deque<Wire> idle = new ConcurrentLinkedDeque<>();

  PieceSender(Connection connection, String topic) {
    this.connection = connection;
    this.topic = topic;
  }

  @Override
  public OptionalLong send(Claim claim, List<byte[]> records, Deadline deadline)
      throws IOException {
    Wire wire = idle.poll();
    if (wire == null) {
      wire = new Wire(connection, topic);
    }
    try {
      return send(wire, claim, records, deadline);
    } finally {
      idle.push(wire);
    }
  }

  @Override
  public void close() {
    for (Wire wire = idle.poll(); wire != null; wire = idle.poll()) {
      wire.close();
    }
  }

  private OptionalLong send(Wire wire, Claim claim, List<byte[]> records, Deadline deadline)
      throws IOException {
    ProduceRequest.Builder request = request(claim, records, wire.timeoutMs());
    while (true) {
      ProduceResponse response =
          wire.ask(claim.partition(), () -> request, ProduceResponse.class, deadline.left());
      Errors error = Errors.NETWORK_EXCEPTION;
      String detail = null;
      if (response != null) {
        PartitionProduceResponse answer =
            response.data().responses().iterator().next().partitionResponses().get(0);
        error = Errors.forCode(answer.errorCode());
        detail = answer.errorMessage();
        if (error == Errors.NONE) {
          return OptionalLong.of(answer.baseOffset());
        }
      }
      if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
        return OptionalLong.empty();
      }
      if (!(error.exception() instanceof RetriableException) || deadline.hasPassed()) {
        throw connection.failure("append to topic '" + topic + "'", error.exception(detail));
      }
      wire.refresh();
      for (long waitedMs = 0; waitedMs < RETRY_MS; waitedMs += RETRY_MS / 5) {
        wire.poll(RETRY_MS / 5);
      }
    }
  }

  private ProduceRequest.Builder request(Claim claim, List<byte[]> records, int timeoutMs) {
    long nowMs = System.currentTimeMillis();
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            COMPRESSION,
            claim.producerId(),
            (short) 0,
            claim.sequence(),
            records.stream()
                .map(value -> new SimpleRecord(nowMs, value))
                .toArray(SimpleRecord[]::new));
    var partition = new PartitionProduceData().setIndex(claim.partition()).setRecords(batch);
    ProduceRequestData data =
        new ProduceRequestData().setAcks(ALL_REPLICAS).setTimeoutMs(timeoutMs);
    data.topicData()
        .add(new TopicProduceData().setName(topic).setPartitionData(List.of(partition)));
    return new ProduceRequest.Builder(ApiKeys.PRODUCE.oldestVersion(), LAST_VERSION, data);
  }
}
