package takt.connectors.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Lenient;
import takt.api.Named;
import takt.api.connector.Decoder;
import takt.api.connector.Semantics;
import takt.api.connector.SourceContext;

class FormatTest {
  private enum Colour {
    RED,
    GREEN
  }

  private record Point(int x, float y) {}

  private record Flat(long txnId, short country, byte label) {}

  private record Fixed(long a, Point at, boolean on, Colour colour, Double d) {}

  private record Rich(String userName, List<Point> path, Colour colour, @Nullable String note) {}

  private record One(long value) {}

  private record Counts(int[] counts) {}

  private static <T> T decode(Decoder<T> decoder, byte[] record) throws IOException {
    byte[] padded = new byte[record.length + 6];
    System.arraycopy(record, 0, padded, 3, record.length);
    return decoder.decode(padded, 3, record.length);
  }

  private static <T> T decode(Format format, Class<T> type, String text) throws IOException {
    return decode(format.decoder(type, Set.of("label")), text.getBytes(UTF_8));
  }

  private static ByteBuffer buffer(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Test
  void binaryIsLittleEndianWithNaturalWidths() throws IOException {
    Decoder<Fixed> decoder = Format.BINARY.decoder(Fixed.class, Set.of());
    byte[] record =
        buffer(26).putLong(-5).putInt(7).putFloat(1.5f).putShort((short) 257).putDouble(2).array();
    assertThat(decode(decoder, record))
        .isEqualTo(new Fixed(-5, new Point(7, 1.5f), true, Colour.GREEN, 2.0));
    record[17] = 2;
    assertThatThrownBy(() -> decode(decoder, record)).hasMessage("an enum of 2 has no constant 2");
    assertThatThrownBy(() -> decode(decoder, new byte[25]))
        .hasMessage("the record has 25 bytes, not 26");
  }

  @Test
  void binaryCountsPrecedeStringsAndListsAndAreChecked() throws IOException {
    Decoder<Rich> decoder = Format.BINARY.decoder(Rich.class, Set.of());
    ByteBuffer record = ByteBuffer.allocate(23);
    record.order(ByteOrder.LITTLE_ENDIAN).putInt(2).put("é".getBytes(UTF_8));
    record.putInt(1).putInt(3).putFloat(4).put((byte) 0).putInt(0);
    assertThat(decode(decoder, record.array()))
        .isEqualTo(new Rich("é", List.of(new Point(3, 4)), Colour.RED, ""));
    record.putInt(6, Integer.MAX_VALUE);
    assertThatThrownBy(() -> decode(decoder, record.array()))
        .hasMessage("path: a length of 2147483647 with 13 bytes left");
  }

  @Test
  void textFormatsReadStringsEnumsListsAndNestedRecords() throws IOException {
    Rich expected = new Rich(" a,\"b\"\nc", List.of(new Point(1, 2.5f)), Colour.RED, null);
    String json =
        """
        {"colour":"RED","extra":{"colour":[1]},"path":[{"x":1,"y":2.5}],
         "user_name":" a,\\"b\\"\\nc"}
        """;
    String csv = " \" a,\"\"b\"\"\nc\" ,\"[{\"\"x\"\":1,\"\"y\"\":2.5}]\", RED ,\r\n";
    assertThat(decode(Format.JSON, Rich.class, json)).isEqualTo(expected);
    assertThat(decode(Format.CSV, Rich.class, csv)).isEqualTo(expected);
    assertThat(decode(Format.JSON, Counts.class, "{\"counts\":[1,2]}").counts())
        .containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CSV  | 1.0,2                               | txn_id: '1.0' is not a whole number
          CSV  | -,2                                 | txn_id: '-' is not a whole number
          CSV  | 1,32768                             | country: '32768' is outside -32768 to 32767
          CSV  | ,2                                  | txn_id: no value
          CSV  | 1                                   | country: no value
          CSV  | 1,234,2,0                           | 4 values for 3 columns
          CSV  | 1,"2                                | not CSV: a quote is never closed
          CSV  | "1"2,3                              | not CSV: text follows a closing quote
          JSON | {"txn_id":1e3,"country":2}          | txn_id: '1e3' is not a whole number
          JSON | {"txn_id":"1","country":2}          | txn_id: expected a number, found the string '1'
          JSON | {"txn_id":null,"country":2}         | txn_id: no value
          JSON | {"txn_id":1}                        | country: no value
          JSON | {"txn_id":1,"country":2,"txn_id":1} | txn_id: given twice
          JSON | {"txn_id":1,"country":2}{}          | not JSON: more follows the first value
          JSON | {"txn_id":1,"country":2             | not JSON: Unexpected end-of-input
          JSON | {"other":[[1                        | not JSON: Unexpected end-of-input
          JSON | [1]                                 | expected an object, found '['
          """)
  void aBadRecordHasAShortReasonAndLeavesTheDecoderUsable(Format format, String text, String reason)
      throws IOException {
    Decoder<Flat> decoder = format.decoder(Flat.class, Set.of("label"));
    assertThatThrownBy(() -> decode(decoder, text.getBytes(UTF_8)))
        .isInstanceOf(DecodeException.class)
        .hasMessage(reason);
    String good = format == Format.CSV ? "1,2,3" : "{\"txn_id\":1,\"country\":2,\"label\":3}";
    assertThat(decode(decoder, good.getBytes(UTF_8))).isEqualTo(new Flat(1, (short) 2, (byte) 3));
  }

  @Test
  void twoLinesAreNotOneCsvRecord() {
    assertThatThrownBy(() -> decode(Format.CSV, Flat.class, "1,2,3\r4,5,6"))
        .hasMessage("not CSV: more than one line");
  }

  @Test
  void anOptionalFieldMayBeAbsentButNotBad() throws IOException {
    Flat absent = new Flat(1, (short) 2, (byte) 0);
    for (String label : List.of("", ",")) {
      assertThat(decode(Format.CSV, Flat.class, "1,2" + label)).isEqualTo(absent);
    }
    assertThat(decode(Format.JSON, Flat.class, "{\"txn_id\":1,\"label\":null,\"country\":2}"))
        .isEqualTo(absent);
    var released = new SourceContext("test", 1, 100, Flat.class, Set.of("label"), Semantics.V1);
    for (String label : List.of("1.0", "true", "\"x\"", "999", "{\"a\":[1]}", "1,\"label\":1")) {
      String json = "{\"txn_id\":1,\"label\":" + label + ",\"country\":2}";
      assertThatThrownBy(() -> decode(Format.JSON, Flat.class, json))
          .hasMessageStartingWith("label: ");
      assertThat(decode(Format.JSON.decoder(Flat.class, released), json.getBytes(UTF_8)))
          .isEqualTo(absent);
    }
    assertThatThrownBy(() -> decode(Format.CSV, Flat.class, "1,2,1.0"))
        .hasMessage("label: '1.0' is not a whole number");
  }

  @Test
  void aBadPartOfAnOptionalRecordRejectsItUnlessItIsLenient() throws IOException {
    record Strict(Point label) {}
    record Loose(@Lenient @Nullable Point label) {}
    String json = "{\"label\":{\"x\":1.5,\"y\":2}}";
    assertThatThrownBy(() -> decode(Format.JSON, Strict.class, json))
        .hasMessageStartingWith("label: x: ");
    assertThat(decode(Format.JSON, Loose.class, json).label()).isNull();
  }

  @Test
  void aKeyMayBeSpelledInAnyWayButOnlyOnce() throws IOException {
    Decoder<Flat> decoder = Format.JSON.decoder(Flat.class, Set.of("label"));
    for (String key : List.of("txnId", "txn_id", "TxnID", "TXN-ID", " Txn Id", "txn\u00a0id")) {
      String json = "{\"_label\":9,\"%s\":1,\"Country\":2,\"LABEL\":3}".formatted(key);
      assertThat(decode(decoder, json.getBytes(UTF_8))).isEqualTo(new Flat(1, (short) 2, (byte) 3));
    }
    assertThatThrownBy(
            () -> decode(decoder, "{\"txnId\":1,\"txn_id\":1,\"country\":2}".getBytes(UTF_8)))
        .hasMessage("txn_id: given twice");
    assertThat(
            decode(
                    Format.JSON,
                    Rich.class,
                    "{\"userName\":\"a\",\"colour\":\"RED\",\"path\":[{\"X\":1,\"Y\":2}]}")
                .path())
        .containsExactly(new Point(1, 2));
  }

  @Test
  void aNamedComponentAndTwinsTakeOnlyTheirExactNames() throws IOException {
    record Exact(@Named("Fee (€)") @Nullable Long fee, long userId, long userid) {}
    assertThat(
            decode(
                Format.JSON,
                Exact.class,
                "{\"fee (€)\":9,\"Fee (€)\":1,\"userid\":3,\"user_id\":2}"))
        .isEqualTo(new Exact(1L, 2, 3));
    assertThatThrownBy(
            () -> decode(Format.JSON, Exact.class, "{\"fee (€)\":9,\"userid\":3,\"user_id\":2}"))
        .hasMessage("'fee (€)' must be spelled exactly 'Fee (€)'");
  }

  private interface Declared {
    @Retention(RetentionPolicy.RUNTIME)
    @interface Nullable {}
  }

  private interface NotKept {
    @Target({ElementType.METHOD, ElementType.PARAMETER})
    @interface Nullable {}
  }

  @Test
  void anyLibrarysNullableCounts() throws IOException {
    record Marked(@Declared.Nullable Long a, @NotKept.Nullable Long b) {}
    record Elements(List<@Nullable Long> c) {}
    assertThat(decode(Format.JSON, Marked.class, "{\"a\":null}")).isEqualTo(new Marked(null, null));
    assertThatThrownBy(() -> decode(Format.JSON, Elements.class, "{}")).hasMessage("c: no value");
  }

  @Test
  void integersAreExactOrRefusedAtEveryMagnitude() throws IOException {
    Random random = new Random(1);
    for (int i = 0; i < 4000; i++) {
      BigInteger size =
          i % 2 == 0
              ? new BigInteger(56 + random.nextInt(20), random)
              : BigInteger.TWO.pow(63 + random.nextInt(3)).add(BigInteger.valueOf(i % 21 - 10));
      BigInteger value = random.nextBoolean() ? size : size.negate();
      if (value.bitLength() < 64) {
        assertThat(decode(Format.CSV, One.class, value.toString()).value())
            .isEqualTo(value.longValueExact());
      } else {
        assertThatThrownBy(() -> decode(Format.CSV, One.class, value.toString()))
            .hasMessageContaining("is outside");
      }
    }
  }

  @Test
  void invalidUtf8IsRefusedNotReplaced() {
    for (Format format : List.of(Format.CSV, Format.JSON)) {
      assertThatThrownBy(() -> decode(format.decoder(One.class, Set.of()), new byte[] {'1', -23}))
          .hasMessage("not UTF-8 at byte 1");
    }
  }

  @Test
  void timesDecimalsAndMapsAreReadExactly() throws IOException {
    record Sale(Instant time, BigDecimal amount, Map<Long, String> names) {}
    Sale sale =
        new Sale(
            Instant.parse("2025-01-01T11:00:00.5Z"),
            new BigDecimal("12345678901234567.80"),
            Map.of(7L, "a"));
    Map<String, Format> spellings =
        Map.of(
            "{'time':'2025-01-01T12:00:00.5+01:00','amount':12345678901234567.80,'names':{'7':'a'}}",
                Format.JSON,
            "{'amount':'12345678901234567.80','time':'2025-01-01T11:00:00.500Z','names':{'7':'a'}}",
                Format.JSON,
            "2025-01-01 12:00:00.5+01,12345678901234567.80,'{''7'':''a''}'", Format.CSV,
            "2025-01-01T16:30:00.5+0530,12345678901234567.80,'{''7'':''a''}'", Format.CSV,
            "2025-01-01T11:00:00.5Z,12345678901234567.80,'{''7'':''a''}'", Format.CSV);
    for (var spelling : spellings.entrySet()) {
      String text = spelling.getKey().replace('\'', '"');
      var decoder = spelling.getValue().decoder(Sale.class, Set.of());
      assertThat(decoder.decode(text.getBytes(UTF_8), 0, text.length())).isEqualTo(sale);
      String huge = text.replace("12345678901234567.80", "1e999999999");
      assertThatThrownBy(() -> decoder.decode(huge.getBytes(UTF_8), 0, huge.length()))
          .hasMessageContaining("over 1000 digits");
    }
  }

  @Test
  void aTypeThatCannotBeDecodedIsRefusedByName() {
    record Tagged(Set<String> tags) {}
    assertThatThrownBy(() -> Format.JSON.decoder(Tagged.class, Set.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Tagged.tags");
  }

  @Test
  void aComponentWithALeadingUnderscoreReadsItsOwnKey() throws IOException {
    record Annotated(@Named("_id") long value) {}
    record Document(long _id) {}
    String json = "{\"_id\":1,\"id\":2}";

    assertThat(decode(Format.JSON, Annotated.class, json).value()).isOne();
    assertThat(decode(Format.JSON, Document.class, json)._id()).as("the component _id").isOne();
  }

  @Test
  void aByteOrderMarkIsNoPartOfACsvCell() throws IOException {
    record Order(String customer, long cents) {}
    Order order = new Order("ann", 5);

    assertThat(decode(Format.CSV, Order.class, "ann,5")).isEqualTo(order);
    assertThat(decode(Format.CSV, Order.class, "\uFEFFann,5"))
        .as("the record behind the mark")
        .isEqualTo(order);
  }

  @Test
  void anOptionalComponentIsNotLeftEmptyBesideItsNameWithoutTheUnderscore() {
    record Setting(long id, @Nullable Long _default) {}
    assertThatThrownBy(() -> decode(Format.JSON, Setting.class, "{\"id\":1,\"default\":2}"))
        .hasMessageContaining("may or may not be the field _default");
  }

  record Noted(String _id, String note) {}

  @Test
  void withoutAHeaderASpareCellIsARejectIfTheLastValueMayBeEmpty() {
    assertThatThrownBy(() -> decode(Format.CSV, Noted.class, "Smith, Jones,"))
        .hasMessageContaining("3 values for 2 columns");
  }

  @Test
  void batchesOfV4AreDecodedAsTheyWere() throws IOException {
    var job = new SourceContext("j", 1, 100, Noted.class, Set.of(), Semantics.V4);
    byte[] csv = "\uFEFFa,b,".getBytes(UTF_8);
    byte[] json = "{\"_id\":\"a\",\"id\":\"b\",\"note\":\"\"}".getBytes(UTF_8);

    assertThat(Format.CSV.decoder(Noted.class, job).decode(csv, 0, csv.length))
        .isEqualTo(new Noted("\uFEFFa", "b"));
    assertThat(Format.JSON.decoder(Noted.class, job).decode(json, 0, json.length))
        .isEqualTo(new Noted("b", ""));
  }

  private static <T> T tolerantly(Format format, Class<T> type, String text) throws IOException {
    var job = new SourceContext("j", 1, 100, type, Set.of(), Semantics.V5_TOLERANT);
    byte[] bytes = text.getBytes(UTF_8);
    return format.decoder(type, job).decode(bytes, 0, bytes.length);
  }

  record Narrow(float n) {}

  record Broad(double n) {}

  @Test
  void aJarOfAnEarlierReleaseGoesOnReadingWhatItRead() throws IOException {
    assertThat(tolerantly(Format.CSV, Noted.class, "\uFEFFa,b,")).isEqualTo(new Noted("a", "b"));
    assertThat(tolerantly(Format.JSON, Narrow.class, "{\"n\":250000.01}").n())
        .isEqualTo((float) 250000.01);
    for (String keys :
        List.of(
            "\"id\":\"a\"",
            "\"_id\":\"a\"",
            "\"id\":\"b\",\"_id\":\"a\"",
            "\"_id\":\"a\",\"id\":{}")) {
      assertThat(tolerantly(Format.JSON, Noted.class, "{" + keys + ",\"note\":\"\"}")._id())
          .isEqualTo("a");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"250000.01", "-1234567.89", "16777217", "1.6777217E7", "12345.6781"})
  void anAmountInTextIsNotRoundedToAFloat(String number) {
    assertThatThrownBy(() -> decode(Format.CSV, Narrow.class, number))
        .hasMessageContaining("would round " + number);
    assertThatThrownBy(() -> decode(Format.JSON, Narrow.class, "{\"n\":" + number + "}"))
        .hasMessageContaining("would round " + number);
  }

  @Test
  void norToADouble() {
    assertThatThrownBy(() -> decode(Format.JSON, Broad.class, "{\"n\":9007199254740993}"))
        .hasMessageContaining("a double would round");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.1",
        "99999.99",
        "250000.02",
        "250000.0156",
        "1073741824",
        "19.9900",
        "0.7234567891234567",
        "3.4028235e38"
      })
  void aFloatReadsWhatItHoldsOrWasPrintedFromAndAnyLongFraction(String number) throws IOException {
    Narrow nearest = new Narrow(Float.parseFloat(number));
    assertThat(decode(Format.CSV, Narrow.class, number)).isEqualTo(nearest);
    assertThat(decode(Format.JSON, Narrow.class, "{\"n\":" + number + "}")).isEqualTo(nearest);
  }

  /** These lie so near the middle of two floats that a detour through a double would tie. */
  @Test
  void aLongFractionIsReadAsTheNearestFloat() throws IOException {
    var random = new SplittableRandom(1);
    BigDecimal hair = BigDecimal.ONE.movePointLeft(40);
    for (int i = 0; i < 2_000; i++) {
      float below = (float) Math.pow(10, random.nextDouble(-3, 9));
      float above = Math.nextUp(below);
      BigDecimal middle = new BigDecimal(((double) below + above) / 2);
      for (float nearest : List.of(below, above)) {
        String number = middle.add(nearest == below ? hair.negate() : hair).toPlainString();
        assertThat(decode(Format.CSV, Narrow.class, number).n()).as(number).isEqualTo(nearest);
        assertThat(decode(Format.JSON, Narrow.class, "{\"n\":" + number + "}").n())
            .as(number)
            .isEqualTo(nearest);
      }
    }
  }

  @Test
  void aLoneRowMayEndInADelimiterIfItHasNoOtherReading() throws IOException {
    record Shop(long id, String name) {}
    assertThat(decode(Format.CSV, Shop.class, "1,shop,")).isEqualTo(new Shop(1, "shop"));
    assertThatThrownBy(() -> decode(Format.CSV, Shop.class, "1,250,"))
        .hasMessageContaining("3 values");
  }
}
