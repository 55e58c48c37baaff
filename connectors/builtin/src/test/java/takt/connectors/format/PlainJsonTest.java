package takt.connectors.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.Lenient;
import takt.api.Named;
import takt.api.connector.Decoder;
import takt.api.connector.Semantics;

/** Under every semantics, JSON read from its bytes gives what the parser gives. */
class PlainJsonTest {
  private static final int RECORDS = 5_000;
  private static final Pattern ROUNDED = Pattern.compile("a (float|double) would round (\\S+) to");
  private static final List<String> ODD_VALUES =
      List.of(
          ("|-|-0|-0.0|007|00.5|+1|1.|.5|1e|1E+2|1e999|1e39|1e-999|128|-129|32768|2147483648|null"
                  + "|9223372036854775808|-9223372036854775808|18446744073709551617|nul|TRUE|truex"
                  + "|9007199254740993.0|0.00000000000001|\"\"|\"7\"|\"red\"|\"R\\u0045D\"|\"\\ud83d\""
                  + "|\"\\ude00\\ud83d\"|\"\\u12\"|\"\\u+123\"|\"\\x\"|\"\\é\"|\"\uFFFD\"|\"a\tb\"|\"\\"
                  + "|[]|[,]|[1,]|[null]|[1 2]|[}|{}|{,}|{\"a\":1,}|{\"a\":1,\"a\":2}|{\"a\"}|{\"1\":1,\"01\":2}"
                  + "|\"2025-02-29T00:00:00Z\"|\"2025-01-31T24:00:00Z\"|\"2016-12-31T23:59:60Z\""
                  + "|\"2025-01-31T23:59:00.Z\"|\"2025-01-31T23:59:00.1234567890Z\"|\"2025-01-31t23:59z\""
                  + "|\"0000-01-01T00:00:00Z\"|\"12025-01-31T23:59:00Z\"|\"2025-01-31 23:59:00+01\"|"
                  + ("1".repeat(1001) + "|0." + "1".repeat(1001))
                  + ("|" + "[".repeat(1001) + "]".repeat(1001))
                  + ("|{\"" + "k".repeat(50_001) + "\":1}"))
              .split("\\|"));
  private static final List<String> WORDS =
      List.of("a", "some words", "é", "€", "😀", "\\n", "\\\"", "\\\\", "\\/", "\\u00E9", "\u007f");
  private static final int[] ODD_BYTES = {
    ' ', '\t', '\n', '\f', '"', '\\', ',', ':', '{', '}', '[', ']', '-', '.', 'e', '0', '9', '/', 0,
    0x80, 0xA2, 0xC0, 0xDC, 0xED, 0xFF
  };

  private enum Colour {
    RED,
    A_NAME_OF_OVER_SIXTEEN_BYTES,
    A_NAME_OF_OVER_SIXTEEN_BITES
  }

  record Part(String sku, @Nullable Double unitPrice) {
    Part {
      if (sku.equals("7")) {
        throw new IllegalArgumentException("no such part");
      }
    }
  }

  private record Order(
      long orderId,
      int count,
      short small,
      @Lenient byte tiny,
      double ratio,
      float share,
      boolean on,
      Colour colour,
      @Named("Text") String text,
      @Nullable Long theNumberOfTheWarehouse,
      @Nullable Boolean gift,
      @Lenient Float fee,
      Instant at,
      @Nullable BigDecimal sum,
      @Nullable Part main,
      List<Part> parts,
      Map<Integer, List<String>> tags) {}

  private final Random random = new Random(1);
  private boolean mangles;
  private String space = "";

