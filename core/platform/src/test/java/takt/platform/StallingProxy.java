package takt.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BiConsumer;

/** Forwards connections on loopback, and can hold their bytes without closing anything. */
final class StallingProxy implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private boolean holdsCalls;
  private boolean holdsAnswers;

  /**
   * @param onCall sees what a client sends, before it is passed on
   */
  StallingProxy(HostAndPort target, BiConsumer<StallingProxy, String> onCall) throws IOException {
    start(
        () -> {
          while (!server.isClosed()) {
            Socket near = server.accept();
            Socket far = new Socket(target.host(), target.port());
            start(() -> pump(near, far, true, onCall));
            start(() -> pump(far, near, false, (proxy, bytes) -> {}));
          }
        });
  }

  HostAndPort endpoint() {
    return HostAndPort.loopback(server.getLocalPort());
  }

  synchronized void hold(boolean calls, boolean answers) {
    holdsCalls = calls;
    holdsAnswers = answers;
    notifyAll();
  }

  private void pump(Socket from, Socket to, boolean calls, BiConsumer<StallingProxy, String> seen)
      throws IOException, InterruptedException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[8192];
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        seen.accept(this, new String(bytes, 0, count, ISO_8859_1));
        awaitRelease(calls);
        to.getOutputStream().write(bytes, 0, count);
      }
    }
  }

  private synchronized void awaitRelease(boolean calls) throws InterruptedException {
    while (calls ? holdsCalls : holdsAnswers) {
      wait();
    }
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private static void start(Task task) {
    Runnable untilClosed =
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException closed) {
            // A socket has closed, which ends the task.
          }
        };
    NettyLoop.threads("proxy").newThread(untilClosed).start();
  }

  @Override
  public void close() throws IOException {
    hold(false, false);
    server.close();
  }
}
