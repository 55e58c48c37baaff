package takt.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.client.Json;
import takt.connectors.format.Format;
import takt.kafka.source.Inlet;
import takt.server.http.HttpError;

/** Turns CSV with a header into a topic's records, which read as those of a CSV file would. */
record CsvBody(Format topic, List<Inlet.Field> fields) {
  /** A sign, the whole part without leading zeros, the fraction and the exponent. */
  private static final Pattern NUMBER =
      Pattern.compile("(?:\\+|(-))?(?=\\.?\\d)0*+(\\d*+)(?:\\.(\\d*+))?([eE][+-]?\\d++)?");

  private static final FieldModifier UNPADDED =
      new FieldModifier() {
        @Override
        public String modify(long line, int column, boolean quoted, String cell) {
          return quoted ? cell : cell.strip();
        }
      };

  private static final QuoteStrategy KEEP_PADDING =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int column, String cell) {
          return !cell.equals(cell.strip());
        }
      };

  static String columnName(String cell) {
    return cell.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
  }

  /** The body's first records, up to a limit. */
  List<byte[]> records(byte[] body, int limit) {
    List<byte[]> records = new ArrayList<>();
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .trimWhitespacesAroundQuotes(true)
            .allowMissingFields(true)
            .allowExtraFields(true)
            .build(CsvRecordHandler.of(cells -> cells.fieldModifier(UNPADDED)), text(body))) {
      Iterator<CsvRecord> rows =
          reader.stream().filter(row -> !row.getFields().equals(List.of(""))).iterator();
      List<String> header = rows.hasNext() ? header(rows.next()) : List.of();
      int[] columns = fields.stream().mapToInt(field -> header.indexOf(field.name())).toArray();
      while (rows.hasNext() && records.size() < limit) {
        List<@Nullable String> cells = cells(rows.next(), header.size(), columns);
        records.add((topic == Format.CSV ? asCsv(cells) : asJson(cells)).getBytes(UTF_8));
      }
    } catch (CsvParseException | IOException e) {
      throw refusal("the body is not CSV: " + requireNonNullElse(e.getCause(), e).getMessage());
    }
    return records;
  }

  private static String text(byte[] body) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return text.replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw refusal("the CSV is not UTF-8");
    }
  }

  private List<String> header(CsvRecord first) {
    List<String> header = first.getFields().stream().map(CsvBody::columnName).toList();
    List<String> names = fields.stream().map(Inlet.Field::name).toList();
    if (names.stream().noneMatch(header::contains)) {
      throw refusal(
          "the CSV must start with a header that names its columns: " + String.join(",", names));
    }
    for (String name : names) {
      if (header.indexOf(name) != header.lastIndexOf(name)) {
        throw refusal("the CSV's header has the column " + name + " twice");
      }
    }
    return header;
  }

  /** A row's cell for each field, or null where it has none. */
  private static List<@Nullable String> cells(CsvRecord row, int width, int[] columns) {
    if (row.getFields().stream().skip(width).anyMatch(cell -> !cell.isBlank())) {
      throw refusal(
          "line %d has %d values for %d columns"
              .formatted(row.getStartingLineNumber(), row.getFieldCount(), width));
    }
    List<@Nullable String> cells = new ArrayList<>();
    for (int column : columns) {
      cells.add(column >= 0 && column < row.getFieldCount() ? row.getField(column) : null);
    }
    return cells;
  }

  private static String asCsv(List<@Nullable String> cells) throws IOException {
    StringWriter line = new StringWriter();
    try (CsvWriter csv =
        CsvWriter.builder().bufferSize(0).quoteStrategy(KEEP_PADDING).build(line)) {
      csv.writeRecord(cells);
    }
    return line.toString().stripTrailing();
  }

  private String asJson(List<@Nullable String> cells) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    for (int i = 0; i < cells.size(); i++) {
      Inlet.Field field = fields.get(i);
      String cell = cells.get(i);
      if (cell != null && field.text()) {
        json.put(field.name(), cell);
      } else if (cell != null && !cell.isBlank()) {
        json.putRawValue(field.name(), new RawValue(jsonOf(cell.strip())));
      }
    }
    return Json.text(json);
  }

  /** JSON has one spelling of what CSV may write as {@code 040}, {@code +.5} or {@code TRUE}. */
  private static String jsonOf(String cell) {
    Matcher number = NUMBER.matcher(cell);
    if (number.matches()) {
      return requireNonNullElse(number.group(1), "")
          + orZero(number.group(2))
          + (number.group(3) == null ? "" : "." + orZero(number.group(3)))
          + requireNonNullElse(number.group(4), "");
    }
    if (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")) {
      return cell.toLowerCase(Locale.ROOT);
    }
    return Bodies.isOneJsonDocument(cell.getBytes(UTF_8)) ? cell : Json.text(cell);
  }

  private static String orZero(String digits) {
    return digits.isEmpty() ? "0" : digits;
  }

  private static HttpError refusal(String why) {
    return new HttpError(400, why + "; nothing was stored");
  }
}
