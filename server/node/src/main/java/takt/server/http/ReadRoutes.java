package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.client.Batch;
import takt.client.BatchExport;
import takt.client.Comparison;
import takt.client.CsvRows;
import takt.client.Explanation;
import takt.client.JobReader;
import takt.client.JobStatus;
import takt.client.Json;
import takt.client.JsonRows;
import takt.client.MetastoreReads;
import takt.client.NotFoundException;
import takt.client.Reading;
import takt.client.ReservedRows;
import takt.client.RowExport;
import takt.client.TaktClient;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.runtime.OutputSchema;

/**
 * The requests that read jobs and their output. Any coordinator meets them.
 *
 * <p>An answer holds whole batches and says which comes next. So a client follows a job by asking
 * again, and can take up exactly where it left off, on any coordinator.
 */
final class ReadRoutes {
  /** For the text that is on its way to the client. */
  private static final int TEXT_BYTES = 12 << 20;

  /** For a column of one block of rows, unpacked. */
  private static final long COLUMN_BYTES = 64 << 10;

  /** Each keeps a core busy with making text. */
  private static final int MAX_READERS = 4;

  /** Each makes several calls to the metastore, where commits must not queue behind them. */
  private static final int MAX_LOOKUPS = 16;

  /** A request that the cluster has given nothing for this long ends, and leaves its turn. */
  private static final Duration STALL_LIMIT = Duration.ofSeconds(4);

  private static final Duration TURN_WAIT = Duration.ofSeconds(10);
  static final String NEXT_BATCH = "Takt-Next-Batch";

  private static final long MAX_WAIT_MS = 60_000;
  private static final String CSV = "text/csv; charset=utf-8";
  private static final String JSON_LINES = "application/x-ndjson";
  private static final String[] QUERY = {"from_batch", "through_batch", "wait_ms", "format"};

  private record BatchLine(
      long batch,
      long records,
      String digest,
      long closedAtMs,
      long committedAtMs,
      long rejects,
      long lateForWindows,
      String longestStep,
      long longestStepMs) {}

  private final TaktClient client;
  private final MetastoreReads catalog;
  private final LongPolls polls;
  private final Turns lookups =
      new Turns(MAX_LOOKUPS, TURN_WAIT, "the metastore is slow or does not answer; try again");
  private final Turns readers =
      new Turns(
          MAX_READERS,
          TURN_WAIT,
          MAX_READERS
              + " requests are reading rows already; try again, or use 'takt read', which needs no coordinator");

  ReadRoutes(TaktClient client) {
    this.client = client;
    catalog = client.catalog().withPatience(STALL_LIMIT);
    polls = new LongPolls(this::recentStatus, client::watchCommits);
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/v1/status", Survey.asJson(client::status));
    routes.add(
        "GET",
        "/v1/jobs/{name}",
        request -> request.reply(200, client.inspect(existing(request).name())));
    routes.add("GET", "/v1/jobs/{name}/batches", this::batches, QUERY);
    routes.add("GET", "/v1/jobs/{name}/outputs/{output}", this::rows, QUERY);
    routes.add("GET", "/v1/jobs/{name}/explanation", this::explain, "last", "late_ms");
    routes.add(
        "GET",
        "/v1/jobs/{name}/comparison",
        this::compare,
        "from_batch",
        "through_batch",
        "output",
        "show");
  }

  private void explain(Request request) throws IOException {
    long last = request.number("last", Explanation.USUAL_BATCHES, Long.MAX_VALUE);
    long lateMs = request.number("late_ms", Explanation.USUAL_LATE_MS, Long.MAX_VALUE);
    request.reply(200, client.explain(existing(request).name(), last, lateMs, request.room()));
  }

  private void compare(Request request) throws IOException {
    Function<String, @Nullable Long> batch =
        name -> request.query(name).isEmpty() ? null : request.number(name, 0, Long.MAX_VALUE);
    var asked =
        new Comparison.Request(
            batch.apply("from_batch"),
            batch.apply("through_batch"),
            request.query("output").orElse(null),
            request.number("show", Comparison.Request.USUAL_SHOWN, Comparison.Request.MOST_SHOWN));
    request.reply(200, client.compare(existing(request).name(), asked, request.room()));
  }

