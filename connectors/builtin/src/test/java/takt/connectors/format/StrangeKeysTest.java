package takt.connectors.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Lenient;
import takt.api.connector.Semantics;
import takt.api.connector.SourceContext;

/** JSON objects of which no key is a field. */
class StrangeKeysTest {
  record Row(@Nullable Long id, @Lenient long cents) {}

  record Change(@Nullable Row after, @Nullable List<Row> rows, @Nullable Map<String, Row> byName) {}

  record Loose(long id, @Lenient Row extra) {}

  record Tick() {}

  private static final String ENVELOPE = "{\"schema\":{},\"payload\":{\"id\":1}}";

  private static <T> T read(Format format, Semantics semantics, Class<T> type, String text)
      throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    return format
        .decoder(type, new SourceContext("j", 1, 100, type, Set.of(), semantics))
        .decode(bytes, 0, bytes.length);
  }

  private static <T> T read(Class<T> type, String json) throws IOException {
    return read(Format.JSON, Semantics.LATEST, type, json);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\":1,\"b\":\"x\"}", "{\"a\":null,\"b\":[{\"id\":1}]}"})
  void theyAreRejectedButReplayAsTheyRan(String json) throws IOException {
    assertThatThrownBy(() -> read(Row.class, json))
        .isInstanceOf(DecodeException.class)
        .hasMessage("none of the keys 'a', 'b' is a field: the job reads 'id', 'cents'");
    assertThat(read(Format.JSON, Semantics.V3, Row.class, json)).isEqualTo(new Row(null, 0));
  }

  @ParameterizedTest
  @ValueSource(classes = {Row.class, Loose.class})
  void connectsEnvelopeIsNamed(Class<?> type) {
    assertThatThrownBy(() -> read(type, ENVELOPE)).hasMessageContaining("schemas.enable=false");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"after\":{\"a\":1}}",
        "{\"rows\":[{\"id\":1},{\"a\":1}]}",
        "{\"by_name\":{\"n\":{\"a\":1}}}"
      })
  void soAreNestedOnes(String json) {
    assertThatThrownBy(() -> read(Change.class, json))
        .hasMessageMatching("\\w+: none of the keys 'a' is a field.*");
  }

  @Test
  void andThoseInACellOfCsv() {
    assertThatThrownBy(() -> read(Format.CSV, Semantics.LATEST, Change.class, "\"{\"\"a\"\":1}\""))
        .hasMessageStartingWith("after: none of the keys 'a'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"a\":1,\"id\":null}", "{\"cents\":\"bad\",\"a\":1}"})
  void aRecordMayStillHaveNoValue(String json) throws IOException {
    assertThat(read(Row.class, json)).isEqualTo(new Row(null, 0));
  }

  @Test
  void aLenientComponentAndARecordWithoutFieldsTakeAnyObject() throws IOException {
    assertThat(read(Loose.class, "{\"extra\":{\"a\":1},\"id\":2}")).isEqualTo(new Loose(2, null));
    assertThat(read(Tick.class, "{\"a\":1}")).isEqualTo(new Tick());
  }
}
