package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;

@Timeout(120)
class SlowCopyTest {
  @Test
  void aBrokerIsNamedOnlyIfItStandsOut() {
    var named = SlowCopy.verdict("out", Map.of(0, 2L, 1, 1L, 2, 101L), true);
    assertThat(named).hasMessageContaining("the slow broker 2");
    assertThat(named.remedy()).contains("101 ms", "order=partition");

    assertThat(SlowCopy.verdict("out", Map.of(0, 60L, 1, 80L, 2, 101L), true))
        .hasMessageContaining("longer than a batch");
  }

  @Test
  void aLoneBrokerHasNoneToStandOutFrom() throws IOException {
    try (OpenSink sink = OpenSink.begin(SharedBroker.newName(), "")) {
      assertThat(sink.logs().whySlow(0).join()).hasMessageContaining("longer than a batch");
    }
  }
}
