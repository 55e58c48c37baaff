package takt.broker;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.SocketLists.Ends;

/**
 * Asks Linux for the users of single TCP sockets, as sock_diag(7) describes. Unlike a reading of
 * the {@link SocketLists}, that takes no longer on a machine with many sockets. Thread-safe.
 */
final class SocketLookUp implements LoopbackPeers.Users {
  private static final Logger LOG = LoggerFactory.getLogger(SocketLookUp.class);

  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_RAW = 3;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final byte IPPROTO_TCP = 6;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int LOOPBACK_INTERFACE = 1;
  private static final int ALL_STATES = -1;
  private static final long NO_COOKIE = -1;
  private static final int TCP_SYN_SENT = 2;
  private static final int TCP_LISTEN = 10;

  // An nlmsghdr is followed by an inet_diag_req_v2, and in the answer by an inet_diag_msg.
  private static final int REQUEST_BYTES = 72;
  private static final int ADDRESS_BYTES = 16;
  private static final int ANSWER_BYTES = 88;
  private static final int TYPE_AT = 4;
  private static final int STATE_AT = 17;
  private static final int USER_AT = 80;
  private static final int INODE_AT = 84;

  private interface Libc extends Library {
    int socket(int domain, int type, int protocol) throws LastErrorException;

    NativeLong send(int socket, byte[] bytes, NativeLong length, int flags)
        throws LastErrorException;

    NativeLong recv(int socket, byte[] bytes, NativeLong length, int flags)
        throws LastErrorException;

    int close(int socket);

    int geteuid();
  }

  private final Libc libc = Native.load("c", Libc.class);

  private SocketLookUp() {}

  /** Empty unless it finds a connection of this process's own. Some sandboxes have no netlink. */
  static Optional<LoopbackPeers.Users> ifItWorks() {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var own = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      var ends =
          new Ends(
              (InetSocketAddress) own.getLocalSocketAddress(),
              (InetSocketAddress) own.getRemoteSocketAddress());
      var lookUp = new SocketLookUp();
      if (lookUp.areOwners(Set.of(ends)).getOrDefault(ends, false)) {
        return Optional.of(lookUp);
      }
    } catch (IOException | LinkageError e) {
      LOG.debug("Single sockets cannot be looked up", e);
    }
    return Optional.empty();
  }

  @Override
  public Map<Ends, Boolean> areOwners(Set<Ends> wanted) throws IOException {
    Map<Ends, Boolean> verdicts = new HashMap<>();
    for (Ends ends : wanted) {
      ByteBuffer answer = ask(requestFor(ends));
      int state = answer.get(STATE_AT);
      // For a socket that is gone, Linux gives any that listens on its port.
      if (answer.getShort(TYPE_AT) == SOCK_DIAG_BY_FAMILY
          && state != TCP_SYN_SENT
          && state != TCP_LISTEN) {
        boolean held = answer.getInt(INODE_AT) != 0;
        verdicts.put(ends, SocketLists.isOwners(answer.getInt(USER_AT), held, libc.geteuid()));
      }
    }
    return verdicts;
  }

  /** Linux has answered by the time the request is sent. */
  private ByteBuffer ask(byte[] request) throws IOException {
    byte[] answer = new byte[ANSWER_BYTES];
    try {
      int socket = libc.socket(AF_NETLINK, SOCK_RAW, NETLINK_SOCK_DIAG);
      try {
        libc.send(socket, request, new NativeLong(request.length), 0);
        libc.recv(socket, answer, new NativeLong(answer.length), MSG_DONTWAIT);
      } finally {
        libc.close(socket);
      }
    } catch (LastErrorException e) {
      throw new IOException("cannot look a socket up: " + e.getMessage(), e);
    }
    return ByteBuffer.wrap(answer).order(ByteOrder.nativeOrder());
  }

  private static byte[] requestFor(Ends ends) {
    ByteBuffer request = ByteBuffer.allocate(REQUEST_BYTES).order(ByteOrder.nativeOrder());
    request.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    request.put(ends.from().getAddress() instanceof Inet4Address ? AF_INET : AF_INET6);
    request.put(IPPROTO_TCP).putShort((short) 0).putInt(ALL_STATES);
    request.order(ByteOrder.BIG_ENDIAN);
    request.putShort((short) ends.from().getPort()).putShort((short) ends.to().getPort());
    request.put(Arrays.copyOf(ends.from().getAddress().getAddress(), ADDRESS_BYTES));
    request.put(Arrays.copyOf(ends.to().getAddress().getAddress(), ADDRESS_BYTES));
    request.order(ByteOrder.nativeOrder());
    return request.putInt(LOOPBACK_INTERFACE).putLong(NO_COOKIE).array();
  }
}
