package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One call of a {@link Gateway}, through all its tries. Used on its links' thread. */
final class GatewayCall implements GatewayLink.Listener {
  /** A gateway is told to answer within this, so that a frozen one shows by its silence. */
  private static final long TRY_MS = 1_500;

  private static final long SILENCE_MS = TRY_MS + 500;

  /** Between two rounds of all gateways. */
  private static final long PAUSE_MS = 100;

  /** Refusals double the pause up to this, so that repeats add little to an overload. */
  private static final long MAX_PAUSE_MS = 1_000;

  /** A refused call begins no round this close to its end, which would leave its outcome open. */
  private static final long LAST_ROUND_MS = 500;

  /** The target ends where a further query parameter can follow. */
  record Message(String target, Map<String, String> headers, byte[] body) {}

  final CompletableFuture<Decision> answer = new CompletableFuture<>();

  private final EventLoop loop;
  private final List<GatewayLink> links;
  private final Message message;
  private final Duration patience;
  private final int turn;

  /** In this round. The least burdened comes first, so a slow gateway gets few calls. */
  private final List<GatewayLink> untried = new ArrayList<>();

  private final long madeAtNanos = System.nanoTime();
  private long pauseMs = PAUSE_MS;
  private boolean wasRefusedInRound;
  private boolean mayBeStored;
  private boolean isWaiting;
  private String problem = "no gateway has answered";

  GatewayCall(
      EventLoop loop, List<GatewayLink> links, int turn, Message message, Duration patience) {
    this.loop = loop;
    this.links = links;
    this.message = message;
    this.patience = patience;
    this.turn = turn;
  }

  void start() {
    // The loop cancels its timers as it ends, which also ends the call.
    Future<?> timer =
        loop.schedule(() -> {}, patience.toNanos(), TimeUnit.NANOSECONDS)
            .addListener(over -> giveUp());
    var unused = answer.whenComplete((decision, failure) -> timer.cancel(false));
    send();
  }

  @Override
  public void answered(FullHttpResponse response) {
    isWaiting = false;
    int status = response.status().code();
    String body = response.content().toString(UTF_8).strip();
    if (status == 200) {
      complete(response, body);
      return;
    }
    problem = problemIn(body, status);
    mayBeStored |= new DecideException(status, problem).isOpen();
    wasRefusedInRound |= status == 429;
    if (status == 429 || status == 502 || status == 503 || status == 504) {
      tryAgain();
    } else {
      answer.completeExceptionally(new DecideException(status, problem, mayBeStored));
    }
  }

  @Override
  public void failed(boolean wasSent, String why) {
    isWaiting = false;
    mayBeStored |= wasSent;
    problem = wasRefusedInRound ? problem : why;
    tryAgain();
  }

  @Override
  public boolean isWanted() {
    return !answer.isDone();
  }

  private void send() {
    if (answer.isDone()) {
      return;
    }
    if (untried.isEmpty()) {
      untried.addAll(links);
      Collections.rotate(untried, turn);
      wasRefusedInRound = false;
    }
    GatewayLink link = Collections.min(untried, Comparator.comparingInt(GatewayLink::burden));
    untried.remove(link);
    isWaiting = true;
    link.send(this::request, SILENCE_MS, this);
  }

  private void tryAgain() {
    if (loop.isShuttingDown()) {
      giveUp();
    } else if (!untried.isEmpty()) {
      send();
    } else {
      endRound();
    }
  }

  private void endRound() {
    pauseMs = wasRefusedInRound && !mayBeStored ? Math.min(2 * pauseMs, MAX_PAUSE_MS) : PAUSE_MS;
    long leftMs = patience.minusNanos(System.nanoTime() - madeAtNanos).toMillis();
    if (wasRefusedInRound && !mayBeStored && leftMs < pauseMs + LAST_ROUND_MS) {
      giveUp();
    } else {
      var unused = loop.schedule(this::send, pauseMs, TimeUnit.MILLISECONDS);
    }
  }

  private void giveUp() {
    if (!answer.isDone()) {
      answer.completeExceptionally(
          mayBeStored || isWaiting
              ? new DecideException(
                  504, "the outcome is open, so call again with the same key (" + problem + ")")
              : new DecideException(429, problem));
    }
  }

  private FullHttpRequest request() {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            message.target + "wait_ms=" + TRY_MS,
            Unpooled.wrappedBuffer(message.body));
    message.headers.forEach(request.headers()::add);
    request.headers().addInt("Content-Length", message.body.length);
    return request;
  }

  private void complete(FullHttpResponse response, String json) {
    try {
      answer.complete(
          new Decision(
              Long.parseLong(response.headers().get(Decision.BATCH_HEADER)),
              Integer.parseInt(response.headers().get(Decision.PARTITION_HEADER)),
              Long.parseLong(response.headers().get(Decision.OFFSET_HEADER)),
              json));
    } catch (NumberFormatException e) {
      answer.completeExceptionally(
          new DecideException(502, "the answer lacks a gateway's headers; check the URLs"));
    }
  }

  /** A proxy's answer may be anything. */
  private static String problemIn(String body, int status) {
    String otherwise = "the answer has the status " + status;
    try {
      return Json.MAPPER.readTree(body).path("error").asText(otherwise);
    } catch (IOException e) {
      return otherwise;
    }
  }
}
