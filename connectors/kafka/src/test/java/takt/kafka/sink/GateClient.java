package takt.kafka.sink;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import takt.kafka.BrokerRequests;
import takt.kafka.GateWire;
import takt.kafka.KafkaConnection;

/** Writes, opens and reads a topic's first partition, request by request. */
final class GateClient implements AutoCloseable {
  final BrokerRequests wire;

  GateClient(KafkaConnection connection, String topic) throws IOException {
    wire = new BrokerRequests(connection, topic);
  }

  /** All of its rows have one key. */
  static MemoryRecords batch(long producer, int sequence, int rows, long heldRows) {
    return batch(producer, sequence, rows, heldRows, System.currentTimeMillis());
  }

  static MemoryRecords batch(long producer, int sequence, int rows, long heldRows, long timeMs) {
    SimpleRecord[] records = new SimpleRecord[rows];
    Arrays.setAll(records, row -> new SimpleRecord(timeMs, new byte[] {'k'}, new byte[] {'v'}));
    return GateWire.mark(
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producer, (short) 0, sequence, records),
        heldRows);
  }

  PartitionProduceResponse write(MemoryRecords... batches) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(Arrays.stream(batches).mapToInt(MemoryRecords::sizeInBytes).sum());
    Arrays.stream(batches).forEach(batch -> bytes.put(batch.buffer()));
    var write = new PartitionProduceData().setRecords(MemoryRecords.readableRecords(bytes.flip()));
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
    data.topicData()
        .add(new TopicProduceData().setName(wire.topic()).setPartitionData(List.of(write)));
    while (true) {
      var answer = ask(leader(), GateWire.produce(data, (short) 7, (short) 12));
      var stored =
          ((ProduceResponse) answer).data().responses().iterator().next().partitionResponses();
      if (!isPassing(stored.get(0).errorCode())) {
        return stored.get(0);
      }
    }
  }

  GateWire.Answer open(long producer, long before) throws IOException {
    Node leader = leader();
    return open(leader, wire.topicId(), producer, before);
  }

  GateWire.Answer open(Node broker, Uuid topicId, long producer, long before) {
    var opening = GateWire.opening(wire.topic(), topicId, producer, Map.of(0, before));
    return GateWire.answers((ListOffsetsResponse) ask(broker, opening)).get(0);
  }

  /** Where the rows end that a consumer gets. */
  long visibleEnd() throws IOException {
    return endOf(this::leader, false, 0);
  }

  /** The same, once the broker knows that all before an offset is durable. */
  long visibleEnd(Node broker, long durableEnd) throws IOException {
    return endOf(() -> broker, false, durableEnd);
  }

  long passingEnd() throws IOException {
    return endOf(this::leader, true, 0);
  }

  /** The answer comes while this client is polled. */
  CompletableFuture<List<RecordBatch>> startFetch(long from, int waitMs) throws IOException {
    CompletableFuture<List<RecordBatch>> got = new CompletableFuture<>();
    wire.send(
        leader(),
        fetch(from, waitMs),
        waitMs,
        FetchResponse.class,
        answer -> got.complete(batchesOf(partOf(Objects.requireNonNull(answer)))));
    return got;
  }

  Node leader() throws IOException {
    while (true) {
      Node leader = wire.leader(0);
      if (leader != null && wire.isReady(leader)) {
        return leader;
      }
      wire.poll(5);
    }
  }

  AbstractResponse ask(Node broker, AbstractRequest.Builder<?> request) {
    while (!wire.isReady(broker)) {
      wire.poll(5);
    }
    CompletableFuture<AbstractResponse> answer = new CompletableFuture<>();
    wire.send(broker, request, 0, AbstractResponse.class, answer::complete);
    return Objects.requireNonNull(await(answer));
  }

  <T> T await(CompletableFuture<T> answer) {
    while (!answer.isDone()) {
      wire.poll(5);
    }
    return answer.join();
  }

  void poll(Duration time) {
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < time.toNanos(); ) {
      wire.poll(5);
    }
  }

  @Override
  public void close() {
    wire.close();
  }

  private interface Target {
    Node get() throws IOException;
  }

  private long endOf(Target broker, boolean passes, long durableEnd) throws IOException {
    for (long next = 0; ; ) {
      var fetch = passes ? GateWire.passing(fetch(next, 0)) : fetch(next, 0);
      var found = partOf((FetchResponse) ask(broker.get(), fetch));
      List<RecordBatch> batches = batchesOf(found);
      if (found.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        next++;
      } else if (!batches.isEmpty()) {
        next = batches.get(batches.size() - 1).nextOffset();
      } else if (!isPassing(found.errorCode()) && found.highWatermark() >= durableEnd) {
        Errors.forCode(found.errorCode()).maybeThrow();
        return next;
      }
    }
  }

  private boolean isPassing(short error) {
    boolean passes = Errors.forCode(error).exception() instanceof RetriableException;
    if (passes) {
      wire.refresh();
    }
    return passes;
  }

  private FetchRequest.Builder fetch(long from, int waitMs) {
    var wanted =
        new FetchRequest.PartitionData(Uuid.ZERO_UUID, from, -1, 1 << 20, Optional.empty());
    return FetchRequest.Builder.forConsumer(
        (short) 12, waitMs, 1, Map.of(new TopicPartition(wire.topic(), 0), wanted));
  }

  private static FetchResponseData.PartitionData partOf(FetchResponse answer) {
    return answer.data().responses().get(0).partitions().get(0);
  }

  private static List<RecordBatch> batchesOf(FetchResponseData.PartitionData found) {
    List<RecordBatch> batches = new ArrayList<>();
    FetchResponse.recordsOrFail(found).batches().forEach(batches::add);
    batches.forEach(RecordBatch::ensureValid);
    return batches;
  }
}
