package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.RepeatedTest;
import takt.kafka.practice.PracticeBrokers;

class FirstDialTest {
  /** The client draws the first broker by lot, and here would wait ten minutes for a silent one. */
  @RepeatedTest(3)
  void aNewWireDoesNotWaitForTheBrokerThatItDialledFirst() throws IOException {
    List<ServerSocket> silent = new ArrayList<>();
    try (PracticeBrokers sound = new PracticeBrokers(Map.of());
        Topics topics = new Topics(sound.connection())) {
      topics.createIfMissing("topic", 1, Map.of());
      StringJoiner all = new StringJoiner(",").add(sound.connection().bootstrap());
      while (silent.size() < 3) {
        silent.add(0, new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        all.add("localhost:" + silent.get(0).getLocalPort());
      }
      var patient = new KafkaConnection(all.toString(), Map.of("request.timeout.ms", "600000"));

      assertThat(TopicEnds.of(patient, "topic", 1)).containsExactly(0L);
    } finally {
      for (ServerSocket each : silent) {
        each.close();
      }
    }
  }
}
