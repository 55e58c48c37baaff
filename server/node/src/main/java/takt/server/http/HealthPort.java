package takt.server.http;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import takt.client.Api;
import takt.platform.HostAndPort;
import takt.platform.SetupException;

/**
 * The health checks of a node of any role, on a port of their own. They need no secret and no TLS,
 * since they change nothing and tell nothing of the cluster's jobs.
 */
public final class HealthPort implements AutoCloseable {
  private static final long ANSWER_LIMIT_MS = 3_000;

  /**
   * How to ask a node why it does not do its work yet. The answers are empty if it does.
   *
   * @param whyNotReady is asked on the thread
   * @param whyCutOff is asked on any other, and may wait for other nodes
   */
  public record Check(Executor thread, Supplier<String> whyNotReady, Supplier<String> whyCutOff) {
    public Check(Executor thread, Supplier<String> whyNotReady) {
      this(thread, whyNotReady, () -> "");
    }
  }

  private final WebServer server;
  private final Strangers threads = new Strangers("health", 0);
  private volatile Check check = new Check(Runnable::run, () -> "it is starting");

  private HealthPort(WebServer server) {
    this.server = server;
  }

  /** Answers at once, so that a node which is slow to start is not taken for hung. */
  public static HealthPort open(HostAndPort listen) {
    try {
      HealthPort port = new HealthPort(new WebServer("health", listen, Optional.empty()));
      port.server.start(
          new WebServer.Handlers(head -> Optional.empty(), port::answer, port.threads));
      return port;
    } catch (IOException e) {
      throw new SetupException(
          "cannot serve health checks on %s (%s); stop what holds the port, or choose another"
              .formatted(listen, e.getMessage()),
          e);
    }
  }

  public void use(Check next) {
    check = next;
  }

  int port() {
    return server.port();
  }

  @Override
  public void close() {
    server.close();
    threads.close();
  }

  private void answer(BlockingExchange exchange) throws IOException {
    try {
      require(String.valueOf(exchange.getRequestURI().getRawPath()));
      Request.reply(exchange, 200, Map.of());
    } catch (HttpError e) {
      Request.reply(exchange, e.status(), new Api.Problem(String.valueOf(e.getMessage())));
    }
  }

  private void require(String path) {
    Check now = check;
    switch (path) {
      case "/health" -> ask(now.thread, () -> "");
      case "/health/ready" -> {
        ask(now.thread, now.whyNotReady);
        ask(Runnable::run, now.whyCutOff);
      }
      default -> throw new HttpError(404, "this port has /health and /health/ready");
    }
  }

  private static void ask(Executor thread, Supplier<String> problem) {
    String why;
    try {
      why =
          CompletableFuture.supplyAsync(problem, thread)
              .get(ANSWER_LIMIT_MS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException e) {
      why = "its main thread does not answer";
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      why = "it is shutting down";
    }
    if (!why.isEmpty()) {
      throw new HttpError(503, why);
    }
  }
}
