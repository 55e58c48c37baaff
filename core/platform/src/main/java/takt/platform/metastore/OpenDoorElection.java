package takt.platform.metastore;

import java.net.Socket;
import java.util.Objects;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import takt.platform.Daemons;

/**
 * The election's connections, where a new one pushes out the oldest that has proved nothing.
 * ZooKeeper turns the new one away once its pool is full, and then cannot dial either.
 */
final class OpenDoorElection extends QuorumCnxManager {
  /** The pool is left to dialing, which takes a thread for each other member. */
  private static final int DIALING_THREADS = 20;

  /** The server that a thread is dialing, which ZooKeeper does not tell the login. */
  private static final ThreadLocal<Long> DIALED = new ThreadLocal<>();

  private final UnprovenConnections<Thread> strangers = new UnprovenConnections<>();

  OpenDoorElection(QuorumPeer peer, MemberLogin login) {
    super(
        peer,
        peer.getMyId(),
        peer.getView(),
        login.acceptor(peer.getMyId()),
        login.dialer(() -> Objects.requireNonNull(DIALED.get())),
        peer.getTickTime() * peer.getSyncLimit(),
        peer.getQuorumListenOnAllIPs(),
        DIALING_THREADS,
        true);
  }

  @Override
  public void initiateConnection(MultipleAddresses address, Long server) {
    DIALED.set(server);
    super.initiateConnection(address, server);
  }

  @Override
  public void receiveConnectionAsync(Socket socket) {
    Thread thread =
        Daemons.unstarted(
            "election-stranger",
            () -> {
              try {
                receiveConnection(socket);
              } finally {
                strangers.remove(socket);
              }
            });
    strangers.add(socket, thread);
    thread.start();
  }
}
