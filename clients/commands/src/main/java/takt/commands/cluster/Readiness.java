package takt.commands.cluster;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import takt.base.Metastore;
import takt.base.Metastore.Found;
import takt.base.Roster;
import takt.broker.BrokerProbe;
import takt.engine.meta.MetastorePaths;
import takt.platform.Access;
import takt.platform.HostAndPort;
import takt.platform.RealWorld;
import takt.platform.metastore.MemberProbe;
import takt.platform.metastore.MemberStatus;
import takt.server.node.Nodes;

/** Tells whether local nodes that were just started do their work. */
final class Readiness implements AutoCloseable {
  private final Access access;
  private final ClusterFile layout;
  private final CompletableFuture<Metastore.Read> failure = new CompletableFuture<>();
  private final RealWorld world;
  private int firstLease = Metastore.NO_VERSION;
  private boolean led;

  Readiness(Access access, ClusterFile layout) {
    this.access = access;
    this.layout = layout;
    world = RealWorld.client(access, failure::completeExceptionally);
  }

  /** Takes the nodes that are ready off the front of the list, which is in the order of roles. */
  void removeReady(List<NodeProcess> starting) {
    List<MemberStatus> members = null;
    Roster roster = null;
    while (!starting.isEmpty()) {
      NodeProcess process = starting.get(0);
      LocalNode node = process.node();
      boolean ready =
          switch (node.role()) {
            case METASTORE -> {
              members = members == null ? MemberProbe.askAll(access) : members;
              yield members.get(node.index()).serving();
            }
            case COORDINATOR -> listens(node.port() + 1) && isLed();
            case WORKER -> {
              roster = roster == null ? roster() : roster;
              yield isSeated(process, roster);
            }
            case KAFKA -> serves(layout, node.index());
          };
      if (!ready) {
        return;
      }
      starting.remove(0);
    }
  }

  /** Whether a coordinator has renewed its lease since this was first asked. */
  boolean isLed() {
    if (!led) {
      read(MetastorePaths.LEASE)
          .ifPresent(
              lease -> {
                firstLease = firstLease == Metastore.NO_VERSION ? lease.version() : firstLease;
                led = lease.version() != firstLease;
              });
    }
    return led;
  }

  private Roster roster() {
    return read(MetastorePaths.ROSTER)
        .map(f -> MetastorePaths.ROSTER_FORMAT.decode(f.data()))
        .orElse(Roster.EMPTY);
  }

  /** The roster may still show the worker's last process as up. */
  private static boolean isSeated(NodeProcess worker, Roster roster) {
    int seat = roster.seatOf(worker.node().id());
    try {
      return seat >= 0
          && roster.member(seat).standing().answers()
          && Files.readString(Nodes.incarnationFile(worker.dir()))
              .equals(Long.toString(roster.member(seat).incarnation()));
    } catch (IOException e) {
      return false;
    }
  }

  static boolean serves(ClusterFile layout, int broker) {
    try {
      return BrokerProbe.alive(layout.brokers(), broker, Optional.empty());
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean listens(int port) {
    try (Socket socket = new Socket()) {
      socket.connect(HostAndPort.loopback(port).resolve(), 1_000);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private Optional<Found> read(String path) {
    CompletableFuture<Metastore.Read> answer = new CompletableFuture<>();
    world.loop().execute(() -> world.metastore().read(path, answer::complete));
    return CompletableFuture.anyOf(answer, failure).join() instanceof Found found
        ? Optional.of(found)
        : Optional.empty();
  }

  @Override
  public void close() {
    world.close();
  }
}
