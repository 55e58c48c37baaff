package takt.platform.metastore;

import java.net.Socket;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import takt.platform.Daemons;

/** The connections to one port that have not proved the secret yet, each with what goes with it. */
final class UnprovenConnections<T> {
  /** Past this many, the oldest is closed. */
  private static final int MOST = 512;

  /** Oldest first. */
  private final Map<Socket, T> waiting = new LinkedHashMap<>();

  synchronized void add(Socket socket, T attached) {
    waiting.put(socket, attached);
    if (waiting.size() > MOST) {
      Socket oldest = waiting.keySet().iterator().next();
      waiting.remove(oldest);
      Daemons.start("close-stranger", () -> IOUtils.closeQuietly(oldest)); // With TLS it blocks.
    }
  }

  /** Null if the connection was closed to make room. */
  synchronized @Nullable T get(Socket socket) {
    return waiting.get(socket);
  }

  synchronized void remove(Socket socket) {
    waiting.remove(socket);
  }
}
