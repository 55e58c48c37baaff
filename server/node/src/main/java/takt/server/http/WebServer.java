package takt.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.platform.HostAndPort;
import takt.platform.RealWorld;
import takt.platform.Transports;

/**
 * An HTTP/1.1 server. A connection takes no thread, and neither does a {@link Call}, so thousands
 * can wait. Any other request gets a thread once its headers have come.
 */
final class WebServer implements AutoCloseable {
  /**
   * Further ones are closed at once, since the rest of the node needs to open files too, and each
   * takes a few KiB of the heap.
   */
  static final int MAX_CONNECTIONS =
      (int)
          Math.min(
              Math.min(1 << 17, Runtime.getRuntime().maxMemory() / (16 << 10)),
              ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                  ? unix.getMaxFileDescriptorCount() / 4 * 3
                  : Long.MAX_VALUE);

  /** Callers open a connection for each call that waits, so a short stall brings thousands. */
  private static final int BACKLOG = 8192;

  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  static final int MAX_HEAD_BYTES = MAX_LINE_BYTES + MAX_HEADER_BYTES;

  /**
   * Beyond this the oldest is cut, so requests that lack their headers never keep a new one out.
   */
  private static final int MAX_UNFINISHED = 2048;

  /** Who answers what. */
  record Handlers(
      Function<HttpRequest, Optional<Call.Handler>> ofCalls,
      BlockingExchange.Handler ofOthers,
      Executor threads) {}

  final ByteBudget budget;

  /** These two reserve on the sockets' threads, and so never wait. */
  final ByteBudget.Share ofCalls;

  final ByteBudget.Share ofConnections;

  private final EventLoopGroup loops;
  private final Channel listener;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  /** Oldest first. */
  private final Set<Connection> unfinished = new LinkedHashSet<>();

  private volatile @Nullable Handlers handlers;
  private volatile boolean isClosed;

  /** Takes the port. Connections wait there until it is started. */
  WebServer(String name, HostAndPort listen, Optional<SslContext> tls) throws IOException {
    this(name, listen, tls, ByteBudget.ofHeap());
  }

  WebServer(String name, HostAndPort listen, Optional<SslContext> tls, ByteBudget budget)
      throws IOException {
    this.budget = budget;
    ofCalls = budget.share(Duration.ZERO);
    ofConnections = budget.shareOfConnections();
    loops = Transports.loops(name + "-sockets");
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Transports.listening())
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel, tls);
                  }
                })
            .bind(listen.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    listener = bound.channel();
  }

  int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  void start(Handlers all) {
    handlers = all;
    listener.config().setAutoRead(true);
    var unused =
        listener
            .eventLoop()
            .scheduleWithFixedDelay(
                Vital.task(() -> connections.forEach(Connection::cutIfOverdue)),
                1,
                1,
                TimeUnit.SECONDS);
    for (EventExecutor loop : loops) {
      var unusedEnd =
          loop.terminationFuture()
              .addListener(
                  ended -> {
                    if (!isClosed) {
                      RealWorld.halt(
                          new IllegalStateException(
                              "a thread that serves HTTP has ended", ended.cause()));
                    }
                  });
    }
  }

  @Override
  public void close() {
    isClosed = true;
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }

  /** Whether callers must give their connections back. */
  boolean isCrowded() {
    return connections.size() > MAX_CONNECTIONS / 10 * 9;
  }

  synchronized void awaitsHeaders(Connection connection) {
    unfinished.add(connection);
    if (unfinished.size() > MAX_UNFINISHED) {
      Connection oldest = unfinished.iterator().next();
      unfinished.remove(oldest);
      oldest.cut();
    }
  }

  synchronized void hasHeaders(Connection connection) {
    unfinished.remove(connection);
  }

  private void accept(Channel channel, Optional<SslContext> tls) {
    if (connections.size() >= MAX_CONNECTIONS) {
      var unused = channel.close();
      return;
    }
    Connection connection = new Connection(this, Objects.requireNonNull(handlers), channel);
    connections.add(connection);
    var unused =
        channel
            .closeFuture()
            .addListener(
                closed -> {
                  connections.remove(connection);
                  hasHeaders(connection);
                });
    channel.pipeline().addLast(connection.watchOfBytes());
    tls.ifPresent(context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setHeadersFactory(new FewHeaders())
            .setTrailersFactory(new FewHeaders())
            .setMaxChunkSize(64 << 10);
    channel
        .pipeline()
        .addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder(), connection);
  }
}
