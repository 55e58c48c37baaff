package takt.kafka.source.retention;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.Position;
import takt.kafka.Topics;
import takt.kafka.sink.OwnBrokers;
import takt.kafka.source.ScriptedPartition;
import takt.kafka.source.TopicIngest;

/** Broker 2 serves the other brokers and not Takt. */
@Timeout(240)
class GroupOutOfReachTest {
  @Test
  void aBacklogIsMeasuredThoughThatBrokerLeadsThePartitionAndKeepsGroups(@TempDir Path dir)
      throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, 2)) {
      brokers.start();
      String topicId;
      try (Topics inside = new Topics(brokers.inside());
          var producer = brokers.inside().producer(Map.of(), Map.of())) {
        var led = new NewTopic("in", Map.of(0, List.of(2, 0, 1)));
        inside.admin().createTopics(List.of(led)).all().get();
        topicId = inside.describe("in").orElseThrow().topicId().toString();
        for (int record = 0; record < 5; record++) {
          producer.send(new ProducerRecord<>("in", new byte[1])).get();
        }
      }
      String pinned = ScriptedPartition.pin(brokers.outside(), "in", topicId);
      for (int job = 0; job < 6; job++) {
        try (TopicIngest ingest = new TopicIngest(pinned, "job", job)) {
          assertThat(measurePatiently(ingest)).isEqualTo(3);
        }
      }
    }
  }

  /** A sink makes its topic of claims so, and ingest that of its keys. */
  @Test
  void everyTopicCanBeMade(@TempDir Path dir) throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, 2)) {
      brokers.start();
      try (Topics outside = new Topics(brokers.outside())) {
        for (int topic = 0; topic < 60; topic++) {
          outside.createIfMissing("t" + topic, 1, Map.of());
        }
      }
    }
  }

  /** On a crowded machine, any call to a broker can time out. */
  private static long measurePatiently(TopicIngest ingest) {
    for (int tries = 1; ; tries++) {
      try {
        return ingest.backlog(List.of(new Position(0, 2, 0)));
      } catch (IOException e) {
        assertThat(tries).as(e.toString()).isLessThan(3);
      }
    }
  }
}
