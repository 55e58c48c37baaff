package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SinkContext.Output;
import takt.connectors.format.Format;
import takt.kafka.SharedBroker;
import takt.knownbugs.KnownBug;

class RowEncodingTest {
  private static final Column ID = new Column("id", SinkContext.Type.INTEGER);
  private static final Output NARROW = new Output("o", List.of(ID));
  private static final Output WIDE =
      new Output("o", List.of(ID, new Column("n", SinkContext.Type.INTEGER)));

  private static Rows row(int columns) {
    return (Rows)
        Proxy.newProxyInstance(
            Rows.class.getClassLoader(),
            new Class<?>[] {Rows.class},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "columns" -> Integer.valueOf(columns);
                  case "isNull" -> Boolean.valueOf((int) arguments[0] >= columns);
                  default -> Long.valueOf(7);
                });
  }

  @Test
  void inCsvALoneNullIsAnEmptyValue() throws IOException {
    assertThat(valueOfALoneNull(UnaryOperator.identity())).isEmpty();
  }

  /** Its rows are published in the order of their bytes, and a batch may have been begun. */
  @Test
  @KnownBug(id = "N129", failsWith = "the null of an earlier release's job")
  void soItIsForAJobOfAnEarlierRelease() throws IOException {
    assertThat(valueOfALoneNull(pinned -> pinned.replace(",\"empty_nulls\":true", "")))
        .as("the null of an earlier release's job")
        .isEmpty();
  }

  private static byte[] valueOfALoneNull(UnaryOperator<String> rewrite) throws IOException {
    Output notes = new Output("notes", List.of(new Column("text", SinkContext.Type.TEXT)));
    var job = new SinkContext("job", 1, List.of(notes, new Output("rejects", List.of())));
    var provider = new KafkaSinkProvider();
    String pinned = provider.pin(SharedBroker.address(SharedBroker.newName(), "format=csv"), job);
    Rows row =
        (Rows)
            Proxy.newProxyInstance(
                Rows.class.getClassLoader(),
                new Class<?>[] {Rows.class},
                (self, method, arguments) ->
                    switch (method.getName()) {
                      case "columns" -> Integer.valueOf(1);
                      case "isNull" -> true;
                      default -> new byte[] {'"', '"'};
                    });
    try (var sink = provider.open(rewrite.apply(pinned), job);
        var logs = sink.open(OpenSink.patiently(sink::begin).plan())) {
      return logs.encode(0, 0, row).value();
    }
  }

  @Test
  void aRowKeepsItsBytesWhenAnUpgradeAddsAColumn() {
    for (Format format : List.of(Format.BINARY, Format.AVRO, Format.PROTOBUF)) {
      var before = new RowEncoding(format, NARROW, 1, List.of(), false);
      var after =
          new RowEncoding(format, WIDE, 2, List.of(new PinnedSink.EarlierSchema("o", 1, 1)), false);
      assertThat(after.encode(row(1))).isEqualTo(before.encode(row(1)));
      assertThat(after.encode(row(2)))
          .isEqualTo(new RowEncoding(format, WIDE, 2, List.of(), false).encode(row(2)));
    }
  }
}
