package takt.server.http;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import takt.server.gateway.Decide;

/**
 * Gives each kind of request its own share of the server's threads, so that requests which wait,
 * for a batch or through an outage, leave the other kinds and the health checks theirs.
 */
final class RequestShares {
  private enum Kind {
    OUTPUT(1024, "for batches and rows"),
    STATUS(128, "for the cluster's status"),
    INGEST(128, "with input"),
    CHANGE(64, "for changes");

    final int limit;
    final String words;

    Kind(int limit, String words) {
      this.limit = limit;
      this.words = words;
    }
  }

  static final int REQUESTS = Stream.of(Kind.values()).mapToInt(kind -> kind.limit).sum();

  private final Map<Kind, Semaphore> places = new EnumMap<>(Kind.class);

  RequestShares() {
    Stream.of(Kind.values()).forEach(kind -> places.put(kind, new Semaphore(kind.limit)));
  }

  /** Takes a place or throws {@link HttpError}, and returns what gives the place back. */
  Runnable enter(BlockingExchange exchange) {
    Kind kind = kindOf(exchange);
    Semaphore free = Objects.requireNonNull(places.get(kind));
    if (!free.tryAcquire()) {
      throw notBegun(
          exchange,
          "%d requests %s are under way, so this one was not begun; try again"
              .formatted(kind.limit, kind.words));
    }
    return free::release;
  }

  /** Refuses a request for now. To a sender of input, 503 would mean that it may be stored. */
  static HttpError notBegun(BlockingExchange exchange, String why) {
    return new HttpError(kindOf(exchange) == Kind.INGEST ? 429 : 503, why);
  }

  private static Kind kindOf(BlockingExchange exchange) {
    String path = String.valueOf(exchange.getRequestURI().getRawPath());
    if (exchange.getRequestMethod().equals("GET")) {
      return path.matches("/v1/jobs/[^/]*/.*") ? Kind.OUTPUT : Kind.STATUS;
    }
    return path.startsWith("/v1/ingest/") || path.startsWith(Decide.PATH)
        ? Kind.INGEST
        : Kind.CHANGE;
  }
}
