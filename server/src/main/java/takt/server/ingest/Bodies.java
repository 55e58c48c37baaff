package takt.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import takt.connectors.format.Format;
import takt.kafka.source.Inlet;
import takt.server.http.HttpError;

/**
 * Splits a request's body into records in a topic's format. It does not judge their values: the job
 * sends a bad record to {@code rejects}, as it would had it come through Kafka.
 */
final class Bodies {
  static final int MAX_RECORDS = 50_000;

  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern JSON_LITERAL =
      Pattern.compile("true|false|-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d+)?");

  private Bodies() {}

  /** Takes CSV with a header, or else JSON lines. Gives at least one record. */
  static List<byte[]> split(boolean csv, byte[] body, Format topic, List<Inlet.Field> fields)
      throws IOException {
    if (topic == Format.BINARY || (topic == Format.CSV && !csv)) {
      throw new HttpError(
          415,
          topic == Format.CSV
              ? "the job reads CSV; send it with a header line and 'Content-Type: text/csv'"
              : "the job reads binary records; send them through Kafka");
    }
    List<byte[]> records = csv ? fromCsv(body, topic, fields) : lines(body);
    if (records.isEmpty()) {
      throw new HttpError(400, "the body holds no record" + (csv ? " after its header" : ""));
    }
    return records;
  }

  private static List<byte[]> lines(byte[] body) {
    List<byte[]> lines = new ArrayList<>();
    int start = 0;
    for (int at = 0; at <= body.length; at++) {
      if (at == body.length || body[at] == '\n') {
        int end = (at > start && body[at - 1] == '\r') ? at - 1 : at;
        if (end > start) {
          add(lines, Arrays.copyOfRange(body, start, end));
        }
        start = at + 1;
      }
    }
    return lines;
  }

  private static List<byte[]> fromCsv(byte[] body, Format topic, List<Inlet.Field> fields)
      throws IOException {
    List<byte[]> records = new ArrayList<>();
    try (var rows = CsvReader.builder().ofNamedCsvRecord(text(body))) {
      for (NamedCsvRecord row : rows) {
        if (records.isEmpty()
            && fields.stream().noneMatch(field -> row.findField(field.name()).isPresent())) {
          throw new HttpError(
              400,
              "the CSV must start with a header that names its columns: "
                  + String.join(",", fields.stream().map(Inlet.Field::name).toList()));
        }
        add(records, topic == Format.CSV ? asCsv(row, fields) : asJson(row, fields));
      }
    } catch (CsvParseException | IllegalArgumentException e) {
      Throwable reason = e.getCause() == null ? e : e.getCause();
      throw new HttpError(
          400, "the body is not CSV, so nothing was stored: " + reason.getMessage());
    }
    return records;
  }

  private static String text(byte[] body) {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(body))
          .toString()
          .replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new HttpError(400, "the CSV is not UTF-8, so nothing was stored");
    }
  }

  private static byte[] asCsv(NamedCsvRecord row, List<Inlet.Field> fields) throws IOException {
    StringWriter line = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().bufferSize(0).build(line)) {
      csv.writeRecord(
          fields.stream().map(field -> row.findField(field.name()).orElse("")).toList());
    }
    return line.getBuffer().substring(0, line.getBuffer().length() - 2).getBytes(UTF_8);
  }

  private static byte[] asJson(NamedCsvRecord row, List<Inlet.Field> fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      for (Inlet.Field field : fields) {
        String cell = row.findField(field.name()).orElse(null);
        if (cell == null || (!field.text() && cell.isBlank())) {
          continue;
        }
        json.writeFieldName(field.name());
        if (!field.text() && JSON_LITERAL.matcher(cell.strip()).matches()) {
          json.writeRawValue(cell.strip());
        } else {
          json.writeString(cell);
        }
      }
      json.writeEndObject();
    }
    return bytes.toByteArray();
  }

  private static void add(List<byte[]> records, byte[] record) {
    if (records.size() == MAX_RECORDS) {
      throw new HttpError(413, "a request holds " + MAX_RECORDS + " records at most; split it");
    }
    records.add(record);
  }
}
