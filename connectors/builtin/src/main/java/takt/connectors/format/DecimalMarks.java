package takt.connectors.format;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.connectors.format.CsvSplitter.Cell;

/**
 * Notices CSV whose writer puts a comma before decimals. Such numbers are rejected, but that writer
 * may also spell twelve thousand as {@code 12.000}, which would be read as twelve.
 */
public final class DecimalMarks {
  private static final Pattern GROUPED = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern POINT = Pattern.compile("[-+]?\\d*\\.\\d+([eE][-+]?\\d+)?");

  /** A decimal comma, or two points that group. A sign or a unit may stand on either side. */
  private static final Pattern COMMA =
      Pattern.compile(
          "[^\\d.,\\[]{0,8}(\\d+,\\d+|\\d{1,3}(\\.\\d{3}){1,9},\\d+|\\d{1,3}(\\.\\d{3}){2,9})[^\\d.,]{0,8}");

  /** For a column of unknown type, where {@code 1,250} or an IP address must not count. */
  private static final Pattern SURE_COMMA =
      Pattern.compile("[-+]?(\\d+|\\d{1,3}(\\.\\d{3}){1,9}),(\\d{1,2}|\\d{4,})");

  private @Nullable String grouped;
  private @Nullable String comma;
  private boolean hasPoints;

  /**
   * @param columnOf see {@link FieldNames#columns}
   * @param isNumber whether the field of this index may be a number
   */
  public void see(List<Cell> row, int[] columnOf, IntPredicate isNumber) {
    for (int field = 0; field < columnOf.length && !hasPoints; field++) {
      int column = columnOf[field];
      if (column >= 0 && column < row.size() && isNumber.test(field)) {
        see(row.get(column).trimmed());
      }
    }
    for (int column = 0; column < row.size() && comma == null && !hasPoints; column++) {
      // The same writer has spelled the columns that the job does not read.
      Cell cell = row.get(column);
      if (!cell.quoted()
          && cell.text().indexOf(',') >= 0
          && !isRead(column, columnOf)
          && SURE_COMMA.matcher(cell.trimmed()).matches()) {
        comma = cell.trimmed();
      }
    }
  }

  private static boolean isRead(int column, int[] columnOf) {
    return Arrays.stream(columnOf).anyMatch(read -> read == column);
  }

  private void see(String number) {
    if (number.indexOf(',') >= 0 || number.indexOf('.') != number.lastIndexOf('.')) {
      comma = comma == null && COMMA.matcher(number).matches() ? number : comma;
    } else if (number.indexOf('.') < 0) {
      return;
    } else if (GROUPED.matcher(number).matches()) {
      grouped = grouped == null ? number : grouped;
    } else {
      hasPoints = POINT.matcher(number).matches();
    }
  }

  /** Whether a number has shown that points come before decimals. Commas are then only slips. */
  public boolean hasPoints() {
    return hasPoints;
  }

  public boolean hasCommas() {
    return comma != null && !hasPoints;
  }

  /** Adds what another text has shown, which may be of the same writer. */
  public void add(DecimalMarks other) {
    if (!other.hasPoints) {
      grouped = grouped == null ? other.grouped : grouped;
      comma = comma == null ? other.comma : comma;
    }
  }

  /** What is wrong with the text, without a subject; null if each number has one reading. */
  public @Nullable String doubt() {
    return !hasCommas() || grouped == null
        ? null
        : "has a decimal comma or grouping points in %s, so the point in %s may group thousands. Save numbers with a decimal point and no grouping"
            .formatted(comma, grouped);
  }
}