  @Test
  void soundAndMangledRecordsAreDecodedAsTheParserWould() {
    var tolerant =
        new JsonDecoder<>(
            Order.class, new RecordShape(Order.class, Set.of("count"), Semantics.V5_TOLERANT));
    for (Semantics semantics : Semantics.values()) {
      var decoder =
          new JsonDecoder<>(Order.class, new RecordShape(Order.class, Set.of("count"), semantics));
      int rejects = 0;
      for (int i = 0; i < RECORDS; i++) {
        mangles = random.nextBoolean();
        space = random.nextInt(4) == 0 ? pick(List.of(" ", "\r\n\t")) : "";
        byte[] record = damaged((space + order() + space).getBytes(UTF_8));
        int start = random.nextInt(3);
        byte[] bytes = new byte[start + record.length + random.nextInt(12)];
        Arrays.fill(bytes, (byte) "1}\"".charAt(random.nextInt(3)));
        System.arraycopy(record, 0, bytes, start, record.length);

        Object expected = outcome(decoder::parse, bytes, start, record.length);
        assertThat(outcome(decoder, bytes, start, record.length))
            .as(() -> semantics + ": " + new String(record, UTF_8))
            .isEqualTo(expected);
        // Strict rules reject many of the long numbers, and only the parser words a reject.
        Matcher rounded = ROUNDED.matcher(String.valueOf(expected));
        if (semantics.isStrict() && rounded.find()) {
          assertThat(new String(record, UTF_8)).contains(rounded.group(2));
          assertThat(losesDigits(rounded.group(2), rounded.group(1).equals("float")))
              .as("%s", expected)
              .isTrue();
          rejects += outcome(tolerant, bytes, start, record.length) instanceof Order ? 0 : 1;
          continue;
        }
        rejects += expected instanceof Order ? 0 : 1;
        assertThat(mangles || decoder.readPlain(bytes, start, record.length))
            .as(() -> "needs no parser: " + new String(record, UTF_8))
            .isTrue();
      }
      assertThat(rejects).isBetween(RECORDS / 8, RECORDS / 2);
    }
  }

  @Test
  void soAreWholeNumbersInTheirUsualOrderWhateverFollowsTheRecord() {
    record Counts(long a, int amountOfCents, short c, byte d) {}
    var decoder =
        new JsonDecoder<>(Counts.class, new RecordShape(Counts.class, Set.of(), Semantics.LATEST));
    int sound = 0;
    for (int i = 0; i < 20_000; i++) {
      String text =
          "{\"a\":%s,\"amount_of_cents\":%s,\"c\":%s,\"%s\":%s}"
              .formatted(count(63), count(31), count(15), i % 50 < 2 ? "c" : "d", count(7));
      byte[] bytes = (text + text + text).getBytes(UTF_8);
      int length = i % 10 == 0 ? random.nextInt(text.length()) : text.length();

      Object expected = outcome(decoder::parse, bytes, 0, length);
      assertThat(outcome(decoder, bytes, 0, length)).as(text).isEqualTo(expected);
      sound += expected instanceof Counts ? 1 : 0;
    }
    assertThat(sound).isBetween(5_000, 15_000);
  }

  /** Mostly a number of up to so many bits. */
  private String count(int bits) {
    BigInteger most = BigInteger.ONE.shiftLeft(bits).subtract(BigInteger.ONE);
    return switch (random.nextInt(24)) {
      case 0 -> most.add(BigInteger.valueOf(random.nextInt(2))).toString();
      case 1 -> pick(List.of("", "00", "01", "-0", "-5", "1.0", "1e2", "1.5", " 7"));
      case 2 -> new BigInteger(random.nextInt(90), random).toString();
      default -> new BigInteger(random.nextInt(bits + 1), random).toString();
    };
  }

  @Test
  void shortDecimalsAreRoundedAsTheJdkRoundsThem() throws IOException {
    record One(double x) {}
    Decoder<One> decoder =
        new JsonDecoder<>(One.class, new RecordShape(One.class, Set.of(), Semantics.V5_TOLERANT));
    Decoder<One> strict = Format.JSON.decoder(One.class, Set.of());
    for (int i = 0; i < 100_000; i++) {
      String number = decimal();
      byte[] bytes = ("{\"x\":" + number + "}").getBytes(UTF_8);
      assertThat(decoder.decode(bytes, 0, bytes.length))
          .isEqualTo(new One(Double.parseDouble(number)));
      if (losesDigits(number, false)) {
        assertThatThrownBy(() -> strict.decode(bytes, 0, bytes.length), number)
            .hasMessageContaining("would round");
      } else {
        assertThat(strict.decode(bytes, 0, bytes.length))
            .isEqualTo(new One(Double.parseDouble(number)));
      }
    }
  }

  /**
   * Whether a number of up to four decimals prints otherwise once read, with those or the fewest.
   */
  private static boolean losesDigits(String number, boolean asFloat) {
    BigDecimal given = new BigDecimal(number);
    double read = asFloat ? Float.parseFloat(number) : Double.parseDouble(number);
    String shortest =
        asFloat ? NumberOutput.toString((float) read, true) : NumberOutput.toString(read, true);
    return given.scale() <= 4
        && given.compareTo(new BigDecimal(shortest)) != 0
        && Stream.of(RoundingMode.HALF_UP, RoundingMode.HALF_DOWN)
            .noneMatch(
                mode -> new BigDecimal(read).setScale(given.scale(), mode).compareTo(given) == 0);
  }

