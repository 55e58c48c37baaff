package takt.server.ingest;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import takt.engine.coordinator.Admin;
import takt.kafka.source.Inlet;
import takt.server.http.HttpError;
import takt.server.http.Request;
import takt.server.http.Routes;

/** {@code POST /v1/ingest/NAME}, which appends records to the topic that a job reads. */
public final class Ingest implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 4 << 20;

  /** With the limit on a body, this bounds the memory that ingest takes. */
  private static final int MAX_REQUESTS = 32;

  /** The answer to a request whose records are all durable. */
  record Receipt(int records, int partition, long firstOffset, long lastOffset) {}

  private final Backpressure backpressure;
  private final Semaphore requests = new Semaphore(MAX_REQUESTS);
  private final AtomicInteger turn = new AtomicInteger();

  /** Also starts to watch the jobs' backlogs. */
  public Ingest(Admin admin) {
    backpressure = new Backpressure(admin);
  }

  public void addTo(Routes routes) {
    routes.add("POST", "/v1/ingest/{name}", this::handle, "key");
  }

  @Override
  public void close() {
    backpressure.close();
  }

  private void handle(Request request) throws IOException {
    if (!requests.tryAcquire()) {
      request.discardBody(MAX_BODY_BYTES);
      throw tooMuch(request, "more than " + MAX_REQUESTS + " requests are under way");
    }
    try {
      byte[] body = request.body(MAX_BODY_BYTES);
      if (!request.header("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
        throw new HttpError(415, "a compressed body is not taken; send it as it is");
      }
      String name = request.path("name");
      Backlog backlog = backpressure.of(name);
      if (backlog.hasEnded()) {
        throw new HttpError(409, "job '" + name + "' has ended; resume it to have it take input");
      }
      request.reply(200, append(request, backlog, body));
    } finally {
      requests.release();
    }
  }

  private Receipt append(Request request, Backlog backlog, byte[] body) {
    Inlet inlet = backlog.inlet;
    try {
      long waiting = backlog.records();
      if (waiting >= inlet.bound()) {
        throw tooMuch(
            request, waiting + " records wait for the job, whose bound is " + inlet.bound());
      }
      List<byte[]> records = Bodies.split(isCsv(request), body, inlet.format(), inlet.fields());
      int limitBytes = inlet.maxRecordBytes();
      for (int i = 0; i < records.size(); i++) {
        if (records.get(i).length > limitBytes) {
          throw new HttpError(
              413,
              "record %d has %d bytes, and the topic takes %d at most; nothing was stored"
                  .formatted(i + 1, records.get(i).length, limitBytes));
        }
      }
      backlog.admit(records.size());
      int route = request.query("key").map(String::hashCode).orElseGet(turn::getAndIncrement);
      Inlet.Appended at = inlet.append(records, route);
      return new Receipt(records.size(), at.partition(), at.firstOffset(), at.lastOffset());
    } catch (IOException e) {
      throw new HttpError(503, "some of the records may have been stored: " + e.getMessage());
    }
  }

  private static boolean isCsv(Request request) {
    return request
        .header("Content-Type")
        .orElse("")
        .toLowerCase(Locale.ROOT)
        .startsWith("text/csv");
  }

  private static HttpError tooMuch(Request request, String why) {
    request.setHeader("Retry-After", "1");
    return new HttpError(429, why + "; nothing was stored, so send the records again later");
  }
}
