package takt.kafka;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import takt.api.connector.LogException;

/** What the connectors ask a cluster about its topics. Thread-safe; every call blocks. */
public final class Topics implements Closeable {
  private static final Duration LISTED_WITHIN = Duration.ofSeconds(30);
  private static final Duration FOLDER_WITHIN = Duration.ofMillis(200);

  /** The id of a cluster that Takt runs, which says how many brokers founded it. */
  private static final Pattern OUR_CLUSTER = Pattern.compile("takt([123])-[0-9a-f]{16}");

  /** How long news of a topic may take to reach every broker. */
  private static final Duration SPREAD = Duration.ofSeconds(3);

  /** With one of three brokers silent, about one call in a hundred draws only that one. */
  private static final int TRIES = 4;

  /** A client that has been in a call for seconds is connected to a broker, if any answers. */
  private static final int ANY_ANSWER_WITHIN_MS = 2_000;

  private final KafkaConnection connection;
  private final AdminClients clients;
  private final int mostTries;

  public Topics(KafkaConnection connection) throws IOException {
    this(
        connection,
        new AdminClients(connection, connection.admin(), ms -> connection.waiting(ms).admin()),
        TRIES);
  }

  Topics(KafkaConnection connection, Admin admin) {
    this(connection, new AdminClients(connection, admin, ms -> admin), TRIES);
  }

  private Topics(KafkaConnection connection, AdminClients clients, int mostTries) {
    this.connection = connection;
    this.clients = clients;
    this.mostTries = mostTries;
  }

  public KafkaConnection connection() {
    return connection;
  }

  /** For a call that has a deadline of its own. Any other goes through {@link #askAnyBroker}. */
  public Admin admin() {
    return clients.clientFor("");
  }

  /** The same client with one try for each call, for work that is done again soon in any case. */
  public Topics tryingOnce() {
    return new Topics(connection, clients, 1);
  }

  /**
   * Makes a call that is safe to repeat. Kafka's client may stay with a broker that has just
   * failed, or wait in vain for a lead to move. So a call that times out is made again, with
   * whichever broker is then drawn or leads, unless no broker answers at all.
   */
  public <T> T askAnyBroker(String doing, Function<Admin, Future<T>> call) throws IOException {
    for (int tries = 1; ; tries++) {
      long startNanos = System.nanoTime();
      try {
        T answer = connection.await(doing, call.apply(clients.clientFor(doing)));
        clients.answered(doing, (System.nanoTime() - startNanos) / 1_000_000);
        return answer;
      } catch (KafkaFailure e) {
        if (!e.is(TimeoutException.class)) {
          throw e;
        }
        boolean answers = answersAtAll();
        clients.timedOut(doing, answers);
        if (tries == mostTries || !answers) {
          throw e;
        }
      }
    }
  }

  private boolean answersAtAll() throws IOException {
    var soon = new DescribeClusterOptions().timeoutMs(ANY_ANSWER_WITHIN_MS);
    try {
      connection.await("reach a broker", admin().describeCluster(soon).clusterId());
      return true;
    } catch (KafkaFailure e) {
      return false;
    }
  }

  /** Those that are up. */
  public Collection<Node> brokers() throws IOException {
    return askAnyBroker("list the brokers", any -> any.describeCluster().nodes());
  }

  /** Each broker is asked for its own, so a try fails if one of them ends meanwhile. */
  public Collection<GroupListing> groups() throws IOException {
    return askAnyBroker("list the groups", any -> any.listGroups().all());
  }

  public String clusterId() throws IOException {
    String id = askAnyBroker("reach a broker", any -> any.describeCluster().clusterId());
    return String.valueOf(id);
  }

  /** Whether Takt runs the cluster with this id. */
  public static boolean isOurs(String clusterId) {
    return OUR_CLUSTER.matcher(clusterId).matches();
  }

  /**
   * The fewest copies that the cluster keeps, if Takt runs it. Once brokers are added to one or
   * two, they raise every topic's by themselves.
   */
  public OptionalInt copiesIfOurs() throws IOException {
    Matcher ours = OUR_CLUSTER.matcher(clusterId());
    return ours.matches() ? OptionalInt.of(Integer.parseInt(ours.group(1))) : OptionalInt.empty();
  }

  /** Describes a topic. It counts as missing only once brokers have said so for a while. */
  public Optional<TopicDescription> describe(String topic) throws IOException {
    return onceKnown(() -> description(topic));
  }

  /**
   * Takes the first answer, for a topic that is often missing. Unlike {@link #exists}, it fails for
   * a topic that the login may not see.
   */
  public Optional<TopicDescription> describeAtOnce(String topic) throws IOException {
    return ifKnown(() -> description(topic));
  }

  private TopicDescription description(String topic) throws IOException {
    return askAnyBroker(
        "describe topic '" + topic + "'",
        any -> any.describeTopics(List.of(topic)).allTopicNames().thenApply(m -> m.get(topic)));
  }

