package takt.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.connector.Decoder;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Format;
import takt.testsupport.Fuzzer;

/** Mangles records as producers and files give them. Unlike all else, these have no checksum. */
@Timeout(600)
class InputFuzzTest {
  enum Colour {
    RED,
    GREEN
  }

  record Point(int x, float y) {}

  record Rich(long id, String name, List<Point> path, Colour colour, boolean on, double share) {}

  record Flat(long id, short small, byte tiny, @Nullable String note) {}

  private final Fuzzer fuzzer = new Fuzzer(Fuzzer.TEXT, Fuzzer.TRACE_BYTES, DecodeException.class);

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"AVRO", "PROTOBUF"})
  void aMangledRecordIsDecodedOrRejectedAndSpoilsNoOther(Format format) throws IOException {
    byte[] whole =
        switch (format) {
          case JSON ->
              """
              {"id":7,"name":"é\\n","path":[{"x":1,"y":1.5}],"colour":"GREEN","on":true,"share":2}"""
                  .getBytes(UTF_8);
          case CSV -> "7,\"é\n\",\"[{\"\"x\"\":1,\"\"y\"\":1.5}]\",GREEN,true,2".getBytes(UTF_8);
          case AVRO, PROTOBUF -> throw new AssertionError("FramedFormatsTest mangles these");
          case BINARY ->
              HexFormat.of()
                  .parseHex(
                      "070000000000000003000000c3a90a01000000010000000000c03f01010000000000000040");
        };
    Rich expected = new Rich(7, "é\n", List.of(new Point(1, 1.5f)), Colour.GREEN, true, 2);
    Decoder<Rich> decoder = format.decoder(Rich.class, Set.of());
    for (int round = 0; round < Fuzzer.ROUNDS; round++) {
      fuzzer.decodes(fuzzer.mangle(whole), bytes -> decoder.decode(bytes, 0, bytes.length));
      assertThat(decoder.decode(whole, 0, whole.length)).isEqualTo(expected);
    }
  }

  @Test
  void whatIsTakenForJsonHasTheValuesThatAnotherParserFinds() {
    Decoder<Flat> decoder = Format.JSON.decoder(Flat.class, Set.of());
    ObjectMapper other =
        new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    byte[] whole =
        "{\"id\":922337203685477580,\"small\":-3276,\"tiny\":12,\"note\":\"a\"}".getBytes(UTF_8);
    for (int round = 0; round < Fuzzer.ROUNDS; round++) {
      byte[] bytes = fuzzer.mangle(whole);
      Flat[] found = new Flat[1];
      if (fuzzer.decodes(bytes, all -> found[0] = decoder.decode(all, 0, all.length))) {
        String text = new String(bytes, UTF_8);
        try {
          JsonNode tree = other.readTree(bytes);
          assertThat(number(tree, "id")).as(text).isEqualByComparingTo("" + found[0].id());
          assertThat(number(tree, "small")).as(text).isEqualByComparingTo("" + found[0].small());
          assertThat(number(tree, "tiny")).as(text).isEqualByComparingTo("" + found[0].tiny());
          assertThat(member(tree, "note").textValue()).as(text).isEqualTo(found[0].note());
        } catch (IOException | NumberFormatException e) {
          throw new AssertionError(text, e);
        }
      }
    }
  }

  private static BigDecimal number(JsonNode tree, String field) {
    return new BigDecimal(member(tree, field).asText().strip());
  }

  /** Damage may only have changed how a key is spelled. */
  private static JsonNode member(JsonNode tree, String field) {
    String spellings = "(?i)\\s*" + String.join("[\\s_.-]*", field.split("")) + "[\\s_.-]*";
    return tree.properties().stream()
        .filter(member -> member.getKey().replace("\uFEFF", "").matches(spellings))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(MissingNode.getInstance());
  }
}
