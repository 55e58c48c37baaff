package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import takt.engine.meta.Tokens;
import takt.platform.Secret;

/** Who may ask, and what a browser is told if it may not. */
record SignIn(Secret secret, Bearers bearers) {
  private static final Pattern SPACES = Pattern.compile(" +");
  private static final String PAGE =
      """
      <!doctype html>
      <html lang="en"><meta charset="utf-8"><title>Takt</title>
      <h1>%s</h1>
      %s</html>
      """;

  private static final String ADVICE =
      """
      <p>Sign in with any user name, and the text of the cluster's file <code>secret</code>, or a token that reads, as the password.</p>
      <p><a href="/?not=%d">Try again</a></p>""";

  /**
   * What the status page sends to all coordinators. In place of the secret it gets a text that can
   * only read. That cannot be revoked, so a token stands for itself.
   */
  String pageToken(String authorization) {
    String offered = offered(authorization, true);
    return secret.matchesToken(offered) ? readToken() : offered;
  }

  Bearers.Verdict check(BlockingExchange exchange) {
    String method = exchange.getRequestMethod();
    boolean reads = method.equals("GET");
    String offered = offered(header(exchange), reads);
    return reads && MessageDigest.isEqual(offered.getBytes(UTF_8), readToken().getBytes(UTF_8))
        ? Bearers.Verdict.ALLOWED
        : bearers.check(offered, method, String.valueOf(exchange.getRequestURI().getRawPath()));
  }

  boolean allowsPost(String authorization, String rawPath) {
    return bearers.check(offered(authorization, false), "POST", rawPath) == Bearers.Verdict.ALLOWED;
  }

  private String readToken() {
    return secret.password("status page");
  }

  /**
   * A browser repeats a password by itself, even for a form on another site, so one counts only for
   * requests that change nothing.
   */
  private static String offered(String authorization, boolean reads) {
    String[] parts = SPACES.split(authorization.strip(), 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1];
    }
    return parts.length == 2 && parts[0].equalsIgnoreCase("Basic") && reads
        ? password(parts[1])
        : "";
  }

  private static String password(String basic) {
    try {
      String login = new String(Base64.getDecoder().decode(basic), UTF_8);
      return login.substring(login.indexOf(':') + 1);
    } catch (IllegalArgumentException notBase64) {
      return "";
    }
  }

  /**
   * A browser that is challenged asks for a password again, and shows nothing. So a wrong one gets
   * a page instead, whose link names that password by a small number, and has it challenged.
   */
  void refuse(BlockingExchange exchange, Bearers.Verdict verdict) throws IOException {
    String offered = header(exchange);
    int mark = Math.floorMod(offered.hashCode(), 9973);
    boolean isPage =
        "/".equals(exchange.getRequestURI().getRawPath())
            && exchange
                .getRequestHeaders()
                .getOrDefault("Accept", List.of())
                .toString()
                .contains("text/html");
    if (verdict == Bearers.Verdict.UNSURE) {
      if (!isPage) {
        throw RequestShares.notBegun(exchange, verdict.why());
      }
      exchange.getResponseHeaders().set("Refresh", "2");
      send(
          exchange,
          503,
          "The token cannot be checked, since the metastore does not answer",
          "<p>This page tries again by itself. The cluster's secret works meanwhile.</p>");
      return;
    }
    boolean isNewMistake =
        isPage
            && !offered.isEmpty()
            && !("not=" + mark).equals(exchange.getRequestURI().getRawQuery());
    // Chromium takes only one challenge from a header.
    if (!isNewMistake) {
      exchange.getResponseHeaders().add("WWW-Authenticate", "Basic realm=\"Takt\"");
    }
    exchange.getResponseHeaders().add("WWW-Authenticate", "Bearer realm=\"Takt\"");
    if (!isPage) {
      throw new HttpError(verdict == Bearers.Verdict.FORBIDDEN ? 403 : 401, verdict.why());
    }
    String heading =
        offered.isEmpty()
            ? "This page needs the cluster's secret"
            : verdict == Bearers.Verdict.FORBIDDEN
                ? "That token may not read"
                : offered(offered, true).startsWith(Tokens.PREFIX)
                    ? "That token is revoked, or not this cluster's"
                    : "That is not the cluster's secret";
    send(exchange, 401, heading, ADVICE.formatted(mark));
  }

  private static void send(BlockingExchange exchange, int status, String heading, String rest)
      throws IOException {
    byte[] page = PAGE.formatted(heading, rest).getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
    exchange.sendResponseHeaders(status, page.length);
    exchange.getResponseBody().write(page);
  }

  private static String header(BlockingExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header == null ? "" : header.strip();
  }
}
