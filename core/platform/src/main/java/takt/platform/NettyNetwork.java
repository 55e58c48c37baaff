package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.ClusterId;
import takt.base.Network;
import takt.base.Protocol;

/** The network: a TCP connection to each peer, all served by the node's loop. */
final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final long WARNING_GAP_MS = 10_000;

  /** A new dial, from a new port, gets through sooner than TCP's own slowing retries. */
  private static final int CONNECT_TIMEOUT_MS = 1_200;

  /**
   * A connection ends when its peer has taken nothing for this long. TCP would keep it for a
   * quarter of an hour, and retry so seldom that the link stayed silent long after its path had
   * healed.
   */
  private static final int SILENCE_LIMIT_MS = 5_000;

  /**
   * An idle link is probed this often. A worker among hundreds has about a hundred of those, and
   * both ends probe. Some networks forget a path after half a minute without a packet.
   */
  private static final int PROBE_SECONDS = 20;

  private final NettyLoop loop;
  private final ByteBufAllocator allocator;
  private final Executor lookups;
  private final Secret secret;
  private final Protocol protocol;
  private final @Nullable Tls tls;
  private final @Nullable SslContext dialerTls;
  private final Map<String, PeerLink> links = new HashMap<>();
  private volatile LinkNames names;
  private ClusterId cluster = ClusterId.NONE;
  private @Nullable Channel listener;
  private @Nullable Receiver receiver;
  private Consumer<String> onDenial = reason -> {};
  private long nextWarningMs = Long.MIN_VALUE;

  NettyNetwork(
      NettyLoop loop,
      ByteBufAllocator allocator,
      Executor lookups,
      Access access,
      Protocol protocol) {
    this.protocol = protocol;
    this.loop = loop;
    this.allocator = allocator;
    this.lookups = lookups;
    names = LinkNames.ofNewClient(access.settings().members());
    secret = access.secret();
    tls = access.tls().orElse(null);
    dialerTls = tls == null ? null : tls.clientContext();
  }

  /**
   * Takes a port, off the loop. Peers are accepted once there is a receiver. An advertised port of
   * 0 stands for the one that was taken.
   */
  void bind(HostAndPort listen, HostAndPort advertised) {
    SslContext acceptorTls = tls == null ? null : tls.serverContext();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.events())
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    attach(channel, acceptorTls, null);
                  }
                })
            .bind(listen.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new SetupException(
          "cannot listen on %s (%s); stop what holds the port, or choose another address"
              .formatted(listen, bound.cause()),
          bound.cause());
    }
    listener = bound.channel();
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    String address = (advertised.port() == 0 ? advertised.withPort(port) : advertised).toString();
    if (address.getBytes(UTF_8).length > Handshake.MAX_NAME_BYTES) {
      throw new SetupException("the address " + address + " is too long; advertise a shorter one");
    }
    names = new LinkNames(address, names.members());
  }

  @Override
  public String address() {
    return names.own();
  }

  @Override
  public void listen(Receiver receiver) {
    this.receiver = receiver;
    if (listener != null) {
      listener.config().setAutoRead(true);
    }
  }

  @Override
  public void connect(String peer) {
    if (!peer.equals(address())) {
      link(peer).connect();
    }
  }

  @Override
  public void send(String peer, ByteBuf message) {
    if (message.readableBytes() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message of " + message.readableBytes() + " bytes");
    }
    link(peer).send(message);
  }

  LinkNames names() {
    return names;
  }

  NettyLoop loop() {
    return loop;
  }

  Secret secret() {
    return secret;
  }

  Protocol protocol() {
    return protocol;
  }

  ClusterId cluster() {
    return cluster;
  }

  void joined(ClusterId id) {
    cluster = id;
  }

  PeerLink link(String peer) {
    return links.computeIfAbsent(peer, key -> new PeerLink(this, key));
  }

  void forget(PeerLink link) {
    links.remove(link.address(), link);
  }

  void deliver(String from, ByteBuf message) {
    Receiver current = receiver;
    if (current != null) {
      loop.guarded(() -> current.receive(from, message));
    }
  }

  void broken(String peer, boolean refused) {
    Receiver current = receiver;
    if (current != null) {
      loop.guarded(() -> current.broken(peer, refused));
    }
  }

  /**
   * Sets what to do whenever a peer that was dialed turns out to be of another cluster or protocol.
   */
  void onDenial(Consumer<String> action) {
    onDenial = action;
  }

  void denied(String reason) {
    loop.guarded(() -> onDenial.accept(reason));
  }

  void warnOfRefusal(String peer, String reason) {
    if (loop.millis() >= nextWarningMs) {
      nextWarningMs = loop.millis() + WARNING_GAP_MS;
      LOG.warn("Refused {}: {}", peer, reason);
    }
  }

  /**
   * Starts one dial, with a look-up of its own. The link hears of the result later, never inside
   * this call.
   */
  void dial(PeerLink link) {
    if (LinkNames.isClient(link.address())) {
      loop.execute(() -> link.dialFailed("a client cannot be dialed", true));
      return;
    }
    lookups.execute(
        () -> {
          try {
            InetSocketAddress target = HostAndPort.parse(link.address()).resolve();
            loop.execute(() -> dial(link, target));
          } catch (SetupException e) {
            loop.execute(() -> link.dialFailed(String.valueOf(e.getMessage()), false));
          }
        });
  }

  private void dial(PeerLink link, InetSocketAddress target) {
    if (link.isOpen() || target.isUnresolved()) {
      link.dialFailed(link.isOpen() ? "the peer dialed first" : "its name is unknown", false);
      return;
    }
    Channel channel;
    try {
      channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    } catch (ChannelException e) {
      link.dialFailed(e.toString(), false); // Out of file descriptors, for now.
      return;
    }
    SocketConnection connection = attach(channel, dialerTls, link);
    link.dialing(connection);
    ChannelFutureListener onConnected =
        connected -> {
          Throwable cause = connected.cause();
          if (cause != null) {
            connection.close(cause.toString());
            loop.guarded(() -> link.ended(connection, cause.toString(), isRefusal(cause)));
          }
        };
    loop.events()
        .register(channel)
        .addListener(
            (ChannelFutureListener)
                registered ->
                    (registered.isSuccess() ? channel.connect(target) : registered)
                        .addListener(onConnected));
  }

  /** Netty's own timeout, and the system's, are connect exceptions too. */
  private static boolean isRefusal(Throwable cause) {
    return cause instanceof ConnectException
        && String.valueOf(cause.getMessage()).matches("(?is).*(refused|error\\(-111\\)).*");
  }

  private SocketConnection attach(
      Channel channel, @Nullable SslContext context, @Nullable PeerLink link) {
    ChannelConfig config = channel.config();
    config.setAllocator(allocator).setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, SILENCE_LIMIT_MS);
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, PROBE_SECONDS);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, SILENCE_LIMIT_MS / 1000);
    }
    return new SocketConnection(this, channel, context, link);
  }

  /** On the loop, just before it closes every socket. */
  void close() {
    links.values().forEach(PeerLink::close);
  }
}
