package takt.server.tunnel;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Metastore;
import takt.base.World;
import takt.engine.meta.Coordinators;
import takt.engine.meta.MetastorePaths;
import takt.kafka.Detours;

/**
 * A node's ends of tunnels. A tunnel is a TCP connection whose middle part is messages between a
 * worker and a coordinator, so it needs no further port, and only holders of the secret can open
 * one. Made on the loop.
 */
public final class Tunnels implements Detours.Carrier {
  /** Each takes two threads, and at most twice its window. Any more are closed at once. */
  private static final int MOST_TUNNELS = 256;

  private static final int CONNECT_MS = 2_000;

  /** Has the receiver connect to an address. The tunnel is a random number. */
  @Message(tag = 220)
  record Open(long tunnel, String host, int port) {}

  /** The sender's next bytes, after so many. One without any shows that the sender is there. */
  @Message(tag = 221)
  record Bytes(long tunnel, long after, byte[] bytes) {}

  /** The oldest {@link Bytes} that had no answer has been written to the socket. */
  @Message(tag = 222)
  record Written(long tunnel) {}

  @Message(tag = 223)
  record Closed(long tunnel) {}

  /** Gives the addresses of the nodes that a tunnel may go through. */
  interface Exits {
    void list(Consumer<List<String>> answer);
  }

  private final Executor loop;
  private final RandomGenerator random;
  private final Messenger messenger;
  private final Exits exits;
  private final Map<Long, TunnelEnd> ends = new HashMap<>();

  public Tunnels(World world, Messenger messenger) {
    this(world.loop(), world.random(), messenger, answer -> listCoordinators(world, answer));
  }

  Tunnels(Executor loop, RandomGenerator random, Messenger messenger, Exits exits) {
    this.loop = loop;
    this.random = random;
    this.messenger = messenger;
    this.exits = exits;
    messenger.on(Open.class, (from, open) -> opened(from.address(), open));
    messenger.on(Bytes.class, (from, m) -> withEnd(from, m.tunnel(), end -> end.received(m)));
    messenger.on(Written.class, (from, m) -> withEnd(from, m.tunnel(), TunnelEnd::written));
    messenger.on(
        Closed.class,
        (from, m) -> {
          TunnelEnd end = ends.get(m.tunnel());
          if (end != null) {
            end.closedThere();
          }
        });
  }

  /** Each connection tries a coordinator at random, since some may be down or cut off too. */
  @Override
  public void carry(SocketChannel socket, String host, int port) {
    loop.execute(
        () -> {
          long tunnel = random.nextLong();
          exits.list(
              all -> {
                if (all.isEmpty() || ends.size() >= MOST_TUNNELS) {
                  TunnelEnd.closeQuietly(socket.socket());
                  return;
                }
                String exit = all.get(random.nextInt(all.size()));
                messenger.send(exit, new Open(tunnel, host, port));
                start(tunnel, exit, socket.socket(), () -> {});
              });
        });
  }

  private void opened(String worker, Open open) {
    if (ends.size() >= MOST_TUNNELS) {
      messenger.send(worker, new Closed(open.tunnel()));
      return;
    }
    Socket socket = new Socket();
    start(
        open.tunnel(),
        worker,
        socket,
        () -> socket.connect(new InetSocketAddress(open.host(), open.port()), CONNECT_MS));
  }

  /** Makes a socket ready for use. Blocks. */
  interface Connecting {
    void run() throws IOException;
  }

  private void start(long tunnel, String peer, Socket socket, Connecting connecting) {
    TunnelEnd end =
        new TunnelEnd(
            tunnel,
            socket,
            message -> loop.execute(() -> messenger.send(peer, message)),
            () -> loop.execute(() -> ends.remove(tunnel)));
    ends.put(tunnel, end);
    end.start(connecting);
  }

  private void withEnd(Messenger.Route from, long tunnel, Consumer<TunnelEnd> action) {
    TunnelEnd end = ends.get(tunnel);
    if (end == null) {
      messenger.send(from, new Closed(tunnel));
    } else {
      action.accept(end);
    }
  }

  private static void listCoordinators(World world, Consumer<List<String>> answer) {
    // One try, since the client connects again by itself, and its sockets must not pile up.
    world
        .metastore()
        .read(
            MetastorePaths.COORDINATORS,
            read ->
                answer.accept(
                    read instanceof Metastore.Found found
                        ? Coordinators.FORMAT.decode(found.data()).all().stream()
                            .map(Coordinators.Entry::address)
                            .toList()
                        : List.of()));
  }
}
