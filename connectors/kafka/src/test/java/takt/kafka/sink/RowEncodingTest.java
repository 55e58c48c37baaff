package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SinkContext.Output;
import takt.connectors.format.Format;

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
  void aRowKeepsItsBytesWhenAnUpgradeAddsAColumn() {
    for (Format format : List.of(Format.BINARY, Format.AVRO, Format.PROTOBUF)) {
      var before = new RowEncoding(format, NARROW, 1, List.of());
      var after =
          new RowEncoding(format, WIDE, 2, List.of(new PinnedSink.EarlierSchema("o", 1, 1)));
      assertThat(after.encode(row(1))).isEqualTo(before.encode(row(1)));
      assertThat(after.encode(row(2)))
          .isEqualTo(new RowEncoding(format, WIDE, 2, List.of()).encode(row(2)));
    }
  }
}
