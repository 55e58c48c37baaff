package takt.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import takt.platform.Daemons;

/** Passes HTTP requests on to a port, each on a connection of its own, and spoils chosen ones. */
final class FaultyProxy implements AutoCloseable {
  enum Fault {
    NONE,
    THROTTLE,
    ERROR,
    CUT_REQUEST,
    CUT_ANSWER,
    LOSE_ANSWER
  }

  private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *([0-9]+)");

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final int target;

  /** For the next requests, in turn. */
  final Queue<Fault> faults = new ConcurrentLinkedQueue<>();

  FaultyProxy(int target) throws IOException {
    this.target = target;
    Daemons.start("proxy", this::serve);
  }

  int port() {
    return listener.getLocalPort();
  }

  private void serve() {
    while (!listener.isClosed()) {
      try (Socket client = listener.accept()) {
        pass(new BufferedInputStream(client.getInputStream()), client.getOutputStream());
      } catch (IOException e) {
        // The client sees one more fault.
      }
    }
  }

  private void pass(InputStream in, OutputStream out) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) new DataInputStream(in).readUnsignedByte());
    }
    if (head.indexOf("100-continue") >= 0) {
      out.write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));
    }
    Matcher length = LENGTH.matcher(head);
    byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    Fault fault = requireNonNullElse(faults.poll(), Fault.NONE);
    if (fault == Fault.THROTTLE || fault == Fault.ERROR) {
      out.write(fault == Fault.THROTTLE ? refusal(503, "SlowDown") : refusal(500, "InternalError"));
      return;
    }
    try (Socket server = new Socket(InetAddress.getLoopbackAddress(), target)) {
      String passed = head.toString().replaceAll("(?im)^(connection|expect):.*\r\n", "");
      ByteArrayOutputStream request = new ByteArrayOutputStream();
      request.writeBytes(passed.replaceFirst("\r\n", "\r\nConnection: close\r\n").getBytes(UTF_8));
      request.write(body, 0, body.length / (fault == Fault.CUT_REQUEST ? 2 : 1));
      request.writeTo(server.getOutputStream());
      if (fault == Fault.CUT_REQUEST) {
        server.shutdownOutput();
      }
      byte[] answer = answerOf(server);
      out.write(
          answer,
          0,
          fault == Fault.NONE ? answer.length : fault == Fault.CUT_ANSWER ? answer.length / 2 : 0);
    }
  }

  /**
   * A server may refuse a request before it has read the body, and its close is then a reset. The
   * answer before that must pass, or the client would meet a fault that no test has chosen.
   */
  private static byte[] answerOf(Socket server) throws IOException {
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    try {
      server.getInputStream().transferTo(answer);
    } catch (SocketException reset) {
      if (answer.size() == 0) {
        throw reset;
      }
    }
    return answer.toByteArray();
  }

  private static byte[] refusal(int status, String code) {
    String body = "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, code);
    return "HTTP/1.1 %d No\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, body.length(), body)
        .getBytes(UTF_8);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
