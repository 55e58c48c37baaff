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
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.platform.HostAndPort;
import takt.platform.Transports;

/**
 * An HTTP/1.1 server. A connection takes no thread, and neither does a {@link Call}, so thousands
 * can wait. Any other request gets a thread once its headers have come.
 */
final class WebServer implements AutoCloseable {
  /** Further ones are closed at once, since the rest of the node needs to open files too. */
  static final int MAX_CONNECTIONS =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? (int) Math.min(1 << 17, unix.getMaxFileDescriptorCount() / 4 * 3)
          : 1 << 17;

  /** Callers open a connection for each call that waits, so a short stall brings thousands. */
  private static final int BACKLOG = 8192;

  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;

  /**
   * Beyond this the oldest is cut, so requests that lack their headers never keep a new one out.
   */
  private static final int MAX_UNFINISHED = 2048;

  /** Who answers what. */
  record Handlers(
      Function<HttpRequest, Optional<Call.Handler>> ofCalls,
      BlockingExchange.Handler ofOthers,
      Executor threads) {}

  /** What the bodies of calls take that have not come whole. */
  final AtomicLong arrivingBytes = new AtomicLong();

  private final EventLoopGroup loops;
  private final Channel listener;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  /** Oldest first. */
  private final Set<Connection> unfinished = new LinkedHashSet<>();

  private volatile @Nullable Handlers handlers;

  /** Takes the port. Connections wait there until it is started. */
  WebServer(String name, HostAndPort listen, Optional<SslContext> tls) throws IOException {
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
                () -> connections.forEach(Connection::cutIfOverdue), 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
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
            .setMaxChunkSize(64 << 10);
    channel
        .pipeline()
        .addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder(), connection);
  }
}
