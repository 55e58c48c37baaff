package takt.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.connector.SourceContext;
import takt.client.Room;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;

/** The expected records are those that ef2796fd made. */
class FormerCsvBodyTest {
  record Sale(long id, @Nullable Long fee, String shop) {}

  private static List<List<String>> everyWay(Format topic, String body) {
    var fields = InputField.of(new SourceContext("test", 1, 100, Sale.class, Set.of()));
    return FormerCsvBody.everyWay(topic, fields, body.getBytes(UTF_8), Room.UNBOUNDED)
        .map(records -> records.stream().map(record -> new String(record, UTF_8)).toList())
        .toList();
  }

  @Test
  void anUpgradedJobsRecordsHadTheOtherColumnsAsWhatTheyLookedLike() {
    assertThat(everyWay(Format.JSON, "zip;id;shop\n01234;1; a \n"))
        .containsExactly(
            List.of("{\"id\":1,\"shop\":\"a\"}"),
            List.of("{\"id\":1,\"shop\":\"a\",\"zip\":1234}"));
  }

  @Test
  void anUpgradedJobTookAHeaderWithoutAFieldOfItsSubmit() {
    assertThat(everyWay(Format.JSON, "id,fee\n1,2\n"))
        .containsExactly(List.of("{\"id\":1,\"fee\":2}"));
  }

  @Test
  void aNameWithASignWasNoField() {
    assertThat(everyWay(Format.CSV, "id,Fee %,shop\n1,2,a\n")).contains(List.of("1,,a"));
  }

  @Test
  void aLastCellLostItsTrailingSpace() {
    assertThat(everyWay(Format.CSV, "id,shop\n1,a\u3000\n")).contains(List.of("1,,a"));
  }
}
