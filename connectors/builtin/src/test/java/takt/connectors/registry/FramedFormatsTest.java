package takt.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.Lenient;
import takt.api.connector.Decoder;
import takt.api.connector.Semantics;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SourceContext;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Format;
import takt.connectors.format.FramedDecoders;
import takt.testsupport.Fuzzer;

class FramedFormatsTest {
  enum Channel {
    SHOP,
    WEB
  }

  record Place(String country) {}

  record Payment(
      long cardId,
      BigDecimal amount,
      Instant time,
      Channel channel,
      @Nullable String note,
      @Lenient short mcc,
      Place place,
      List<Integer> flags,
      Map<String, Double> scores) {}

  record Small(int n, @Nullable String text) {}

  private static final Payment PAYMENT =
      new Payment(
          7,
          new BigDecimal("19.90"),
          Instant.parse("2025-01-01T00:00:00.123Z"),
          Channel.WEB,
          null,
          (short) 0,
          new Place("Österreich"),
          List.of(1, -2),
          Map.of("a", 0.5));
  private static final String PLACE =
      """
      {"type":"record","name":"Place","fields":[{"name":"country","type":"string"}]}""";
  private static final String AVRO =
      """
      {"type":"record","name":"Payment","fields":[
        {"name":"unused","type":{"type":"record","name":"Chain","fields":[
          {"name":"next","type":["null","Chain"]},{"name":"gaps","type":{"type":"array","items":"null"}}]}},
        {"name":"time","type":{"type":"long","logicalType":"timestamp-millis"}},
        {"name":"cardId","type":["long","string"]},
        {"name":"amount","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
        {"name":"channel","type":{"type":"enum","name":"Channel","symbols":["ATM","WEB"]}},
        {"name":"note","type":["null","string"]},
        {"name":"mcc","type":"int"},
        {"name":"place","type":"Place"},
        {"name":"flags","type":{"type":"array","items":"long"}},
        {"name":"scores","type":{"type":"map","values":"float"}}]}""";
  private static final String AVRO_VALUES =
      """
      {"unused":{"next":{"Chain":{"next":null,"gaps":[null]}},"gaps":[]},"time":1735689600123,"cardId":{"long":7},
       "amount":"\\u0007\\u00c6","channel":"WEB","note":null,"mcc":70000,"place":{"country":"Österreich"},
       "flags":[1,-2],"scores":{"a":0.5}}""";
  private static final String PROTO_PLACE =
      "syntax = \"proto3\"; package geo; message Place { string country = 1; }";
  private static final String PROTO =
      """
      syntax = "proto3";
      package pay;
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      import "geo/place.proto";
      option java_package = "com.example";
      message Other { string unused = 1; }
      message Outer {
        message Payment {
          enum Channel { SHOP = 0; WEB = 1; }
          uint64 card_id = 1;
          oneof money { string amount = 2; int64 points = 12; }
          google.protobuf.Timestamp time = 3;
          Channel channel = 4;
          google.protobuf.StringValue note = 5;
          optional int32 mcc = 6 [deprecated = true];
          geo.Place place = 7;
          repeated sint32 flags = 8;
          map<string, double> scores = 9;
        }
      }""";
  private static final String PROTO_VALUES =
      """
      card_id: 7 amount: "19.90" time { seconds: 1735689600 nanos: 123000000 } channel: WEB
      place { country: "Österreich" } flags: [1, -2] scores { key: "a" value: 0.5 }""";

  private static final SchemaRulings AS_IT_IS_NOW =
      (registry, id, partition, offset) ->
          registry
              .byId(id, "t-value")
              .map(schema -> new SchemaRulings.Ruling(schema, Map.of()))
              .orElse(new SchemaRulings.Ruling(null, Map.of(partition, offset + 1)));

  private final MockRegistry registry = new MockRegistry();

  FramedFormatsTest() throws IOException {}

  @AfterEach
  void stop() {
    registry.close();
  }

