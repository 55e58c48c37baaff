package takt.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Decoder;
import takt.api.connector.ReaderContext;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.client.CsvRows;
import takt.client.JsonRows;
import takt.client.Room;
import takt.client.RowWriter;
import takt.connectors.files.FilesProvider;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.runtime.RowReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Words;
import takt.runtime.rows.Output;
import takt.runtime.rows.RowEncoder;

/** What one job writes, the next reads unchanged: from a file, from a topic and over HTTP. */
class RoundTripTest {
  private static final int ROWS = 2_000;
  private static final List<String> PIECES =
      List.of(
          "a", " ", "\t", "\u00a0", "\uFEFF", "\"", ",", ";", "\\", "\n", "\r", "\0", "\u001f",
          "\u2028", "é", "😀", "NaN", "null", "1");
  private static final double[] DOUBLES = {
    Double.NaN,
    Double.POSITIVE_INFINITY,
    Double.NEGATIVE_INFINITY,
    -0.0,
    0,
    Double.MIN_VALUE,
    Double.MAX_VALUE,
    Float.MIN_VALUE,
    Float.MAX_VALUE,
    Double.parseDouble("2e23"),
    250000.01
  };

  enum Size {
    BIG,
    SMALL
  }

  record Inner(float narrow, @Nullable Double wide, @Nullable String text) {}

  record Row(
      String text,
      byte tiny,
      short small,
      int medium,
      long large,
      float narrow,
      double wide,
      boolean truth,
      Instant time,
      BigDecimal exact,
      @Nullable Float boxed,
      @Nullable Size size,
      @Nullable Inner inner,
      float[] floats,
      @Nullable String[] texts,
      List<@Nullable Double> doubles,
      List<List<@Nullable Inner>> nested,
      Map<String, @Nullable Long> byText,
      Map<Instant, BigDecimal> byTime,
      @Nullable String note) {}

