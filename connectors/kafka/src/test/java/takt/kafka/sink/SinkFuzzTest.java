package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.ShardProgress;
import takt.connectors.Pins;
import takt.kafka.migrations.OldProgress;
import takt.testsupport.Fuzzer;

/** Mangles what a sink reads back. Anyone may have written to its topics. */
@Timeout(600)
class SinkFuzzTest {
  private final Fuzzer fuzzer = new Fuzzer(Fuzzer.TEXT, 1 << 20, IOException.class);

  @Test
  void aMangledMarkerPlanOrProgressIsReadOrRefused() throws IOException {
    SinkPlan plan =
        new SinkPlan(
            7,
            List.of(
                new SinkPlan.Topic(
                    "out",
                    2,
                    1_000,
                    "lz4",
                    Inheritance.of(5, List.of(0L, 8L), List.of(0L, 77L), 2))),
            List.of(3L));
    assertSomeRefused(plan.write(), bytes -> SinkPlan.read(new String(bytes, UTF_8)));
    assertSomeRefused(Pins.write(1, new Marker("pay", 1, 2, 3, "0a")), Marker::decode);
    assertSomeRefused(Pins.write(1, new ShardProgress(5, 4)), OldProgress::decode);
  }

  private void assertSomeRefused(String whole, Fuzzer.Decoder decoder) {
    assertThat(fuzzer.refusals(whole.getBytes(UTF_8), Fuzzer.ROUNDS, decoder)).isPositive();
  }
}