  private FramedDecoders decoders(Format format, Class<?> type) {
    return new FramedDecoders(
        format,
        registry.client(null),
        type,
        new SourceContext("j", 1, 100, type, Set.of()),
        Map.of());
  }

  private static <T> T decode(Decoder<T> decoder, byte[] record) throws IOException {
    byte[] padded = new byte[record.length + 6];
    System.arraycopy(record, 0, padded, 3, record.length);
    return decoder.decode(padded, 3, record.length);
  }

  private static byte[] framed(int id, byte[]... parts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(ByteBuffer.allocate(5).putInt(1, id).array());
    Arrays.stream(parts).forEach(out::writeBytes);
    return out.toByteArray();
  }

  private static byte[] avro(int id, String json) throws IOException {
    Schema.Parser parser = new Schema.Parser();
    parser.parse(PLACE);
    Schema schema = parser.parse(AVRO);
    Object datum =
        new GenericDatumReader<>(schema).read(null, DecoderFactory.get().jsonDecoder(schema, json));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    var encoder = EncoderFactory.get().blockingBinaryEncoder(out, null);
    new GenericDatumWriter<>(schema).write(datum, encoder);
    encoder.flush();
    return framed(id, out.toByteArray());
  }

  private static byte[] protobuf(int id, String text) throws IOException {
    Descriptor type =
        ProtoFiles.parse(
                new Registry.Schema("PROTOBUF", PROTO, Map.of("geo/place.proto", PROTO_PLACE)),
                Semantics.LATEST)
            .file()
            .getMessageTypes()
            .get(1)
            .getNestedTypes()
            .get(0);
    var message = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, message);
    return framed(id, new byte[] {4, 2, 0}, message.build().toByteArray());
  }

  private int addAvro() {
    registry.add("Place", "AVRO", PLACE);
    return registry.add("t-value", "AVRO", AVRO, "Place");
  }

  private int addProtobuf() {
    registry.add("geo/place.proto", "PROTOBUF", PROTO_PLACE);
    return registry.add("t-value", "PROTOBUF", PROTO, "geo/place.proto");
  }

  @Test
  void avroIsReadByNameWithItsReferencesAndLogicalTypes() throws IOException {
    int id = addAvro();
    Decoder<Payment> decoder =
        decoders(Format.AVRO, Payment.class).decoder(Payment.class, 0, AS_IT_IS_NOW);
    assertThat(decode(decoder, avro(id, AVRO_VALUES))).isEqualTo(PAYMENT);
    Map.of(
            "\"WEB\"|\"ATM\"",
            "channel: 'ATM' is not a Channel",
            "{\"long\":7}|{\"string\":\"7\"}",
            "card_id: the schema has a string, and the job reads long",
            "[1,-2]|[5000000000]",
            "flags: '5000000000' is outside")
        .forEach(
            (edit, reason) -> {
              String[] both = edit.split("\\|", 2);
              assertThatThrownBy(
                      () -> decode(decoder, avro(id, AVRO_VALUES.replace(both[0], both[1]))))
                  .isInstanceOf(DecodeException.class)
                  .hasMessageContaining(reason);
            });
    assertThat(registry.requests).hasValue(2);
  }

  @Test
  void protobufIsReadByNameWithItsImportsAndNestedTypes() throws IOException {
    int id = addProtobuf();
    Decoder<Payment> decoder =
        decoders(Format.PROTOBUF, Payment.class).decoder(Payment.class, 0, AS_IT_IS_NOW);
    assertThat(decode(decoder, protobuf(id, PROTO_VALUES))).isEqualTo(PAYMENT);
    Payment zeros =
        decode(decoder, protobuf(id, "amount: '0' time {} place {} note { value: '' }"));
    assertThat(zeros)
        .isEqualTo(
            new Payment(
                0,
                BigDecimal.ZERO,
                Instant.EPOCH,
                Channel.SHOP,
                "",
                (short) 0,
                new Place(""),
                List.of(),
                Map.of()));
    assertThatThrownBy(() -> decode(decoder, protobuf(id, "points: 3")))
        .hasMessage("amount: no value");
    assertThatThrownBy(() -> decode(decoder, protobuf(id, "card_id: 18446744073709551615")))
        .hasMessageContaining("is outside");
    assertThatThrownBy(() -> decode(decoder, protobuf(id, "channel: 9 amount: '0' time {}")))
        .hasMessage("channel: the schema has no constant 9");
    assertThatThrownBy(() -> decode(decoder, framed(id, new byte[] {0})))
        .hasMessageContaining("no column named card_id");
  }

  @Test
  void damagedBytesAreRejectedAndNothingElse() throws IOException {
    Map<Format, byte[]> good =
        Map.of(
            Format.AVRO,
            avro(addAvro(), AVRO_VALUES),
            Format.PROTOBUF,
            protobuf(addProtobuf(), PROTO_VALUES));
    for (Format format : List.of(Format.AVRO, Format.PROTOBUF)) {
      SplittableRandom random = new SplittableRandom(1);
      Decoder<Payment> decoder =
          decoders(format, Payment.class).decoder(Payment.class, 0, AS_IT_IS_NOW);
      byte[] record = Objects.requireNonNull(good.get(format));
      int rejected = 0;
      for (int round = 0; round < 20_000; round++) {
        byte[] bad =
            Arrays.copyOf(
                record,
                random.nextBoolean() ? record.length : random.nextInt(6, 2 * record.length));
        int from = random.nextInt(5, bad.length);
        Arrays.fill(
            bad, from, Math.min(bad.length, from + random.nextInt(12)), (byte) random.nextInt());
        try {
          decode(decoder, bad);
        } catch (DecodeException e) {
          rejected++;
        }
      }
      assertThat(rejected).isBetween(10_000, 19_999);
    }
    byte[] endless = new byte[500_000];
    Arrays.fill(endless, (byte) 2);
    Decoder<Payment> decoder =
        decoders(Format.AVRO, Payment.class).decoder(Payment.class, 0, AS_IT_IS_NOW);
    assertThatThrownBy(() -> decode(decoder, framed(2, endless))).hasMessageContaining("nested");
    assertThatThrownBy(() -> decode(decoder, "{}".getBytes(UTF_8)))
        .isInstanceOf(DecodeException.class);
    assertThatThrownBy(() -> decode(decoder, framed(4)))
        .hasMessage("schema 4: it is PROTOBUF, and the source has format=avro");
  }

  @Test
  @Timeout(600)
  void aMangledRecordTakesLittleMemory() throws IOException {
    Fuzzer fuzzer = new Fuzzer(Fuzzer.NUMBERS, 1 << 20, DecodeException.class);
    for (Format format : List.of(Format.AVRO, Format.PROTOBUF)) {
      int id = format == Format.AVRO ? addAvro() : addProtobuf();
      byte[] record = format == Format.AVRO ? avro(id, AVRO_VALUES) : protobuf(id, PROTO_VALUES);
      byte[] body = Arrays.copyOfRange(record, framed(id).length, record.length);
      Decoder<Payment> decoder =
          decoders(format, Payment.class).decoder(Payment.class, 0, AS_IT_IS_NOW);
      assertThat(fuzzer.refusals(body, Fuzzer.ROUNDS, bytes -> decode(decoder, framed(id, bytes))))
          .isPositive();
    }
  }

  @Test
  void aRegistrysTroubleIsNeverBlamedOnTheRecord() throws IOException {
    byte[] record = avro(addAvro(), AVRO_VALUES);
    Decoder<Payment> decoder =
        decoders(Format.AVRO, Payment.class).decoder(Payment.class, 0, AS_IT_IS_NOW);
    for (int status : new int[] {200, 302, 401, 404, 503}) {
      registry.brokenStatus = status;
      assertThatThrownBy(() -> decode(decoder, record))
          .isExactlyInstanceOf(IOException.class)
          .hasNoCause()
          .hasMessageContaining("schema registry");
    }
    registry.brokenStatus = 0;
    assertThat(decode(decoder, record)).isEqualTo(PAYMENT);
    assertThatThrownBy(() -> decode(decoder, framed(99))).isInstanceOf(DecodeException.class);
    registry.login = "Bearer x";
    assertThatThrownBy(() -> registry.client(null).byId(1, "t-value"))
        .hasMessageContaining("login");
    assertThat(registry.client("Bearer x").byId(1, "t-value")).isPresent();
  }

  @Test
  void aSchemaThatTheJobCannotReadIsFoundAtSubmit() throws IOException {
    decoders(Format.AVRO, Small.class).checkLatest("t-value");
    addAvro();
    decoders(Format.AVRO, Payment.class).checkLatest("t-value");
    assertThatThrownBy(() -> decoders(Format.AVRO, Small.class).checkLatest("t-value"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("no column named n");
  }

  record Strange(@Nullable Long left, @Nullable Long right) {}

  record StrangeInside(@Nullable Strange place) {}

  @Test
  void aSchemaWithoutAnyOfTheFieldsIsRefusedThoughAllAreOptional() {
    addAvro();
    assertThatThrownBy(() -> decoders(Format.AVRO, Strange.class).checkLatest("t-value"))
        .hasMessageContaining("no column named left, right among 'unused'");
    assertThatThrownBy(() -> decoders(Format.AVRO, StrangeInside.class).checkLatest("t-value"))
        .hasMessageContaining("place: no column named left, right among 'country'");
  }

  @Test
  void norIsAMessageWithoutAnyOfThemRead() throws IOException {
    int id = addProtobuf();
    byte[] record = protobuf(id, PROTO_VALUES);
    assertThatThrownBy(
            () ->
                decode(
                    decoders(Format.PROTOBUF, Strange.class)
                        .decoder(Strange.class, 0, AS_IT_IS_NOW),
                    record))
        .hasMessageContaining("no column named left, right among 'card_id'");
    assertThatThrownBy(
            () ->
                decode(
                    decoders(Format.PROTOBUF, StrangeInside.class)
                        .decoder(StrangeInside.class, 0, AS_IT_IS_NOW),
                    record))
        .hasMessageContaining("place: no column named left, right among 'country'");
  }

  @Test
  void rowsKeepTheirBytesAndReadBackByTheirRegisteredSchema() throws IOException {
    var output =
        new SinkContext.Output(
            "3-ds",
            List.of(
                new Column("n", SinkContext.Type.INTEGER),
                new Column("text", SinkContext.Type.TEXT),
                new Column("x", SinkContext.Type.DOUBLE),
                new Column("ok", SinkContext.Type.BOOLEAN)));
    List<String> golden =
        List.of(
            "000000000102030202610200000000000000400201",
            "00000000020008feffffffffffffffff011201611900000000000000402001");
    for (Format format : List.of(Format.AVRO, Format.PROTOBUF)) {
      int id =
          registry
              .client(null)
              .register("out-value", format.name(), FramedRows.schema(format, output));
      FramedRows rows = new FramedRows(format, output, id);
      byte[] full = rows.encode(List.<Object>of(-2L, new byte[] {'a'}, 2.0, true)::get);
      assertThat(HexFormat.of().formatHex(full)).isEqualTo(golden.get(id - 1));
      Decoder<Small> decoder = decoders(format, Small.class).decoder(Small.class, 0, AS_IT_IS_NOW);
      assertThat(decode(decoder, full)).isEqualTo(new Small(-2, "a"));
      assertThat(decode(decoder, rows.encode(column -> column == 0 ? (Object) 0L : null)))
          .isEqualTo(new Small(0, null));
    }
  }
}
