package takt.kafka.practice;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.SslChannelBuilder;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaConnection;

/**
 * Brokers that keep topics in memory and speak Kafka's protocol on a port of the loopback. They run
 * on the network code of Kafka's client, so their own work gets that compiled too.
 */
public final class PracticeBrokers implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PracticeBrokers.class);
  private static final int MOST_REQUEST_BYTES = 16 << 20;
  private static final long IDLE_MS = 1000;
  private static final ListenerName LISTENER = new ListenerName("practice");

  /** A request that is yet to be answered. Each connection has at most one. */
  private record Call(RequestContext context, AbstractRequest request, long dueMs) {}

  private final Map<String, String> settings;
  private final ServerSocketChannel door;
  private final InetSocketAddress address;
  private final PracticeAnswers answers;
  private final Metrics metrics = new Metrics();
  private final Selector selector;
  private final Queue<SocketChannel> accepted = new ConcurrentLinkedQueue<>();
  private final List<Call> calls = new ArrayList<>();
  private long connections;

  /**
   * @param settings those of a client. With {@link #tls}, the brokers have the same certificates.
   */
  public PracticeBrokers(Map<String, String> settings) throws IOException {
    this.settings = settings;
    selector =
        new Selector(
            MOST_REQUEST_BYTES,
            Selector.NO_IDLE_TIMEOUT_MS,
            metrics,
            Time.SYSTEM,
            "practice",
            Map.of(),
            false,
            channels(settings),
            new LogContext());
    door =
        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    address = (InetSocketAddress) door.getLocalAddress();
    answers = new PracticeAnswers(address);
    KafkaConnection.daemon("practice-accept", this::accept).start();
    KafkaConnection.daemon("practice-brokers", this::serve).start();
  }

  /** The settings for TLS on both sides, from PEM files. */
  public static Map<String, String> tls(Path authority, Path identity) {
    return Map.of(
        "security.protocol", "SSL",
        "ssl.truststore.type", "PEM",
        "ssl.truststore.location", authority.toString(),
        "ssl.keystore.type", "PEM",
        "ssl.keystore.location", identity.toString(),
        "ssl.endpoint.identification.algorithm", "");
  }

  public KafkaConnection connection() {
    return new KafkaConnection(
        Utils.formatAddress(address.getAddress().getHostAddress(), address.getPort()), settings);
  }

  /** How many records a partition has had; 0 if there is no such partition. */
  public long endOffset(String topic, int partition) {
    return answers.endOffset(topic, partition);
  }

  void append(String topic, int partition, MemoryRecords batch) {
    answers.append(topic, partition, batch);
    selector.wakeup();
  }

  @Override
  public void close() throws IOException {
    door.close();
    selector.wakeup();
  }

  private static ChannelBuilder channels(Map<String, String> settings) {
    boolean isTls = "SSL".equals(settings.get("security.protocol"));
    Map<String, Object> parsed =
        new HashMap<>(new ConfigDef().withClientSslSupport().parse(settings));
    parsed.put("ssl.client.auth", "required");
    ChannelBuilder builder =
        isTls
            ? new SslChannelBuilder(ConnectionMode.SERVER, LISTENER, false)
            : new PlaintextChannelBuilder(LISTENER);
    builder.configure(parsed);
    return builder;
  }

  private void accept() {
    try {
      while (true) {
        SocketChannel socket = door.accept();
        socket.configureBlocking(false);
        socket.socket().setTcpNoDelay(true);
        accepted.add(socket);
        selector.wakeup();
      }
    } catch (IOException e) {
      accepted.forEach(socket -> Utils.closeQuietly(socket, "a connection that came too late"));
    }
  }

  private void serve() {
    try (door;
        metrics;
        selector) {
      for (long waitMs = IDLE_MS; door.isOpen(); waitMs = answerDue()) {
        for (SocketChannel socket = accepted.poll(); socket != null; socket = accepted.poll()) {
          selector.register(Long.toString(connections++), socket);
        }
        selector.poll(waitMs);
        for (NetworkSend sent : selector.completedSends()) {
          if (selector.channel(sent.destinationId()) != null) {
            selector.unmute(sent.destinationId());
          }
        }
        selector.completedReceives().forEach(this::take);
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("The brokers for practice have ended", e);
    }
  }

  private void take(NetworkReceive received) {
    String connection = received.source();
    if (selector.channel(connection) == null) {
      return;
    }
    selector.mute(connection);
    RequestContext context =
        new RequestContext(
            RequestHeader.parse(received.payload()),
            connection,
            address.getAddress(),
            KafkaPrincipal.ANONYMOUS,
            LISTENER,
            SecurityProtocol.PLAINTEXT,
            ClientInformation.EMPTY,
            false);
    AbstractRequest request = context.parseRequest(received.payload()).request;
    long waitMs =
        request instanceof FetchRequest fetch && fetch.minBytes() > 0 ? fetch.maxWait() : 0;
    calls.add(new Call(context, request, Time.SYSTEM.hiResClockMs() + waitMs));
  }

  /** Returns how long the other calls may wait. */
  private long answerDue() {
    long nowMs = Time.SYSTEM.hiResClockMs();
    long waitMs = IDLE_MS;
    for (Iterator<Call> each = calls.iterator(); each.hasNext(); ) {
      Call call = each.next();
      if (call.dueMs() > nowMs && answers.isAtEnd((FetchRequestData) call.request().data())) {
        waitMs = Math.min(waitMs, call.dueMs() - nowMs);
        continue;
      }
      each.remove();
      String connection = call.context().connectionId();
      if (selector.channel(connection) != null) {
        selector.send(
            new NetworkSend(
                connection, call.context().buildResponseSend(answers.answer(call.request()))));
      }
    }
    return waitMs;
  }
}
