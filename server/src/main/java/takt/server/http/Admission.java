package takt.server.http;

import com.sun.net.httpserver.HttpExchange;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Gives each kind of request its own share of the server's threads, so that requests which wait,
 * for a batch or through an outage, leave the other kinds and the health checks theirs.
 */
final class Admission {
  private enum Kind {
    OUTPUT(1024, 503, "for batches and rows"),
    STATUS(128, 503, "for the cluster's status"),
    INGEST(128, 429, "with input"),
    CHANGE(64, 503, "for changes");

    final int limit;
    final int refusal;
    final String words;

    Kind(int limit, int refusal, String words) {
      this.limit = limit;
      this.refusal = refusal;
      this.words = words;
    }
  }

  /** For health checks, for refusals, and for requests whose headers are still arriving. */
  private static final int SPARE_THREADS = 512;

  static final int THREADS = SPARE_THREADS + Stream.of(Kind.values()).mapToInt(k -> k.limit).sum();

  private final Map<Kind, Semaphore> places = new EnumMap<>(Kind.class);

  Admission() {
    Stream.of(Kind.values()).forEach(kind -> places.put(kind, new Semaphore(kind.limit)));
  }

  /** Takes a place or throws {@link HttpError}, and returns what gives the place back. */
  Runnable enter(HttpExchange exchange) {
    Kind kind = kindOf(exchange);
    Semaphore free = Objects.requireNonNull(places.get(kind));
    if (!free.tryAcquire()) {
      throw new HttpError(
          kind.refusal,
          "%d requests %s are under way, so this one was not begun; try again"
              .formatted(kind.limit, kind.words));
    }
    return free::release;
  }

  private static Kind kindOf(HttpExchange exchange) {
    String path = String.valueOf(exchange.getRequestURI().getRawPath());
    if (exchange.getRequestMethod().equals("GET")) {
      return path.matches("/v1/jobs/[^/]*/.*") ? Kind.OUTPUT : Kind.STATUS;
    }
    return path.startsWith("/v1/ingest/") ? Kind.INGEST : Kind.CHANGE;
  }
}
