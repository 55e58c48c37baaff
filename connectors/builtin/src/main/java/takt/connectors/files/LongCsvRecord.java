package takt.connectors.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import takt.connectors.format.FieldNames;

/**
 * Measures a record that has several lines or is too long to be held, by the rules of {@link
 * RecordEnds#ofCsv}.
 */
final class LongCsvRecord {
  /** A quote is not properly closed, so the record is only its first line. */
  static final long BROKEN = -1;

  /**
   * Most of the record's lines are as wide as the file's rows, or begin alike. So it may as well be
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
   * @param header the columns' names. A row may have one more value, and any number of empty cells.
   *     With none, no record is doubtful.
   * @param judgesAllLines false for the rule of earlier releases, which passes over the last line,
   *     and takes a closing quote at its start for the end of pasted text
   */
  static long lengthBytes(
      InputStream text, char delimiter, List<String> header, boolean judgesAllLines)
      throws IOException {
    InputStream in = new BufferedInputStream(text);
    Place place = Place.BEFORE_CELL;
    long length = 0;
    int named = FieldNames.namedWidth(header);
    long cell = 0;
    long lastFilled = 0;
    long rowsAhead = 0;
    long cellAtQuote = -1;
    boolean hasLines = false;
    boolean quoteBeginsLine = false;
    LineStarts starts = new LineStarts(delimiter);
    for (int next = in.read(), last = 0; next >= 0; last = next, next = in.read(), length++) {
      starts.add(next);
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
          cellAtQuote = -1;
          hasLines = true;
        } else if (judgesAllLines && next == '"' && cellAtQuote >= 0) {
          // Quotes that close on their own line are no stray ones, so their delimiters are text.
          cell = cellAtQuote;
          lastFilled = Math.min(lastFilled, cell);
        }
      } else if (RecordEnds.isLineEnd((byte) next)) {
        break;
      } else if (next == delimiter) {
        place = Place.BEFORE_CELL;
      } else if (RecordEnds.isPadding((byte) next, delimiter)) {
        place = place == Place.AFTER_QUOTE ? Place.AFTER_CELL : place;
      } else if (next == '"' && (place == Place.BEFORE_CELL || place == Place.AFTER_QUOTE)) {
        cellAtQuote = place == Place.BEFORE_CELL ? cell : cellAtQuote;
        place = Place.IN_QUOTES;
      } else if (place == Place.AFTER_QUOTE || place == Place.AFTER_CELL) {
        return BROKEN;
      } else {
        place = Place.IN_BARE_CELL;
      }
    }
    boolean endsLikeARow = cell + 1 >= named && lastFilled <= header.size();
    boolean mayBeRows =
        judgesAllLines
            ? hasLines && (rowsAhead + (endsLikeARow ? 1 : -1) > 0 || starts.areMostlyAlike())
            : rowsAhead > 1 && (endsLikeARow || !quoteBeginsLine);
    return place == Place.IN_QUOTES ? BROKEN : named > 0 && mayBeRows ? DOUBTFUL : length;
  }
}
