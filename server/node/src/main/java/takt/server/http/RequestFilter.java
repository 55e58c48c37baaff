package takt.server.http;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.client.Api;
import takt.client.NotFoundException;
import takt.client.TaktException;
import takt.client.UnavailableException;
import takt.engine.coordinator.NotLeaderException;
import takt.runtime.JobFailedException;

/**
 * What every request passes: the check of the secret and of room on the way in, and errors on the
 * way out.
 */
final class RequestFilter implements BlockingExchange.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(RequestFilter.class);
  private static final Set<String> OPEN_PATHS = Set.of("/health", "/health/leader");
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private final SignIn signIn;
  private final HttpRoutes routes;
  private final Strangers strangers;
  private final RequestShares shares;
  private final Supplier<Optional<String>> otherLeader;

  /** The supplier gives the leader's URL, unless that is unknown or this coordinator's own. */
  RequestFilter(
      SignIn signIn,
      HttpRoutes routes,
      Strangers strangers,
      ByteBudget budget,
      Supplier<Optional<String>> otherLeader) {
    this.strangers = strangers;
    shares = new RequestShares(budget);
    this.signIn = signIn;
    this.routes = routes;
    this.otherLeader = otherLeader;
  }

  @Override
  public void handle(BlockingExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Security-Policy", POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    headers.set("Referrer-Policy", "no-referrer");
    headers.set("Cache-Control", "no-store");
    // The status page follows the leader. With a star, browsers show another origin no answer for
    // which they have sent a password by themselves.
    headers.set("Access-Control-Allow-Origin", "*");
    try {
      serve(exchange);
    } catch (UncheckedIOException e) {
      throw new IOException(e);
    } catch (RuntimeException e) {
      int status = statusOf(e);
      if (status == 500) {
        LOG.error(
            "{} {} failed", exchange.getRequestMethod(), exchange.getRequestURI().getRawPath(), e);
      }
      if (exchange.getResponseCode() != -1) {
        throw new IOException("the answer broke off", e); // The server then cuts the connection.
      }
      headers.remove(ReadRoutes.NEXT_BATCH);
      if (status == 429 || status == 503) {
        headers.set("Retry-After", "1");
      }
      String bug = "this is a bug, which the coordinator's log tells more of: " + e;
      Request.reply(
          exchange, status, new Api.Problem(status == 500 ? bug : String.valueOf(e.getMessage())));
    }
  }

  private void serve(BlockingExchange exchange) throws IOException {
    if (OPEN_PATHS.contains(String.valueOf(exchange.getRequestURI().getRawPath()))) {
      shares.serveWithoutAPlace(exchange, room -> dispatch(exchange, room));
    } else if (exchange.getRequestMethod().equals("OPTIONS")
        && exchange.getRequestHeaders().containsKey("Access-Control-Request-Method")) {
      exchange.getResponseHeaders().set("Access-Control-Allow-Headers", "Authorization");
      exchange.sendResponseHeaders(204, -1);
    } else {
      serveBearer(exchange);
    }
  }

  private void serveBearer(BlockingExchange exchange) throws IOException {
    Bearers.Verdict verdict = signIn.check(exchange);
    if (verdict != Bearers.Verdict.ALLOWED) {
      signIn.refuse(exchange, verdict);
    } else if (!strangers.leave()) {
      throw new IOException("the request's headers took too long");
    } else {
      shares.serve(exchange, room -> dispatch(exchange, room));
    }
  }

  /** The page's policy, which lets it ask these other coordinators too. */
  static String policy(List<String> coordinators) {
    return POLICY.replace(
        "connect-src 'self'", "connect-src 'self' " + String.join(" ", coordinators));
  }

  private void dispatch(BlockingExchange exchange, ByteBudget.Share.Lease room) throws IOException {
    try {
      routes.dispatch(exchange, room);
    } catch (NotLeaderException e) {
      String leader =
          otherLeader
              .get()
              .orElseThrow(
                  () ->
                      RequestShares.notBegun(
                          exchange, "no coordinator leads at the moment; try again"));
      String query = exchange.getRequestURI().getRawQuery();
      String target = exchange.getRequestURI().getRawPath() + (query == null ? "" : "?" + query);
      exchange.getResponseHeaders().set("Location", leader + target);
      throw new HttpError(307, "this coordinator stands by; the leader is at " + leader);
    }
  }

  static int statusOf(RuntimeException e) {
    if (e instanceof HttpError error) {
      return error.status();
    } else if (e instanceof NotFoundException missing) {
      return missing.hasExpired() ? 410 : 404;
    } else if (e instanceof UnavailableException) {
      return 503;
    }
    boolean refused =
        e instanceof IllegalArgumentException
            || e instanceof JobFailedException
            || e instanceof TaktException;
    return refused ? 400 : 500;
  }
}
