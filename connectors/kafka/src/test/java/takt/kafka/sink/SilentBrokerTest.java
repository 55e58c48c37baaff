package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/** Broker 2 serves the other brokers. It takes Takt's connections, and answers nothing on them. */
@Timeout(300)
class SilentBrokerTest {
  /** A third of them are told to send their topics to that broker. */
  private static final int CLIENTS = 15;

  @Test
  void everyClientMakesItsTopicAndASinkThatTheBrokerLeadsIsSubmitted(@TempDir Path dir)
      throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, 2)) {
      brokers.start();
      brokers.connectAfter(Duration.ofHours(1));
      try (Topics inside = new Topics(brokers.inside())) {
        var led = new NewTopic("out", Map.of(0, List.of(2, 0, 1)));
        led.configs(Map.of("flush.messages", "1", "min.insync.replicas", "2"));
        OpenSink.patiently(
            () ->
                inside.exists("out")
                    ? "made"
                    : inside.askAnyBroker("create", any -> any.createTopics(List.of(led)).all()));
      }
      List<FutureTask<Integer>> clients = new ArrayList<>();
      for (int client = 0; client < CLIENTS; client++) {
        String topic = "t" + client;
        clients.add(new FutureTask<>(() -> make(brokers.outside(), topic)));
        KafkaConnection.daemon(topic, clients.get(client)).start();
      }

      String pinned =
          OpenSink.patiently(
              () -> new KafkaSinkProvider().pin(brokers.outside() + "/out", OpenSink.JOB));

      assertThat(PinnedSink.read(pinned).topics()).startsWith("out");
      for (FutureTask<Integer> client : clients) {
        assertThat(client.get()).isOne();
      }
    }
  }

  /** On a crowded machine any call can time out, so the one client tries again. */
  private static int make(KafkaConnection connection, String topic) throws IOException {
    try (Topics topics = new Topics(connection)) {
      return OpenSink.patiently(() -> topics.createIfMissing(topic, 1, Map.of()))
          .partitions()
          .size();
    }
  }
}
