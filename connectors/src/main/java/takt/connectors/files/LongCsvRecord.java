package takt.connectors.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Measures a record that is too long to be held, by the rules of {@link RecordEnds#ofCsv}. */
final class LongCsvRecord {
  /** A quote is not properly closed, so the record is only its first line. */
  static final long BROKEN = -1;

  private enum Place {
    BEFORE_CELL,
    IN_BARE_CELL,
    IN_QUOTES,
    AFTER_QUOTE,
    AFTER_CELL
  }

  private LongCsvRecord() {}

  /** The length of the record with which the text starts, or {@link #BROKEN}. */
  static long lengthBytes(InputStream text, char delimiter) throws IOException {
    InputStream in = new BufferedInputStream(text);
    Place place = Place.BEFORE_CELL;
    long length = 0;
    for (int next = in.read(); next >= 0; next = in.read(), length++) {
      if (place == Place.IN_QUOTES) {
        place = next == '"' ? Place.AFTER_QUOTE : place;
      } else if (RecordEnds.isLineEnd((byte) next)) {
        return length;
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
    return place == Place.IN_QUOTES ? BROKEN : length;
  }
}
