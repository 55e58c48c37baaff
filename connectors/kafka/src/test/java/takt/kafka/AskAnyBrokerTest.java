package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An admin call that times out is made again. */
@Timeout(180)
class AskAnyBrokerTest {
  private UnluckyClient client;

  @BeforeEach
  void connect() throws IOException {
    client = new UnluckyClient();
  }

  @AfterEach
  void close() {
    client.close();
  }

  @Test
  void everyCallOfASubmitIsMadeAgainAfterATimeout() {
    // On a crowded machine the broker may really be silent for a while.
    for (int tries = 1; ; tries++) {
      Topics topics = client.everyOtherCall();
      String topic = SharedBroker.newName();
      try {
        assertThat(topics.createIfMissing(topic, 2, Map.of()).partitions()).hasSize(2);
        assertThat(topics.settings(topic)).containsEntry("flush.messages", "1");
        assertThat(topics.lacking(topic, Set.of(AclOperation.READ))).isEmpty();
        assertThat(topics.brokers()).hasSize(1);
        assertThat(topics.groups()).doesNotHaveDuplicates();
        assertThat(topics.offsets(topic, 2, OffsetSpec.latest())).hasSize(2);
        return;
      } catch (IOException e) {
        assertThat(tries).as(e.toString()).isLessThan(5);
      }
    }
  }

  @Test
  void butNotIfNoBrokerAnswers() {
    assertThatIOException()
        .isThrownBy(() -> client.withoutAnyBroker().exists("a"))
        .withMessageContaining("cannot list the topics");
    assertThat(client.calls).containsExactly("listTopics");
  }

  @Test
  void norForEver() {
    assertThatIOException()
        .isThrownBy(() -> client.everyCall().exists("a"))
        .withMessageContaining("TimeoutException");
    assertThat(client.calls).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void norForWorkThatIsDoneAgainAnyway() {
    assertThatIOException().isThrownBy(() -> client.everyCall().tryingOnce().exists("a"));
    assertThat(client.calls).containsExactly("listTopics");
  }
}
