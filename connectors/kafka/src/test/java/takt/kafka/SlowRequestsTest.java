package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class SlowRequestsTest {
  private final Node broker = new Node(0, UUID.randomUUID().toString(), 1);
  private final SlowRequests wire = new SlowRequests(2_000);

  @Test
  void aKindOfRequestGetsLongerUntilItIsAnsweredAndNoLongerOnceItIsQuick() {
    for (int timeoutMs : new int[] {2_000, 4_000, 8_000}) {
      assertThat(wire.begin(broker, ApiKeys.PRODUCE, 0)).isEqualTo(timeoutMs);
      assertThat(wire.isExpected(broker, 1)).as("after silence alone").isFalse();
      wire.end(broker, timeoutMs > 5_000, Math.min(5_000, timeoutMs));
    }
    assertThat(new SlowRequests(2_000).begin(broker, ApiKeys.LIST_OFFSETS, 0)).isEqualTo(2_000);
    assertThat(wire.begin(broker, ApiKeys.PRODUCE, 0)).isEqualTo(10_000);
    assertThat(wire.isExpected(broker, 9_000)).isTrue();
    wire.end(broker, true, 10);
    assertThat(wire.begin(broker, ApiKeys.PRODUCE, 0)).isEqualTo(2_000);
  }
}
