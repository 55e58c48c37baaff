package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.SinkContext;
import takt.kafka.practice.PracticeBrokers;

class OrderOptionTest {
  private static final List<SinkContext.Column> COLUMNS =
      List.of(new SinkContext.Column("id", SinkContext.Type.INTEGER));
  private static final SinkContext JOB =
      new SinkContext(
          "job",
          1,
          List.of(
              new SinkContext.Output("rows", COLUMNS), new SinkContext.Output("rejects", COLUMNS)),
          1);

  private final KafkaSinkProvider provider = new KafkaSinkProvider();

  @ParameterizedTest
  @CsvSource({"key=id, true", "order=batch, true", "order=partition, false"})
  void onlyTheSubmitsAddressRelaxesTheOrder(String options, boolean isStrict) throws IOException {
    try (PracticeBrokers brokers = new PracticeBrokers(Map.of())) {
      String topic = brokers.connection() + "/out?";
      String pinned = provider.repin(provider.pin(topic + options, JOB), topic, JOB);
      LogSink sink = provider.open(pinned, JOB);

      try (Logs logs = sink.open(sink.begin().plan())) {
        assertThat(logs.ordersAcrossLogs()).isEqualTo(isStrict);
      }
      assertThatThrownBy(
              () ->
                  provider.repin(
                      pinned, topic + "order=" + (isStrict ? "partition" : "batch"), JOB))
          .hasMessageContaining("fixed at the submit");
      assertThatThrownBy(() -> provider.pin(topic + "order=none", JOB))
          .hasMessageContaining("must be batch or partition");
    }
  }
}
