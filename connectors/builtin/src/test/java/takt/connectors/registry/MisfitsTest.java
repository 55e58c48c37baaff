package takt.connectors.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.Lenient;
import takt.api.connector.Semantics;
import takt.api.connector.SourceContext;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Format;
import takt.connectors.format.FramedDecoders;

/** A value that disagrees with its schema is a reject, and is never read as another value. */
class MisfitsTest {
  record Inner(long n, @Lenient long guess) {}

  record Wide(
      @Nullable Long cents,
      @Nullable Long count,
      @Nullable Long delta,
      @Nullable Boolean paid,
      @Nullable String name,
      List<Long> items,
      @Nullable Inner inner,
      Map<String, Long> tags,
      @Nullable Long boxed,
      @Nullable String kind,
      @Nullable Instant time) {}

  record One(long n) {}

  record Counts(Map<Integer, Long> n) {}

  record Chain(long n, @Nullable One next) {}

  record Flag(boolean n) {}

  record Moment(Instant n) {}

  record Amount(BigDecimal n) {}

  private static final String WIDE =
      """
      syntax = "proto2";
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      message Wide {
        message Inner { optional int32 n = 1; optional int32 guess = 2; }
        enum Kind { A = 0; B = 1; }
        optional int32 cents = 1; optional uint32 count = 2; optional sint32 delta = 3;
        optional bool paid = 4; optional string name = 5; repeated int32 items = 6;
        optional Inner inner = 7; map<string, int32> tags = 8;
        optional google.protobuf.Int32Value boxed = 9; optional Kind kind = 10;
        optional google.protobuf.Timestamp time = 11; optional int32 unread = 12;
      }""";

  /** 5,000,000,000 as a varint. */
  private static final String HUGE = "80e497d012";

  private final MockRegistry registry = new MockRegistry();
  private final List<Registry.Schema> met = new ArrayList<>();
  private Map<String, String> pinnedUnits = Map.of();
  private Semantics semantics = Semantics.LATEST;

  private final SchemaRulings rulings =
      new SchemaRulings() {
        @Override
        public Ruling rule(Registry from, int id, int partition, long offset) throws IOException {
          met.add(from.byId(id, "t-value").orElseThrow());
          return new Ruling(met.get(met.size() - 1), Map.of());
        }

        @Override
        public List<Registry.Schema> inOrder(Registry from) {
          return met;
        }
      };

  MisfitsTest() throws IOException {}

  @AfterEach
  void stop() {
    registry.close();
  }

  private FramedDecoders decoders(Format format, Class<?> type) {
    SourceContext job = new SourceContext("j", 1, 100, type, Set.of(), semantics);
    return new FramedDecoders(format, registry.client(null), type, job, pinnedUnits);
  }

  private <T> T decode(Format format, String schema, Class<T> type, String hex) throws IOException {
    int id = registry.add("t-value", format.name(), schema);
    byte[] record = HexFormat.of().parseHex("00%08x%s".formatted(id, hex));
    return decoders(format, type).decoder(type, 0, rulings).decode(record, 0, record.length);
  }

  private Wide protobuf(String hex) throws IOException {
    return decode(Format.PROTOBUF, WIDE, Wide.class, "00" + hex);
  }

  private static String avroOf(String type) {
    return "{\"type\":\"record\",\"name\":\"R\",\"fields\":[{\"name\":\"n\",\"type\":%s}]}"
        .formatted(type);
  }

  private <T> T avro(String type, Class<T> target, String hex) throws IOException {
    return decode(Format.AVRO, avroOf(type), target, hex);
  }

  @Test
  void aRecordWithinItselfHasItsOwnUnits() throws IOException {
    String schema = avroOf(timeIn("micros") + "},{\"name\":\"next\",\"type\":[\"null\",\"R\"]");
    registry.add("t-value", "AVRO", schema);
    pinnedUnits = decoders(Format.AVRO, Chain.class).checkLatest("t-value");

    assertThat(pinnedUnits).containsEntry("next.n", "timestamp-micros");
    assertThat(decode(Format.AVRO, schema, Chain.class, "0202" + "02" + "0204" + "00"))
        .isEqualTo(new Chain(1, new One(2)));
  }

