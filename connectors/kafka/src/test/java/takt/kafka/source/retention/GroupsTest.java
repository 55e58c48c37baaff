package takt.kafka.source.retention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;
import takt.kafka.Topics;
import takt.kafka.UnluckyClient;

@Timeout(120)
class GroupsTest {
  @Test
  void everyCallForAGroupIsMadeAgainAfterATimeout() throws Exception {
    String topic = SharedBroker.newTopic(1);
    String group = Groups.PREFIX + topic;
    var offsets = Map.of(new TopicPartition(topic, 0), Groups.noted(0, 7));
    try (UnluckyClient client = new UnluckyClient()) {
      Topics topics = client.everyOtherCall();
      Groups.commit(topics, group, offsets);
      assertThat(Groups.offsets(topics, group)).isEqualTo(offsets);
      assertThat(Groups.all(topics)).containsEntry(group, offsets);
      Groups.deleteOffsets(topics, group, offsets.keySet());
      assertThat(ConsumerGroupList.list(topics)).doesNotContain(group);
    }
  }
}
