package takt.kafka;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * How to reach a Kafka cluster. Every client gets Takt's defaults, then the user's settings, then
 * those that the guarantees rest on.
 *
 * @param settings the user's; they may hold passwords, so Kafka's errors are shown only through
 *     {@link #failure}
 */
public record KafkaConnection(String bootstrap, Map<String, String> settings) {
  /** The id of Takt's own clients, which backpressure must not slow. */
  public static final String CLIENT_ID = "takt";

  static final String REQUEST_TIMEOUT = "request.timeout.ms";

  private static final Pattern SECRET_NAME = Pattern.compile("password|secret|jaas|\\.key$");
  private static final Pattern SECRET_VALUE =
      Pattern.compile("(password|secret|user\\.info|token)\\s*[=:]|://[^/]*@");
  private static final String MALFORMED_LOGIN =
      "sasl.jaas.config is missing or cannot be used. It has the form MODULE required NAME=\"VALUE\" ...;"
          + " with one module that Kafka allows. In the file, a quote in a value is written \\\\\"";
  private static final Pattern WORD = Pattern.compile("[^\\s\"'=;]+");

  /** Kafka's own defaults wait 30 s for a frozen broker, and a second between tries. */
  private static final Map<String, Object> PROMPT =
      Map.of(
          "request.timeout.ms", 2_000,
          "socket.connection.setup.timeout.ms", 2_000,
          "socket.connection.setup.timeout.max.ms", 5_000,
          "reconnect.backoff.max.ms", 250,
          "retry.backoff.ms", 20,
          "retry.backoff.max.ms", 200,
          "send.buffer.bytes", -1,
          "receive.buffer.bytes", -1,
          "enable.metrics.push", false,
          "metric.reporters", "");

  /**
   * Keeps an admin client from staying with a broker that takes connections and answers nothing.
   * Each answer about the brokers names one by lot, to which the client sends all changes of topics
   * until it asks anew. For other calls it prefers a broker that it is connecting to, so the silent
   * one has to rest until another is chosen.
   */
  private static final Map<String, Object> ADMIN =
      Map.of(
          "default.api.timeout.ms", 10_000,
          "metadata.max.age.ms", 1_000,
          "reconnect.backoff.ms", 250);

  static {
    AnswerLimit.apply();
  }

  /** A thread, not yet started, to work with a client. */
  public static Thread daemon(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  /** The same, for clients that give a handshake and a request at least this long. */
  KafkaConnection waiting(long leastMs) {
    Map<String, String> patient = new HashMap<>(settings);
    for (String limit :
        List.of(
            REQUEST_TIMEOUT,
            "socket.connection.setup.timeout.ms",
            "socket.connection.setup.timeout.max.ms")) {
      patient.put(limit, String.valueOf(Math.max(leastMs, millis(limit))));
    }
    patient.computeIfPresent(
        "default.api.timeout.ms",
        (limit, ms) -> String.valueOf(Math.max(2 * leastMs, millis(limit))));
    return new KafkaConnection(bootstrap, patient);
  }

  public Admin admin() throws IOException {
    return create(() -> Admin.create(merge(ADMIN, Map.of())));
  }

  public Consumer<byte[], byte[]> consumer() throws IOException {
    return consumer(new ByteArrayDeserializer());
  }

  /** A consumer that sees only committed records, and fails rather than skip any. */
  public Consumer<byte[], byte[]> consumer(Deserializer<byte[]> keys) throws IOException {
    Map<String, Object> merged =
        merge(
            Map.of("fetch.max.wait.ms", 50, "fetch.max.bytes", 8 << 20, "max.poll.records", 4_096),
            Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "enable.auto.commit",
                false,
                "allow.auto.create.topics",
                false));
    merged.remove("group.id");
    return create(() -> new KafkaConsumer<>(merged, keys, new ByteArrayDeserializer()));
  }

  /**
   * The settings of a {@link BrokerRequests}, which uses only those for the network and the login.
   */
  ConsumerConfig wireConfig() {
    Class<?> unused = ByteArrayDeserializer.class;
    return new ConsumerConfig(
        merge(
            Map.of(),
            Map.of(
                "key.deserializer",
                unused,
                "value.deserializer",
                unused,
                "enable.auto.commit",
                false)));
  }

  /** A producer whose records count once all replicas in sync have them, and never twice. */
  public Producer<byte[], byte[]> producer(Map<String, Object> defaults, Map<String, Object> fixed)
      throws IOException {
    Map<String, Object> tuned = new HashMap<>(defaults);
    // Each byte goes to three disks, and a broker fsyncs a connection's requests one by one.
    tuned.putIfAbsent("compression.type", "zstd");
    tuned.putIfAbsent("compression.zstd.level", 1);
    tuned.putIfAbsent("max.in.flight.requests.per.connection", 1);
    tuned.putIfAbsent("batch.size", 512 << 10);
    Map<String, Object> merged = merge(tuned, Map.of("acks", "all", "enable.idempotence", true));
    merged.remove("transactional.id");
    merged.putAll(fixed);
    return create(
        () -> new KafkaProducer<>(merged, new ByteArraySerializer(), new ByteArraySerializer()));
  }

  /** Waits for a client's answer. */
  public <T> T await(String doing, Future<T> answer) throws IOException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw failure(doing, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting to " + doing);
    }
  }

  /** Says what went wrong, without any word of a secret setting. */
  public KafkaFailure failure(String doing, Throwable error) {
    Throwable root = error;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String reason = isOfJaasParser(root) ? MALFORMED_LOGIN : withoutSecrets(root);
    if (root instanceof AuthenticationException) {
      reason += " (a job takes a new login with 'takt reconnect')";
    }
    return new KafkaFailure("cannot " + doing + " at " + this + ": " + reason, root.getClass());
  }

  @Override
  public String toString() {
    return "kafka://" + bootstrap;
  }

  /** Kafka's parser quotes what it stumbles over, which can be any piece of a password. */
  private static boolean isOfJaasParser(Throwable error) {
    return Arrays.stream(error.getStackTrace())
        .anyMatch(
            frame -> frame.getClassName().startsWith("org.apache.kafka.common.security.Jaas"));
  }

  private String withoutSecrets(Throwable error) {
    String reason = error.getClass().getSimpleName() + ": " + error.getMessage();
    for (String word : secretWords()) {
      reason = reason.replace(word, "***");
    }
    return reason;
  }

  /** A backslash at a line's end puts the next line, which may be a secret, into another value. */
  private List<String> secretWords() {
    return settings.entrySet().stream()
        .filter(
            setting ->
                SECRET_NAME.matcher(setting.getKey()).find()
                    || SECRET_VALUE.matcher(setting.getValue()).find())
        .flatMap(setting -> WORD.matcher(setting.getValue()).results().map(MatchResult::group))
        .filter(word -> !word.equals("username") && !word.equals("password"))
        .sorted(Comparator.comparingInt(String::length).reversed())
        .toList();
  }

  private Map<String, Object> merge(Map<String, Object> defaults, Map<String, Object> fixed) {
    Map<String, Object> merged = new HashMap<>(PROMPT);
    merged.putAll(defaults);
    merged.put("ssl.engine.factory.class", SharedTls.class);
    // Kafka refuses a limit for a whole call that is shorter than the one for its request.
    long callMs = millis(REQUEST_TIMEOUT) * 2 + millis("linger.ms");
    for (String limit : List.of("default.api.timeout.ms", "delivery.timeout.ms")) {
      merged.computeIfPresent(
          limit,
          (name, ms) ->
              (int) Math.min(Integer.MAX_VALUE, Math.max(((Number) ms).longValue(), callMs)));
    }
    merged.putAll(settings);
    merged.putAll(fixed);
    merged.putIfAbsent("client.id", CLIENT_ID);
    merged.put("bootstrap.servers", bootstrap);
    return merged;
  }

  /** Zero unless the user has set a number. Kafka's client refuses anything else by name. */
  long millis(String setting) {
    String text = settings.getOrDefault(setting, "").strip();
    return text.matches("\\d{1,10}") ? Long.parseLong(text) : 0;
  }

  private <T> T create(Supplier<T> client) throws IOException {
    try {
      return client.get();
    } catch (KafkaException e) {
      throw failure("set up a client", e);
    }
  }
}
