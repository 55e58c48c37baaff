package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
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
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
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
public final class TopicLink implements AutoCloseable {
  static final String MEND_BROKERS = TopicEnds.MEND_BROKERS;

  /** Each turn goes over so many calls. Those of a wide sink wait behind them, in order. */
  private static final int MOST_WAITING = 256;

  /**
   * A broker flushes the writes of a request one by one, and a timeout has all its partitions
   * looked at again. So a request has more writes than this only while they go quickly.
   */
  private static final int FEW_WRITES = 32;

  private static final long SILENCE_MS = 1_000;

  /**
   * A write that has waited longer, as in a frozen process, is not sent, since its offset may be
   * out of date.
   */
  private static final long STALE_MS = 60_000;

  private static final Duration QUOTA_MEMORY = Duration.ofHours(1);

  /** A partition's end, as the connection with this number has told it. */
  private record Confirmed(long connection, long offset) {}

  /** A request, or a write or a question that may be part of a {@link SharedRequest}. */
  static final class Call {
    final CompletableFuture<AbstractResponse> answer = new CompletableFuture<>();
    final int partition;
    final AbstractRequest.@Nullable Builder<?> request;
    final SharedRequest.@Nullable Question question;
    final PartitionProduceData write;
    private final long offset;
    private final long madeNanos = System.nanoTime();
    private volatile long connection;

    /** The id of the broker with a copy that is asked; negative for the partition's leader. */
    private int copy = -1;

    /** False for a write that is answered once the leader has it. */
    boolean awaitsCopies = true;

    /** The id of the broker that it was sent to. */
    volatile int broker = -1;

    Call(int partition, AbstractRequest.Builder<?> request) {
      this(partition, request, null, new PartitionProduceData(), -1);
    }

    Call(int partition, SharedRequest.Question question) {
      this(partition, null, question, new PartitionProduceData(), -1);
    }

    /** A write that follows the records before an offset. */
    Call(PartitionProduceData write, long offset) {
      this(write.index(), null, null, write, offset);
    }

    private Call(
        int partition,
        AbstractRequest.@Nullable Builder<?> request,
        SharedRequest.@Nullable Question question,
        PartitionProduceData write,
        long offset) {
      this.partition = partition;
      this.request = request;
      this.question = question;
      this.write = write;
      this.offset = offset;
    }

    Call toCopy(int brokerId) {
      copy = brokerId;
      return this;
    }

    boolean isWrite() {
      return request == null && question == null;
    }
  }

  /** By partition; see {@link SinkPartition#lastWrite}. */
  final Map<Integer, SinkPartition.Remembered> remembered = new ConcurrentHashMap<>();

  /** By partition; see {@link SinkPartition#extentWithEarlierWrites}. */
  final Map<Integer, Long> firstOwnEnds = new ConcurrentHashMap<>();

  /** Each look at a partition is checked against it, and a write follows only a look. */
  final SinkHome home;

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

  private final Queue<Call> behind = new ArrayDeque<>();
  private final Map<Node, List<Call>> sent = new HashMap<>();
  private final Map<Node, Long> answeredNanos = new HashMap<>();
  private int mostWrites = FEW_WRITES;

  /** A wire keeps to the brokers that it has heard of, so only a new one asks the address again. */
  private boolean isElsewhere;

  public TopicLink(KafkaConnection connection, String topic, int partitions) {
    this(connection, SinkHome.ANY, topic, partitions);
  }