  @Test
  void keysThatDifferOnlyAsWrittenDoNotReplaceEachOther() throws IOException {
    String map = "{\"type\":\"map\",\"values\":\"long\"}";
    String sevenAndDoubleOSeven = "04" + "0237" + "02" + "06303037" + "04" + "00";
    assertThatThrownBy(() -> avro(map, Counts.class, sevenAndDoubleOSeven))
        .hasMessageContaining("the key '7' is given twice");
    assertThat(avro(map, Counts.class, "04" + "023702" + "023704" + "00").n())
        .isEqualTo(Map.of(7, 2L));
    semantics = Semantics.V2;
    assertThat(avro(map, Counts.class, sevenAndDoubleOSeven).n()).isEqualTo(Map.of(7, 2L));
  }

  @Test
  void aNestedTypeThatSerializersCountDifferentlyIsNotGuessed() throws IOException {
    String map = "map<string, string> tags = 1;";
    String nested =
        "message Pay { int64 n = 1; int64 fee = 2; } message Refund { int64 fee = 1; int64 n = 2; }";
    assertThat(nestedAt(0, map + nested)).as("Pay, by the text").isEqualTo(5);
    assertThatThrownBy(() -> nestedAt(1, map + nested))
        .hasMessageContaining("its type is p.Day.Refund or p.Day.Pay");
    assertThat(nestedAt(2, map + nested)).as("Refund, by protoc").isEqualTo(6);
    assertThat(nestedAt(1, nested + map)).as("Refund, by both").isEqualTo(6);
    assertThatThrownBy(() -> nestedAt(3, map + nested)).hasMessageContaining("its schema lacks");
    semantics = Semantics.V2;
    assertThat(nestedAt(1, map + nested)).isEqualTo(6);
  }

  private long nestedAt(int index, String body) throws IOException {
    String schema = "syntax = \"proto3\"; package p; message Day { " + body + " }";
    return decode(Format.PROTOBUF, schema, One.class, "0400%02x08051006".formatted(2 * index)).n();
  }

  private static String timeIn(String unit) {
    return "[\"null\",{\"type\":\"long\",\"logicalType\":\"timestamp-" + unit + "\"}]";
  }

  @ParameterizedTest
  @CsvSource({
    "cents, 08" + HUGE,
    "cents, 090000000000003f40",
    "cents, 0a0431393939",
    "count, 10" + HUGE,
    "delta, 18" + HUGE,
    "paid, 2002",
    "name, 2a064dfc6c6c6572",
    "items, 320601" + HUGE,
    "items, 30" + HUGE,
    "inner, 3a0608" + HUGE,
    "tags, 42090a016110" + HUGE,
    "boxed, 4a0608" + HUGE,
    "kind, 508180808010",
    "kind, 5007",
    "time, 5a090900000000000000f0"
  })
  void aProtobufValueThatDoesNotFitIsAReject(String field, String hex) {
    assertThatThrownBy(() -> protobuf(hex))
        .isInstanceOf(DecodeException.class)
        .hasMessageStartingWith(field);
  }

  @Test
  void aMisfitSpoilsNoOtherField() throws IOException {
    Wide read =
        protobuf("08ffffffffffffffffff01" + "3a08080310" + HUGE + "60" + HUGE + "10ffffffff0f");
    assertThat(read.cents()).isEqualTo(-1);
    assertThat(read.inner()).isEqualTo(new Inner(3, 0));
    assertThat(read.count()).isEqualTo(0xffffffffL);
  }

  @Test
  void batchesOfEarlierRulesAreReadAsTheyWere() throws IOException {
    semantics = Semantics.V2;
    assertThat(protobuf("08" + HUGE).cents()).isEqualTo(705_032_704);
    assertThat(avro(timeIn("millis"), One.class, "0202")).isEqualTo(new One(1));
    assertThat(avro(timeIn("micros"), One.class, "0202")).isEqualTo(new One(1));
    assertThat(avro("\"boolean\"", Flag.class, "02")).isEqualTo(new Flag(false));
  }

  @Test
  void anAvroValueThatDoesNotFitIsAReject() {
    assertThatThrownBy(() -> avro("\"int\"", One.class, HUGE)).hasMessageContaining("no Avro int");
    assertThatThrownBy(() -> avro("\"boolean\"", Flag.class, "02")).hasMessageContaining("boolean");
  }

  @Test
  void anAvroDecimalKeepsToItsPrecision() throws IOException {
    String type = "{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":%d,\"scale\":2}";
    assertThat(avro(type.formatted(4), Amount.class, "080000270f").n()).isEqualTo("99.99");
    assertThatThrownBy(() -> avro(type.formatted(4), Amount.class, "042710"))
        .hasMessageContaining("more than 4 digits");
    String huge = "808080" + "01" + "55".repeat(1 << 20);
    assertThatThrownBy(() -> avro(type.formatted(Integer.MAX_VALUE), Amount.class, huge))
        .hasMessageContaining("more than 1000 digits");
  }

