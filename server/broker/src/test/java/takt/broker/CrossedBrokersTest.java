package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Each broker has an address of its own on loopback, and a hosts file for its view of DNS. */
@EnabledOnOs(OS.LINUX)
class CrossedBrokersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final String BEFORE = "127.0.0.10 b0\n127.0.0.11 b1\n127.0.0.12 b2\n";
  private static final String AFTER = "127.0.0.11 b0\n127.0.0.10 b1\n127.0.0.12 b2\n";

  @Test
  void aBrokerWhoseDnsLaggedFindsTwoOthersThatExchangedAddresses(@TempDir Path root)
      throws Exception {
    Ensemble free = BrokerProcesses.onFreePorts(3);
    Ensemble places = onHosts(free, "127.0.0.1");
    try (BrokerProcesses brokers = new BrokerProcesses(root, onHosts(free, "b"))) {
      for (int broker = 0; broker < 3; broker++) {
        Files.writeString(brokers.hostsFile(broker), BEFORE);
      }
      brokers.start(0, 1, 2);
      BrokerProbe.awaitReady(places, Optional.empty(), PATIENCE);
      awaitInSync(places.members().get(0), Set.of(0, 1, 2));

      brokers.kill(0, 1);
      Files.writeString(brokers.hostsFile(0), AFTER);
      Files.writeString(brokers.hostsFile(1), AFTER);
      brokers.start(0, 1);
      awaitInSync(places.members().get(0), Set.of(0, 1));

      Files.writeString(brokers.hostsFile(2), AFTER);
      awaitInSync(places.members().get(2), Set.of(0, 1, 2));
    }
  }

  /** Brokers with the same ports, whose hosts are a prefix and their indexes. */
  private static Ensemble onHosts(Ensemble free, String prefix) {
    Ensemble.Member ports = free.members().get(0);
    return new Ensemble(
        free.clusterId(),
        IntStream.range(0, 3)
            .mapToObj(
                i ->
                    new Ensemble.Member(
                        prefix + i,
                        ports.clientPort(),
                        ports.controllerPort(),
                        ports.catchUpPort()))
            .toList());
  }

  private static void awaitInSync(Ensemble.Member asked, Set<Integer> wanted)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (var seen = inSync(asked); !seen.equals(List.of(wanted)); seen = inSync(asked)) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("%s are in sync, not %s", seen, wanted)
          .isNegative();
      Thread.sleep(200);
    }
  }

  /** The distinct sets of in-sync replicas of a topic's partitions, or none without an answer. */
  private static List<Set<Integer>> inSync(Ensemble.Member asked) {
    try (Wire wire = new Wire(asked)) {
      var answer =
          (MetadataResponse) wire.ask(new MetadataRequest.Builder(List.of("t"), true).build());
      return answer.data().topics().stream()
          .flatMap(topic -> topic.partitions().stream())
          .map(partition -> Set.copyOf(partition.isrNodes()))
          .distinct()
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }
}
