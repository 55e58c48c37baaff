package takt.platform.metastore;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * ZooKeeper's leader, with each follower's proof of the secret moved to that follower's own thread.
 * ZooKeeper waits for it on the only thread that accepts connections, so each silent one keeps all
 * followers out for ten seconds.
 */
final class OpenDoorLeader extends Leader {
  private final QuorumPeer peer;
  private final QuorumAuthServer door;
  private final UnprovenConnections<DataInputStream> strangers = new UnprovenConnections<>();

  OpenDoorLeader(QuorumPeer peer, LeaderZooKeeperServer server, MemberLogin login)
      throws IOException {
    super(peer, server);
    this.peer = peer;
    door = login.acceptor(peer.getMyId());
  }

  /** Called on the accepting thread, which so only takes note of a connection. */
  @Override
  public QuorumAuthServer getQuorumAuthServer() {
    return new NullQuorumAuthServer() {
      @Override
      public void authenticate(Socket socket, DataInputStream in) {
        strangers.add(socket, in);
      }
    };
  }

  /** The first thing that a follower's thread does. If it throws, that thread hangs up and ends. */
  @Override
  public void addLearnerHandler(LearnerHandler follower) {
    Socket socket = follower.getSocket();
    DataInputStream in = strangers.get(socket);
    try {
      if (in == null) {
        throw new IOException("too many others came after it");
      }
      door.authenticate(socket, in);
      if (!equals(peer.leader)) {
        throw new IOException("this member no longer leads");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(socket.getRemoteSocketAddress() + " is turned away", e);
    } finally {
      strangers.remove(socket);
    }
    super.addLearnerHandler(follower);
  }
}
