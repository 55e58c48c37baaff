package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;
import takt.engine.meta.Coordinators;
import takt.platform.Transports;

/**
 * Has jobs decide on single records. A call goes to the gateway that has the fewest waiting. One
 * that gets no answer is sent again, to another, with the same key. Thread-safe; keep one for the
 * life of the process.
 *
 * <pre>{@code
 * try (Gateway gateway = Gateway.connect(urls, token)) {
 *   Decision decision = gateway.decide("pay", paymentId, paymentJson);
 *   String verdict = decision.rows("decisions").get(0).get("decision").asText();
 * }
 * }</pre>
 */
public final class Gateway implements AutoCloseable {
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(30);

  /** To each gateway. Further calls wait for one. */
  private static final int MAX_CONNECTIONS = 4096;

  /** A thread, and its links to all gateways. */
  private record Lane(EventLoop loop, List<GatewayLink> links) {}

  private final EventLoopGroup loops;
  private final List<Lane> lanes = new ArrayList<>();
  private final String authorization;
  private final AtomicInteger turn = new AtomicInteger();

  private Gateway(List<URI> urls, String token, UnaryOperator<SslContextBuilder> trust) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("give the URL of at least one gateway");
    }
    for (URI url : urls) {
      if (url.getHost() == null
          || !String.valueOf(url.getScheme()).matches("https?")
          || url.getPath().length() > 1) {
        throw new IllegalArgumentException(
            "'" + url + "' is no gateway's URL, such as https://HOST:7411");
      }
    }
    authorization = "Bearer " + requireHeader("the token", token.strip());
    Optional<SslContext> tls =
        urls.stream().filter(Gateway::isHttps).findAny().map(any -> contextOf(trust));
    loops = Transports.loops("gateway-calls");
    List<EventLoop> all = new ArrayList<>();
    loops.forEach(loop -> all.add((EventLoop) loop));
    for (EventLoop loop : all) {
      Function<URI, GatewayLink> link =
          url ->
              new GatewayLink(
                  url, tls.filter(context -> isHttps(url)), loop, MAX_CONNECTIONS / all.size());
      lanes.add(new Lane(loop, urls.stream().map(link).toList()));
    }
  }

  /**
   * Does not wait for the network. With HTTPS it trusts what the JVM does.
   *
   * @param urls {@code gateways} of {@code takt status --json}, or a load balancer's
   * @param token one that may send input to the jobs, or the cluster's secret
   */
  public static Gateway connect(List<String> urls, String token) {
    return new Gateway(urls.stream().map(URI::create).toList(), token, usual -> usual);
  }

  /**
   * The same, but it trusts only the cluster's {@code ca.pem}, and as its nodes do: at any host.
   */
  public static Gateway connect(List<String> urls, String token, Path authority) {
    return new Gateway(
        urls.stream().map(URI::create).toList(),
        token,
        own -> own.trustManager(authority.toFile()).endpointIdentificationAlgorithm(null));
  }

  /** Calls all the coordinators that a cluster has now, with its secret. */
  public static Gateway of(TaktClient cluster) {
    List<String> urls =
        cluster.catalog().coordinators().stream().map(Coordinators.Entry::http).toList();
    String secret = cluster.access().secret().token();
    return cluster
        .access()
        .tls()
        .map(tls -> connect(urls, secret, tls.authority()))
        .orElseGet(() -> connect(urls, secret));
  }

  /**
   * Waits up to 30 s for what a job commits for a record.
   *
   * @param key the record's own, and the same in each repeat
   * @throws DecideException if there is no decision
   */
  public Decision decide(String job, String key, String json) {
    try {
      return decideAsync(job, "", key, json, USUAL_PATIENCE).get();
    } catch (InterruptedException e) {
      throw Waits.interrupted(e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DecideException refusal ? refusal : Waits.failed(e.getCause());
    }
  }

  /**
   * Like {@link #decide}, but it does not wait. The answer comes on a thread that must not be held
   * up.
   *
   * @param source empty, unless the job's sources have names
   */
  public CompletableFuture<Decision> decideAsync(
      String job, String source, String key, String json, Duration patience) {
    String target =
        "/v1/decide/"
            + URLEncoder.encode(job, UTF_8)
            + (source.isEmpty() ? "?" : "?source=" + URLEncoder.encode(source, UTF_8) + "&");
    Map<String, String> headers =
        Map.of("Authorization", authorization, "Idempotency-Key", requireHeader("a key", key));
    int number = turn.getAndIncrement() & Integer.MAX_VALUE;
    Lane lane = lanes.get(number % lanes.size());
    GatewayCall call =
        new GatewayCall(
            lane.loop,
            lane.links,
            number / lanes.size(),
            new GatewayCall.Message(target, headers, json.getBytes(UTF_8)),
            patience);
    try {
      lane.loop.execute(call::start);
    } catch (RejectedExecutionException e) {
      throw new TaktException("the client is closed", e);
    }
    return call.answer;
  }

  /** The calls under way fail. */
  @Override
  public void close() {
    if (!loops.isShuttingDown()) {
      lanes.forEach(
          lane ->
              lane.loop.execute(
                  () -> lane.links.forEach(link -> link.failQueued("the client is closed"))));
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }

  /** HTTP would change any other text, so that two keys could become one. */
  private static String requireHeader(String what, String text) {
    if (text.isEmpty()
        || !text.equals(text.trim())
        || text.chars().anyMatch(c -> c < ' ' || c > '~')) {
      throw new IllegalArgumentException(
          what + " must be printable ASCII, with no space at either end");
    }
    return text;
  }

  private static boolean isHttps(URI url) {
    return url.getScheme().equals("https");
  }

  private static SslContext contextOf(UnaryOperator<SslContextBuilder> trust) {
    try {
      return trust
          .apply(SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS"))
          .build();
    } catch (SSLException e) {
      throw new TaktException("the trusted certificates cannot be used: " + e.getMessage(), e);
    }
  }
}
