package takt.connectors.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * How many cells the rows of a CSV text have. Some writers end each row, but not the header, with a
 * delimiter. In any other text a spare cell shows a stray delimiter, as in {@code 1,250}, which has
 * moved the values after it to the wrong columns.
 */
public final class CsvWidth {
  private static final int ROWS_SEEN = 100;

  /** Gives the rows after the header, and then no bytes. */
  public interface Rows {
    byte[] next() throws IOException;
  }

  private CsvWidth() {}

  /**
   * The most cells that a row may have: the header's, or more if nine in ten of several first rows
   * have more. There is no limit if a row leaves out the header's own spare cells, since the text's
   * writer then keeps to no width.
   */
  public static int most(List<String> header, Rows rows, CsvSplitter splitter) throws IOException {
    int named = FieldNames.namedWidth(header);
    List<Integer> widths = new ArrayList<>();
    for (int seen = 0; seen < ROWS_SEEN; seen++) {
      byte[] row = rows.next();
      if (row.length == 0) {
        break;
      }
      try {
        int cells = splitter.split(row, 0, row.length);
        if (cells >= named && !isHeader(header, splitter)) {
          widths.add(cells);
        }
      } catch (DecodeException expected) {
        // It is rejected when it is read.
      }
    }
    Collections.sort(widths);
    if (!widths.isEmpty() && widths.get(0) < header.size()) {
      return Integer.MAX_VALUE;
    }
    return widths.size() > 1 ? widths.get(widths.size() / 10) : header.size();
  }

  /** Whether the row that was just split starts as the header does, as where files were joined. */
  private static boolean isHeader(List<String> header, CsvSplitter row) {
    return new String(row.text(), 0, row.end(0))
        .replace("\uFEFF", "")
        .strip()
        .equals(header.get(0));
  }
}
