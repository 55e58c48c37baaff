package takt.broker;

import java.io.IOException;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides who stays connected to one broker's two Kafka ports; see {@link Patches}. A connection is
 * ended by shutting it down, so that Kafka sees it end as if its peer had left.
 */
public final class ConnectionGate implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionGate.class);

  /** By port, since tests run several brokers in a process. */
  private static final Map<Integer, Door> BY_PORT = new ConcurrentHashMap<>();

  private static final Duration EXPLAIN_EVERY = Duration.ofMinutes(1);
  private static long explainedNanos = System.nanoTime() - EXPLAIN_EVERY.toNanos();

  private static final class Door {
    final Lobby lobby;
    final Optional<LoopbackPeers> peers;
    final BooleanSupplier open;

    /** The connections whose user is being looked up, each with what completes after that. */
    private final Map<SocketChannel, CompletableFuture<Boolean>> checks = new ConcurrentHashMap<>();

    private final Set<SocketChannel> muted = ConcurrentHashMap.newKeySet();

    Door(Lobby lobby, Optional<LoopbackPeers> peers, BooleanSupplier open) {
      this.lobby = lobby;
      this.peers = peers;
      this.open = open;
    }

    void check(SocketChannel channel, LoopbackPeers by) {
      var checked = new CompletableFuture<Boolean>();
      checks.put(channel, checked);
      var unused =
          by.mayObey(channel)
              .whenComplete(
                  (owners, failure) -> {
                    if (failure != null || !owners) {
                      explainRefusal(channel.socket());
                      end(channel);
                    }
                    checks.remove(channel);
                    checked.complete(true);
                  });
    }

    /** Keeps Kafka from reading a connection until it has been let in or ended. */
    void muteWhileChecked(Selector selector, KafkaChannel channel) {
      SocketChannel socket = socketOf(channel);
      CompletableFuture<Boolean> checked = checks.get(socket);
      if (checked == null) {
        if (muted.remove(socket)) {
          selector.unmute(channel.id());
        }
      } else if (muted.add(socket)) {
        selector.mute(channel.id());
        var unused = checked.thenRun(selector::wakeup);
      }
    }
  }

  private final List<Integer> ports = new ArrayList<>();
  private final Lobby lobby = new Lobby();

  /** Clients are served only while {@code inTouch} holds. The metadata's voters always are. */
  ConnectionGate(Ensemble.Member self, Optional<LoopbackPeers> peers, BooleanSupplier inTouch) {
    add(self.clientPort(), new Door(lobby, peers, inTouch));
    add(self.controllerPort(), new Door(lobby, peers, () -> true));
  }

  /** Kafka calls this for each new connection, before it reads from it. */
  public static void accepted(SocketChannel channel) {
    Socket socket = channel.socket();
    Door door = BY_PORT.get(socket.getLocalPort());
    if (door == null) {
      return;
    }
    door.peers.ifPresentOrElse(
        peers -> door.check(channel, peers),
        () -> door.lobby.enter(channel, socket.getInetAddress(), () -> end(channel)));
  }

  /** Kafka's network threads call this in place of {@link Selector#poll}. */
  public static void poll(Selector selector, long timeoutMs) throws IOException {
    List<KafkaChannel> channels = selector.channels();
    // All of a selector's connections came to one port.
    Door door =
        channels.isEmpty() ? null : BY_PORT.get(socketOf(channels.get(0)).socket().getLocalPort());
    if (door != null) {
      boolean open = door.open.getAsBoolean();
      for (KafkaChannel channel : channels) {
        door.muteWhileChecked(selector, channel);
        if (!open) {
          end(socketOf(channel));
        } else if (channel.ready()) {
          door.lobby.leave(socketOf(channel));
        }
      }
    }
    PromptAcks.poll(selector, timeoutMs);
  }

  @Override
  public void close() {
    ports.forEach(
        port ->
            BY_PORT.computeIfPresent(port, (key, door) -> door.lobby.equals(lobby) ? null : door));
    lobby.close();
  }

  private void add(int port, Door door) {
    ports.add(port);
    BY_PORT.put(port, door);
  }

  private static synchronized void explainRefusal(Socket socket) {
    if (System.nanoTime() - explainedNanos >= EXPLAIN_EVERY.toNanos()) {
      explainedNanos = System.nanoTime();
      LOG.info(
          "{} has closed its connection already, or is another user's. Without TLS, a broker"
              + " serves only its own user and root",
          socket.getRemoteSocketAddress());
    }
  }

  private static SocketChannel socketOf(KafkaChannel channel) {
    return (SocketChannel) channel.selectionKey().channel();
  }

  private static void end(SocketChannel channel) {
    try {
      channel.shutdownInput().shutdownOutput();
    } catch (IOException e) {
      LOG.debug("A connection had ended by itself", e);
    }
  }
}
