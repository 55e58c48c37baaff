package takt.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Decoder;
import takt.api.connector.Source;
import takt.connectors.SourceReading;
import takt.connectors.format.DecodeException;

/** Files that are valid CSV under two habits of writing. */
class TwoReadingsTest {
  record Features(@Nullable Long count, @Nullable String note) {}

  record Price(long id, double amount) {}

  record ExactPrice(long id, BigDecimal amount) {}

  @TempDir Path folder;

  private void write(String name, String text) throws IOException {
    Files.writeString(folder.resolve(name), text);
  }

  /** Those of the first file, with null for a reject. */
  private <T> List<@Nullable T> read(Class<T> type, String options) throws IOException {
    List<@Nullable T> records = new ArrayList<>();
    try (Source source =
        SourceReading.open("files:" + folder + options, SourceReading.context(type, 100))) {
      Decoder<T> decoder = source.decoder(0, type);
      SourceReading.readAll(
          source,
          0,
          batch ->
              (offset, bytes, start, length) -> {
                try {
                  records.add(decoder.decode(bytes, start, length));
                } catch (DecodeException e) {
                  records.add(null);
                } catch (IOException e) {
                  throw new AssertionError(e);
                }
              });
    }
    return records;
  }

  @ParameterizedTest
  @ValueSource(strings = {",\n2,b\n", ",\r\n\r\n2,b", ",\"\"\n2,b\n", "2,b\n,"})
  void aRowWithoutValuesIsRefusedUntilTheAddressSaysWhatItIs(String rows) throws IOException {
    write("a.csv", ",\ncount,note\n1,a\n" + rows);

    assertThatThrownBy(() -> read(Features.class, ""))
        .hasMessageContainingAll("a.csv", "empty_rows");
    assertThat(read(Features.class, "?empty_rows=skip"))
        .containsExactly(new Features(1L, "a"), new Features(2L, "b"));
    assertThat(read(Features.class, "?empty_rows=read"))
        .hasSize(3)
        .contains(new Features(null, rows.contains("\"") ? "" : null));
  }

  @Test
  void alsoFarIntoAFileOfTabs() throws IOException {
    write("a.tsv", "count\tnote\n" + "1\ta\n".repeat(5000) + "\t\n");

    assertThatThrownBy(() -> read(Features.class, "")).hasMessageContaining("at byte 20011");
    assertThat(read(Features.class, "?empty_rows=read")).hasSize(5001);
  }

  @Test
  void itIsABlankLineWhereTheJobNeedsAValue() throws IOException {
    write("a.csv", "id,amount\n1,2.5\n,\n,\n");
    assertThat(read(Price.class, "")).containsExactly(new Price(1, 2.5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1;12.000\n2;1.250,5\n", "1;7\n2;0,5\n3;12.000\n"})
  void aPointThatMayGroupThousandsIsRefused(String rows) throws IOException {
    write("a.csv", "id;amount\n" + rows);

    assertThatThrownBy(() -> read(Price.class, "")).hasMessageContainingAll("12.000", "comma");
    assertThatThrownBy(() -> read(ExactPrice.class, "")).hasMessageContaining("12.000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.200.000;", "3,50 \u20ac;", "EUR -3,50;", "7;0,19"})
  void alsoIfOnlyMillionsAUnitOrAnUnreadColumnShowsTheHabit(String cells) throws IOException {
    write("a.csv", "id;amount;rate\n1;12.000;\n2;" + cells + "\n");

    assertThatThrownBy(() -> read(Price.class, "")).hasMessageContainingAll("12.000", "comma");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,250", "\"1,2\"", "1,2,3", "192.168.100.200", "Main St, 12"})
  void otherCommasAndPointsOfAnUnreadColumnShowNothing(String cell) throws IOException {
    write("a.csv", "id;amount;other\n1;12.125;" + cell + "\n");

    assertThat(read(Price.class, "")).containsExactly(new Price(1, 12.125));
  }

  @Test
  void alsoIfTheCommaIsInAnotherFile() throws IOException {
    write("a.csv", "id;amount\n1;12.000\n");
    assertThat(read(Price.class, "")).containsExactly(new Price(1, 12));

    write("b.csv", "id;amount\n2;7\n3;0,5\n");
    assertThatThrownBy(() -> read(Price.class, "")).hasMessageContainingAll("b.csv", "12.000");
  }

  @Test
  void aCommaAmongDecimalPointsIsOnlyAReject() throws IOException {
    write("a.csv", "id;amount\n1;12.000\n2;0,5\n3;2.5\n");
    assertThat(read(Price.class, "")).containsExactly(new Price(1, 12), null, new Price(3, 2.5));
  }
}