  /** A topic's settings, with the broker's defaults filled in. A service may hide some. */
  public Map<String, String> settings(String topic) throws IOException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return valuesOf(
        onceKnown(
                () ->
                    askAnyBroker(
                        "read the settings of topic '" + topic + "'",
                        any ->
                            any.describeConfigs(List.of(resource))
                                .all()
                                .thenApply(m -> m.get(resource))))
            .orElseThrow(() -> new IOException(missing(topic))));
  }

  /** Empty for a login without DescribeConfigs on the cluster. No other broker can answer. */
  public Map<String, String> brokerSettings(int broker) throws IOException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.BROKER, "" + broker);
    try {
      return valuesOf(
          connection.await(
              "read a broker's settings",
              admin().describeConfigs(List.of(resource)).all().thenApply(m -> m.get(resource))));
    } catch (KafkaFailure e) {
      if (e.is(AuthorizationException.class)) {
        return Map.of();
      }
      throw e;
    }
  }

  private static Map<String, String> valuesOf(Config config) {
    Map<String, String> settings = new TreeMap<>();
    config.entries().stream()
        .filter(entry -> entry.value() != null)
        .forEach(entry -> settings.put(entry.name(), entry.value()));
    return settings;
  }

  /** The most that one write to a topic may hold, within what a producer's buffer allows. */
  public int maxBatchBytes(String topic) throws IOException {
    int limit = Integer.parseInt(settings(topic).getOrDefault("max.message.bytes", "1000000"));
    return Math.min(limit, 16 << 20);
  }

  /** The largest value that fits such a write, with framing, even if compression adds to it. */
  public static int maxRecordBytes(int maxBatchBytes) {
    return maxBatchBytes - maxBatchBytes / 128 - 160;
  }

  public boolean exists(String topic) throws IOException {
    return names().contains(topic);
  }

  /** Of the topics that the login may see. */
  public Set<String> names() throws IOException {
    return askAnyBroker("list the topics", any -> any.listTopics().names());
  }

  /**
   * Makes a topic that keeps what it acknowledges, unless one of this name exists. Settings that
   * the brokers refuse are left out, but for those that say how long records are kept, so the
   * caller must check the {@link TopicRisks}.
   */
  public TopicDescription createIfMissing(String topic, int partitions, Map<String, String> more)
      throws IOException {
    boolean isNew = !exists(topic);
    if (isNew) {
      new TopicMaker(this, topic, partitions, more).make();
    }
    // A broker serves a new topic, and any later one, only once it has made all its folders.
    long patienceNanos = LISTED_WITHIN.plus(FOLDER_WITHIN.multipliedBy(partitions)).toNanos();
    long startNanos = System.nanoTime();
    while (true) {
      boolean lastTry = System.nanoTime() - startNanos >= patienceNanos;
      try {
        Optional<TopicDescription> found = describe(topic);
        if (found.isPresent()) {
          if (isNew) {
            awaitServed(topic, found.get().partitions().size());
          }
          return found.get();
        }
      } catch (LogException e) {
        if (lastTry) {
          throw e;
        }
      } catch (KafkaFailure e) {
        if (lastTry || !isNew || !e.is(RetriableException.class)) {
          throw e;
        }
      }
      if (lastTry) {
        throw new IOException(missing(topic));
      }
    }
  }

  /** Kafka's admin client would wait for a leader that serves only the other brokers. */
  private void awaitServed(String topic, int partitions) throws IOException {
    try (BrokerRequests wire = new BrokerRequests(connection, topic)) {
      wire.takeDetours();
      var unused = TopicEnds.ofAnyCopy(wire, partitions);
    }
  }

  /** Throws a message for the user unless this client may do all these things to a topic. */
  public void requireAllowed(String topic, Set<AclOperation> wanted) throws IOException {
    List<AclOperation> lacking = lacking(topic, wanted);
    if (!lacking.isEmpty()) {
      throw new IllegalArgumentException(
          "Takt's login at %s lacks %s on topic '%s'; add the ACL"
              .formatted(connection, lacking, topic));
    }
  }

  /** Those of these operations that the brokers say this login may not do. */
  public List<AclOperation> lacking(String topic, Set<AclOperation> wanted) throws IOException {
    var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    Set<AclOperation> allowed =
        onceKnown(
                () ->
                    askAnyBroker(
                        "describe topic '" + topic + "'",
                        any ->
                            any.describeTopics(List.of(topic), options)
                                .allTopicNames()
                                .thenApply(m -> m.get(topic))))
            .map(TopicDescription::authorizedOperations)
            .orElse(wanted);
    return wanted.stream().filter(each -> !allowed.contains(each)).sorted().toList();
  }

  /** An offset in each of a topic's first partitions, with its record's time where there is one. */
  public List<Offset> offsets(String topic, int partitions, OffsetSpec which) throws IOException {
    List<TopicPartition> all = partitions(topic, partitions);
    var found = lookUp(topic, all, which).orElseThrow(() -> new IOException(missing(topic)));
    return all.stream().map(found::get).map(at -> new Offset(at.offset(), at.timestamp())).toList();
  }

  private Optional<Map<TopicPartition, ListOffsetsResultInfo>> lookUp(
      String topic, List<TopicPartition> partitions, OffsetSpec which) throws IOException {
    var asked = partitions.stream().collect(Collectors.toMap(Function.identity(), each -> which));
    return onceKnown(
        () ->
            askAnyBroker(
                "list the offsets of topic '" + topic + "'", any -> any.listOffsets(asked).all()));
  }

  /** Both are -1 where there is none. */
  public record Offset(long offset, long timeMs) {}

  public static List<TopicPartition> partitions(String topic, int count) {
    return IntStream.range(0, count).mapToObj(each -> new TopicPartition(topic, each)).toList();
  }

  public String missing(String topic) {
    return "there is no topic '" + topic + "' at " + connection;
  }

  @Override
  public void close() {
    clients.close();
  }

  private interface Question<T> {
    T ask() throws IOException;
  }

  private static <T> Optional<T> onceKnown(Question<T> question) throws IOException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < SPREAD.toNanos()) {
      Optional<T> answer = ifKnown(question);
      if (answer.isPresent()) {
        return answer;
      }
      try {
        Thread.sleep(25);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a topic");
      }
    }
    return Optional.empty();
  }

  private static <T> Optional<T> ifKnown(Question<T> question) throws IOException {
    try {
      return Optional.of(question.ask());
    } catch (KafkaFailure e) {
      if (!e.is(UnknownTopicOrPartitionException.class)) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
