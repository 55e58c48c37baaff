package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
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
import takt.platform.Secret;
import takt.runtime.JobFailedException;

/**
 * What every request passes: the check of the secret and of room on the way in, and errors on the
 * way out.
 */
final class Gate implements HttpHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Gate.class);
  private static final Set<String> OPEN_PATHS = Set.of("/health", "/health/leader");
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private final Secret secret;
  private final Routes routes;
  private final Admission admission = new Admission();
  private final Supplier<Optional<String>> otherLeader;

  /** The supplier gives the leader's URL, unless that is unknown or this coordinator's own. */
  Gate(Secret secret, Routes routes, Supplier<Optional<String>> otherLeader) {
    this.secret = secret;
    this.routes = routes;
    this.otherLeader = otherLeader;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Security-Policy", POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    headers.set("Referrer-Policy", "no-referrer");
    headers.set("Cache-Control", "no-store");
    try {
      Runnable leave = admit(exchange);
      try {
        dispatch(exchange);
      } finally {
        leave.run();
      }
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
      if (status == 429 || status == 503) {
        headers.set("Retry-After", "1");
      }
      String bug = "this is a bug, which the coordinator's log tells more of: " + e;
      Request.reply(
          exchange, status, new Api.Problem(status == 500 ? bug : String.valueOf(e.getMessage())));
    }
    exchange.close();
  }

  /** Returns what to call once the request has been answered. */
  private Runnable admit(HttpExchange exchange) {
    if (OPEN_PATHS.contains(String.valueOf(exchange.getRequestURI().getRawPath()))) {
      return () -> {};
    }
    if (!secret.matchesToken(offeredSecret(exchange))) {
      // Chromium takes only one challenge from a header.
      exchange.getResponseHeaders().add("WWW-Authenticate", "Basic realm=\"Takt\"");
      exchange.getResponseHeaders().add("WWW-Authenticate", "Bearer realm=\"Takt\"");
      throw new HttpError(
          401,
          "this needs the text of the cluster's 'secret' file: send 'Authorization: Bearer SECRET',"
              + " or in a browser give it as the password, with any user name");
    }
    return admission.enter(exchange);
  }

  /**
   * A browser repeats a password by itself, even for a form on another site, so one counts only for
   * requests that change nothing.
   */
  private static String offeredSecret(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    String[] parts = header == null ? new String[0] : header.strip().split(" +", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1];
    }
    if (parts.length == 2
        && parts[0].equalsIgnoreCase("Basic")
        && exchange.getRequestMethod().equals("GET")) {
      try {
        String login = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
        return login.substring(login.indexOf(':') + 1);
      } catch (IllegalArgumentException notBase64) {
        return "";
      }
    }
    return "";
  }

  private void dispatch(HttpExchange exchange) throws IOException {
    try {
      routes.dispatch(exchange);
    } catch (NotLeaderException e) {
      String leader =
          otherLeader
              .get()
              .orElseThrow(
                  () ->
                      Admission.notBegun(
                          exchange, "no coordinator leads at the moment; try again"));
      String query = exchange.getRequestURI().getRawQuery();
      String target = exchange.getRequestURI().getRawPath() + (query == null ? "" : "?" + query);
      exchange.getResponseHeaders().set("Location", leader + target);
      throw new HttpError(307, "this coordinator stands by; the leader is at " + leader);
    }
  }

  private static int statusOf(RuntimeException e) {
    if (e instanceof HttpError error) {
      return error.status();
    } else if (e instanceof NotFoundException) {
      return 404;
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
