package takt.server.tunnel;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.Daemons;
import takt.server.tunnel.Tunnels.Bytes;
import takt.server.tunnel.Tunnels.Closed;
import takt.server.tunnel.Tunnels.Written;

/**
 * Joins a socket to the other end of its tunnel, with a thread for each direction. Nothing is sent
 * twice: a lost message ends the connection, as a reset would. The methods that hear of messages
 * are for the loop.
 */
final class TunnelEnd {
  private static final Logger LOG = LoggerFactory.getLogger(TunnelEnd.class);
  private static final int MESSAGE_BYTES = 64 << 10;

  /** The messages that may be on their way or unwritten. Reading then waits. */
  private static final int WINDOW = 16;

  private static final int IDLE_MS = 2_000;

  /** An end that hears nothing for so long takes the other for dead. */
  private static final long SILENCE_MS = 30_000;

  private static final Bytes END = new Bytes(0, -1, new byte[0]);

  private final long tunnel;
  private final Socket socket;
  private final Consumer<Record> send;
  private final Runnable ended;
  private final Semaphore window = new Semaphore(WINDOW);

  /** The other end's window bounds it. */
  private final BlockingQueue<Bytes> unwritten = new LinkedBlockingQueue<>();

  /**
   * @param send passes messages to the other end, in order; for any thread
   */
  TunnelEnd(long tunnel, Socket socket, Consumer<Record> send, Runnable ended) {
    this.tunnel = tunnel;
    this.socket = socket;
    this.send = send;
    this.ended = ended;
  }

  static void closeQuietly(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Closing a tunnel's socket failed", e);
    }
  }

  void start(Tunnels.Connecting connecting) {
    Daemons.start("tunnel-out", () -> write(connecting));
  }

  void received(Bytes bytes) {
    unwritten.add(bytes);
  }

  void written() {
    window.release();
  }

  /** What came before is still written. */
  void closedThere() {
    unwritten.add(END);
  }

  private void write(Tunnels.Connecting connecting) {
    try (socket) {
      connecting.run();
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(IDLE_MS);
      Daemons.start("tunnel-in", this::read);
      for (long count = 0; ; ) {
        Bytes next = unwritten.poll(SILENCE_MS, TimeUnit.MILLISECONDS);
        if (next == null || next.after() != count) {
          return;
        }
        socket.getOutputStream().write(next.bytes());
        count += next.bytes().length;
        send.accept(new Written(tunnel));
      }
    } catch (IOException | InterruptedException | IllegalArgumentException e) {
      LOG.debug("A tunnel has ended", e);
    } finally {
      send.accept(new Closed(tunnel));
      ended.run();
      // The reading thread then finds the socket closed.
      window.release();
    }
  }

  private void read() {
    byte[] buffer = new byte[MESSAGE_BYTES];
    try (socket) {
      for (long count = 0; window.tryAcquire(SILENCE_MS, TimeUnit.MILLISECONDS); ) {
        int length = readSome(socket.getInputStream(), buffer);
        if (length < 0) {
          return;
        }
        send.accept(new Bytes(tunnel, count, Arrays.copyOf(buffer, length)));
        count += length;
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("A tunnel has ended", e);
    } finally {
      unwritten.add(END);
    }
  }

  /** Zero if the socket is idle. */
  private static int readSome(InputStream in, byte[] buffer) throws IOException {
    try {
      return in.read(buffer);
    } catch (SocketTimeoutException e) {
      return 0;
    }
  }
}
