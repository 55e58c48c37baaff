package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import takt.broker.Broker;
import takt.broker.BrokerOptions;
import takt.broker.Ensemble;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;

/**
 * Brokers in this process for a test that stops them, or cuts one off. They have a second port for
 * the sink. The one that is cut off tells the sink a port on which nobody answers.
 */
public final class OwnBrokers implements AutoCloseable {
  private static final int PORTS = 4;
  private static final String OUTSIDE_HOST = "localhost";
  private static final String INSIDE_PROTOCOLS = "CLIENT:PLAINTEXT,CONTROLLER:PLAINTEXT,";

  private final Path dir;
  private final int[] ports;
  private final int cutOff;
  private final ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final Ensemble ensemble;
  private final Map<String, String> security = new HashMap<>();
  private final Map<String, String> login = new HashMap<>();
  private final List<Broker> running = new ArrayList<>();
  private volatile boolean dropsOwnEnds;

  /**
   * @param cutOff a broker's index, or -1
   */
  public OwnBrokers(Path dir, int count, int cutOff) throws IOException {
    this.dir = dir;
    this.cutOff = cutOff;
    ports = SharedBroker.freePorts(PORTS * count);
    List<Ensemble.Member> members = new ArrayList<>();
    for (int at = 0; at < ports.length; at += PORTS) {
      members.add(new Ensemble.Member("127.0.0.1", ports[at], ports[at + 1], ports[at + 2]));
    }
    ensemble = new Ensemble(Ensemble.newClusterId(count), members);
  }

  /** Reaches every broker. */
  public KafkaConnection inside() {
    return new KafkaConnection("127.0.0.1:" + ports[0], Map.of());
  }

  public KafkaConnection outside() {
    return new KafkaConnection(OUTSIDE_HOST + ":" + ports[3], login);
  }

  /**
   * Has the sink's port ask for TLS and a password. The certificate names only that port's host.
   */
  void secure() throws Exception {
    String store = dir.resolve("keys.p12").toString();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=broker"));
    command.addAll(List.of("-ext", "san=dns:" + OUTSIDE_HOST));
    command.addAll(List.of("-keystore", store, "-storepass", SharedBroker.PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();

    String module = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    String password = '"' + SharedBroker.PASSWORD + "\";";
    security.put("listener.security.protocol.map", INSIDE_PROTOCOLS + "OUTSIDE:SASL_SSL");
    security.put("sasl.enabled.mechanisms", "PLAIN");
    security.put("listener.name.outside.plain.sasl.jaas.config", module + "user_ann=" + password);
    security.put("listener.name.outside.ssl.keystore.location", store);
    security.put("listener.name.outside.ssl.keystore.password", SharedBroker.PASSWORD);
    login.put("security.protocol", "SASL_SSL");
    login.put("sasl.mechanism", "PLAIN");
    login.put("sasl.jaas.config", module + "username=\"ann\" password=" + password);
    login.put("ssl.truststore.location", store);
    login.put("ssl.truststore.password", SharedBroker.PASSWORD);
    login.put("ssl.endpoint.identification.algorithm", "https");
  }

  /** Takes a connection for the broker that is cut off to the port on which it does answer. */
  void carry(SocketChannel socket, String host, int port) {
    try {
      if (port != deaf.getLocalPort()) {
        socket.close();
        return;
      }
      join(socket.socket(), host);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** From now on the broker that is cut off does answer, but each connection begins this late. */
  void connectAfter(Duration delay) {
    Callable<Void> accepting =
        () -> {
          while (true) {
            Socket near = deaf.accept();
            Callable<Void> joining =
                () -> {
                  Thread.sleep(delay.toMillis());
                  join(near, OUTSIDE_HOST);
                  return null;
                };
            KafkaConnection.daemon("slow-connection", new FutureTask<>(joining)).start();
          }
        };
    KafkaConnection.daemon("slow-port", new FutureTask<>(accepting)).start();
  }

  /** Whether a connection to the broker that is cut off ends when it is asked for its own end. */
  void dropOwnEnds(boolean drops) {
    dropsOwnEnds = drops;
  }

  private void join(Socket near, String host) throws IOException {
    Socket far = new Socket(host, ports[PORTS * cutOff + 3]);
    copy(near, far, () -> security.isEmpty() ? copyRequests(near, far) : copyAll(near, far));
    copy(far, near, () -> copyAll(far, near));
  }

  private static long copyAll(Socket from, Socket to) throws IOException {
    return from.getInputStream().transferTo(to.getOutputStream());
  }

  private long copyRequests(Socket from, Socket to) throws IOException {
    var in = new DataInputStream(from.getInputStream());
    for (long copied = 0; ; copied++) {
      byte[] request = in.readNBytes(in.readInt());
      if (dropsOwnEnds && asksForOwnEnd(ByteBuffer.wrap(request))) {
        return copied;
      }
      var framed = ByteBuffer.allocate(Integer.BYTES + request.length);
      to.getOutputStream().write(framed.putInt(request.length).put(request).array());
    }
  }

  private static boolean asksForOwnEnd(ByteBuffer request) {
    return RequestHeader.parse(request).apiKey() == ApiKeys.LIST_OFFSETS
        && request.getInt() == ListOffsetsRequest.DEBUGGING_REPLICA_ID;
  }

  private static void copy(Socket from, Socket to, Callable<Long> how) {
    Callable<Long> copying =
        () -> {
          try (from;
              to) {
            return how.call();
          }
        };
    KafkaConnection.daemon("carrier", new FutureTask<>(copying)).start();
  }

  Path folder(int broker) {
    return dir.resolve("broker-" + broker);
  }

  public void start() throws Exception {
    List<Callable<Broker>> starts = new ArrayList<>();
    for (int index = 0; index < ensemble.members().size(); index++) {
      var options = new BrokerOptions(folder(index), index, ensemble, Optional.empty(), false);
      Map<String, String> listeners = listeners(index);
      starts.add(() -> Broker.start(options, listeners));
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<Broker> started : threads.invokeAll(starts)) {
        running.add(started.get());
      }
    } finally {
      threads.shutdown();
    }
  }

  void stop() throws IOException {
    while (!running.isEmpty()) {
      stopLast();
    }
  }

  void stopLast() throws IOException {
    running.remove(running.size() - 1).close();
  }

  @Override
  public void close() throws IOException {
    try (deaf) {
      stop();
    }
  }

  private Map<String, String> listeners(int index) {
    int at = PORTS * index;
    String inside = "CLIENT://127.0.0.1:" + ports[at] + ",OUTSIDE://";
    int told = index == cutOff ? deaf.getLocalPort() : ports[at + 3];
    Map<String, String> settings = new HashMap<>();
    settings.put(
        "listeners",
        inside + "127.0.0.1:" + ports[at + 3] + ",CONTROLLER://127.0.0.1:" + ports[at + 1]);
    settings.put("advertised.listeners", inside + OUTSIDE_HOST + ":" + told);
    settings.put("listener.security.protocol.map", INSIDE_PROTOCOLS + "OUTSIDE:PLAINTEXT");
    settings.putAll(security);
    return settings;
  }
}
