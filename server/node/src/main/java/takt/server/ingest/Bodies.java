package takt.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import takt.client.Json;
import takt.client.Room;
import takt.connectors.format.FieldNames;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.server.http.HttpError;

/**
 * Splits a request's body into records in a topic's format, and takes what a file of input may
 * hold. It does not judge their values: the job sends a bad record to {@code rejects}, as it would
 * had it come through Kafka.
 */
public final class Bodies {
  static final int MAX_RECORDS = 50_000;

  /** JSON repeats the columns' names in every record, so it can be far larger than its CSV. */
  static final int MAX_RECORDS_BYTES = 64 << 20;

  private static final String SEND_AS_CSV =
      "send it with a header line and 'Content-Type: text/csv'";

  /** What a record takes beside its bytes, here and while it is appended. */
  static final long RECORD_BYTES = 96;

  /** A body is read as a text, and as its lines. */
  static final long COPIES_OF_TEXT = 3;

  /** A parser keeps an object's keys, to find one that stands twice. */
  private static final long BYTES_A_PARSED_BYTE = 16;

  private static final String BYTE_ORDER_MARK = "\357\273\277";

  private Bodies() {}

  /** Takes CSV with a header, or else JSON lines. Gives at least one record. */
  static List<byte[]> split(
      boolean csv, byte[] body, Format topic, List<InputField> fields, Room room) {
    if (topic == Format.BINARY || topic.isFramed()) {
      throw new HttpError(415, "the job reads " + topic + " records; send them through Kafka");
    }
    if (csv && fields.isEmpty()) {
      throw new HttpError(415, "the job's records have fields that CSV cannot hold");
    }
    if (topic == Format.CSV && !csv) {
      throw new HttpError(415, "the job reads CSV; " + SEND_AS_CSV);
    }
    List<byte[]> records;
    try (Room.Part text = room.part()) {
      text.reserve(COPIES_OF_TEXT * body.length);
      records =
          csv
              ? new CsvBody(topic, fields, room).records(body, MAX_RECORDS + 1)
              : jsonLines(body, fields, room);
    }
    if (records.isEmpty()) {
      throw new HttpError(400, "the body holds no record" + (csv ? " after its header" : ""));
    }
    if (records.size() > MAX_RECORDS) {
      throw new HttpError(413, "a request holds " + MAX_RECORDS + " records at most; split it");
    }
    return records;
  }

  /** The record that a call for a decision makes of a body, which has no spaces around it. */
  public static byte[] asOneRecord(byte[] body) {
    return textOf(body).trim().getBytes(ISO_8859_1);
  }

  /** The records that ingest makes of a body, if that is just one. */
  public static Optional<List<byte[]>> asOneLine(byte[] body) {
    return Optional.of(linesOf(body).limit(2).map(line -> line.getBytes(ISO_8859_1)).toList())
        .filter(lines -> lines.size() == 1);
  }

  private static Stream<String> linesOf(byte[] body) {
    return textOf(body).lines().filter(line -> !line.isBlank());
  }

  /** Latin-1 keeps every byte as it is, so the job can show a line that is not UTF-8. */
  private static String textOf(byte[] body) {
    String text = new String(body, ISO_8859_1);
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(BYTE_ORDER_MARK.length()) : text;
  }

  private static List<byte[]> jsonLines(byte[] body, List<InputField> fields, Room room) {
    List<String> lines = linesOf(body).limit(MAX_RECORDS + 1).toList();
    if (!lines.isEmpty()) {
      refuseOtherForms(lines.get(0).strip(), body, fields, room);
    }
    room.reserve(body.length + RECORD_BYTES * lines.size());
    return lines.stream().map(line -> line.getBytes(ISO_8859_1)).toList();
  }

  /** Each line of these would be acknowledged, and then rejected. */
  private static void refuseOtherForms(
      String firstLine, byte[] body, List<InputField> fields, Room room) {
    if (firstLine.startsWith("{") && firstLine.endsWith("}")) {
      return;
    }
    if (firstLine.indexOf(0) >= 0) {
      throw new HttpError(
          400, "the body is not UTF-8 text, so nothing was stored; it may be UTF-16 or compressed");
    }
    room.reserve(BYTES_A_PARSED_BYTE * body.length);
    if (isOneJsonDocument(body)) {
      throw new HttpError(
          400,
          "the body is a JSON array, or one object on several lines, so nothing was stored;"
              + " send one object a line, as jq -c writes them");
    }
    FieldNames names = new FieldNames(fields);
    if (Pattern.compile("[,;|\t]")
            .splitAsStream(firstLine)
            .filter(cell -> names.resembledBy(cell) != FieldNames.NONE)
            .count()
        > 1) {
      throw new HttpError(415, "the body seems to be CSV; " + SEND_AS_CSV);
    }
  }

  /** Whether the bytes are one array or one object. */
  static boolean isOneJsonDocument(byte[] body) {
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      JsonToken first = parser.nextToken();
      return first != null && first.isStructStart() && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }
}
