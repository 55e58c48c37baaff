package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.api.connector.LogException.Kind;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.TopicEnds;

/**
 * A thread that takes calls to the leaders of one topic's partitions. Each is sent at most once,
 * and fails if its leader stays silent. A partition has few calls at a time, which bounds the
 * queue.
 *
 * <p>A write is sent only over the connection on which the partition's end was last confirmed. This
 * is because a broker that has lost or forgotten a producer's records accepts any sequence. By then
 * the connection has ended, since the broker was restarted or has closed it for being idle.
 */
final class TopicLink implements AutoCloseable {
  static final String MEND_BROKERS = TopicEnds.MEND_BROKERS;

  /** The first version that explains an error, and one that all brokers since 2.4 take. */
  private static final short PRODUCE_VERSION = 8;

  private static final short ALL_COPIES = -1;
  private static final int REQUEST_BYTES = 4 << 20;
  private static final long SILENCE_MS = 1_000;

  /**
   * A write that has waited longer, as in a frozen process, is not sent, since its offset may be
   * out of date.
   */
  private static final long STALE_MS = 60_000;

  private static final Duration QUOTA_MEMORY = Duration.ofHours(1);

  /** A partition's end, as the connection with this number has told it. */
  private record Confirmed(long connection, long offset) {}

  /** A request, or a write that may share one with the others for its broker. */
  static final class Call {
    final CompletableFuture<AbstractResponse> answer = new CompletableFuture<>();
    private final int partition;
    private final AbstractRequest.@Nullable Builder<?> request;
    private final PartitionProduceData write;
    private final long offset;
    private final long madeNanos = System.nanoTime();
    private volatile long connection;

    Call(int partition, AbstractRequest.Builder<?> request) {
      this.partition = partition;
      this.request = request;
      write = new PartitionProduceData();
      offset = -1;
    }

    /** A write that follows the records before an offset. */
    Call(PartitionProduceData write, long offset) {
      this.offset = offset;
      this.write = write;
      partition = write.index();
      request = null;
    }
  }

  /** By partition; see {@link SinkPartition#lastWrite}. */
  final Map<Integer, SinkPartition.Remembered> remembered = new ConcurrentHashMap<>();

  private final KafkaConnection connection;
  private final MissingPartitions missing;
  private final String topic;
  private final Queue<List<Call>> inbox = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Confirmed> ends = new ConcurrentHashMap<>();
  private volatile @Nullable BrokerRequests current;
  private volatile boolean closed;
  private volatile long fetchRefusedNanos = System.nanoTime() - QUOTA_MEMORY.toNanos();
  private boolean started;

  /** These belong to the link's thread. */
  private final List<Call> waiting = new ArrayList<>();

  private final Map<Node, List<Call>> sent = new HashMap<>();

  TopicLink(KafkaConnection connection, String topic, int partitions) {
    this.connection = connection;
    missing = new MissingPartitions(connection, topic, partitions);
    this.topic = topic;
  }

  synchronized void send(List<Call> calls) {
    inbox.add(calls);
    if (!started) {
      started = true;
      KafkaConnection.daemon("kafka-sink-" + topic, this::run).start();
    }
    wake();
  }

  /** Notes that the answer to a call has shown where its partition ends. */
  void confirm(Call answered, long offset) {
    ends.put(answered.partition, new Confirmed(answered.connection, offset));
  }

  /** Notes that a quota has held back a fetch. */
  void fetchRefused() {
    fetchRefusedNanos = System.nanoTime();
  }

  boolean hasLatelyRefusedFetch() {
    return System.nanoTime() - fetchRefusedNanos < QUOTA_MEMORY.toNanos();
  }

