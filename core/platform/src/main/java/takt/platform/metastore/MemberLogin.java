package takt.platform.metastore;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Map;
import java.util.function.LongSupplier;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.AuthorizeCallback;
import javax.security.sasl.RealmCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.server.quorum.QuorumAuthPacket;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth.Status;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;
import takt.platform.Secret;
import takt.platform.ZooKeeperLogin;

/**
 * The login on ZooKeeper's links between members, in which the dialer names the member that it
 * meant. ZooKeeper believes whoever answers at an address, so it would count a vote twice, or
 * follow a leader that {@link GuardedPeer} never checked.
 *
 * <p>The bytes are those of ZooKeeper's own login, SASL's DIGEST-MD5, and either end may use that.
 * Only the realm differs: each member has its own, and refuses a proof that was made for another.
 */
final class MemberLogin {
  private static final String MECHANISM = "DIGEST-MD5";
  private static final String SERVICE = "zookeeper-quorum";

  /** The name of every server in ZooKeeper's own login, and its realm. */
  private static final String NAMELESS = "zk-quorum-sasl-md5";

  private final String password;

  MemberLogin(Secret secret) {
    password = ZooKeeperLogin.password(secret);
  }

  /** {@code meant} gives ZooKeeper's number of the server that the calling thread has dialed. */
  QuorumAuthLearner dialer(LongSupplier meant) {
    return new QuorumAuthLearner() {
      @Override
      public void authenticate(Socket socket, String host) throws IOException {
        CallbackHandler proof = proofFor(realm(meant.getAsLong()));
        SaslClient login =
            Sasl.createSaslClient(new String[] {MECHANISM}, null, SERVICE, NAMELESS, null, proof);
        for (byte[] response = {}; !login.isComplete(); ) {
          send(socket, Status.IN_PROGRESS, response);
          response = login.evaluateChallenge(receive(socket.getInputStream()));
        }
      }

      @Override
      public void shutdown() {}
    };
  }

  /** {@code self} is ZooKeeper's number of this server. */
  QuorumAuthServer acceptor(long self) {
    Map<String, String> offer = Map.of("com.sun.security.sasl.digest.realm", realm(self));
    return new QuorumAuthServer() {
      @Override
      public void authenticate(Socket socket, DataInputStream in) throws IOException {
        SaslServer login =
            Sasl.createSaslServer(MECHANISM, SERVICE, NAMELESS, offer, proofFor(realm(self)));
        while (!login.isComplete()) {
          byte[] challenge;
          try {
            challenge = login.evaluateResponse(receive(in));
          } catch (RuntimeException e) {
            throw new SaslException("the login is malformed", e);
          }
          send(socket, login.isComplete() ? Status.SUCCESS : Status.IN_PROGRESS, challenge);
        }
      }

      @Override
      public void shutdown() {}
    };
  }

  private static String realm(long server) {
    return MemberStatus.id((int) server - 1);
  }

  private CallbackHandler proofFor(String realm) {
    return questions -> {
      for (Callback question : questions) {
        if (question instanceof NameCallback name) {
          name.setName(ZooKeeperLogin.USER);
        } else if (question instanceof PasswordCallback secret) {
          secret.setPassword(password.toCharArray());
        } else if (question instanceof RealmCallback offered) {
          offered.setText(NAMELESS.equals(offered.getDefaultText()) ? NAMELESS : realm);
        } else if (question instanceof AuthorizeCallback proven) {
          proven.setAuthorized(true);
        }
      }
    };
  }

  private static void send(Socket socket, Status status, byte[] token) throws IOException {
    OutputStream out = new BufferedOutputStream(socket.getOutputStream());
    QuorumAuth.createPacket(status, token).serialize(BinaryOutputArchive.getArchive(out), "");
    out.flush();
  }

  private static byte[] receive(InputStream in) throws IOException {
    QuorumAuthPacket packet = new QuorumAuthPacket();
    packet.deserialize(BinaryInputArchive.getArchive(in), "");
    if (packet.getMagic() != QuorumAuth.QUORUM_AUTH_MAGIC_NUMBER || packet.getToken() == null) {
      throw new SaslException("the peer does not log in");
    }
    return packet.getToken();
  }
}
