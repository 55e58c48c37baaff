package takt.server.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;

/** Connections to a port on loopback that have each sent one byte. */
final class UnfinishedRequests implements AutoCloseable {
  /** Starts a TLS handshake, and is no end of a request's line either. */
  private static final int FIRST_BYTE = 0x16;

  private final List<Socket> sockets = new ArrayList<>();

  UnfinishedRequests(int port, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
      sockets.add(socket);
      socket.getOutputStream().write(FIRST_BYTE);
    }
  }

  void awaitAllCut() throws IOException {
    for (Socket socket : sockets) {
      socket.setSoTimeout(60_000);
      try {
        socket.getInputStream().readAllBytes();
      } catch (SocketException reset) {
        // The server had not read the byte yet.
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