  private String order() {
    List<String> members = new ArrayList<>();
    member(members, "order_id", "" + (random.nextLong() >> random.nextInt(64)));
    optional(members, "count", "" + random.nextInt());
    member(members, "small", "" + (short) random.nextInt());
    optional(members, "tiny", "" + (byte) random.nextInt());
    member(members, "ratio", random.nextBoolean() ? decimal() : "" + random.nextGaussian() / 1e3);
    member(members, "share", decimal());
    member(members, "on", "" + random.nextBoolean());
    member(members, "colour", "\"" + pick(List.of(Colour.values())) + "\"");
    member(members, "Text", text());
    member(members, "the_number_of_the_warehouse", "" + random.nextInt(1000));
    member(members, "gift", "" + random.nextBoolean());
    optional(members, "fee", decimal());
    Instant at = Instant.ofEpochSecond(random.nextInt(), random.nextLong(3) * random.nextInt(1000));
    member(members, "at", "\"" + at.plusMillis(random.nextLong(2) * random.nextInt(999)) + "\"");
    member(members, "sum", random.nextBoolean() ? decimal() : "\"" + decimal() + "\"");
    member(members, "main", part());
    member(members, "parts", list(this::part));
    member(members, "tags", "{\"" + random.nextInt(9) + "\":" + space + list(this::text) + "}");
    return object(members);
  }

  private String part() {
    List<String> members = new ArrayList<>();
    member(members, "sku", text());
    member(members, "unit_price", decimal());
    return object(members);
  }

  private String object(List<String> members) {
    if (random.nextInt(3) == 0) {
      members.add(random.nextInt(members.size()), "\"x" + random.nextInt(5000) + "\":" + any());
    }
    if (random.nextInt(4) == 0) {
      Collections.shuffle(members, random);
    }
    if (rarely(20)) {
      members.set(0, pick(members));
    }
    return "{" + space + String.join(space + "," + space, members) + space + "}";
  }

  private String any() {
    return switch (random.nextInt(6)) {
      case 0 -> list(this::any);
      case 1 -> "{" + text() + space + ":" + space + any() + "}";
      case 2 -> text();
      case 3 -> decimal();
      default -> rarely(4) ? pick(ODD_VALUES) : pick(List.of("true", "false", "null", "{}"));
    };
  }

  private void optional(List<String> members, String name, String value) {
    if (random.nextInt(4) > 0) {
      member(members, name, random.nextInt(4) == 0 ? "null" : value);
    }
  }

  private void member(List<String> members, String name, String value) {
    String key = name;
    if (rarely(40)) {
      key =
          pick(
              List.of(
                  name.toUpperCase(Locale.ROOT),
                  name.replace("_", ""),
                  name + " %",
                  name + " (net)",
                  name + "é",
                  name.replace("t", "\\u0074"),
                  name.replace('t', 'ｔ'),
                  "_" + name,
                  ""));
    }
    members.add('"' + key + '"' + space + ":" + space + (rarely(30) ? pick(ODD_VALUES) : value));
  }

  private String list(Supplier<String> element) {
    StringJoiner list = new StringJoiner(space + "," + space, "[" + space, space + "]");
    for (int i = random.nextInt(3); i > 0; i--) {
      list.add(element.get());
    }
    return list.toString();
  }

  private String text() {
    StringBuilder text = new StringBuilder(random.nextInt(20) == 0 ? "\\ud83d\\ude00" : "");
    for (int i = random.nextInt(5); i > 0; i--) {
      text.append(pick(WORDS));
    }
    return "\"" + text + "\"";
  }

  private String decimal() {
    return BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(18))
        .toPlainString();
  }

  private byte[] damaged(byte[] record) {
    if (rarely(3)) {
      record[random.nextInt(record.length)] = (byte) ODD_BYTES[random.nextInt(ODD_BYTES.length)];
    }
    return rarely(12) ? Arrays.copyOf(record, random.nextInt(record.length + 2)) : record;
  }

  private boolean rarely(int onceIn) {
    return mangles && random.nextInt(onceIn) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Object outcome(Decoder<?> decoder, byte[] bytes, int start, int length) {
    try {
      return decoder.decode(bytes, start, length);
    } catch (IOException | RuntimeException e) {
      return e.toString();
    }
  }
}
