package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import kafka.server.KafkaConfig;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.BrokerHeartbeatRequest;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.ControllerInformation;
import org.apache.kafka.server.NodeToControllerChannelManagerImpl;
import org.apache.kafka.server.common.ControllerRequestCompletionHandler;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class SlowConnectionsTest {
  /** Longer than a request to a controller may take. */
  private static final Duration HELD = Duration.ofMillis(2_500);

  @BeforeAll
  static void patch() {
    Patches.apply();
  }

  @Test
  void brokersServeThoughEachNewConnectionToAControllerIsHeld(@TempDir Path dir) throws Exception {
    try (ServerSocket first = listen();
        ServerSocket second = listen();
        var brokers =
            new BrokerProcesses(
                dir,
                2,
                "controller.quorum.voters=0@127.0.0.1:%d,1@127.0.0.1:%d"
                    .formatted(first.getLocalPort(), second.getLocalPort()))) {
      relay(first, brokers.ensemble.members().get(0).controllerPort());
      relay(second, brokers.ensemble.members().get(1).controllerPort());
      brokers.start(0, 1);
      brokers.awaitReady();
    }
  }

  @Test
  void aRequestLeavesASilentControllerOnceAnotherLeads(@TempDir Path dir) throws Exception {
    var options =
        new BrokerOptions(dir, 0, BrokerProcesses.onFreePorts(1), Optional.empty(), false);
    var settings = BrokerSettings.of(options, dir);
    settings.put("controller.socket.timeout.ms", String.valueOf(Integer.MAX_VALUE));
    try (ServerSocket silent = listen();
        ServerSocket next = listen();
        var metrics = new Metrics()) {
      var leader = new AtomicReference<>(controller(0, silent));
      var channel =
          new NodeToControllerChannelManagerImpl(
              leader::get,
              Time.SYSTEM,
              metrics,
              KafkaConfig.fromProps(settings, false),
              "heartbeat",
              "test-",
              Long.MAX_VALUE);
      channel.start();
      try {
        channel.sendRequest(
            new BrokerHeartbeatRequest.Builder(new BrokerHeartbeatRequestData()), new Unheeded());
        try (Socket waiting = silent.accept()) {
          assertThat(waiting.getInputStream().read()).isNotNegative();
          leader.set(controller(1, next));
          next.setSoTimeout(60_000);
          try (Socket moved = next.accept()) {
            assertThat(moved.getInputStream().read()).isNotNegative();
          }
        }
      } finally {
        channel.shutdown();
      }
    }
  }

  @Test
  void aDeadConnectionIsGivenUpInTimeForAnotherHeartbeat(@TempDir Path dir) throws Exception {
    var options =
        new BrokerOptions(dir, 0, BrokerProcesses.onFreePorts(1), Optional.empty(), false);
    var broker = KafkaConfig.fromProps(BrokerSettings.of(options, dir), false);
    long everyMs = broker.getInt("broker.heartbeat.interval.ms");

    assertThat(everyMs + ControllerLine.requestMs(everyMs, broker) + everyMs)
        .isLessThan((long) broker.getInt("broker.session.timeout.ms"));
  }

  private static final class Unheeded implements ControllerRequestCompletionHandler {
    @Override
    public void onComplete(ClientResponse response) {}

    @Override
    public void onTimeout() {}
  }

  private static ControllerInformation controller(int id, ServerSocket at) {
    return new ControllerInformation(
        Optional.of(new Node(id, "127.0.0.1", at.getLocalPort())),
        new ListenerName(BrokerSettings.CONTROLLER_LISTENER),
        SecurityProtocol.PLAINTEXT,
        "");
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, Lobby.BACKLOG, InetAddress.getLoopbackAddress());
  }

  /** Passes each connection on after {@link #HELD}, as a slow check of its user would. */
  private static void relay(ServerSocket from, int port) {
    inBackground(
        () -> {
          while (true) {
            Socket client = from.accept();
            inBackground(() -> holdAndPassOn(client, port));
          }
        });
  }

  private static void holdAndPassOn(Socket client, int port)
      throws IOException, InterruptedException {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Thread.sleep(HELD.toMillis());
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      inBackground(
          () -> {
            try (client) {
              server.getInputStream().transferTo(client.getOutputStream());
            }
          });
      client.getInputStream().transferTo(server.getOutputStream());
    }
  }

  private interface UntilClosed {
    void run() throws IOException, InterruptedException;
  }

  private static void inBackground(UntilClosed work) {
    Daemons.of(
            "relay",
            () -> {
              try {
                work.run();
              } catch (IOException | InterruptedException closed) {
                // One of its sockets has been closed, which ends the work.
              }
            })
        .start();
  }
}
