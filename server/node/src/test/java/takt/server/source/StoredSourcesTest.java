package takt.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.connectors.Pins;
import takt.runtime.OutputSchema;

/** The texts are as 0.6.0 stores them, and must never change. */
class StoredSourcesTest {
  @Test
  void aJobsOutput() throws IOException {
    assertStoredAs(
        new JobOutputProvider.Range(
            "labels",
            7,
            new OutputSchema(
                "rows", List.of(new OutputSchema.Column("id", OutputSchema.Type.INTEGER))),
            3,
            90,
            10_000),
        """
        {"version":1,"job":"labels","job_id":7,"output":{"name":"rows",\
        "columns":[{"name":"id","type":"INTEGER"}]},"from":3,"to":90,"records":10000}\
        """);
  }

  @Test
  void aSeed() throws IOException {
    assertStoredAs(
        new SeedProvider.Seed("files", "its pin", 2, Map.of("records", "500")),
        """
        {"version":1,"scheme":"files","pinned":"its pin","partitions":2,\
        "identity":{"records":"500"}}\
        """);
  }

  private static void assertStoredAs(Record pin, String stored) throws IOException {
    assertThat(Pins.read(stored, 1, pin.getClass())).isEqualTo(pin);
    assertThat(Pins.write(1, pin)).isEqualTo(stored);
  }
}
