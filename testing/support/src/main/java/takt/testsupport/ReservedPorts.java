package takt.testsupport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback ports for servers that a test starts later, or starts again. Each is held by a socket
 * that is bound and never listens. Linux then gives the port to nobody who asks for any free one,
 * refuses dials to it, and still lets a server with {@code SO_REUSEADDR} listen on it.
 */
public final class ReservedPorts {
  private static final List<Socket> HELD = new ArrayList<>();

  private ReservedPorts() {}

  /** A port that stays reserved until this process ends. */
  public static synchronized int take() throws IOException {
    Socket holder = new Socket();
    HELD.add(holder);
    holder.setReuseAddress(true);
    holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return holder.getLocalPort();
  }
}
