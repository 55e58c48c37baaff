package takt.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.client.Json;
import takt.client.Room;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Delimiters;
import takt.connectors.format.FieldNames;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;

/**
 * The records that ef2796fd made of a CSV body, byte for byte and with its mistakes. That release
 * noted their digest for a request's key, so only they can show that a request is a repeat.
 *
 * @param fields as they were at submit
 * @param upgraded whether the job had been upgraded when the request first came
 */
record FormerCsvBody(Format topic, List<InputField> fields, boolean upgraded, Room room) {
  /** For the body as a text, and for a row that may be all of it. */
  private static final long BYTES_A_BYTE = 24;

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

  /** Nothing says whether the job had been upgraded then, so it gives the records for each case. */
  static Stream<List<byte[]>> everyWay(
      Format topic, List<InputField> fields, byte[] body, Room room) {
    Room.Part own = room.part();
    return Stream.of(false, true)
        .map(
            upgraded -> {
              own.resize(BYTES_A_BYTE * body.length);
              return new FormerCsvBody(topic, fields, upgraded, own).records(body);
            })
        .filter(records -> !records.isEmpty());
  }

  /** None if the body cannot be read so. */
  List<byte[]> records(byte[] body) {
    String text = new String(body, UTF_8).replaceFirst("^\uFEFF", "");
    String firstLine = text.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
    for (char delimiter : Delimiters.likeliestFirst(firstLine)) {
      try (CsvReader<CsvRecord> reader =
          CsvReader.builder()
              .fieldSeparator(delimiter)
              .trimWhitespacesAroundQuotes(true)
              .allowMissingFields(true)
              .allowExtraFields(true)
              .build(CsvRecordHandler.of(cells -> cells.fieldModifier(UNPADDED)), text)) {
        Iterator<CsvRecord> rows = reader.stream().filter(row -> !isBlank(row)).iterator();
        if (rows.hasNext()) {
          return records(rows);
        }
      } catch (CsvParseException | IOException notThisDelimiter) {
        // The first by which the header names the fields was taken.
      }
    }
    return List.of();
  }

  private List<byte[]> records(Iterator<CsvRecord> rows) throws IOException {
    List<String> header = rows.next().getFields().stream().map(FormerCsvBody::unpadded).toList();
    int[] columns = columns(header);
    List<byte[]> records = new ArrayList<>();
    long sizeBytes = 0;
    while (rows.hasNext()) {
      CsvRecord row = rows.next();
      if (row.getFieldCount() < FieldNames.namedWidth(header)
          || records.size() == Bodies.MAX_RECORDS
          || sizeBytes > Bodies.MAX_RECORDS_BYTES) {
        return List.of();
      }
      List<@Nullable String> values = new ArrayList<>();
      for (int i = 0; i < columns.length; i++) {
        values.add(
            columns[i] == FieldNames.NONE ? null : value(fields.get(i), row.getField(columns[i])));
      }
      String record =
          topic == Format.CSV
              ? CsvBody.asCsv(values).stripTrailing()
              : asJson(values, row, header, columns);
      byte[] bytes = record.getBytes(UTF_8);
      room.reserve(Bodies.RECORD_BYTES + bytes.length);
      records.add(bytes);
      sizeBytes += record.length();
    }
    return records;
  }

  private int[] columns(List<String> header) throws DecodeException {
    List<InputField> known =
        upgraded ? fields.stream().map(InputField::perhapsDropped).toList() : fields;
    return new FieldNames(known, Semantics.V2).columns(header);
  }

  private String asJson(
      List<@Nullable String> values, CsvRecord row, List<String> header, int[] columns) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    for (int i = 0; i < values.size(); i++) {
      String value = values.get(i);
      if (value != null && fields.get(i).text()) {
        json.put(fields.get(i).name(), value);
      } else if (value != null) {
        json.putRawValue(fields.get(i).name(), new RawValue(CsvBody.jsonOf(value)));
      }
    }
    for (int column = 0; upgraded && column < header.size(); column++) {
      String cell = header.get(column).isEmpty() ? "" : unpadded(row.getField(column));
      if (!cell.isEmpty() && !isAmong(columns, column)) {
        json.putRawValue(header.get(column), new RawValue(CsvBody.jsonOf(cell)));
      }
    }
    return Json.text(json);
  }

  private static boolean isAmong(int[] columns, int column) {
    return Arrays.stream(columns).anyMatch(taken -> taken == column);
  }

  private static @Nullable String value(InputField field, String cell) {
    if (!field.text() || field.choice()) {
      return unpadded(cell).isEmpty() ? null : unpadded(cell);
    }
    if (cell.isEmpty() && field.mayBeAbsent()) {
      return null;
    }
    return cell.equals(EMPTY_IN_QUOTES) ? "" : cell;
  }

  private static boolean isBlank(CsvRecord row) {
    return row.getFieldCount() > 1
        ? row.getFields().stream().allMatch(cell -> unpadded(cell).isEmpty())
        : row.getField(0).isEmpty();
  }

  private static String unpadded(String cell) {
    return cell.equals(EMPTY_IN_QUOTES) ? "" : PADDING.matcher(cell).replaceAll("");
  }
}