  @Test
  void aNumberKeepsTheUnitThatItHadAtSubmit() throws IOException {
    registry.add("t-value", "AVRO", avroOf(timeIn("millis")));
    pinnedUnits = decoders(Format.AVRO, One.class).checkLatest("t-value");

    assertThatThrownBy(() -> avro(timeIn("micros"), One.class, "0202"))
        .hasMessageContainingAll("timestamp-micros", "timestamp-millis");
    assertThat(avro(timeIn("millis"), One.class, "0202")).isEqualTo(new One(1));
    assertThat(avro(timeIn("micros"), Moment.class, "0202").n())
        .isEqualTo(Instant.EPOCH.plusNanos(1000));
  }

  @Test
  void withoutASchemaAtSubmitTheFirstUnitHolds() throws IOException {
    semantics = Semantics.V5;
    assertThat(avro("\"long\"", One.class, "02")).isEqualTo(new One(1));
    assertThat(avro(timeIn("micros"), One.class, "0202")).isEqualTo(new One(1));
    assertThatThrownBy(() -> avro(timeIn("nanos"), One.class, "0202"))
        .hasMessageContaining("timestamp-nanos");
  }

  @Test
  void aSchemaIsAbsentOnlyIfEveryServerSaysSo() throws IOException {
    try (MockRegistry lagging = new MockRegistry()) {
      int id = registry.add("t-value", "AVRO", avroOf("\"long\""));
      URI one = URI.create(registry.client(null).address());
      URI other = URI.create(lagging.client(null).address());
      for (List<URI> order : List.of(List.of(one, other), List.of(other, one))) {
        Registry both = new Registry(order, null, null);
        registry.brokenStatus = 503;
        assertThatThrownBy(() -> both.byId(id, "t-value"))
            .hasMessageContaining(one + " answers 503");
        registry.brokenStatus = 0;
        assertThat(both.byId(id, "t-value")).isPresent();
        assertThat(both.byId(id + 1, "t-value")).isEmpty();
      }
    }
  }

  @Test
  void aNumberKeepsTheUnitThatDebeziumNamedAtSubmit() throws IOException {
    String time = "{\"type\":\"long\",\"connect.name\":\"io.debezium.time.%s\"}";
    registry.add("t-value", "AVRO", avroOf(time.formatted("Timestamp")));
    pinnedUnits = decoders(Format.AVRO, One.class).checkLatest("t-value");

    assertThat(avro(time.formatted("Timestamp"), One.class, "02")).isEqualTo(new One(1));
    assertThat(catchThrowable(() -> avro(time.formatted("MicroTimestamp"), One.class, "02")))
        .as("the reject of another unit")
        .isInstanceOf(DecodeException.class);
  }

  @Test
  void anAvroDoubleIsNotRoundedToAFloat() throws IOException {
    record Narrow(float n) {}
    assertThat(avro("\"double\"", Narrow.class, "000000000000f83f").n()).isEqualTo(1.5f);

    String wide =
        HexFormat.of().toHexDigits(Long.reverseBytes(Double.doubleToLongBits(1234567.89)));
    assertThat(catchThrowable(() -> avro("\"double\"", Narrow.class, wide)))
        .as("the reject of 1234567.89")
        .isInstanceOf(DecodeException.class);
  }

  @Test
  void aProtobufFieldNumberMayBeOctal() throws IOException {
    String schema = "syntax = \"proto3\"; message M { int64 n = %s; }";
    String eightAndTen = "00" + "4008" + "500a";

    assertThat(decode(Format.PROTOBUF, schema.formatted("8"), One.class, eightAndTen).n())
        .isEqualTo(8);
    assertThat(decode(Format.PROTOBUF, schema.formatted("010"), One.class, eightAndTen).n())
        .as("field 010")
        .isEqualTo(8);
  }

  @Test
  void anExtensionInsideAMessageIsRead() throws IOException {
    record Fee(long n, @Nullable Long fee) {}
    String schema =
        "syntax = \"proto2\"; message M { optional int64 n = 1; extensions 2 to 9; }"
            + " message Fees { extend M { optional int64 fee = 2; } }";

    assertThat(decode(Format.PROTOBUF, schema, Fee.class, "0008011007"))
        .as("the nested extension")
        .isEqualTo(new Fee(1, 7L));
  }

