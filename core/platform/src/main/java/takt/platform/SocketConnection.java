package takt.platform;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.ClusterId;
import takt.base.EventLoop;
import takt.base.Network;
import takt.base.Protocol;

/** One socket, from its handshake to its end. Lives on the loop. */
final class SocketConnection extends ChannelInboundHandlerAdapter implements Handshake.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SocketConnection.class);

  /** A handshake takes milliseconds, and a crowd of clients would hold the loop up with theirs. */
  private static final Executor HANDSHAKES =
      Executors.newSingleThreadExecutor(Daemons.named("handshakes"));

  /** Long, since a cold JVM on a busy core is slow. A dead path is found sooner, by TCP. */
  private static final long HANDSHAKE_TIMEOUT_MS = 10_000;

  /** Short messages are copied together, so that they share a system call and a TLS record. */
  private static final int BUNDLE_BYTES = 16 << 10;

  private final NettyNetwork network;
  private final Channel channel;
  private final MessageReader reader;
  private final EventLoop.Timer deadline;
  private final SendBacklog backlog = new SendBacklog();
  private final boolean dialed;
  private @Nullable PeerLink link;
  private @Nullable ByteBuf bundle;
  private boolean named;
  private boolean proven;
  private boolean tlsFailed;
  private boolean incompatible;
  private boolean crossed;
  private boolean flushDue;
  private String ending = "it was closed by the peer";

  /** A connection that was accepted has no link until the peer has named itself. */
  SocketConnection(
      NettyNetwork network, Channel channel, @Nullable SslContext tls, @Nullable PeerLink link) {
    this.network = network;
    this.channel = channel;
    this.link = link;
    dialed = link != null;
    reader = new MessageReader(channel.alloc(), this::deliver);
    channel.config().setRecvByteBufAllocator(reader.buffers(tls == null, this::deferAck));
    if (tls != null) {
      SslHandler handler = tls.newHandler(channel.alloc(), HANDSHAKES);
      handler.setCloseNotifyFlushTimeoutMillis(100);
      channel.pipeline().addLast(handler);
    }
    channel
        .pipeline()
        .addLast(
            new Handshake(
                network.secret(),
                network.protocol(),
                network.cluster(),
                network.names(),
                link == null ? null : link.address(),
                this));
    channel.pipeline().addLast(this);
    deadline = network.loop().schedule(HANDSHAKE_TIMEOUT_MS, () -> close("it did not answer"));
  }

  /**
   * Lets TCP's acknowledgement ride on the next message the other way, if one leaves within 40 ms.
   * After each pause Linux would send it in a packet of its own as soon as a message is read, and
   * that costs both ends nearly as much as a frame. It forgets this option whenever it has waited
   * in vain.
   */
  private void deferAck() {
    if (channel.isActive() && channel.config() instanceof EpollSocketChannelConfig config) {
      config.setTcpQuickAck(false);
    }
  }

  /** Whether the peer may already count on this connection. */
  boolean isNamed() {
    return named;
  }

  @Override
  public void proving() {
    named = true;
    ending = "it closed the connection; is it of another cluster?";
  }

  @Override
  public void outdated(Protocol peer) {
    refuse(link == null ? String.valueOf(channel.remoteAddress()) : link.address(), peer);
  }

  @Override
  public void proven(Handshake.Ends ends, Protocol peer, ClusterId cluster) {
    deadline.cancel();
    String name = link == null ? ends.dialer() + " at " + channel.remoteAddress() : link.address();
    if (network.protocol().agreedWith(peer).isEmpty()) {
      refuse(name, peer);
      return;
    }
    if (cluster.conflictsWith(network.cluster())) {
      refuse(
          name,
          "it belongs to cluster %s, and this node to %s".formatted(cluster, network.cluster()));
      return;
    }
    if (ends.areCrossed()) {
      refuseCrossed(name, ends);
      return;
    }
    proven = true;
    ending = "it was closed by the peer";
    if (link == null) {
      link = network.link(ends.dialer());
    }
    link.opened(this, dialed);
  }

  /** No denial, since the next dial looks the name up again and may find the right node. */
  private void refuseCrossed(String name, Handshake.Ends ends) {
    crossed = true;
    String reason =
        "a call for %s reached %s; if that lasts, check DNS and --advertise"
            .formatted(ends.meant(), ends.acceptor());
    network.warnOfRefusal(name, reason);
    close(reason);
  }

  private void refuse(String name, Protocol peer) {
    Protocol own = network.protocol();
    String reason =
        "it runs %s release of Takt, with protocol %s, and this one has %s; upgrade %s"
            .formatted(
                peer.newest() < own.newest() ? "an earlier" : "a later",
                peer,
                own,
                peer.newest() < own.newest() ? "it" : "this node or client");
    refuse(name, reason);
  }

  private void refuse(String name, String reason) {
    incompatible = true;
    network.warnOfRefusal(name, reason);
    close(reason);
  }

  /** Takes over the message. Returns false if it had to be dropped. */
  boolean send(ByteBuf message) {
    int size = message.readableBytes();
    if (!backlog.admit(size)) {
      message.release();
      return false;
    }
    if (bundle == null) {
      bundle =
          channel.alloc().ioBuffer(size < Network.SHORT_MESSAGE_BYTES ? size + 256 : Integer.BYTES);
    }
    bundle.writeInt(size);
    if (size < Network.SHORT_MESSAGE_BYTES) {
      bundle.writeBytes(message);
      message.release();
      if (bundle.readableBytes() >= BUNDLE_BYTES) {
        writeBundle();
      }
    } else {
      writeBundle();
      write(message);
    }
    if (!flushDue) {
      flushDue = true;
      network.loop().execute(this::flush);
    }
    return true;
  }

  private void writeBundle() {
    if (bundle != null) {
      ByteBuf full = bundle;
      bundle = null;
      write(full);
    }
  }

  private void write(ByteBuf bytes) {
    int size = bytes.readableBytes();
    channel
        .write(bytes)
        .addListener(
            written -> {
              backlog.sent(size);
              if (!written.isSuccess()) {
                failed(written.cause()); // What follows a gap could not be cut into messages.
              }
            });
  }

  void flush() {
    flushDue = false;
    writeBundle();
    channel.flush();
  }

  private void deliver(ByteBuf message) {
    if (link != null) {
      network.deliver(link.address(), message);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) throws IOException {
    ByteBuf bytes = (ByteBuf) read;
    try {
      if (proven && channel.isActive()) {
        reader.read(bytes);
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failed(cause);
  }

  private void failed(Throwable cause) {
    tlsFailed |= cause.getCause() instanceof SSLException;
    if (proven && cause instanceof Error) {
      network.loop().fail(cause);
    }
    close(String.valueOf(cause.getMessage()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The end is seen in channelInactive.
  void close(String reason) {
    if (channel.isOpen()) {
      ending = reason;
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (dialed && incompatible) {
      network.denied("cannot be used: " + ending);
    } else if (dialed && !proven && !crossed && (named || tlsFailed)) {
      network.denied("refuses this secret or certificate; use those in that cluster's folder");
    }
    if (link != null) {
      link.ended(this, ending, crossed);
    } else {
      LOG.debug("Turned away {}: {}", channel.remoteAddress(), ending);
    }
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    deadline.cancel();
    reader.close();
  }
}
