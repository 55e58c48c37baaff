package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(480)
class FetcherPauseTest {
  private static final String TOPIC = "followed";

  /** A fetcher that goes on connects forty times in this. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @Test
  void aBrokerThatHearsNoQuorumStopsConnectingToLeadersUntilItDoes(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      brokers.start(0, 1, 2);
      brokers.awaitReady();
      awaitAllCopiesInSync(brokers.ensemble);
      brokers.kill(2, 1);

      assertThat(fetchersFallQuiet(brokers.ensemble.members().get(1)))
          .as("broker 0 stops connecting to a leader that turns it away")
          .isTrue();

      brokers.start(1, 2);
      brokers.awaitReady();
      awaitAllCopiesInSync(brokers.ensemble);
    }
  }

  /** Stands in for a leader, and ends each connection. */
  private static boolean fetchersFallQuiet(Ensemble.Member leader) throws IOException {
    try (ServerSocket door = new ServerSocket()) {
      door.setReuseAddress(true);
      door.bind(new InetSocketAddress(leader.host(), leader.clientPort()));
      door.setSoTimeout(200);
      long startNanos = System.nanoTime();
      long lastNanos = startNanos;
      while (lastNanos - startNanos < PATIENCE.toNanos()) {
        if (nextIsAFetcher(door)) {
          lastNanos = System.nanoTime();
        } else if (System.nanoTime() - lastNanos > QUIET.toNanos()) {
          return true;
        }
      }
      return false;
    }
  }

  /** A request's header names its client. */
  private static boolean nextIsAFetcher(ServerSocket door) {
    try (Socket client = door.accept()) {
      client.setSoTimeout(1_000);
      var in = new DataInputStream(client.getInputStream());
      return new String(in.readNBytes(in.readInt()), ISO_8859_1).contains("-fetcher-");
    } catch (IOException nobodySpoke) {
      return false;
    }
  }

  /** Makes the topic if need be, with broker 1 as its leader. */
  private static void awaitAllCopiesInSync(Ensemble ensemble) throws InterruptedException {
    String first = ensemble.members().get(0).clientAddress();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", first))) {
      while (true) {
        try {
          var topic = admin.describeTopics(List.of(TOPIC)).allTopicNames().get().get(TOPIC);
          if (topic.partitions().get(0).isr().size() == 3) {
            return;
          }
        } catch (ExecutionException notYet) {
          admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(1, 0, 2)))));
        }
        Thread.sleep(200);
      }
    }
  }
}