  public TopicLink(KafkaConnection connection, SinkHome home, String topic, int partitions) {
    this.home = home;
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
        isElsewhere = false;
        while (!closed && !(isElsewhere && sent.isEmpty())) {
          takeInbox();
          dispatch(wire);
          wire.poll(waiting.isEmpty() && behind.isEmpty() && sent.isEmpty() ? 1_000 : 10);
        }
      } catch (IOException | RuntimeException e) {
        current = null;
        takeInbox();
        waiting.addAll(behind);
        behind.clear();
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
      behind.addAll(calls);
    }
    while (waiting.size() < MOST_WAITING && !behind.isEmpty()) {
      waiting.add(behind.remove());
    }
  }

  private void dispatch(BrokerRequests wire) {
    // A frozen broker is not waited for once another leads in its place.
    sent.forEach(
        (broker, calls) ->
            calls.stream()
                .filter(call -> call.copy < 0 && !broker.equals(wire.leader(call.partition)))
                .forEach(call -> fail(call, Kind.REFUSED, wire.describeSilence(call.partition))));
    Map<Node, SharedRequest> next = new HashMap<>();
    // Writes that wait for no copies go first, so that one round of replication covers them all.
    waiting.sort(Comparator.comparing(call -> call.awaitsCopies));
    waiting.removeIf(call -> isSettled(wire, call, next));
    next.forEach((broker, request) -> send(wire, broker, request));
  }

  /**
   * Adds a call to the next request for its broker, or fails it. Returns false if the call has to
   * wait.
   */
  private boolean isSettled(BrokerRequests wire, Call call, Map<Node, SharedRequest> next) {
    String cluster = wire.clusterId();
    LogException elsewhere = cluster == null ? null : home.refusalOf(cluster);
    if (elsewhere != null) {
      wire.refresh();
      call.answer.completeExceptionally(elsewhere);
      isElsewhere = true;
      return true;
    }
    boolean isStale = call.isWrite() && msSince(call.madeNanos) >= STALE_MS;
    Node leader = call.copy < 0 ? wire.leader(call.partition) : holderOf(wire, call);
    if (leader != null && !isStale && !sent.containsKey(leader) && wire.isReady(leader)) {
      call.connection = wire.connectionTo(leader);
      call.broker = leader.id();
      if (call.isWrite()
          && !new Confirmed(call.connection, call.offset).equals(ends.get(call.partition))) {
        fail(call, Kind.REFUSED, "a new connection to the brokers of topic '" + topic + "'");
        return true;
      }
      return next.computeIfAbsent(leader, broker -> new SharedRequest(mostWrites)).add(call);
    }
    wire.passLeadOn(call.partition);
    if (!isStale && (sent.containsKey(leader) || !isSilent(leader, call))) {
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

  private static @Nullable Node holderOf(BrokerRequests wire, Call call) {
    Node leader = wire.leader(call.partition); // Only this may be a detour.
    return wire.copies(call.partition).stream()
        .filter(copy -> copy.id() == call.copy && !copy.isEmpty())
        .map(copy -> leader != null && leader.id() == copy.id() ? leader : copy)
        .findFirst()
        .orElse(null);
  }

  /** A call's wait behind others that its leader has answered is no silence. */
  private boolean isSilent(@Nullable Node leader, Call call) {
    Long answered = answeredNanos.get(leader);
    return msSince(call.madeNanos) >= SILENCE_MS
        && (answered == null || msSince(answered) >= SILENCE_MS);
  }

  private void send(BrokerRequests wire, Node broker, SharedRequest request) {
    long startNanos = System.nanoTime();
    sent.put(broker, request.calls);
    wire.send(
        broker,
        request.build(topic, wire.timeoutMs()),
        0,
        AbstractResponse.class,
        answer -> {
          sent.remove(broker);
          fitWrites(request, msSince(startNanos), wire.timeoutMs());
          for (Call call : request.calls) {
            if (answer == null) {
              wire.refresh();
              failInSilence(wire, call);
            } else {
              call.answer.complete(answer);
            }
          }
          if (answer != null) {
            answeredNanos.put(broker, System.nanoTime());
          }
        });
  }

  private void fitWrites(SharedRequest done, long tookMs, int timeoutMs) {
    if (done.isFull() && tookMs < timeoutMs / 8) {
      mostWrites = Math.min(MOST_WAITING, 2 * mostWrites);
    } else if (done.calls.get(0).isWrite() && tookMs > timeoutMs / 4) {
      mostWrites = Math.max(FEW_WRITES, done.calls.size() / 2);
    }
  }

  private static long msSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  private static void failInSilence(BrokerRequests wire, Call call) {
    fail(call, Kind.UNREACHABLE, wire.describeSilence(call.partition));
  }

  private static void fail(Call call, Kind kind, String what) {
    call.answer.completeExceptionally(new LogException(kind, what, MEND_BROKERS));
  }
}
