package takt.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client without TLS meets a broker that has it, or a server that is no broker. */
@Timeout(120)
class TlsAlertTest {
  private static final byte[] ALERT = {0x15, 3, 3, 0, 2, 2, 0x50};
  private static final byte[] HTTP = "HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8);
  private static final Map<String, String> LOGIN =
      Map.of(
          "security.protocol",
          "SASL_PLAINTEXT",
          "sasl.mechanism",
          "PLAIN",
          "sasl.jaas.config",
          "org.apache.kafka.common.security.plain.PlainLoginModule required username=a password=b;");

  private interface Client {
    Object use(KafkaConnection connection) throws IOException;
  }

  /** In a process of their own, since a broker in this one may have loaded Kafka's classes. */
  @Test
  void noClientTakesThatForTheSizeOfAnAnswer() throws Exception {
    Process clients =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx100m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                TlsAlertTest.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      String said = new String(clients.getInputStream().readAllBytes(), UTF_8);
      assertThat(clients.waitFor()).as(said).isZero();
      assertThat(said).contains("asks for TLS");
    } finally {
      clients.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws IOException {
    List<Client> kinds =
        List.of(
            connection -> connection.admin().describeCluster(),
            connection -> connection.consumer().listTopics(),
            connection -> connection.producer(Map.of(), Map.of()).partitionsFor("a"),
            connection -> TopicEnds.ofAnyCopy(new BrokerRequests(connection, "a"), 1));
    for (Client kind : kinds) {
      meet(kind, Map.of());
      meet(kind, LOGIN);
    }
    System.exit(0);
  }

  /** Returns once the client has read each answer and has ended its connection. */
  private static void meet(Client client, Map<String, String> settings) throws IOException {
    try (ServerSocket broker = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      broker.setSoTimeout(30_000);
      var connection = new KafkaConnection("127.0.0.1:" + broker.getLocalPort(), settings);
      Callable<Object> use = () -> client.use(connection);
      KafkaConnection.daemon("client", new FutureTask<>(use)).start();
      for (byte[] answer : List.of(ALERT, HTTP)) {
        try (Socket socket = broker.accept()) {
          socket.getOutputStream().write(answer);
          socket.getInputStream().readAllBytes();
        } catch (SocketException reset) {
          // The client has closed with bytes unread.
        }
      }
    }
  }
}
