package takt.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import takt.engine.meta.Leader;
import takt.platform.Access;

/**
 * Sends requests to whichever coordinator leads. A request that a takeover interrupts goes to the
 * new leader, unless it turns out to have taken effect. Thread-safe.
 */
final class LeaderLink {
  /** A leader may have to store a large jar, or check many files. */
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(5);

  private static final Duration LEADER_CHECK = Duration.ofMillis(200);
  private static final long RETRY_MS = 100;

  /** Either a response, or why there is none. */
  record Outcome(int status, String text) {
    static final int UNKNOWN = 0;
  }

  private final Access access;
  private final MetastoreReads catalog;
  private final HttpClient http;

  LeaderLink(Access access, MetastoreReads catalog) {
    this.access = access;
    this.catalog = catalog;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(Duration.ofSeconds(5));
    access.tls().ifPresent(tls -> builder.sslContext(tls.jdkContext()));
    http = builder.build();
  }

  /**
   * Returns the body of the leader's answer.
   *
   * @param done the answer, if the metastore shows that the request has taken effect; asked only
   *     after a try whose outcome is unknown
   */
  String send(
      String method,
      String path,
      String body,
      Map<String, String> headers,
      Supplier<Optional<String>> done) {
    LeaderPatience patience = new LeaderPatience(System::nanoTime);
    boolean mayBeDone = false;
    String problem = "none has been elected";
    do {
      // Read before 'done' is asked: once a new leader is seen, the old one can change nothing.
      Optional<Leader> leader = catalog.leader();
      Optional<String> answer = mayBeDone ? done.get() : Optional.empty();
      if (answer.isPresent()) {
        return answer.get();
      }
      if (leader.isPresent()) {
        Outcome outcome =
            Waivers.send(path, asked -> tryOnce(leader.get(), method, asked, body, headers));
        if (outcome.status() / 100 == 2) {
          return outcome.text();
        }
        if (!isWorthRetrying(outcome.status())) {
          return (mayBeDone ? done.get() : Optional.<String>empty())
              .orElseThrow(() -> refusal(outcome));
        }
        patience.hadNoAnswerFrom(leader.get().epoch());
        mayBeDone = true;
        problem = leader.get().coordinator().id() + ": " + outcome.text();
      }
      Waits.sleep(RETRY_MS);
    } while (patience.isLeft());
    throw new UnavailableException(
        "no leading coordinator has answered for "
            + LeaderPatience.LIMIT.toSeconds()
            + " s ("
            + problem
            + "); check with 'takt status' that one runs, and whether the request has taken effect");
  }

  static <T> T parse(String json, Class<T> type) {
    try {
      return Json.MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new TaktException(
          "the coordinator's answer is not what this release expects; run the same release as the cluster",
          e);
    }
  }

  private Outcome tryOnce(
      Leader leader, String method, String path, String body, Map<String, String> headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(leader.coordinator().http() + path))
            .header("Authorization", "Bearer " + access.secret().token())
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .timeout(ANSWER_LIMIT);
    headers.forEach(request::header);
    CompletableFuture<HttpResponse<String>> exchange =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    CompletableFuture<Outcome> outcome =
        exchange
            .thenApply(response -> new Outcome(response.statusCode(), response.body()))
            .exceptionally(e -> new Outcome(Outcome.UNKNOWN, String.valueOf(e.getCause())));
    try {
      while (Waits.atMost(LEADER_CHECK, outcome).isEmpty()) {
        // A frozen leader keeps the connection open.
        if (!catalog.leader().equals(Optional.of(leader))) {
          return new Outcome(Outcome.UNKNOWN, "it has lost the lead");
        }
      }
      return outcome.join();
    } finally {
      exchange.cancel(true);
    }
  }

  private static boolean isWorthRetrying(int status) {
    return status == Outcome.UNKNOWN || status == 307 || status == 503;
  }

  private static TaktException refusal(Outcome outcome) {
    String message = parse(outcome.text(), Api.Problem.class).error();
    return outcome.status() == 404 ? new NotFoundException(message) : new TaktException(message);
  }
}
