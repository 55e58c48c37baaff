package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import takt.platform.Secret;

/** Who may ask, and what a browser is told if it may not. */
record SignIn(Secret secret) {
  private static final String PAGE =
      """
      <!doctype html>
      <html lang="en"><meta charset="utf-8"><title>Takt</title>
      <h1>%s</h1>
      <p>Sign in with any user name, and the text of the cluster's file <code>secret</code> as the password.</p>
      <p><a href="/?not=%d">Try again</a></p></html>
      """;

  /**
   * The status page sends this to all coordinators. It counts only for requests that change
   * nothing.
   */
  String readToken() {
    return secret.password("status page");
  }

  /**
   * A browser repeats a password by itself, even for a form on another site, so one counts only for
   * requests that change nothing.
   */
  boolean allows(HttpExchange exchange) {
    String[] parts = header(exchange).split(" +", 2);
    boolean reads = exchange.getRequestMethod().equals("GET");
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return secret.matchesToken(parts[1])
          || (reads
              && MessageDigest.isEqual(parts[1].getBytes(UTF_8), readToken().getBytes(UTF_8)));
    }
    return parts.length == 2
        && parts[0].equalsIgnoreCase("Basic")
        && reads
        && secret.matchesToken(password(parts[1]));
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
  void refuse(HttpExchange exchange) throws IOException {
    String offered = header(exchange);
    int mark = Math.floorMod(offered.hashCode(), 9973);
    boolean isPage =
        "/".equals(exchange.getRequestURI().getRawPath())
            && exchange
                .getRequestHeaders()
                .getOrDefault("Accept", List.of())
                .toString()
                .contains("text/html");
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
      throw new HttpError(
          401,
          "this needs the text of the cluster's 'secret' file: send 'Authorization: Bearer SECRET', or in a browser give it as the password, with any user name");
    }
    byte[] page =
        PAGE.formatted(
                offered.isEmpty()
                    ? "This page needs the cluster's secret"
                    : "That is not the cluster's secret",
                mark)
            .getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
    exchange.sendResponseHeaders(401, page.length);
    exchange.getResponseBody().write(page);
  }

  private static String header(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header == null ? "" : header.strip();
  }
}
