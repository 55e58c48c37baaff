package takt.connectors.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import takt.connectors.format.FieldNames;

/** Measures a record that is too long to be held, by the rules of {@link RecordEnds#ofCsv}. */
final class LongCsvRecord {
  /** A quote is not properly closed, so the record is only its first line. */
  static final long BROKEN = -1;

  /**
   * Most of the record's lines are as wide as the file's rows. So it may as well be rows between
   * two stray quotes.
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
   * @param header the columns' names. A row may have one more value, and any number of empty cells.
   */
  static long lengthBytes(InputStream text, char delimiter, List<String> header)
      throws IOException {
    InputStream in = new BufferedInputStream(text);
    Place place = Place.BEFORE_CELL;
    long length = 0;
    int named = FieldNames.namedWidth(header);
    long cell = 0;
    long lastFilled = 0;
    long rowsAhead = 0;
    boolean quoteBeginsLine = false;
    for (int next = in.read(), last = 0; next >= 0; last = next, next = in.read(), length++) {
      if (next == delimiter) {
        cell++;
      } else if (next > ' ' && next != '"') {
        lastFilled = cell;
      }
      if (place == Place.IN_QUOTES) {
        place = next == '"' ? Place.AFTER_QUOTE : place;
        quoteBeginsLine = RecordEnds.isLineEnd((byte) last);
        if (RecordEnds.isLineEnd((byte) next) && !RecordEnds.isLineEnd((byte) last)) {
          rowsAhead += cell + 1 >= named && lastFilled <= header.size() ? 1 : -1;
          cell = 0;
          lastFilled = 0;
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
    boolean endsLikePastedText =
        quoteBeginsLine && (cell + 1 < named || lastFilled > header.size());
    boolean mayBeRows = named > 0 && rowsAhead > 1 && !endsLikePastedText;
    return place == Place.IN_QUOTES ? BROKEN : mayBeRows ? DOUBTFUL : length;
  }
}