  private final Random random = new Random(6);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void aFile(String extension) throws IOException {
    List<Row> rows = rows();
    assertSame(throughAFile(extension, Row.class, rows), rows);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSON"})
  void aTopic(Format format) throws IOException {
    Decoder<Row> decoder = format.decoder(Row.class, Set.of());
    List<Row> rows = rows();
    List<Row> read = new ArrayList<>();
    for (Row row : rows) {
      byte[] line = written(format == Format.CSV, false, Row.class, List.of(row));
      read.add(decoder.decode(line, 0, line.length - 1));
    }
    assertSame(read, rows);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSON"})
  void aCsvBody(Format topic) throws IOException {
    Decoder<Row> decoder = topic.decoder(Row.class, Set.of());
    List<Row> rows = rows();
    byte[] body = written(true, true, Row.class, rows);
    List<InputField> fields = InputField.of(context(Row.class, Semantics.LATEST));
    List<Row> read = new ArrayList<>();
    for (byte[] record : Bodies.split(true, body, topic, fields, Room.UNBOUNDED)) {
      read.add(decoder.decode(record, 0, record.length));
    }
    assertSame(read, rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"narrow\":\"NaN\"}", "{\"narrow\":1,\"wide\":\"-Infinity\"}"})
  void aReplayOfEarlierRulesStillRejectsWhatIsNotFinite(String json) {
    Decoder<Inner> decoder = Format.JSON.decoder(Inner.class, context(Inner.class, Semantics.V5));
    assertThatThrownBy(() -> decoder.decode(json.getBytes(UTF_8), 0, json.length()))
        .hasMessageContaining("expected a number");
  }

  @Test
  void noOtherStringIsANumberAndAnUnmarkedElementIsNotNull() {
    record Plain(@Nullable Double wide, @Nullable Long whole, @Nullable List<String> texts) {}
    Decoder<Plain> decoder = Format.JSON.decoder(Plain.class, Set.of());
    for (String json : List.of("{\"wide\":\"1\"}", "{\"whole\":\"NaN\"}", "{\"texts\":[null]}")) {
      assertThatThrownBy(() -> decoder.decode(json.getBytes(UTF_8), 0, json.length()))
          .hasMessageContaining("expected a");
    }
  }

  /** A record's own text tells the zeros apart, and shows a NaN as equal to itself. */
  private static void assertSame(List<Row> read, List<Row> rows) {
    assertThat(read.size()).isEqualTo(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      assertThat(shown(read.get(i))).as("row %d", i).isEqualTo(shown(rows.get(i)));
    }
  }

  private static String shown(Row row) {
    return row.toString().replaceAll("=\\[(F|Ljava.lang.String;)@\\w+", "")
        + Arrays.toString(row.floats())
        + Arrays.toString(row.texts());
  }

  private <T> List<T> throughAFile(String extension, Class<T> type, List<T> rows)
      throws IOException {
    Path file = folder.resolve("a." + extension);
    Files.write(file, written(extension.equals("csv"), true, type, rows));
    SourceContext context = context(type, Semantics.LATEST);
    FilesProvider files = new FilesProvider();
    List<byte[]> records = new ArrayList<>();
    List<T> read = new ArrayList<>();
    try (Source source = files.open(files.pin("files:" + file, context), context);
        SourceReader reader = source.open(List.of(), new ReaderContext(0, () -> 0, () -> {}))) {
      reader.read(
          0,
          source.start(0),
          (offset, bytes, start, length) ->
              records.add(Arrays.copyOfRange(bytes, start, start + length)));
      Decoder<T> decoder = source.decoder(0, type);
      for (byte[] record : records) {
        read.add(decoder.decode(record, 0, record.length));
      }
    }
    return read;
  }

  private static SourceContext context(Class<?> type, Semantics semantics) {
    return new SourceContext("test", 1, 100, type, Set.of(), semantics);
  }

  private static <T> byte[] written(boolean csv, boolean header, Class<T> type, List<T> rows)
      throws IOException {
    Output output = new Output("o", new Codecs().of(type), false);
    RowEncoder encoder = new RowEncoder(output, Semantics.LATEST);
    Words records = new Words();
    rows.forEach(row -> encoder.add(0, 0, new Words(), row, records));
    ByteWriter blocks = new ByteWriter();
    encoder.write(0, 0, records, blocks);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    CsvRows cells = new CsvRows(output.schema(), out);
    RowWriter writer = !csv ? new JsonRows(output.schema(), out) : header ? cells.header() : cells;
    for (RowReader row = new RowReader(output.schema()).open(blocks.toArray()); row.next(); ) {
      writer.write(row);
    }
    writer.flush();
    return out.toByteArray();
  }

  private List<Row> rows() {
    return Stream.generate(this::row).limit(ROWS).toList();
  }

  private Row row() {
    Map<String, @Nullable Long> byText = new TreeMap<>();
    byText.put(text(), orNull(whole()));
    byText.put(text(), orNull(whole()));
    return new Row(
        text(),
        (byte) whole(),
        (short) whole(),
        (int) whole(),
        whole(),
        narrow(),
        wide(),
        random.nextBoolean(),
        time(),
        exact(),
        orNull(narrow()),
        orNull(Size.values()[random.nextInt(2)]),
        orNull(inner()),
        new float[] {narrow(), narrow()},
        new String[] {orNull(text())},
        Arrays.asList(orNull(wide()), orNull(wide())),
        List.of(List.of(), Arrays.asList(orNull(inner()), inner())),
        byText,
        Map.of(time(), exact()),
        orNull(text()));
  }

  private <T> @Nullable T orNull(T value) {
    return random.nextInt(4) == 0 ? null : value;
  }

  private Inner inner() {
    return new Inner(narrow(), orNull(wide()), orNull(text()));
  }

  private String text() {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(4), 0, PIECES.size()).forEach(i -> text.append(PIECES.get(i)));
    return text.toString();
  }

  private long whole() {
    return random.nextInt(20) == 0
        ? Long.MAX_VALUE + random.nextInt(2)
        : random.nextLong() >> random.nextInt(64);
  }

  private double wide() {
    return switch (random.nextInt(4)) {
      case 0 -> DOUBLES[random.nextInt(DOUBLES.length)];
      case 1 -> Double.longBitsToDouble(random.nextLong());
      case 2 -> Math.scalb(1.0, random.nextInt(-80, 80));
      default -> whole() / Math.pow(10, random.nextInt(6));
    };
  }

  private float narrow() {
    return random.nextInt(4) == 0 ? Float.intBitsToFloat(random.nextInt()) : (float) wide();
  }

  private Instant time() {
    return random.nextInt(20) == 0
        ? (random.nextBoolean() ? Instant.MIN : Instant.MAX)
        : Instant.ofEpochSecond(
            whole() >> 9, (long) random.nextInt(3) * random.nextInt(500_000_000));
  }

  private BigDecimal exact() {
    return switch (random.nextInt(100)) {
      case 0 -> new BigDecimal(Double.MIN_VALUE);
      case 1 -> new BigDecimal(new BigInteger(5000, random), random.nextInt(-1000, 2000));
      case 2 -> BigDecimal.valueOf(whole(), random.nextBoolean() ? 1000 : -1000);
      default -> BigDecimal.valueOf(whole(), random.nextInt(-10, 30));
    };
  }
}
