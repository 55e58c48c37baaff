package takt.kafka.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.kafka.Topics;
import takt.kafka.sink.OwnBrokers;

/** Broker 2 serves the other brokers and not Takt, so Kafka leaves it the leader. */
@Timeout(240)
class LeaderOutOfReachTest {
  @Test
  void aRequestIsStoredThoughThatBrokerLeadsItsPartitionAndTheKeys(@TempDir Path dir)
      throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, 2)) {
      brokers.start();
      String topicId;
      try (Topics topics = new Topics(brokers.inside())) {
        topicId = create(topics, "in");
        create(topics, ClaimTopic.nameFor(topicId));
      }
      try (RequestAppender appender = new RequestAppender(brokers.outside(), "in", topicId)) {
        AppendedRecords answer = null;
        for (int tries = 1; answer == null; tries++) {
          try {
            answer = appender.append(new KeyedRequest("a", List.of(new byte[1])), 0);
          } catch (IOException e) {
            assertThat(tries).as(e.toString()).isLessThan(6);
          }
        }
        assertThat(answer).isEqualTo(new AppendedRecords(1, 0, 0, 0));
      }
    }
  }

  private static String create(Topics topics, String name) throws Exception {
    var led = new NewTopic(name, Map.of(0, List.of(2, 0, 1)));
    topics.admin().createTopics(List.of(led)).all().get();
    return topics.describe(name).orElseThrow().topicId().toString();
  }
}
