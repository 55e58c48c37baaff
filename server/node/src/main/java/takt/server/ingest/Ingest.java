package takt.server.ingest;

import static takt.server.http.HttpError.notNow;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import takt.client.Room;
import takt.client.TaktClient;
import takt.client.UnavailableException;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.engine.coordinator.Admin;
import takt.kafka.ingest.AppendedRecords;
import takt.kafka.ingest.KeyedRequest;
import takt.kafka.ingest.RequestAppender;
import takt.kafka.source.TopicIngest;
import takt.server.http.HttpError;
import takt.server.http.HttpRoutes;
import takt.server.http.Request;

/** {@code POST /v1/ingest/NAME}, which appends records to the topic that a job reads. */
public final class Ingest implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 4 << 20;

  /** Each takes a thread. Its memory comes from its room. */
  private static final int MAX_REQUESTS = 64;

  /** A job whose brokers are away leaves room for the others. */
  private static final int MAX_REQUESTS_A_JOB = 32;

  private final Backpressure backpressure;
  private final Semaphore requests = new Semaphore(MAX_REQUESTS);
  private final Map<String, Integer> requestsByJob = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();

  /**
   * Also starts to watch the jobs' backlogs.
   *
   * @param latestEpoch the leader's by the metastore, unless that is silent for the given time
   */
  public Ingest(Admin admin, TaktClient client, Function<Duration, OptionalLong> latestEpoch) {
    backpressure = new Backpressure(admin, client, latestEpoch);
  }

  public void addTo(HttpRoutes routes) {
    routes.add("POST", "/v1/ingest/{name}", this::handle, "key", "source");
  }

  /** How many records wait in the Kafka topics of each job, by its id, as last measured. */
  public Map<Long, Long> waitingRecords() {
    return backpressure.waitingRecords();
  }

  @Override
  public void close() {
    backpressure.close();
  }

  /** A request counts for its job before its body is read, and a refusal waits for no body. */
  private void handle(Request request) throws IOException {
    String job = request.path("name");
    try {
      if (requestsByJob.merge(job, 1, Integer::sum) > MAX_REQUESTS_A_JOB) {
        throw notNow("more than " + MAX_REQUESTS_A_JOB + " requests for the job are under way");
      } else if (!requests.tryAcquire()) {
        throw notNow("more than " + MAX_REQUESTS + " requests are under way");
      }
      try {
        serve(request, job);
      } finally {
        requests.release();
      }
    } finally {
      requestsByJob.computeIfPresent(job, (name, count) -> count == 1 ? null : count - 1);
    }
  }

  private void serve(Request request, String job) throws IOException {
    byte[] body = request.body(MAX_BODY_BYTES);
    InputRules.requireUncompressed(request::header);
    Optional<String> key = InputRules.keyOf(request::header);
    SourceBacklog backlog = backlogOf(job, request.query("source").orElse(""));
    if (key.isEmpty() && !backlog.topicIngest.takesKeyless()) {
      throw keyless();
    }
    backlog.requests.incrementAndGet();
    try {
      AppendedRecords stored = append(request, backlog, key, body);
      backpressure.served(backlog);
      requireRead(backlog.topicIngest, stored, key.isPresent());
      request.reply(200, stored);
    } finally {
      backlog.requests.decrementAndGet();
    }
  }

  /** A repeat of a request from before the submit still gets its first answer. */
  private static void requireRead(TopicIngest topic, AppendedRecords stored, boolean hasKey) {
    try {
      if (stored.firstOffset() >= topic.firstOffset(stored.partition())
          && topic.passesOver(stored.partition(), stored.firstOffset()).join()) {
        throw InputRules.beforeTheStart();
      }
    } catch (CompletionException e) {
      throw InputRules.errorOf(new IOException(e.getMessage(), e), hasKey);
    }
  }

  /** To a sender of input, a status from 500 up would mean that it may be stored. */
  private SourceBacklog backlogOf(String job, String source) {
    try {
      return backpressure.of(job, source);
    } catch (HttpError e) {
      throw e.status() >= 500 ? notNow(String.valueOf(e.getMessage())) : e;
    } catch (IOException | UnavailableException e) {
      throw notNow(String.valueOf(e.getMessage()));
    }
  }

  private AppendedRecords append(
      Request request, SourceBacklog backlog, Optional<String> key, byte[] body) {
    TopicIngest topicIngest = backlog.topicIngest;
    RequestAppender appender = topicIngest.appender();
    try {
      boolean csv = isCsv(request);
      List<byte[]> records;
      try {
        records = records(csv, backlog, key, body, request.room());
        int largestBytes = records.stream().mapToInt(each -> each.length).max().orElse(0);
        Optional<HttpError> tooLarge = tooLarge(records, appender.maxRecordBytes(largestBytes));
        // A request that was begun under a higher limit may be stored, in part or whole.
        if (tooLarge.isPresent() && (key.isEmpty() || !appender.knows(key.get()))) {
          throw tooLarge.get();
        }
      } catch (HttpError refusal) {
        if (!csv || key.isEmpty()) {
          throw refusal;
        }
        return firstAnswer(key.get(), body, backlog, refusal, request.room());
      }
      backlog.admit(records.size());
      int partition =
          request
              .query("key")
              .map(topicIngest::partitionOf)
              .orElseGet(() -> Math.floorMod(turn.getAndIncrement(), topicIngest.partitions()));
      if (key.isEmpty()) {
        return appender.append(records, partition);
      }
      return appender.append(
          csv
              ? keyedCsv(key.get(), records.size(), () -> records, body)
              : new KeyedRequest(key.get(), records)
                  .orAs(
                      () ->
                          Bodies.asOneLine(body)
                              .map(line -> List.of(Bodies.asOneRecord(body)))
                              .stream()),
          partition);
    } catch (IOException e) {
      throw InputRules.errorOf(e, key.isPresent());
    }
  }

  /** A request that was begun is finished and answered, whatever has become of the job since. */
  private static List<byte[]> records(
      boolean csv, SourceBacklog backlog, Optional<String> key, byte[] body, Room room)
      throws IOException {
    Room.Part own = room.part();
    FieldsInForce inForce = backlog.fields();
    Format format = backlog.layout.format();
    try {
      Optional<HttpError> refusal =
          key.flatMap(any -> backlog.topicIngest.whyNoNewKey())
              .map(why -> new HttpError(409, why))
              .or(() -> refusal(backlog))
              .or(() -> inForce.doubt().filter(why -> csv).map(HttpError::notNow));
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      return Bodies.split(csv, body, format, inForce.fields(), own);
    } catch (HttpError refusal) {
      own.resize(0);
      if (key.isEmpty() || !wasBegun(key.get(), backlog, refusal)) {
        throw refusal;
      }
      return Bodies.split(
          csv,
          body,
          format,
          inForce.fields().stream().map(InputField::perhapsDropped).toList(),
          own);
    }
  }

  private static boolean wasBegun(String key, SourceBacklog backlog, HttpError refusal)
      throws IOException {
    return backlog.lost().isEmpty()
        && refusal.status() != 415
        && backlog.topicIngest.appender().knows(key);
  }

  /**
   * Answers a repeat whose records are all stored, though no records can be made of it any more.
   */
  private static AppendedRecords firstAnswer(
      String key, byte[] body, SourceBacklog backlog, HttpError refusal, Room room)
      throws IOException {
    RequestAppender appender = backlog.topicIngest.appender();
    boolean ofTheBody = refusal.status() == 400 || refusal.status() == 413;
    int rows = ofTheBody && backlog.lost().isEmpty() ? CsvBody.rows(body, room) : 0;
    if (rows == 0 || !appender.knows(key)) {
      throw refusal;
    }
    Supplier<List<byte[]>> none =
        () -> {
          throw new HttpError(
              410,
              "an earlier try may have stored the first of these records, and the job as it is now takes no more of them;"
                  + " look for them in its output before you send them under a new key");
        };
    return appender.append(keyedCsv(key, rows, none, body), 0);
  }

  /** The records that are made of CSV change with the job's fields, so its body stands for them. */
  private static KeyedRequest keyedCsv(
      String key, int count, Supplier<List<byte[]>> records, byte[] body) {
    return new KeyedRequest(key, count, records, List.of(body), Stream::empty);
  }

  /** Why the job takes no new request now. */
  private static Optional<HttpError> refusal(SourceBacklog backlog) {
    if (backlog.lost().isPresent()) {
      return backlog.lost().map(why -> new HttpError(409, why));
    }
    if (backlog.hasEnded()) {
      String name = backlog.job().spec().name();
      return Optional.of(
          new HttpError(
              409,
              backlog.topicIngest.isRange()
                  ? "job '" + name + "' reads a fixed range of its topic, so it takes no input"
                  : "job '" + name + "' has ended; resume it to have it take input"));
    }
    try {
      long waiting = backlog.records();
      Optional<String> unsafe = backlog.topicIngest.whyClosed();
      if (unsafe.isPresent()) {
        return unsafe.map(why -> new HttpError(409, why));
      }
      long bound = backlog.topicIngest.bound();
      return waiting < bound
          ? Optional.empty()
          : Optional.of(notNow(waiting + " records wait for the job, whose bound is " + bound));
    } catch (IOException e) {
      return Optional.of(notNow(String.valueOf(e.getMessage())));
    }
  }

  private static Optional<HttpError> tooLarge(List<byte[]> records, int limitBytes) {
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).length > limitBytes) {
        return Optional.of(
            new HttpError(
                413,
                "record %d has %d bytes, and the topic takes %d at most; nothing was stored"
                    .formatted(i + 1, records.get(i).length, limitBytes)));
      }
    }
    return Optional.empty();
  }

  private static HttpError keyless() {
    return new HttpError(
        400,
        ("the request has no %1$s, so nothing was stored. Give each request its own, such as '%1$s:"
                + " UUID', and the same one when you send it again. To have a repeat stored twice"
                + " instead, add accept=%2$s to the source's address with 'takt reconnect'")
            .formatted(InputRules.KEY_HEADER, TopicIngest.KEYLESS));
  }

  private static boolean isCsv(Request request) {
    return request
        .header("Content-Type")
        .orElse("")
        .toLowerCase(Locale.ROOT)
        .startsWith("text/csv");
  }
}