  private void batches(Request request) throws IOException {
    boolean json = wantsJson(request);
    try (JobReader reader = open(request, range(request, false).withoutRows())) {
      if (json) {
        writeBatches(reader, new BufferedOutputStream(request.stream(JSON_LINES)));
      } else {
        BatchExport.run(reader, request.stream(CSV));
      }
    }
  }

  private void writeBatches(JobReader reader, OutputStream out) throws IOException {
    Roster roster = catalog.roster();
    for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
      BatchLine line =
          new BatchLine(
              batch.number(),
              batch.records(),
              batch.digestText(),
              batch.closedAtMs(),
              batch.committedAtMs(),
              batch.rejects(),
              batch.lateForWindows(),
              Explanation.describe(batch.holdup(), reader.job(), roster),
              batch.holdup().ms());
      out.write((Json.text(line) + "\n").getBytes(UTF_8));
    }
    out.flush();
  }

  private void rows(Request request) throws IOException {
    boolean json = wantsJson(request);
    Reading reading = range(request, true);
    try (Turns.Turn turn = readers.take();
        JobReader reader = open(request, reading)) {
      OutputSchema output = reader.narrowTo(request.path("output"));
      request.room().reserve(TEXT_BYTES + COLUMN_BYTES * output.columns().size());
      // The header is held back, so that a failure before the first rows can still be told.
      OutputStream out =
          new BufferedOutputStream(turn.watch(request.stream(json ? JSON_LINES : CSV)));
      if (!json) {
        ByteArrayOutputStream header = new ByteArrayOutputStream();
        new CsvRows(output, header).header().flush();
        header.writeTo(out);
      }
      new RowExport(
              reader,
              output,
              to ->
                  new ReservedRows(
                      output,
                      json ? new JsonRows(output, to) : new CsvRows(output, to),
                      request.room()),
              out)
          .run(1);
      out.flush();
    }
  }

  private JobReader open(Request request, Reading reading) {
    JobReader reader =
        client.read(lookUp(() -> recentJob(request.path("name"))), reading, request.room());
    reader.giveUpAfter(STALL_LIMIT);
    return reader;
  }

  private JobSpec existing(Request request) {
    return lookUp(() -> catalog.jobOrThrow(request.path("name"))).spec();
  }

  private <T> T lookUp(Supplier<T> question) {
    try (Turns.Turn unused = lookups.take()) {
      return question.get();
    }
  }

  /** Settles which batches the answer holds, and says so in its headers. */
  private Reading range(Request request, boolean withRows) {
    long asked = request.number("from_batch", -1, Long.MAX_VALUE);
    long through = request.number("through_batch", Long.MAX_VALUE, Long.MAX_VALUE);
    long waitMs = request.number("wait_ms", 0, MAX_WAIT_MS);
    String name = request.path("name");
    JobSpec spec = existing(request);
    long from = asked < 0 ? spec.firstBatch() : asked;
    JobStatus job = lookUp(() -> recentStatus(name));
    if (waitMs > 0 && !LongPolls.isOver(job, from)) {
      Runnable wait = () -> polls.await(spec, from, Duration.ofMillis(waitMs));
      if (withRows) {
        client.expectRows(spec.id(), wait);
      } else {
        wait.run();
      }
      job = lookUp(() -> recentStatus(name));
    }
    if (from < spec.firstBatch()) {
      throw new HttpError(
          410, String.valueOf(NotFoundException.beforeFirst(spec, from).getMessage()));
    }
    if (from < job.firstKeptBatch()) {
      throw new HttpError(
          410,
          "retention has removed batch "
              + from
              + "; the oldest that is kept is "
              + job.firstKeptBatch());
    }
    long last = Math.min(through, job.committedBatch());
    request.setHeader(NEXT_BATCH, Long.toString(Math.max(from, last + 1)));
    request.setHeader("Takt-Job-State", job.stateName());
    return Reading.from(from).through(last);
  }

  private JobRecord recentJob(String name) {
    return catalog.job(name).orElseGet(() -> catalog.jobOrThrow(name));
  }

  private JobStatus recentStatus(String name) {
    JobRecord job = recentJob(name);
    return JobStatus.of(job, catalog.head(job));
  }

  private static boolean wantsJson(Request request) {
    String format = request.query("format").orElse("csv");
    if (!List.of("csv", "json").contains(format)) {
      throw new HttpError(400, "format is '" + format + "'; give csv or json");
    }
    return format.equals("json");
  }
}
