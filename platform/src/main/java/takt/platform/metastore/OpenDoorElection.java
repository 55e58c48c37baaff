package takt.platform.metastore;

import java.net.Socket;
import java.util.Set;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthServer;
import takt.platform.Daemons;

/**
 * The election's connections, where a new one pushes out the oldest that has proved nothing.
 * ZooKeeper turns the new one away once its pool is full, and then cannot dial either.
 */
final class OpenDoorElection extends QuorumCnxManager {
  /** The pool is left to dialing, which takes a thread for each other member. */
  private static final int DIALING_THREADS = 20;

  private final UnprovenConnections<Thread> strangers = new UnprovenConnections<>();

  /** {@code login} names the section of the JAAS configuration that has the password. */
  OpenDoorElection(QuorumPeer peer, String login) throws SaslException {
    super(
        peer,
        peer.getMyId(),
        peer.getView(),
        new SaslQuorumAuthServer(true, login, Set.of()),
        new SaslQuorumAuthLearner(
            true, QuorumAuth.QUORUM_KERBEROS_SERVICE_PRINCIPAL_DEFAULT_VALUE, login),
        peer.getTickTime() * peer.getSyncLimit(),
        peer.getQuorumListenOnAllIPs(),
        DIALING_THREADS,
        true);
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
