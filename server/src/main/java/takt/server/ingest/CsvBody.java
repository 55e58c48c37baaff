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
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.client.Json;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Delimiters;
import takt.connectors.format.FieldNames;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.server.http.HttpError;

/**
 * Turns CSV with a header into a topic's records, which read as those of a CSV file would.
 *
 * @param fields as they were at submit
 * @param upgraded whether the job's code has changed since, and so perhaps its fields
 */
record CsvBody(Format topic, List<InputField> fields, boolean upgraded) {
  /** A sign, the whole part without leading zeros, the fraction and the exponent. */
  private static final Pattern NUMBER =
      Pattern.compile("(?:\\+|(-))?(?=\\.?\\d)0*+(\\d*+)(?:\\.(\\d*+))?([eE][+-]?\\d++)?");

  /** Stands for a cell of only {@code ""}. No text that was UTF-8 has half a surrogate pair. */
  private static final String EMPTY_IN_QUOTES = "\uD800";

  private static final Pattern PADDING =
      Pattern.compile("\\A[ \\t\\u00a0]+|(?<![ \\t\\u00a0])[ \\t\\u00a0]++\\z");

  private static final FieldModifier UNPADDED =
      new FieldModifier() {
        @Override
        public String modify(long line, int column, boolean quoted, String cell) {
          return !quoted ? unpadded(cell) : cell.isEmpty() ? EMPTY_IN_QUOTES : cell;
        }
      };

