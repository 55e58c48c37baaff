package takt.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.client.NoRoomException;
import takt.client.Room;

/**
 * One client's requests, which are served one after another. At any time the client has a deadline
 * for its next step. It runs on its channel's thread, unless a method says otherwise.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the channel.
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Duration FOR_HEADERS = Duration.ofSeconds(10);
  private static final Duration FOR_A_BODY = Duration.ofMinutes(2);
  private static final Duration FOR_AN_ANSWER = Duration.ofHours(1);
  private static final Duration IDLE = Duration.ofSeconds(30);

  /** Callers keep spare connections for a stall, when it would be too late to open them. */
  private static final Duration IDLE_AFTER_A_CALL = Duration.ofMinutes(10);

  /** A usual request takes less, and the bound on connections covers that. */
  private static final int UNRESERVED_BYTES = 6 << 10;

  /** What a header, or a part of a request, takes beside its text. */
  private static final int OVERHEAD_BYTES = 128;

  /** An answer that is in the way of others is cut once its client is this far behind 1 MB/s. */
  private static final Duration FOR_A_WRITE = Duration.ofSeconds(5);

  private record Write(
      ChannelFuture done, int sizeBytes, long sinceNanos, ByteBudget.Share.Lease room) {
    boolean mustGiveWay() {
      return !done.isDone()
          && System.nanoTime() - sinceNanos > FOR_A_WRITE.toNanos() + 1000L * sizeBytes
          && room.isInTheWay(sinceNanos);
    }
  }

  /** A request that is being served. */
  interface Receiver {
    /** The bytes are only lent. */
    void receive(ByteBuf body, boolean isLast);

    /** Whether it wants no more of the body for now. */
    default boolean isFull() {
      return false;
    }

    /** What it holds of the body, and has not reserved itself. */
    default int bufferedBytes() {
      return 0;
    }

    /** Hears that the connection has ended. */
    void broken();
  }

  final WebServer server;
  final Channel channel;
  private final WebServer.Handlers handlers;

  /** What has come of later requests. Nothing more is read while there is any. */
  private final Deque<HttpObject> later = new ArrayDeque<>();

  private final ByteBudget.Share.Lease lease;
  private final Room.Part room;
  private long laterBytes;

  /** The decoder keeps a buffer for the longest line that it has met. */
  private long largestHeadBytes;

  /** What has come since the decoder last gave anything. */
  private long undecodedBytes;

  private @Nullable Receiver current;
  private boolean hasBody;
  private boolean isAnswered;
  private boolean staysOpen;
  private boolean hasBegun;
  private boolean isListed;
  private boolean hasInputEnded;
  private boolean isServing;
  private volatile long deadlineNanos;
  private volatile @Nullable Write lastWrite;

  Connection(WebServer server, WebServer.Handlers handlers, Channel channel) {
    this.server = server;
    this.handlers = handlers;
    this.channel = channel;
    lease = server.ofConnections.lease();
    room = lease.part();
    allow(IDLE);
  }

  /** Goes before TLS, so that a handshake counts as the start of a request. */
  ChannelHandler watchOfBytes() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (current == null && !hasBegun) {
          hasBegun = true;
          allow(FOR_HEADERS);
        }
        undecodedBytes += bytes instanceof ByteBuf read ? read.readableBytes() : 0;
        context.fireChannelRead(bytes);
        reserveOrCut();
        if (hasBegun && !isListed && channel.isOpen()) {
          isListed = true;
          server.awaitsHeaders(Connection.this);
        }
      }
    };
  }

  static boolean mayStayOpen(HttpRequest head) {
    return head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
  }

  /** Hears that all of the current request's answer has been written. */
  void answered(boolean mayStayOpen) {
    isAnswered = true;
    staysOpen &= mayStayOpen;
    // The rest of the body is read, since a client that is reset while it sends loses the answer.
    allow(FOR_HEADERS);
    serve();
  }

  /** Serves what has come, and reads more if there is room for that. */
  void serve() {
    if (isServing) {
      return;
    }
    isServing = true;
    while (channel.isOpen()) {
      if (current != null && hasBody && isAnswered && staysOpen) {
        allow(current instanceof Call ? IDLE_AFTER_A_CALL : IDLE);
        current = null;
      }
      if (later.isEmpty() || (current == null ? !channel.isWritable() : hasBody)) {
        break;
      }
      HttpObject next = later.remove();
      laterBytes -= weightBytes(next);
      try {
        take(next);
      } finally {
        ReferenceCountUtil.release(next);
      }
    }
    isServing = false;
    reserveOrCut();
    boolean isOver =
        current == null ? hasInputEnded && later.isEmpty() : hasBody ? isAnswered : hasInputEnded;
    if (isOver) {
      closeOnceSent();
    }
    // Netty closes a channel that is asked to read after its input has ended.
    channel
        .config()
        .setAutoRead(
            !hasInputEnded
                && later.isEmpty()
                && (current == null || isAnswered || !current.isFull()));
  }

  /** On any thread. */
  void cut() {
    channel.close();
  }

  /** On any thread. */
  void cutIfOverdue() {
    Write write = lastWrite;
    if (System.nanoTime() - deadlineNanos > 0 || (write != null && write.mustGiveWay())) {
      cut();
    }
  }

  /** Sends some of an answer that holds this room. On any thread. */
  ChannelFuture send(HttpContent part, ByteBudget.Share.Lease itsRoom) {
    int sizeBytes = part.content().readableBytes();
    ChannelFuture done = channel.writeAndFlush(part);
    lastWrite = new Write(done, sizeBytes, System.nanoTime(), itsRoom);
    return done;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpObject part && channel.isOpen()) {
      later.add(part);
      long weightBytes = weightBytes(part);
      laterBytes += weightBytes;
      if (part instanceof HttpContent content) {
        weightBytes -= content.content().readableBytes();
      }
      largestHeadBytes = Math.max(largestHeadBytes, weightBytes);
      undecodedBytes = 0;
      serve();
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    serve();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      serve();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    later.forEach(ReferenceCountUtil::release);
    later.clear();
    lease.close();
    if (current != null) {
      current.broken();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException || cause.getCause() instanceof IOException) {
      LOG.debug("The connection from {} has failed: {}", channel.remoteAddress(), cause.toString());
    } else {
      LOG.error("A request from {} has failed", channel.remoteAddress(), cause);
    }
    cut();
  }

  /** Bytes come unasked, so they are reserved once they are here, one read at a time. */
  private void reserveOrCut() {
    long headBytes = Math.max(largestHeadBytes, Math.min(undecodedBytes, WebServer.MAX_HEAD_BYTES));
    long heldBytes = 3 * headBytes + laterBytes + (current == null ? 0 : current.bufferedBytes());
    try {
      room.resize(Math.max(0, heldBytes - UNRESERVED_BYTES));
    } catch (NoRoomException e) {
      LOG.debug("The connection from {} is cut: {}", channel.remoteAddress(), e.getMessage());
      cut();
    }
  }

  private static long weightBytes(HttpObject part) {
    long bytes = 2 * OVERHEAD_BYTES;
    if (part instanceof HttpRequest head) {
      bytes += head.uri().length() + weightBytes(head.headers());
    }
    if (part instanceof LastHttpContent last) {
      bytes += weightBytes(last.trailingHeaders());
    }
    return bytes + (part instanceof HttpContent content ? content.content().readableBytes() : 0);
  }

  private static long weightBytes(HttpHeaders headers) {
    long bytes = 0;
    for (var all = headers.iteratorCharSequence(); all.hasNext(); ) {
      var header = all.next();
      bytes += OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  private void take(HttpObject part) {
    if (part.decoderResult().isFailure()) {
      refuse(part.decoderResult().cause());
    } else if (part instanceof HttpRequest head) {
      begin(head);
    } else if (part instanceof HttpContent content) {
      hasBody = part instanceof LastHttpContent;
      if (!isAnswered) {
        if (hasBody) {
          allow(FOR_AN_ANSWER);
        }
        Objects.requireNonNull(current).receive(content.content(), hasBody);
      }
    }
  }

  private void begin(HttpRequest head) {
    if (isListed) {
      server.hasHeaders(this);
    }
    isListed = false;
    hasBegun = false;
    hasBody = false;
    isAnswered = false;
    staysOpen = mayStayOpen(head);
    allow(FOR_A_BODY);
    if (HttpUtil.is100ContinueExpected(head)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    Optional<Call.Handler> handler = handlers.ofCalls().apply(head);
    if (handler.isPresent()) {
      Call call = new Call(this, head, handler.get());
      current = call;
      call.begin();
      return;
    }
    try {
      BlockingExchange exchange = new BlockingExchange(this, head);
      handlers.threads().execute(() -> exchange.serve(handlers.ofOthers()));
      current = exchange;
    } catch (URISyntaxException e) {
      refuse(e);
    } catch (RejectedExecutionException e) {
      cut();
    }
  }

  /** The message of the cause is not shown, since it may quote a secret. */
  private void refuse(Throwable cause) {
    if (current != null) {
      cut();
      return;
    }
    HttpError error =
        cause instanceof TooLongFrameException
            ? new HttpError(431, "the request's line or headers are too long")
            : new HttpError(400, "the request's line or headers are not valid HTTP");
    FullHttpResponse answer = Call.answerOf(error);
    HttpUtil.setKeepAlive(answer, false);
    channel.writeAndFlush(answer);
    cut();
  }

  private void closeOnceSent() {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void allow(Duration time) {
    deadlineNanos = System.nanoTime() + time.toNanos();
  }
}
