package takt.connectors.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.Lenient;
import takt.api.Named;
import takt.api.connector.Decoder;
import takt.connectors.SourceReading;

/** The short way through a record gives what the parser gives: the same value or complaint. */
class PlainTextTest {
  private static final int RECORDS = 20_000;
  private static final List<String> NAMES =
      List.of("id", "small", "tiny", "ratio", "on", "colour", "text", "count", "ignored");
  private static final List<String> ODD_VALUES =
      List.of(
          ("|-|-0|007|+1|1.|.5|1e|1E+2|1e999|128|-128|32768|2147483648|9223372036854775807"
                  + "|9223372036854775808|-9223372036854775808|18446744073709551617|null|TRUE|truex"
                  + "|\"\"|\"7\"|\" RED\"|RED|\"a\\nb\"|\"a\"\"b\"|é|\"é\"| x|x |[1]|{}|\"a,b\"|"
                  + "1".repeat(1001))
              .split("\\|"));
  private static final byte[] ODD_BYTES = " \t\r\n\"\\,:{}-.e09/\0\u007f\u00ff".getBytes(UTF_8);

  private enum Colour {
    RED,
    GREEN
  }

  private record Row(
      long id,
      short small,
      @Lenient byte tiny,
      double ratio,
      boolean on,
      Colour colour,
      @Named("text") String text,
      @Nullable Integer count) {}

  private final Random random = new Random(1);

  @Test
  void csvIsDecodedAsTheParserWould() throws IOException {
    byte[] header = String.join(",", NAMES).getBytes(UTF_8);
    CsvDecoder<Row> decoder =
        CsvDecoder.withHeader(
            Row.class, SourceReading.context(Row.class, 100), header, ',', () -> new byte[0]);
    int rows = 0;
    for (int i = 0; i < RECORDS; i++) {
      String line = String.join(",", values(random.nextBoolean() ? "\"" : ""));
      rows += compare(line, decoder, decoder::parse);
    }
    assertThat(rows).isBetween(RECORDS / 4, RECORDS * 3 / 4);
  }

  @Test
  void jsonIsDecodedAsTheParserWould() {
    JsonDecoder<Row> decoder = new JsonDecoder<>(Row.class, new RecordShape(Row.class));
    int rows = 0;
    for (int i = 0; i < RECORDS; i++) {
      List<String> values = values("\"");
      String space = random.nextBoolean() ? " " : "";
      List<String> members = new ArrayList<>();
      IntStream.range(0, values.size())
          .forEach(
              at -> members.add('"' + spelled(NAMES.get(at)) + "\":" + space + values.get(at)));
      if (random.nextInt(4) == 0) {
        Collections.shuffle(members, random);
        members.set(0, members.get(random.nextInt(2)));
      }
      rows += compare("{" + String.join("," + space, members) + "}", decoder, decoder::parse);
    }
    assertThat(rows).isBetween(RECORDS / 4, RECORDS * 3 / 4);
  }

  private String spelled(String name) {
    return switch (random.nextInt(150)) {
      case 0, 1, 2 -> name.toUpperCase(Locale.ROOT);
      case 3, 4, 5 -> name.charAt(0) + "-" + name.substring(1);
      case 6 -> "_" + name;
      default -> name;
    };
  }

  private List<String> values(String quote) {
    List<String> values =
        new ArrayList<>(
            List.of(
                "" + (random.nextLong() >> random.nextInt(64)),
                "" + (short) random.nextInt(),
                "" + (byte) random.nextInt(),
                "" + random.nextGaussian() * Math.pow(10, random.nextInt(-9, 9)),
                "" + random.nextBoolean(),
                quote + (random.nextBoolean() ? "RED" : "GREEN") + quote,
                quote + "a b" + random.nextInt(99) + quote,
                "" + random.nextInt(),
                random.nextBoolean() ? "1.5" : quote + "other" + quote));
    if (random.nextBoolean()) {
      values.set(random.nextInt(values.size()), ODD_VALUES.get(random.nextInt(ODD_VALUES.size())));
    }
    return values;
  }

  /** Damages some records. Digits lie around each, which must not be read. Returns 1 for a row. */
  private int compare(String text, Decoder<Row> quick, Decoder<Row> parser) {
    byte[] bytes = ("11" + text + "111111111").getBytes(UTF_8);
    int length = bytes.length - 11 - (random.nextInt(16) == 0 ? random.nextInt(20) : 0);
    if (random.nextInt(4) == 0) {
      bytes[2 + random.nextInt(length)] = ODD_BYTES[random.nextInt(ODD_BYTES.length)];
    }
    Object expected = outcome(parser, bytes, length);
    assertThat(outcome(quick, bytes, length))
        .as(() -> new String(bytes, 2, length, UTF_8))
        .isEqualTo(expected);
    return expected instanceof Row ? 1 : 0;
  }

  private static Object outcome(Decoder<Row> decoder, byte[] bytes, int length) {
    try {
      return decoder.decode(bytes, 2, length);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