  private static final QuoteStrategy KEEP_PADDING =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int column, String cell) {
          return !cell.equals(unpadded(cell));
        }

        @Override
        public boolean quoteEmpty(int line, int column) {
          return true;
        }
      };

  private static String unpadded(String cell) {
    return cell.equals(EMPTY_IN_QUOTES) ? "" : PADDING.matcher(cell).replaceAll("");
  }

  /** The body's first records, up to a limit. */
  List<byte[]> records(byte[] body, int limit) {
    List<byte[]> records = new ArrayList<>();
    String text = text(body);
    try (CsvReader<CsvRecord> reader = reader(text, delimiter(text))) {
      Iterator<CsvRecord> rows = rows(reader);
      if (!rows.hasNext()) {
        return records;
      }
      List<String> header = header(rows.next());
      int[] columns = columns(header);
      List<Integer> others =
          IntStream.range(0, header.size())
              .filter(
                  column -> upgraded && Arrays.stream(columns).noneMatch(taken -> taken == column))
              .boxed()
              .toList();
      while (rows.hasNext() && records.size() < limit) {
        CsvRecord row = rows.next();
        requireWhole(row, header);
        List<@Nullable String> cells = cells(row, columns);
        String record =
            topic == Format.CSV
                ? asCsv(cells)
                : Json.text(withOthers(asJson(cells), row, header, others));
        records.add(record.getBytes(UTF_8));
      }
    } catch (DecodeException e) {
      throw refusal("the CSV has a bad header: " + e.getMessage());
    } catch (CsvParseException | IOException e) {
      throw refusal("the body is not CSV: " + requireNonNullElse(e.getCause(), e).getMessage());
    }
    return records;
  }

  private static CsvReader<CsvRecord> reader(String text, char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .trimWhitespacesAroundQuotes(true)
        .allowMissingFields(true)
        .allowExtraFields(true)
        .build(CsvRecordHandler.of(cells -> cells.fieldModifier(UNPADDED)), text);
  }

  private static Iterator<CsvRecord> rows(CsvReader<CsvRecord> reader) {
    return reader.stream().filter(row -> !isBlank(row)).iterator();
  }

  private static List<String> header(CsvRecord first) {
    return first.getFields().stream().map(CsvBody::unpadded).toList();
  }

  /** The one by which the header names the job's fields, or else the likeliest. */
  private char delimiter(String text) {
    String firstLine = text.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
    List<Character> all = Delimiters.likeliestFirst(firstLine);
    return all.stream().filter(each -> namesFields(text, each)).findFirst().orElse(all.get(0));
  }

  private boolean namesFields(String text, char delimiter) {
    try (CsvReader<CsvRecord> reader = reader(text, delimiter)) {
      Iterator<CsvRecord> rows = rows(reader);
      return rows.hasNext() && columns(header(rows.next())).length > 0;
    } catch (CsvParseException | IOException e) {
      return false;
    }
  }

  private static String text(byte[] body) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return text.replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw refusal("the CSV is not UTF-8");
    }
  }

  private static boolean isBlank(CsvRecord row) {
    return row.getFieldCount() > 1
        ? row.getFields().stream().allMatch(cell -> unpadded(cell).isEmpty())
        : row.getField(0).isEmpty();
  }

  private int[] columns(List<String> header) throws DecodeException {
    List<InputField> now =
        upgraded ? fields.stream().map(InputField::perhapsDropped).toList() : fields;
    return new FieldNames(now).columns(header);
  }

  private static void requireWhole(CsvRecord row, List<String> header) {
    if (row.getFieldCount() < FieldNames.namedWidth(header)
        || row.getFields().stream()
            .skip(header.size())
            .anyMatch(cell -> !unpadded(cell).isEmpty())) {
      throw refusal(
          "line %d has %d values for %d columns"
              .formatted(row.getStartingLineNumber(), row.getFieldCount(), header.size()));
    }
    if (header.size() > 1 && row.getFields().equals(header)) {
      throw refusal("line " + row.getStartingLineNumber() + " repeats the header");
    }
  }

  /** A row's value for each field, or null where it has none. */
  private List<@Nullable String> cells(CsvRecord row, int[] columns) {
    List<@Nullable String> cells = new ArrayList<>();
    for (int i = 0; i < columns.length; i++) {
      cells.add(
          columns[i] == FieldNames.NONE ? null : value(fields.get(i), row.getField(columns[i])));
    }
    return cells;
  }

  /** An empty cell is an empty string only in quotes, or where the string cannot be null. */
  private static @Nullable String value(InputField field, String cell) {
    if (field.text() && !field.choice()) {
      return cell.isEmpty() && field.mayBeAbsent()
          ? null
          : cell.equals(EMPTY_IN_QUOTES) ? "" : cell;
    }
    String value = unpadded(cell);
    return value.isEmpty() ? null : value;
  }

  private static String asCsv(List<@Nullable String> cells) throws IOException {
    StringWriter line = new StringWriter();
    try (CsvWriter csv =
        CsvWriter.builder().bufferSize(0).quoteStrategy(KEEP_PADDING).build(line)) {
      csv.writeRecord(cells);
    }
    return line.toString().stripTrailing();
  }

  private ObjectNode asJson(List<@Nullable String> cells) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    for (int i = 0; i < cells.size(); i++) {
      InputField field = fields.get(i);
      String cell = cells.get(i);
      if (cell != null && field.text()) {
        json.put(field.name(), cell);
      } else if (cell != null) {
        json.putRawValue(field.name(), new RawValue(jsonOf(cell)));
      }
    }
    return json;
  }

  /** Adds the columns that no known field reads, each as the kind of value that it looks like. */
  private static ObjectNode withOthers(
      ObjectNode json, CsvRecord row, List<String> header, List<Integer> others) {
    for (int column : others) {
      String cell = header.get(column).isEmpty() ? "" : unpadded(row.getField(column));
      if (!cell.isEmpty()) {
        json.putRawValue(header.get(column), new RawValue(jsonOf(cell)));
      }
    }
    return json;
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
    boolean opens = cell.startsWith("[") || cell.startsWith("{");
    return opens && Bodies.isOneJsonDocument(cell.getBytes(UTF_8)) ? cell : Json.text(cell);
  }

  private static String orZero(String digits) {
    return digits.isEmpty() ? "0" : digits;
  }

  private static HttpError refusal(String why) {
    return new HttpError(400, why + "; nothing was stored");
  }
}