  /**
   * Has the brokers asked again who leads. Only for the link's thread, which completes the calls.
   */
  void refresh() {
    BrokerRequests wire = current;
    if (wire != null) {
      wire.refresh();
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
  }

  private void wake() {
    BrokerRequests wire = current;
    if (wire != null) {
      wire.wakeup();
    }
  }

  private void run() {
    while (!closed) {
      try (BrokerRequests wire = new BrokerRequests(connection, topic)) {
        wire.takeDetours();
        current = wire;
        while (!closed) {
          takeInbox();
          dispatch(wire);
          wire.poll(waiting.isEmpty() && sent.isEmpty() ? 1_000 : 10);
        }
      } catch (IOException | RuntimeException e) {
        current = null;
        takeInbox();
        sent.values().forEach(waiting::addAll);
        sent.clear();
        String what =
            "the sink's brokers ("
                + connection.failure("use topic '" + topic + "'", e).getMessage()
                + ")";
        waiting.forEach(call -> fail(call, Kind.UNREACHABLE, what));
        waiting.clear();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SILENCE_MS));
      }
    }
  }

  private void takeInbox() {
    for (List<Call> calls = inbox.poll(); calls != null; calls = inbox.poll()) {
      waiting.addAll(calls);
    }
  }

  private void dispatch(BrokerRequests wire) {
    // A frozen broker is not waited for once another leads in its place.
    sent.forEach(
        (broker, calls) ->
            calls.stream()
                .filter(call -> !broker.equals(wire.leader(call.partition)))
                .forEach(call -> fail(call, Kind.REFUSED, wire.describeSilence(call.partition))));
    Map<Node, List<Call>> next = new HashMap<>();
    waiting.removeIf(call -> isSettled(wire, call, next));
    next.forEach((broker, calls) -> send(wire, broker, calls));
  }

  /**
   * Adds a call to the next request for its broker, or fails it. Returns false if the call has to
   * wait.
   */
  private boolean isSettled(BrokerRequests wire, Call call, Map<Node, List<Call>> next) {
    long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - call.madeNanos);
    Node leader = wire.leader(call.partition);
    if (leader != null
        && waitedMs < STALE_MS
        && !sent.containsKey(leader)
        && wire.isReady(leader)) {
      call.connection = wire.connectionTo(leader);
      if (call.request == null
          && !new Confirmed(call.connection, call.offset).equals(ends.get(call.partition))) {
        fail(call, Kind.REFUSED, "a new connection to the brokers of topic '" + topic + "'");
        return true;
      }
      List<Call> calls = next.computeIfAbsent(leader, broker -> new ArrayList<>());
      return (calls.isEmpty() || mayJoin(calls, call)) && calls.add(call);
    }
    wire.passLeadOn(call.partition);
    if (waitedMs < (sent.containsKey(leader) ? STALE_MS : SILENCE_MS)) {
      return false;
    }
    if (leader != null && wire.isThrottled(leader)) {
      call.answer.completeExceptionally(SinkPartition.overQuota(topic));
    } else if (wire.knowsTopic() && call.partition >= wire.partitions()) {
      call.answer.completeExceptionally(missing.add(wire.partitions()));
    } else {
      failInSilence(wire, call);
    }
    return true;
  }

  /** Writes share a request, and so do questions about the topic, whose answer may be large. */
  private static boolean mayJoin(List<Call> calls, Call call) {
    if (call.request instanceof MetadataRequest.Builder) {
      return calls.get(0).request instanceof MetadataRequest.Builder;
    }
    return call.request == null
        && calls.get(0).request == null
        && calls.stream().noneMatch(other -> other.partition == call.partition)
        && calls.stream().mapToLong(other -> other.write.records().sizeInBytes()).sum()
            < REQUEST_BYTES;
  }

  private void send(BrokerRequests wire, Node broker, List<Call> calls) {
    AbstractRequest.Builder<?> request = calls.get(0).request;
    sent.put(broker, calls);
    wire.send(
        broker,
        request != null ? request : produce(calls, wire.timeoutMs()),
        0,
        AbstractResponse.class,
        answer -> {
          sent.remove(broker);
          for (Call call : calls) {
            if (answer == null) {
              wire.refresh();
              failInSilence(wire, call);
            } else {
              call.answer.complete(answer);
            }
          }
        });
  }

  /**
   * The broker is given a shorter timeout than the client's, so that its answer still arrives if
   * its followers are slow.
   */
  private ProduceRequest.Builder produce(List<Call> calls, int timeoutMs) {
    var writes =
        new TopicProduceData()
            .setName(topic)
            .setPartitionData(calls.stream().map(call -> call.write).toList());
    var data = new ProduceRequestData().setAcks(ALL_COPIES).setTimeoutMs(timeoutMs - timeoutMs / 4);
    data.topicData().add(writes);
    return new ProduceRequest.Builder(PRODUCE_VERSION, PRODUCE_VERSION, data);
  }

  private static void failInSilence(BrokerRequests wire, Call call) {
    fail(call, Kind.UNREACHABLE, wire.describeSilence(call.partition));
  }

  private static void fail(Call call, Kind kind, String what) {
    call.answer.completeExceptionally(new LogException(kind, what, MEND_BROKERS));
  }
}
