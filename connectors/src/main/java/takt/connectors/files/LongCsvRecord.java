package takt.connectors.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Measures a record that is too long to be held, by the rules of {@link RecordEnds#ofCsv}. */
final class LongCsvRecord {
  /** A quote is not properly closed, so the record is only its first line. */
  static final long BROKEN = -1;

  /**
   * The record's last line and most others are as wide as the file's rows. So it may as well be
   * rows between two stray quotes.
   */
  static final long DOUBTFUL = -2;

  private enum Place {
    BEFORE_CELL,
    IN_BARE_CELL,
    IN_QUOTES,
    AFTER_QUOTE,
    AFTER_CELL
  }

  private LongCsvRecord() {}

  /**
   * The length of the record with which the text starts, or {@link #BROKEN} or {@link #DOUBTFUL}.
   *
   * @param ofHeader how many delimiters the header has. A row may have one more.
   */
  static long lengthBytes(InputStream text, char delimiter, int ofHeader) throws IOException {
    InputStream in = new BufferedInputStream(text);
    Place place = Place.BEFORE_CELL;
    long length = 0;
    long spare = -ofHeader;
    long rowsAhead = 0;
    for (int next = in.read(), last = 0; next >= 0; last = next, next = in.read(), length++) {
      spare += next == delimiter ? 1 : 0;
      if (place == Place.IN_QUOTES) {
        place = next == '"' ? Place.AFTER_QUOTE : place;
        if (RecordEnds.isLineEnd((byte) next) && !RecordEnds.isLineEnd((byte) last)) {
          rowsAhead += spare == 0 || spare == 1 ? 1 : -1;
          spare = -ofHeader;
        }
      } else if (RecordEnds.isLineEnd((byte) next)) {
        break;
      } else if (next == delimiter) {
        place = Place.BEFORE_CELL;
      } else if (RecordEnds.isPadding((byte) next, delimiter)) {
        place = place == Place.AFTER_QUOTE ? Place.AFTER_CELL : place;
      } else if (next == '"' && (place == Place.BEFORE_CELL || place == Place.AFTER_QUOTE)) {
        place = Place.IN_QUOTES;
      } else if (place == Place.AFTER_QUOTE || place == Place.AFTER_CELL) {
        return BROKEN;
      } else {
        place = Place.IN_BARE_CELL;
      }
    }
    boolean mayBeRows = ofHeader > 0 && rowsAhead > 1 && (spare == 0 || spare == 1);
    return place == Place.IN_QUOTES ? BROKEN : mayBeRows ? DOUBTFUL : length;
  }

  /** How many delimiters the first line of a text has that is not blank. */
  static int delimitersOfHeader(InputStream text, char delimiter) throws IOException {
    String start = new String(text.readNBytes(RecordScanner.MAX_RECORD_BYTES), ISO_8859_1);
    String header = start.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
    return (int) header.chars().filter(each -> each == delimiter).count();
  }
}
