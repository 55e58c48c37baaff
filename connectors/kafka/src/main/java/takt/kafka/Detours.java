package takt.kafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections to a broker by way of another machine. Only a leader takes writes, so nothing else
 * helps against one that this machine cannot reach and Takt may not replace. A detour carries the
 * bytes of one connection, so TLS and the login still run from end to end, and it ends when the
 * broker ends it.
 */
public final class Detours {
  /** Takes connections to where this process cannot. */
  public interface Carrier {
    /**
     * Copies bytes both ways between a blocking socket and a new connection to the address, and
     * closes each when the other ends or a byte is lost. Does not wait.
     */
    void carry(SocketChannel socket, String host, int port);
  }

  /** Long enough for another copy to be elected, or for another worker to take over. */
  static final long AFTER_MS = 6_000;

  /** Kafka's client parses a connection's name as the broker's id, which this leaves the same. */
  private static final String MARK = "+";

  private static final int ACCEPT_MS = 1_000;

  /** When any wire last took a detour to a broker. A new wire then need not wait for it again. */
  private static final Map<Node, Long> TAKEN_AT_MS = new ConcurrentHashMap<>();

  private static volatile @Nullable Carrier carrier;

  private Detours() {}

  /** For all of this process's sinks. Without a carrier, there are no detours. */
  public static void offer(@Nullable Carrier next) {
    carrier = next;
  }

  /** The broker itself or a detour to it, for one that owes no answer and is not ready. */
  static Node wayTo(Node broker, long silentMs, long nowMs) {
    if (carrier == null
        || (silentMs < AFTER_MS && nowMs - TAKEN_AT_MS.getOrDefault(broker, 0L) > AFTER_MS)) {
      return broker;
    }
    TAKEN_AT_MS.put(broker, nowMs);
    return new Detour(broker);
  }

  static void reached(Node broker) {
    TAKEN_AT_MS.remove(broker);
  }

  /**
   * As {@link ClientUtils#createNetworkClient} makes it, which takes no other selector.
   *
   * @param connecting hears the {@link Node#idString} of each connection that is begun
   * @param neededMs the least time that a handshake and the client's own requests get just now
   */
  static NetworkClient client(
      ConsumerConfig config,
      Metrics metrics,
      LogContext log,
      Metadata metadata,
      ApiVersions versions,
      Consumer<String> connecting,
      LongSupplier neededMs) {
    List<String> bootstrap = config.getList("bootstrap.servers");
    var start = ClientUtils.bootstrapConfiguration(config, bootstrap);
    return new NetworkClient(
        null,
        metadata,
        new DetourSelector(config, metrics, log, connecting, neededMs),
        config.getString("client.id"),
        1,
        config.getLong("reconnect.backoff.ms"),
        config.getLong("reconnect.backoff.max.ms"),
        config.getInt("send.buffer.bytes"),
        config.getInt("receive.buffer.bytes"),
        config.getInt("request.timeout.ms"),
        Integer.MAX_VALUE, // The selector ends handshakes, since these two cannot change.
        Integer.MAX_VALUE,
        Time.SYSTEM,
        true,
        versions,
        null,
        log,
        new DefaultHostResolver(),
        null,
        config.getLong("metadata.recovery.rebootstrap.trigger.ms"),
        MetadataRecoveryStrategy.forName(config.getString("metadata.recovery.strategy")),
        start,
        config.getBoolean("metadata.cluster.check.enable")) {
      @Override
      public ClientRequest newClientRequest(
          String node, AbstractRequest.Builder<?> request, long nowMs, boolean isAnswered) {
        int limitMs = (int) Math.max(config.getInt("request.timeout.ms"), neededMs.getAsLong());
        return newClientRequest(node, request, nowMs, isAnswered, limitMs, null);
      }
    };
  }

  /** A broker under a second name, so that the client keeps a second connection to it. */
  private static final class Detour extends Node {
    Detour(Node broker) {
      super(broker.id(), broker.host(), broker.port(), broker.rack(), false, MARK + broker.id());
    }
  }

  private static final class DetourSelector extends HandshakeSelector {
    private final Consumer<String> connecting;
    private boolean isDetour;

    DetourSelector(
        ConsumerConfig config,
        Metrics metrics,
        LogContext log,
        Consumer<String> connecting,
        LongSupplier neededMs) {
      super(config, metrics, log, neededMs);
      this.connecting = connecting;
    }

    @Override
    public void connect(String id, InetSocketAddress address, int sendBytes, int receiveBytes)
        throws IOException {
      connecting.accept(id);
      isDetour = id.startsWith(MARK);
      super.connect(id, address, sendBytes, receiveBytes);
    }

    /** The client's socket is joined to one on loopback, which no other user's can stand in for. */
    @Override
    protected boolean doConnect(SocketChannel own, InetSocketAddress broker) throws IOException {
      Carrier way = carrier;
      if (!isDetour || way == null) {
        return super.doConnect(own, broker);
      }
      var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      try (ServerSocketChannel door = ServerSocketChannel.open().bind(anyPort)) {
        door.socket().setSoTimeout(ACCEPT_MS);
        // TLS and Kerberos check the name in the socket's address.
        InetAddress named =
            InetAddress.getByAddress(broker.getHostString(), anyPort.getAddress().getAddress());
        boolean isConnected =
            own.bind(anyPort).connect(new InetSocketAddress(named, door.socket().getLocalPort()));
        SocketChannel other = door.socket().accept().getChannel();
        if (!other.getRemoteAddress().equals(own.getLocalAddress())) {
          other.close();
          throw new IOException("another process has connected to a detour's port");
        }
        way.carry(other, broker.getHostString(), broker.getPort());
        return isConnected;
      }
    }
  }
}
