package takt.server.http;

import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import takt.client.NoRoomException;
import takt.server.gateway.Decide;

/**
 * Gives each kind of request its own share of the server's threads and memory, so that requests
 * which wait, for a batch or through an outage, leave the other kinds and the health checks theirs.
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

  private static final Duration WAIT_FOR_MEMORY = Duration.ofSeconds(10);

  private record Share(Semaphore places, ByteBudget.Share memory) {}

  private final Map<Kind, Share> shares = new EnumMap<>(Kind.class);

  RequestShares(ByteBudget budget) {
    for (Kind kind : Kind.values()) {
      shares.put(kind, new Share(new Semaphore(kind.limit), budget.share(WAIT_FOR_MEMORY)));
    }
  }

  /** Serves a request with a place and a lease of memory, or throws {@link HttpError}. */
  void serve(BlockingExchange exchange, IOConsumer<ByteBudget.Share.Lease> handler)
      throws IOException {
    Kind kind = kindOf(exchange);
    Semaphore free = Objects.requireNonNull(shares.get(kind)).places;
    if (!free.tryAcquire()) {
      throw notBegun(
          exchange,
          "%d requests %s are under way, so this one was not begun; try again"
              .formatted(kind.limit, kind.words));
    }
    try {
      serveWithoutAPlace(exchange, handler);
    } finally {
      free.release();
    }
  }

  void serveWithoutAPlace(BlockingExchange exchange, IOConsumer<ByteBudget.Share.Lease> handler)
      throws IOException {
    Kind kind = kindOf(exchange);
    try (ByteBudget.Share.Lease lease = Objects.requireNonNull(shares.get(kind)).memory.lease()) {
      exchange.holds(lease);
      handler.accept(lease);
    } catch (NoRoomException e) {
      if (kind == Kind.INGEST) {
        throw HttpError.ofInput(e);
      } else if (!e.isLasting()) {
        throw new HttpError(503, e.getMessage() + "; try again");
      }
      throw kind == Kind.CHANGE
          ? new HttpError(413, String.valueOf(e.getMessage()))
          : new HttpError(
              507,
              e.getMessage() + "; 'takt read', 'takt state' and 'takt status' need no coordinator");
    }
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
