package takt.kafka;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests of Kafka's protocol to the brokers of one topic, one at a time to each. Its users
 * call it a <em>wire</em>. It has no thread of its own, and does all its work in {@link #poll}. For
 * one thread, except for {@link #wakeup}.
 */
public final class BrokerRequests implements Closeable {
  /** For a wire that asks only about the cluster. */
  static final String NO_TOPIC = "";

  /** After so long a silence, {@link SlowBrokers} looks whether a broker is only slow. */
  private static final long DOUBTED_MS = 1_500;

  /** So many of a slow broker's timeouts cover two handshakes and a few requests. */
  private static final int SLOW_TURNS = 4;

  /** A broker that is this late with an answer may have lost its partitions to another. */
  private static final long OVERDUE_MS = 250;

  /** Longer than Takt's brokers take to replace a dead leader. */
  private static final long OUT_OF_REACH_MS = 2_500;

  private static final long MAX_REFRESH_GAP_MS = 500;
  private static final long ASK_POLL_MS = 20;
  private static final Time TIME = Time.SYSTEM;

  /**
   * When any wire of this process last found a broker out of reach. A recovery's new wires then
   * need not wait for it again.
   */
  private static final Map<Node, Long> MISSED_AT_MS = new ConcurrentHashMap<>();

  private static final AtomicLong LAST_CONNECTION = new AtomicLong();

  private final KafkaConnection connection;
  private final String topic;
  private final int timeoutMs;
  private final SlowAnswers slowAnswers;
  private final SlowRequests slowRequests;
  private final SlowBrokers slowBrokers;
  private final Metrics metrics = new Metrics();
  private final Metadata metadata;
  private final ApiVersions versions = new ApiVersions();
  private final NetworkClient client;

  /** When each broker that owes an answer becomes overdue. */
  private final Map<Node, Long> overdueAtMs = new HashMap<>();

  /** Since when each broker has been wanted, and has neither been ready nor answered. */
  private final Map<Node, Long> silentSinceMs = new HashMap<>();

  /** By {@link Node#idString}, the number of the last connection that was begun. */
  private final Map<String, Long> connections = new HashMap<>();

  private final LeadMover leadMover = new LeadMover(this);
  private boolean takesDetours;
  private boolean wantsMetadata;
  private long dialAtMs = Long.MAX_VALUE;
  private int dialled;

  /** Since when metadata has been awaited. */
  private long askedSinceMs = Long.MAX_VALUE;

  private @Nullable KafkaException refusal;

  /** Connects to nothing yet. */
  public BrokerRequests(KafkaConnection connection, String topic) throws IOException {
    this.connection = connection;
    this.topic = topic;
    slowBrokers = new SlowBrokers(connection);
    try {
      ConsumerConfig config = connection.wireConfig();
      LogContext log = new LogContext("[" + topic + "] ");
      List<String> bootstrap = config.getList("bootstrap.servers");
      timeoutMs = config.getInt("request.timeout.ms");
      slowAnswers = new SlowAnswers(timeoutMs);
      slowRequests = new SlowRequests(timeoutMs);
      metadata = new TopicMetadata(config, log, topic);
      ClientUtils.maybeBootstrapMetadataSynchronously(config, bootstrap, metadata);
      client =
          Detours.client(
              config,
              metrics,
              log,
              metadata,
              versions,
              id -> connections.put(id, LAST_CONNECTION.incrementAndGet()),
              slowBrokers::neededMs);
    } catch (KafkaException e) {
      metrics.close();
      throw connection.failure("set up a client", e);
    }
  }

  /**
   * From now on, a {@link #leader} that stays out of reach is named by a {@link Detours detour}.
   */
  public void takeDetours() {
    takesDetours = true;
  }

  public String topic() {
    return topic;
  }

  /** How long a broker may take over a request. */
  public int timeoutMs() {
    return (int) Math.max(timeoutMs, slowBrokers.neededMs());
  }

  /** Whether a wait that began at this time has lasted too long. Slow brokers get longer. */
  public boolean hasOutlasted(long startNanos, Duration patience) {
    return System.nanoTime() - startNanos
        >= patience.plusMillis(SLOW_TURNS * slowBrokers.neededMs()).toNanos();
  }

  /** Whether the brokers have listed the topic, when last asked. */
  public boolean knowsTopic() {
    return partitions() > 0;
  }

  /** How many the topic had when the brokers were last asked; 0 if it is not known. */
  public int partitions() {
    return metadata.fetch().partitionsForTopic(topic).size();
  }

  /** Whether the brokers have answered, and know no such topic. */
  public boolean missesTopic() {
    // A client that has lost all brokers starts over, and then knows only the addresses it was
    // given.
    return metadata.lastSuccessfulUpdate() > 0
        && !metadata.fetch().isBootstrapConfigured()
        && !knowsTopic()
        && refusal == null;
  }

  /** Zero if the topic is not known, or the brokers give their topics no ids. */
  public Uuid topicId() {
    return metadata.topicIds().getOrDefault(topic, Uuid.ZERO_UUID);
  }

  /** Of the cluster that has answered last; null until one has. */
  public @Nullable String clusterId() {
    return metadata.fetch().clusterResource().clusterId();
  }

  /** Null while none is known. The brokers are then asked again. */
  public @Nullable Node leader(int partition) {
    Node leader = metadata.currentLeader(new TopicPartition(topic, partition)).leader.orElse(null);
    if (leader == null) {
      refresh();
    }
    return leader != null && takesDetours ? wayTo(leader) : leader;
  }

  /** Asking whether the broker is ready keeps trying the direct way. */
  private Node wayTo(Node broker) {
    if (overdueAtMs.containsKey(broker)
        || isReady(broker)
        || isThrottled(broker)
        || slowBrokers.isSlow(broker)) {
      return broker;
    }
    long nowMs = TIME.milliseconds();
    return Detours.wayTo(broker, nowMs - silentSinceMs.getOrDefault(broker, nowMs), nowMs);
  }

  public Optional<Integer> leaderEpoch(int partition) {
    return metadata.currentLeader(new TopicPartition(topic, partition)).epoch;
  }

  /** All of the cluster's brokers that are up. */
  public List<Node> brokers() {
    return metadata.fetch().nodes();
  }

  /** The brokers with a copy of a partition. One that is down {@link Node#isEmpty is empty}. */
  public List<Node> copies(int partition) {
    PartitionInfo info = metadata.fetch().partition(new TopicPartition(topic, partition));
    return info == null ? List.of() : List.of(info.replicas());
  }

  /** Those of the {@link #copies} that do not keep up with the leader. */
  public List<Node> copiesOutOfSync(int partition) {
    PartitionInfo info = metadata.fetch().partition(new TopicPartition(topic, partition));
    List<Node> inSync = info == null ? List.of() : List.of(info.inSyncReplicas());
    return copies(partition).stream().filter(copy -> !inSync.contains(copy)).toList();
  }

  /**
   * A broker with a copy in sync that may be in reach, if the partition's leader has been out of
   * reach for seconds; otherwise null. A broker may serve the other brokers and no client, and then
   * stays the leader.
   */
  public @Nullable Node standIn(int partition) {
    Node leader = leader(partition);
    if (leader == null || !isOutOfReach(leader)) {
      return null;
    }
    PartitionInfo info = metadata.fetch().partition(new TopicPartition(topic, partition));
    return Stream.ofNullable(info)
        .flatMap(its -> Stream.of(its.inSyncReplicas()))
        .filter(copy -> copy.id() != leader.id() && !copy.isEmpty() && !isOutOfReach(copy))
        .filter(copy -> !slowBrokers.isSlow(leader) || !slowBrokers.isSlow(copy))
        .findFirst()
        .orElse(null);
  }

  /**
   * Asks the cluster to make the partition's {@link #standIn} its leader, if it has one, since only
   * a leader takes writes. For topics that Takt writes. Does not wait, and may be called often.
   */
  public void passLeadOn(int partition) {
    Node restoredJob = standIn(partition);
    if (restoredJob != null) {
      leadMover.move(partition, restoredJob);
    }
  }

  /** Whether a broker that {@link #isReady} knows such requests. */
  public boolean offers(Node broker, ApiKeys request) {
    NodeApiVersions known = versions.get(broker.idString());
    return known == null || known.apiVersion(request) != null;
  }

  /** Whether a broker has been wanted for seconds, and has not answered. */
  public boolean isOutOfReach(Node broker) {
    long nowMs = TIME.milliseconds();
    if (isReady(broker) || isThrottled(broker) || isExcused(broker)) {
      return false;
    }
    if (nowMs - silentSinceMs.getOrDefault(broker, nowMs) > OUT_OF_REACH_MS) {
      MISSED_AT_MS.put(broker, nowMs);
    }
    return nowMs - MISSED_AT_MS.getOrDefault(broker, 0L) < OUT_OF_REACH_MS;
  }

  /**
   * Has the brokers asked again who leads the partitions. Repeated calls are spaced out, the more
   * so for a topic with many partitions: its answer is large, and hundreds of readers may be
   * asking.
   */
  public void refresh() {
    wantsMetadata = true;
  }

  /** Whether a request can be sent now. Begins to connect if need be. */
  public boolean isReady(Node broker) {
    boolean ready = !broker.isEmpty() && client.ready(broker, TIME.milliseconds());
    if (broker.isEmpty() || (!ready && client.connectionFailed(broker))) {
      refresh();
    }
    if (ready || isThrottled(broker)) {
      silentSinceMs.remove(broker);
    } else {
      long nowMs = TIME.milliseconds();
      if (nowMs - silentSinceMs.computeIfAbsent(broker, unused -> nowMs) > DOUBTED_MS) {
        slowBrokers.doubt(broker);
      }
    }
    return ready;
  }

  /** Whether a broker has answered, and asked for a pause since Takt is over a quota. */
  public boolean isThrottled(Node broker) {
    return !broker.isEmpty() && client.throttleDelayMs(broker, TIME.milliseconds()) > 0;
  }

  /** For a broker that {@link #isReady}, a number that no other connection of this process has. */
  public long connectionTo(Node broker) {
    return Objects.requireNonNull(connections.get(broker.idString()));
  }

  /** Whether the last connection to a broker has ended, and no other has been begun. */
  public boolean isDisconnected(Node broker) {
    return client.connectionFailed(broker);
  }

  /**
   * Sends a request to a broker that {@link #isReady}.
   *
   * @param waitMs how long the request lets the broker hold it
   * @param answered called in a later poll, with null if the answer did not come
   */
  public <T extends AbstractResponse> void send(
      Node broker,
      AbstractRequest.Builder<?> request,
      int waitMs,
      Class<T> answerType,
      Consumer<@Nullable T> answered) {
    long dueMs = TIME.milliseconds() + waitMs;
    slowAnswers.beginOther(broker, dueMs);
    int limitMs = slowRequests.begin(broker, request.apiKey(), dueMs);
    send(
        broker,
        request,
        waitMs,
        limitMs,
        answerType,
        answer -> {
          slowAnswers.endOther(broker);
          slowRequests.end(broker, answer != null, TIME.milliseconds());
          answered.accept(answer);
        });
  }

  /** Asks a broker that {@link #isReady} what it knows of the topic. The answer may never come. */
  public void describeTopic(Node broker, Consumer<MetadataResponse> answered) {
    send(
        broker,
        new MetadataRequest.Builder(List.of(topic), false),
        0,
        MetadataResponse.class,
        answer -> Optional.ofNullable(answer).ifPresent(answered));
  }

  /** Sends a fetch, for which a broker gets as long as it has {@linkplain SlowAnswers needed}. */
  public void fetch(
      Node broker,
      FetchRequest.Builder request,
      int waitMs,
      Consumer<@Nullable FetchResponse> answered) {
    long dueMs = TIME.milliseconds() + waitMs;
    int limitMs = slowAnswers.begin(broker, dueMs);
    send(
        broker,
        request,
        waitMs,
        limitMs,
        FetchResponse.class,
        answer -> {
          long nowMs = TIME.milliseconds();
          if (answer == null) {
            slowAnswers.unanswered(broker, nowMs - dueMs, limitMs);
          } else {
            slowAnswers.answered(broker, nowMs - dueMs, recordBytes(answer), nowMs);
          }
          answered.accept(answer);
        });
  }

  private static long recordBytes(FetchResponse answer) {
    long bytes = 0;
    for (var topic : answer.data().responses()) {
      for (var part : topic.partitions()) {
        bytes += FetchResponse.recordsSize(part);
      }
    }
    return bytes;
  }

  /** Whether a broker has been given more time for a fetch, so that its silence means nothing. */
  public boolean isExcused(Node broker) {
    return slowAnswers.isExcused(broker, TIME.milliseconds());
  }

  /**
   * Whether a broker is slow with everything, or is at work on a request and has lately taken as
   * long.
   *
   * @param broker null for one that the brokers have yet to name
   */
  public boolean isSlow(@Nullable Node broker) {
    if (broker == null) {
      return metadata.fetch().isBootstrapConfigured() && slowBrokers.neededMs() > 0;
    }
    long nowMs = TIME.milliseconds();
    return slowAnswers.isExpected(broker, nowMs)
        || slowRequests.isExpected(broker, nowMs)
        || slowBrokers.isSlow(broker);
  }

  /** Whether any broker {@link #isSlow}. */
  public boolean awaitsSlowBroker() {
    return overdueAtMs.keySet().stream().anyMatch(this::isSlow)
        || silentSinceMs.keySet().stream().anyMatch(slowBrokers::isSlow)
        || isSlow(null);
  }

  private <T extends AbstractResponse> void send(
      Node broker,
      AbstractRequest.Builder<?> request,
      int waitMs,
      int limitMs,
      Class<T> answerType,
      Consumer<@Nullable T> answered) {
    long nowMs = TIME.milliseconds();
    overdueAtMs.put(broker, nowMs + waitMs + OVERDUE_MS);
    client.send(
        client.newClientRequest(
            broker.idString(),
            request,
            nowMs,
            true,
            waitMs + Math.max(limitMs, timeoutMs()),
            answer -> {
              overdueAtMs.remove(broker);
              if (answer.hasResponse()) {
                MISSED_AT_MS.remove(broker);
                Detours.reached(broker);
                silentSinceMs.remove(broker);
              }
              answered.accept(answerType.cast(bodyOf(answer)));
            }),
        nowMs);
  }

  /** Sends and receives, for at most this long. */
  public void poll(long limitMs) {
    long nowMs = TIME.milliseconds();
    if (overdueAtMs.entrySet().stream()
        .anyMatch(at -> at.getValue() < nowMs && !isSlow(at.getKey()))) {
      refresh();
    }
    long updatedMs = metadata.lastSuccessfulUpdate();
    long gapMs = Math.min(MAX_REFRESH_GAP_MS, partitions());
    if (wantsMetadata && Math.abs(nowMs - updatedMs) >= gapMs) {
      wantsMetadata = false;
      metadata.requestUpdate(false);
    }
    Cluster known = metadata.fetch();
    long waitMs = dialAnotherIfOverdue(known, nowMs) ? Math.min(limitMs, OVERDUE_MS) : limitMs;
    client.poll(wantsMetadata ? Math.min(waitMs, gapMs) : waitMs, nowMs);
    if (known.isBootstrapConfigured() && !metadata.fetch().isBootstrapConfigured()) {
      // The brokers have named themselves, and the client never uses these connections again.
      known.nodes().forEach(address -> client.close(address.idString()));
    }
    try {
      metadata.maybeThrowAnyException();
      if (metadata.lastSuccessfulUpdate() != updatedMs) {
        refusal = null;
      }
    } catch (KafkaException e) {
      refusal = e;
    }
  }

  /**
   * Kafka's client asks for metadata only once the connection that it is making has been made or
   * has failed, which for a silent broker takes seconds. It prefers any that is ready, so others
   * are dialled meanwhile, one by one. Returns whether metadata is awaited.
   */
  private boolean dialAnotherIfOverdue(Cluster known, long nowMs) {
    askedSinceMs = metadata.updateRequested() ? Math.min(askedSinceMs, nowMs) : Long.MAX_VALUE;
    if (nowMs - Math.max(askedSinceMs, metadata.lastSuccessfulUpdate()) > DOUBTED_MS) {
      slowBrokers.doubtAll();
    }
    List<Node> brokers = known.nodes();
    if (!metadata.updateRequested() || brokers.isEmpty() || client.hasReadyNodes(nowMs)) {
      dialAtMs = Long.MAX_VALUE;
      return false;
    }
    if (nowMs >= dialAtMs) {
      client.ready(brokers.get(Math.floorMod(dialled++, brokers.size())), nowMs);
      dialAtMs = Long.MAX_VALUE;
    }
    dialAtMs = Math.min(dialAtMs, nowMs + OVERDUE_MS);
    return true;
  }

  /** Ends a poll, or the next one. From any thread. */
  public void wakeup() {
    client.wakeup();
  }

  /**
   * Sends one request to a partition's leader, and waits for the answer. For topics that Takt
   * writes, since it {@linkplain #passLeadOn replaces} a leader that is out of reach.
   *
   * @param request made once the leader and the topic's id are known
   * @param patience how long to wait for a leader to be ready
   * @return null if the request was sent, and no answer came
   * @throws IOException if nothing was sent
   */
  public <T extends AbstractResponse> @Nullable T ask(
      int partition,
      Supplier<AbstractRequest.Builder<?>> request,
      Class<T> answerType,
      Duration patience)
      throws IOException {
    long startNanos = System.nanoTime();
    Node leader;
    while ((leader = leader(partition)) == null || !isReady(leader)) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("interrupted while waiting for " + this);
      }
      if (hasOutlasted(startNanos, patience)) {
        throw connection.failure(
            "reach partition %d of topic '%s'".formatted(partition, topic),
            refusal != null ? refusal : new TimeoutException("no leader answers"));
      }
      passLeadOn(partition);
      poll(ASK_POLL_MS);
    }
    CompletableFuture<@Nullable T> answer = new CompletableFuture<>();
    send(leader, request.get(), 0, answerType, answer::complete);
    while (!answer.isDone()) {
      poll(ASK_POLL_MS);
    }
    return answer.join();
  }

  /** Why a partition's leader may not be answering, as a noun phrase. */
  public String describeSilence(int partition) {
    if (refusal != null) {
      return "its brokers: "
          + connection.failure("use topic '" + topic + "'", refusal).getMessage();
    }
    if (missesTopic()) {
      return "the topic " + this + ", which is missing";
    }
    Node leader = leader(partition);
    if (leader == null && knowsTopic()) {
      return "partition %d of %s, which has no leader".formatted(partition, this);
    }
    if (leader != null && isSlow(leader)) {
      return "the broker at %s:%d, which takes seconds over each fetch from topic '%s'"
          .formatted(leader.host(), leader.port(), topic);
    }
    return leader == null
        ? "the brokers at %s, which it cannot reach".formatted(connection)
        : "the broker at %s:%d, which leads partition %d of topic '%s', and which it cannot reach"
                .formatted(leader.host(), leader.port(), partition, topic)
            + leadMover.refusal();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  @Override
  public String toString() {
    return connection + "/" + topic;
  }

  private @Nullable AbstractResponse bodyOf(ClientResponse answer) {
    if (answer.versionMismatch() != null) {
      refusal = answer.versionMismatch();
    }
    return answer.responseBody();
  }

  private static final class TopicMetadata extends Metadata {
    private final String topic;

    TopicMetadata(ConsumerConfig config, LogContext log, String topic) {
      super(
          config.getLong("retry.backoff.ms"),
          config.getLong("retry.backoff.max.ms"),
          config.getLong("metadata.max.age.ms"),
          log,
          new ClusterResourceListeners());
      this.topic = topic;
    }

    /**
     * Kafka's client drops a partition whose leader epoch has fallen, unless the same answer brings
     * a new topic id. Partitions that are added to a topic that was made anew come later than that.
     * So if one is dropped, the id is forgotten and learned again.
     */
    @Override
    public synchronized void update(
        int version, MetadataResponse answer, boolean isPartial, long nowMs) {
      super.update(version, answer, isPartial, nowMs);
      var listed = answer.data().topics().find(topic);
      if (listed != null && listed.partitions().size() > fetch().partitionsForTopic(topic).size()) {
        var withoutTopic = answer.data().duplicate();
        withoutTopic.topics().clear();
        super.update(version, new MetadataResponse(withoutTopic, (short) version), false, nowMs);
        super.update(version, answer, isPartial, nowMs);
      }
    }

    @Override
    protected MetadataRequest.Builder newMetadataRequestBuilder() {
      return new MetadataRequest.Builder(
          topic.equals(NO_TOPIC) ? List.of() : List.of(topic), false);
    }
  }
}
