package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CurrentEndsTest {
  private static final TopicPartition ROWS = new TopicPartition("rows", 0);
  private static final int FORMER = 1;

  @Test
  void aLeaderThatHasNotHeardOfItsSuccessorNamesNoEnd(@TempDir Path root) throws Exception {
    CountDownLatch heard = new CountDownLatch(1);
    try (RunningBrokers brokers = new RunningBrokers(root, 2);
        Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.ensemble.bootstrap()))) {
      admin.createTopics(List.of(new NewTopic("rows", Map.of(0, List.of(FORMER, 0))))).all().get();
      awaitAnswer(brokers, Errors.NONE);
      var order = Optional.of(new NewPartitionReassignment(List.of(0, FORMER)));
      admin.alterPartitionReassignments(Map.of(ROWS, order)).all().get();

      brokers.holdUpMetadata(FORMER, heard);
      try (Wire other = new Wire(brokers.ensemble.members().get(0))) {
        var election =
            new ElectLeadersRequest.Builder(ElectionType.PREFERRED, Set.of(ROWS), 10_000);
        assertThat(other.ask(election.build()).errorCounts()).containsOnlyKeys(Errors.NONE);
        assertThat(brokers.partition(FORMER, ROWS).isLeader()).isTrue();
        assertThat(askForEnd(brokers)).containsExactly(Errors.LEADER_NOT_AVAILABLE);
      } finally {
        heard.countDown();
      }
      awaitAnswer(brokers, Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private static void awaitAnswer(RunningBrokers brokers, Errors wanted) throws Exception {
    while (!askForEnd(brokers).contains(wanted)) {
      Thread.sleep(20);
    }
  }

  private static Set<Errors> askForEnd(RunningBrokers brokers) throws IOException {
    var end = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    try (Wire wire = new Wire(brokers.ensemble.members().get(FORMER))) {
      return wire.ask(
              ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                  .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(Map.of(ROWS, end)))
                  .build())
          .errorCounts()
          .keySet();
    }
  }
}
