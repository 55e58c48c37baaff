package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

class LeadersTest {
  @Test
  void leadersMoveOnlyFromABrokerThatHasNearlyAllToOneThatIsInSync() {
    List<Node> all = nodes(0, 1, 2);
    assertThat(Leaders.leadsTooMuch(0, ledBy(all, 0, 1, 0, 0, 1, 0))).isFalse();
    assertThat(Leaders.leadsTooMuch(0, ledBy(all, 0, 0, 0, 0, 0, 0))).isTrue();
    assertThat(Leaders.leadsTooMuch(1, ledBy(all, 0, 0, 0, 0, 0, 0))).isFalse();
    assertThat(Leaders.leadsTooMuch(0, ledBy(nodes(0), 0, 0, 0, 0, 0, 0))).isFalse();
  }

  /** The first leaders are 0, 1, 2, 0 and so on. */
  private static List<TopicPartitionInfo> ledBy(List<Node> inSync, int... leaders) {
    return IntStream.range(0, leaders.length)
        .mapToObj(
            at ->
                new TopicPartitionInfo(
                    at,
                    nodes(leaders[at]).get(0),
                    nodes(at % 3, (at + 1) % 3, (at + 2) % 3),
                    inSync))
        .toList();
  }

  private static List<Node> nodes(int... ids) {
    return IntStream.of(ids).mapToObj(id -> new Node(id, "host", 9092)).toList();
  }
}
