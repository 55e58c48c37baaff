package takt.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.client.Json;
import takt.client.Room;
import takt.connectors.files.CsvText;
import takt.connectors.format.CsvSplitter.Cell;
import takt.connectors.format.CsvWidth;
import takt.connectors.format.DecimalMarks;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Delimiters;
import takt.connectors.format.FieldNames;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.server.http.HttpError;

/**
 * Turns CSV with a header into a topic's records, which read as those of a CSV file would. JSON
 * also gets the columns that no field reads, which a later revision or another job may.
 *
 * @param fields of the revision that will read the records
 * @param room keeps the records reserved
 */
record CsvBody(Format topic, List<InputField> fields, Room room) {
  /** What a cell takes beside its text, with that of the header. */
  private static final long CELL_BYTES = 192;

  /** A row is held as cells, and several times as JSON, where a byte may become six. */
  private static final long BYTES_A_ROWS_BYTE = 24;

  /** A sign, the whole part without leading zeros, the fraction and the exponent. */
  private static final Pattern NUMBER =
      Pattern.compile("(?:\\+|(-))?(?=\\.?\\d)0*+(\\d*+)(?:\\.(\\d*+))?([eE][+-]?\\d++)?");

  private static final Pattern PADDED = Pattern.compile("\\A[ \\t\\u00a0\\uFEFF]|[ \\t\\u00a0]\\z");

  /** Jackson refuses a longer number, even where it is passed over. */
  private static final int MAX_OTHER_NUMBER_CHARS = 100;

