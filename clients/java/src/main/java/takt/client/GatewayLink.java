package takt.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.platform.Transports;

/**
 * One thread's connections to one gateway. Each has one request at a time, and is kept for later
 * ones. Used on that thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the channel.
final class GatewayLink {
  /** Beyond this, a request that finds no free connection is not sent. */
  private static final int MAX_QUEUED = 100_000;

  /**
   * To open a connection costs both ends far more than a call. Were one opened for each call that
   * finds none free, a short stall would make itself longer.
   */
  private static final int MAX_OPENING = 16;

  private static final long PROBE_MS = 1_000;
  private static final int DIAL_MS = 2_000;
  private static final int MAX_ANSWER_BYTES = 256 << 20;

  /** Hears once what became of a request. */
  interface Listener {
    /** The answer is only lent. */
    void answered(FullHttpResponse answer);

    void failed(boolean wasSent, String why);

    /** If not, a request that still waits for a connection is dropped. */
    boolean isWanted();
  }

  private final URI url;
  private final Bootstrap dialer;
  private final EventLoop loop;
  private final int maxConnections;
  private final Optional<SslContext> tls;
  private final Deque<Line> idle = new ArrayDeque<>();
  private final Deque<Request> queued = new ArrayDeque<>();
  private int connections;
  private int opening;
  private boolean isSuspect;
  private long probedAtNanos;

  GatewayLink(URI url, Optional<SslContext> tls, EventLoop loop, int maxConnections) {
    this.url = url;
    this.tls = tls;
    this.loop = loop;
    this.maxConnections = maxConnections;
    dialer =
        new Bootstrap()
            .group(loop)
            .channel(Transports.dialing())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, DIAL_MS);
  }

  /**
   * How many requests wait here. It is above any such number from a failure until the gateway
   * answers again, which it is asked to now and then.
   */
  int burden() {
    if (isSuspect && System.nanoTime() - probedAtNanos > TimeUnit.MILLISECONDS.toNanos(PROBE_MS)) {
      probedAtNanos = System.nanoTime();
      send(
          () -> new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/health"),
          PROBE_MS,
          null);
    }
    return isSuspect ? Integer.MAX_VALUE : connections - opening - idle.size() + queued.size();
  }

  /**
   * @param limitMs for the answer, from when the request is sent
   */
  void send(Supplier<FullHttpRequest> message, long limitMs, @Nullable Listener listener) {
    Request request = new Request(message, limitMs, listener);
    Line line = idle.pollLast();
    if (line != null) {
      line.send(request);
    } else if (queued.size() < MAX_QUEUED) {
      queued.add(request);
      maybeOpen();
    } else {
      request.fail("too many calls wait for a connection to it");
    }
  }

  /** Fails the requests that have no connection. */
  void failQueued(String why) {
    List<Request> all = List.copyOf(queued);
    queued.clear();
    all.forEach(request -> request.fail(why));
  }

  private void maybeOpen() {
    if (opening < Math.min(MAX_OPENING, queued.size()) && connections < maxConnections) {
      new Line().open();
    }
  }

  private final class Request {
    final Supplier<FullHttpRequest> message;
    final long limitMs;
    final @Nullable Listener listener;
    Future<?> timer = loop.newSucceededFuture(null);
    boolean wasSent;

    Request(Supplier<FullHttpRequest> message, long limitMs, @Nullable Listener listener) {
      this.message = message;
      this.limitMs = limitMs;
      this.listener = listener;
    }

    boolean isWanted() {
      return listener == null || listener.isWanted();
    }

    void fail(String why) {
      timer.cancel(false);
      if (listener != null) {
        listener.failed(wasSent, url + ": " + why);
      }
    }
  }

  /** One connection. */
  private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Channel channel;
    private @Nullable Request current;
    private String trouble = "the connection has ended";
    private long usedAtNanos;

    void open() {
      connections++;
      opening++;
      int port = url.getPort() >= 0 ? url.getPort() : tls.isPresent() ? 443 : 80;
      ChannelFuture dialed =
          dialer
              .clone()
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel made) {
                      tls.ifPresent(
                          context -> made.pipeline().addLast(handshake(context, made, port)));
                      made.pipeline()
                          .addLast(
                              new HttpClientCodec(),
                              new HttpObjectAggregator(MAX_ANSWER_BYTES),
                              Line.this);
                    }
                  })
              .connect(url.getHost(), port);
      channel = dialed.channel();
      dialed.addListener(
          over -> {
            SslHandler handshake = dialed.channel().pipeline().get(SslHandler.class);
            if (over.isSuccess() && handshake != null) {
              handshake.handshakeFuture().addListener(this::opened);
            } else {
              opened(over);
            }
          });
    }

    private void opened(Future<?> outcome) {
      opening--;
      if (outcome.isSuccess()) {
        takeNext();
        Objects.requireNonNull(channel).closeFuture().addListener(closed -> ended());
        maybeOpen();
      } else {
        connections--;
        isSuspect = true;
        failQueued(Objects.requireNonNullElse(outcome.cause().getMessage(), trouble));
      }
    }

    private void takeNext() {
      while (!queued.isEmpty() && !queued.element().isWanted()) {
        queued.remove();
      }
      if (queued.isEmpty()) {
        usedAtNanos = System.nanoTime();
        idle.add(this);
      } else {
        send(queued.remove());
      }
    }

    void send(Request request) {
      current = request;
      request.wasSent = true;
      usedAtNanos = System.nanoTime();
      request.timer = loop.schedule(this::timeOut, request.limitMs, TimeUnit.MILLISECONDS);
      FullHttpRequest message = request.message.get();
      message.headers().add("Host", url.getAuthority());
      Objects.requireNonNull(channel)
          .writeAndFlush(message)
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse answer) {
      Request request = current;
      if (request == null || answer.decoderResult().isFailure()) {
        cut("its answer is not valid HTTP");
        return;
      }
      current = null;
      isSuspect = false;
      request.timer.cancel(false);
      if (HttpUtil.isKeepAlive(answer)) {
        takeNext();
      } else {
        context.close();
      }
      if (request.listener != null) {
        request.listener.answered(answer);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      cut(String.valueOf(cause.getMessage()));
    }

    /** What has dropped this connection in silence may have dropped all that were idle by then. */
    private void timeOut() {
      while (!idle.isEmpty() && idle.element().usedAtNanos - usedAtNanos <= 0) {
        idle.remove().cut("it was idle");
      }
      cut("it does not answer");
    }

    private void cut(String why) {
      trouble = why;
      Objects.requireNonNull(channel).close();
    }

    private void ended() {
      connections--;
      Request request = current;
      current = null;
      if (request == null) {
        idle.remove(this);
      } else {
        isSuspect = true;
        request.fail(trouble);
        failQueued(trouble);
      }
      maybeOpen();
    }
  }

  private SslHandler handshake(SslContext context, Channel channel, int port) {
    SslHandler handler = context.newHandler(channel.alloc(), url.getHost(), port);
    handler.setHandshakeTimeoutMillis(DIAL_MS);
    return handler;
  }
}
