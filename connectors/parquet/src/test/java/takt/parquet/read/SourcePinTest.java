package takt.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourcePinTest {
  /** As 0.6.0 stores it. It must never change. */
  private static final String STORED =
      """
      {"version":1,"place":"/data/payments","records":500,"partitions":2,"is_utc":true,\
      "files":[{"name":"a.parquet","version":"17","bytes":4096,"rows":60,"layout":0}],\
      "layouts":[{"header":["id","note"],"taken":["id"],"avro":"its schema"}]}\
      """;

  @Test
  void aStoredSourceOpensAndIsStoredAlike() throws IOException {
    SourcePin pin =
        new SourcePin(
            "/data/payments",
            500,
            2,
            true,
            List.of(new SourcePin.PinnedFile("a.parquet", "17", 4096, 60, 0)),
            List.of(new SourcePin.Layout(List.of("id", "note"), List.of("id"), "its schema")));

    assertThat(SourcePin.read(STORED)).isEqualTo(pin);
    assertThat(pin.write()).isEqualTo(STORED);
  }
}