  private static final QuoteStrategy KEEP_PADDING =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int column, String cell) {
          return PADDED.matcher(cell).find();
        }

        @Override
        public boolean quoteEmpty(int line, int column) {
          return true;
        }
      };

  /** The body's first records, up to a limit. */
  List<byte[]> records(byte[] body, int limit) {
    try (Room.Part ofRow = room.part()) {
      CsvText text = textOf(body, delimiter(body, ofRow), needsNoValue(), ofRow);
      try {
        return records(text, limit);
      } catch (DecodeException e) {
        throw refusal("line " + text.line() + " is " + e.getMessage());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("text in memory cannot fail to be read", e);
    }
  }

  /** How many rows follow the header, whatever the fields; 0 if the body cannot be split. */
  static int rows(byte[] body, Room room) {
    try (Room.Part own = room.part()) {
      own.reserve(Bodies.COPIES_OF_TEXT * body.length);
      CsvText text = textOf(body, delimiters(body).get(0), false, own.part());
      int rows = 0;
      while (!text.next().isEmpty()) {
        rows++;
      }
      return Math.max(0, rows - 1);
    } catch (IOException broken) {
      return 0;
    }
  }

  private boolean needsNoValue() {
    return fields.stream().noneMatch(InputField::needsValue);
  }

  private static CsvText textOf(
      byte[] body, char delimiter, boolean emptyRowsMayBeRecords, Room.Part ofRow)
      throws IOException {
    return new CsvText(
        body,
        delimiter,
        emptyRowsMayBeRecords,
        row -> {
          int cells = 1;
          for (byte each : row) {
            cells += each == delimiter ? 1 : 0;
          }
          ofRow.growTo(CELL_BYTES * cells + BYTES_A_ROWS_BYTE * row.length);
        });
  }

  private List<byte[]> records(CsvText text, int limit) throws IOException {
    List<byte[]> records = new ArrayList<>();
    List<String> header = trimmed(text.next());
    if (header.isEmpty()) {
      return records;
    }
    FieldNames names = new FieldNames(fields);
    int[] columns;
    try {
      columns = names.columns(header);
    } catch (DecodeException e) {
      throw refusal("the CSV has a bad header: " + e.getMessage());
    }
    int[] others =
        IntStream.range(0, header.size())
            .filter(column -> !header.get(column).isEmpty())
            .filter(column -> IntStream.of(columns).noneMatch(read -> read == column))
            .toArray();
    Set<Integer> resembled =
        IntStream.of(others)
            .mapToObj(column -> names.resembledBy(header.get(column)))
            .collect(Collectors.toSet());
    int firstRead =
        IntStream.range(0, columns.length)
            .filter(i -> columns[i] != FieldNames.NONE)
            .findFirst()
            .orElseThrow();
    // Without the job's classes, any field that is not required may be a lenient one.
    CsvWidth width =
        CsvWidth.declared(header.size(), fields, i -> !fields.get(i).mustBePresent(), columns, 0);
    long sizeBytes = 0;
    DecimalMarks marks = new DecimalMarks();
    while (records.size() < limit) {
      List<Cell> row = text.next();
      if (row.isEmpty()) {
        break;
      }
      requireWhole(row, header, width, text);
      List<@Nullable String> values = values(row, columns);
      marks.see(row, columns, field -> !fields.get(field).text());
      // An object with only the other columns' keys would be rejected as one of another kind.
      Set<Integer> kept = resembled;
      if (others.length > 0 && values.stream().allMatch(Objects::isNull)) {
        kept = new HashSet<>(resembled);
        kept.add(firstRead);
      }
      byte[] record =
          (topic == Format.CSV ? asCsv(values) : asJson(values, kept, row, header, others))
              .getBytes(UTF_8);
      sizeBytes += record.length;
      if (sizeBytes > Bodies.MAX_RECORDS_BYTES) {
        throw new HttpError(
            413,
            "with their columns' names the records take over %d MiB, so nothing was stored; split the request"
                .formatted(Bodies.MAX_RECORDS_BYTES >> 20));
      }
      room.reserve(Bodies.RECORD_BYTES + record.length);
      records.add(record);
    }
    String doubt = marks.doubt();
    if (doubt != null) {
      throw refusal("the CSV " + doubt);
    }
    return records;
  }

  private static List<String> trimmed(List<Cell> row) {
    return row.stream().map(Cell::trimmed).toList();
  }

  /** The one by which the header names the job's fields, or else the likeliest. */
  private char delimiter(byte[] body, Room.Part ofRow) throws IOException {
    List<Character> all = delimiters(body);
    for (char each : all) {
      try {
        new FieldNames(fields).columns(trimmed(textOf(body, each, false, ofRow).next()));
        return each;
      } catch (DecodeException notThisOne) {
        // The likeliest one's complaint is shown if none fits.
      }
    }
    return all.get(0);
  }

  private static List<Character> delimiters(byte[] body) {
    return Delimiters.likeliestFirst(
        new String(body, ISO_8859_1)
            .lines()
            .filter(line -> !line.isBlank())
            .findFirst()
            .orElse(""));
  }

  private static void requireWhole(
      List<Cell> row, List<String> header, CsvWidth width, CsvText text) {
    if (row.size() < FieldNames.namedWidth(header)
        || row.stream().skip(header.size()).anyMatch(cell -> !cell.trimmed().isEmpty())
        || !width.admits(row)) {
      throw refusal(
          "line %d has %d values for %d columns%s"
              .formatted(
                  text.line(),
                  row.size(),
                  header.size(),
                  row.size() > header.size() && row.get(row.size() - 1).trimmed().isEmpty()
                      ? " (if all rows end with a delimiter, end the header with one too)"
                      : ""));
    }
    if (header.size() > 1 && trimmed(row).equals(header)) {
      throw refusal("line " + text.line() + " repeats the header");
    }
  }

  /** A row's value for each field, or null where it has none. */
  private List<@Nullable String> values(List<Cell> row, int[] columns) {
    List<@Nullable String> values = new ArrayList<>();
    for (int i = 0; i < columns.length; i++) {
      values.add(columns[i] == FieldNames.NONE ? null : value(fields.get(i), row.get(columns[i])));
    }
    return values;
  }

  /** An empty cell is an empty string only in quotes, or where the string cannot be null. */
  private static @Nullable String value(InputField field, Cell cell) {
    boolean isString = field.text() && !field.choice();
    if (isString && cell.quoted()) {
      return cell.text();
    }
    return cell.trimmed().isEmpty() && (!isString || field.mayBeAbsent()) ? null : cell.trimmed();
  }

  private static String asCsv(List<@Nullable String> values) throws IOException {
    StringWriter line = new StringWriter();
    try (CsvWriter csv =
        CsvWriter.builder().bufferSize(0).quoteStrategy(KEEP_PADDING).build(line)) {
      csv.writeRecord(values);
    }
    return line.toString().replaceFirst("\r\n\\z", "");
  }

  /**
   * A column that stands twice gives two keys, so a revision that reads it rejects the record.
   *
   * @param kept fields that keep their key when empty, as one must if another column would be taken
   *     for a misspelling of it
   */
  private String asJson(
      List<@Nullable String> values,
      Set<Integer> kept,
      List<Cell> row,
      List<String> header,
      int[] others) {
    StringJoiner json = new StringJoiner(",", "{", "}");
    for (int i = 0; i < values.size(); i++) {
      InputField field = fields.get(i);
      String value = values.get(i);
      if (value != null) {
        json.add(Json.text(field.name()) + ":" + (field.text() ? Json.text(value) : jsonOf(value)));
      } else if (kept.contains(i)) {
        json.add(Json.text(field.name()) + ":null");
      }
    }
    for (int column : others) {
      Cell cell = row.get(column);
      if (cell.quoted() || !cell.trimmed().isEmpty()) {
        json.add(Json.text(header.get(column)) + ":" + jsonOfUnknown(cell));
      }
    }
    return json.toString();
  }

  /**
   * A cell of no known type is a number or a truth value only if JSON spells it the same. So no
   * text is changed, and a field of the other kind rejects it.
   */
  private static String jsonOfUnknown(Cell cell) {
    String text = cell.quoted() ? cell.text() : cell.trimmed();
    return !cell.quoted() && text.length() <= MAX_OTHER_NUMBER_CHARS && text.equals(literalOf(text))
        ? text
        : Json.text(text);
  }

  private static String jsonOf(String cell) {
    String literal = literalOf(cell);
    if (literal != null) {
      return literal;
    }
    boolean opens = cell.startsWith("[") || cell.startsWith("{");
    return opens && Bodies.isOneJsonDocument(cell.getBytes(UTF_8)) ? cell : Json.text(cell);
  }

  /** JSON has one spelling of what CSV may write as {@code 040}, {@code +.5} or {@code TRUE}. */
  private static @Nullable String literalOf(String cell) {
    Matcher number = NUMBER.matcher(cell);
    if (number.matches()) {
      return requireNonNullElse(number.group(1), "")
          + orZero(number.group(2))
          + (number.group(3) == null ? "" : "." + orZero(number.group(3)))
          + requireNonNullElse(number.group(4), "");
    }
    return cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")
        ? cell.toLowerCase(Locale.ROOT)
        : null;
  }

  private static String orZero(String digits) {
    return digits.isEmpty() ? "0" : digits;
  }

  private static HttpError refusal(String why) {
    return new HttpError(400, why + "; nothing was stored");
  }
}