  @Test
  void aProtobufExtensionIsRead() throws IOException {
    record Fee(long n, @Nullable Long fee) {}
    String start = "syntax = \"proto2\"; message M { optional int64 n = 1; ";
    String fee = "optional int64 fee = 2; }";
    String extended = start + "extensions 2 to 9; } extend M { " + fee;

    assertThat(decode(Format.PROTOBUF, start + fee, Fee.class, "0008011007"))
        .isEqualTo(new Fee(1, 7L));
    assertThat(decode(Format.PROTOBUF, extended, Fee.class, "0008011007"))
        .as("the extension")
        .isEqualTo(new Fee(1, 7L));
  }

  @Test
  void anIdAndItsReferencesAreThoseOfTheSubjectsContext() throws IOException {
    int id = registry.add("part", "AVRO", "of the default context");
    var reference = Map.of("name", "part", "subject", "part", "version", 1);
    registry.put(
        "/schemas/ids/" + id + "?subject=t-value",
        Map.of(
            "subject", ":.linked:t-value", "schema", "linked", "references", List.of(reference)));
    registry.put("/subjects/:.linked:part/versions/1", Map.of("schema", "linked part"));

    assertThat(registry.client(null).byId(id, "t-value"))
        .contains(new Registry.Schema("AVRO", "linked", Map.of("part", "linked part")));
  }

  @Test
  void onlyNumbersOfAProtobufSchemaAreOctal() throws IOException {
    record Defaults(String text, double real, long whole, String kind) {}
    String schema =
        """
        syntax = "proto2"; // it's 010
        enum Kind { A = 0; B = 010; C = 10; }
        message M { /* " */
          optional string text = 1 [default = "a = 010"]; optional double real = 2 [default = 1.010];
          optional int64 whole = 3 [default = -010]; optional Kind kind = 4;
        }""";
    assertThat(decode(Format.PROTOBUF, schema, Defaults.class, "002008"))
        .isEqualTo(new Defaults("a = 010", 1.01, -8, "B"));
  }

  record Real(double n) {}

  /** 2^53 + 1, as Avro writes it. */
  private static final String ODD = "8280808080808020";

  private static final String MICROS =
      "{\"type\":\"long\",\"connect.name\":\"io.debezium.time.MicroTimestamp\"}";

  @Test
  void aWholeNumberIsNotRounded() throws IOException {
    assertThat(avro("\"long\"", Real.class, "8080808080808020").n()).isEqualTo(0x1p53);
    assertThatThrownBy(() -> avro("\"long\"", Real.class, ODD))
        .hasMessageContaining("would round 9007199254740993");
    String unsigned = "syntax = \"proto3\"; message M { uint64 n = 1; }";
    assertThatThrownBy(
            () -> decode(Format.PROTOBUF, unsigned, Real.class, "0008ffffffffffffffffff01"))
        .hasMessageContaining("would round 18446744073709551615");
  }

  @Test
  void anInstantReadsDebeziumsTimestamp() throws IOException {
    assertThat(avro(MICROS, Moment.class, "02").n()).isEqualTo(Instant.EPOCH.plusNanos(1000));
  }

  @Test
  void batchesOfV4AreDecodedAsTheyWere() throws IOException {
    semantics = Semantics.V4;
    pinnedUnits = Map.of("n", "timestamp-millis");
    assertThat(avro("\"long\"", Real.class, ODD).n()).isEqualTo(0x1p53);
    assertThat(avro(MICROS, One.class, "02").n()).isOne();
    String octal = "syntax = \"proto3\"; message M { int64 n = 010; }";
    assertThat(decode(Format.PROTOBUF, octal, One.class, "004008500a").n()).isEqualTo(10);
  }

  @Test
  void nestedExtensionsMayShareANameAndUseTheirScopesTypes() throws IOException {
    record Holder(long n, One fee) {}
    String schema =
        """
        syntax = "proto2"; package shop;
        import "google/protobuf/descriptor.proto";
        message M { optional int64 n = 1; extensions 2 to 9; }
        message A {
          extend M { optional A ext = 3; }
          extend google.protobuf.FieldOptions { optional string hint = 50000; }
        }
        message B {
          extend M { optional B ext = 4; }
          message Fee { optional int64 n = 1; extend M { optional Fee fee = 2; } }
        }""";
    assertThat(decode(Format.PROTOBUF, schema, Holder.class, "00080112020807"))
        .isEqualTo(new Holder(1, new One(7)));
  }

  @Test
  void aJarOfAnEarlierReleaseGoesOnReadingWhatItRead() throws IOException {
    semantics = Semantics.V5_TOLERANT;
    avro(MICROS.replace("Micro", ""), One.class, "02");
    assertThat(avro(MICROS, One.class, "02").n()).isOne();
    assertThat(avro("\"long\"", Real.class, ODD).n()).isEqualTo(0x1p53);
  }

  @Test
  void aLenientNumberIsReadAsTheNearestAtAnyDepth() throws IOException {
    record Narrow(float n) {}
    record Score(@Lenient float n) {}
    record Scores(@Lenient float[] n) {}
    record Nested(@Lenient Narrow n) {}
    String wide = HexFormat.of().toHexDigits(Long.reverseBytes(Double.doubleToLongBits(250000.01)));
    float nearest = (float) 250000.01;
    String message = "syntax = \"proto3\"; message M { double n = 1; }";
    String array = "{\"type\":\"array\",\"items\":\"double\"}";

    assertThat(avro("\"double\"", Score.class, wide).n()).isEqualTo(nearest);
    assertThat(avro("\"long\"", Score.class, ODD).n()).isEqualTo(0x1p53f);
    assertThat(decode(Format.PROTOBUF, message, Score.class, "0009" + wide).n()).isEqualTo(nearest);
    assertThat(avro(array, Scores.class, "02" + wide + "00").n()).containsExactly(nearest);
    assertThat(avro(avroOf("\"double\"").replace("R", "S"), Nested.class, wide).n())
        .isEqualTo(new Narrow(nearest));
  }

  record Charged(long userId, @Nullable Long fee) {}

  /** Decodes user 7 and these bytes. The two extensions have the numbers 2 and 3. */
  private Charged extended(String one, String other, String hex) throws IOException {
    String schema =
        """
        syntax = "proto2"; message M { optional int64 user_id = 1; extensions 2 to 9; }
        message A { extend M { optional %s = 2; } } message B { extend M { optional %s = 3; } }"""
            .formatted(one, other);
    return decode(Format.PROTOBUF, schema, Charged.class, "000807" + hex);
  }

  @ParameterizedTest
  @CsvSource({"V5", "V5_TOLERANT"})
  void extensionsWhoseNamesClashRejectNoRecordWithOneReading(Semantics rules) throws IOException {
    semantics = rules;
    assertThat(extended("string userId", "int64 fee", "1201611805")).isEqualTo(new Charged(7, 5L));
    assertThat(extended("int64 fee", "int64 fee", "").fee()).isNull();
    assertThat(extended("int64 fee", "int64 fee", "1004").fee()).isEqualTo(4);
    assertThat(extended("string fee", "int64 Fee", "1805").fee()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"V5", "V5_TOLERANT"})
  void aComponentReadsTheFieldOfItsVeryNameWhereverThatStands(Semantics rules) throws IOException {
    record Document(long _id) {}
    semantics = rules;
    String schema =
        "syntax = \"proto2\"; message M { optional int64 id = 1; optional int64 _id = 2; }";

    assertThat(decode(Format.PROTOBUF, schema, Document.class, "0008011002")._id()).isEqualTo(2);
  }

  @Test
  void onlyStrictRulesRejectARecordForItsExtensions() throws IOException {
    assertThatThrownBy(() -> extended("int64 fee", "int64 fee", "10041805"))
        .hasMessageContainingAll("A.fee", "B.fee");
    assertThatThrownBy(() -> extended("string fee", "int64 fee", "120161"))
        .hasMessageContaining("the schema has a string");
    semantics = Semantics.V5_TOLERANT;
    assertThat(extended("int64 fee", "int64 fee", "10041805").fee()).isNull();
    assertThat(extended("string fee", "int64 tip", "120161").fee()).isNull();
  }

  @Test
  void onlyThePinGivesAUnit() throws IOException {
    assertThatThrownBy(() -> avro(MICROS, One.class, "02"))
        .hasMessageContaining("as timestamp-millis");

    met.add(0, new Registry.Schema("AVRO", avroOf(MICROS.replace("Micro", "")), Map.of()));
    pinnedUnits = Map.of("n", "timestamp-micros");
    assertThat(avro(MICROS, One.class, "02").n()).isOne();
  }
}
