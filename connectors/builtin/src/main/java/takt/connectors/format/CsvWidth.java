package takt.connectors.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.connectors.format.CsvSplitter.Cell;

/**
 * Judges a CSV row that has spare cells at its end, all empty. Either its writer ends rows with a
 * delimiter, or a stray one, as in {@code 1,250}, has moved its values to the wrong columns. The
 * row is read if the columns' types rule out the latter, or if the address declares that habit.
 */
public final class CsvWidth {
  private static final int ROWS_SEEN = 100;

  /** Among so many rows, a single narrower one is taken for torn. */
  private static final int ROWS_TO_EXCUSE_ONE = 9;

  /** Bounds the search for another reading. A row with more spare cells counts as having one. */
  private static final int MOST_STRAYS = 16;

  /** How a number, a truth value or JSON begins. */
  private static final Pattern NO_TEXT = Pattern.compile("(?i)[-+.\\d\\[{]|(true|false)$");

  /** Gives the rows after the header, and then no bytes. */
  public interface Rows {
    byte[] next() throws IOException;
  }

  /** By column, and null where no field reads it. */
  private final @Nullable InputField[] fields;

  /** By column, whether a row is read whatever that cell holds. */
  private final boolean[] lenient;

  /** Each of several first rows has at least so many cells. */
  private int ofAll;

  private int ofAllButOne;

  /**
   * For rows that come alone.
   *
   * @param columnOf see {@link FieldNames#columns}
   */
  CsvWidth(int columns, List<InputField> read, IntPredicate isLenient, int[] columnOf) {
    fields = new InputField[columns];
    lenient = new boolean[columns];
    for (int field = 0; field < columnOf.length; field++) {
      if (columnOf[field] != FieldNames.NONE) {
        fields[columnOf[field]] = read.get(field);
        lenient[columnOf[field]] = isLenient.test(field);
      }
    }
  }

  /** For a text whose rows are declared to end with so many spare cells. */
  public static CsvWidth declared(
      int columns, List<InputField> read, IntPredicate isLenient, int[] columnOf, int spareCells) {
    CsvWidth width = new CsvWidth(columns, read, isLenient, columnOf);
    width.ofAll = columns + spareCells;
    return width;
  }

  /** For a file that an earlier release pinned, which took the habit from the first rows. */
  CsvWidth(
      List<String> header,
      List<InputField> read,
      IntPredicate isLenient,
      int[] columnOf,
      Rows rows,
      CsvSplitter splitter)
      throws IOException {
    this(header.size(), read, isLenient, columnOf);
    List<Integer> widths = new ArrayList<>();
    for (int seen = 0; seen < ROWS_SEEN; seen++) {
      byte[] row = rows.next();
      if (row.length == 0) {
        break;
      }
      try {
        List<Cell> cells = splitter.cellsOf(row);
        if (isSound(cells, header)) {
          widths.add(cells.size());
        }
      } catch (DecodeException expected) {
        // It is rejected when it is read.
      }
    }
    Collections.sort(widths);
    ofAll = widths.size() > 1 ? widths.get(0) : 0;
    ofAllButOne = widths.size() >= ROWS_TO_EXCUSE_ONE ? widths.get(1) : 0;
  }

  /** A header comes once more where files were joined. */
  private boolean isSound(List<Cell> row, List<String> header) {
    int named = FieldNames.namedWidth(header);
    if (row.size() < named || row.get(0).trimmed().replace("\uFEFF", "").equals(header.get(0))) {
      return false;
    }
    for (int column = 0; column < named; column++) {
      if (!fits(column, row.get(column).trimmed())) {
        return false;
      }
    }
    return true;
  }

  /** Whether every row of so many cells is read, whatever its values. */
  boolean admitsAll(int cells) {
    return cells <= Math.max(fields.length, ofAll)
        || fields.length == 0
        || !fits(fields.length - 1, "");
  }

  public boolean admits(List<Cell> row) {
    return admitsAll(row.size()) || (row.size() - fields.length <= MOST_STRAYS && !fitsMoved(row));
  }

  /** Whether the row also fits the columns with a stray delimiter that changes what a job gets. */
  private boolean fitsMoved(List<Cell> row) {
    int spare = row.size() - fields.length;
    int lastRead = fields.length - 1;
    while (lastRead >= 0 && fields[lastRead] == null) {
      lastRead--;
    }
    int lastValue = fields.length - 1;
    while (lastValue >= 0 && row.get(lastValue).trimmed().isEmpty()) {
      lastValue--;
    }
    // Bit n says that the columns so far can hold n strays.
    int shifts = 1;
    for (int column = 0; column < fields.length; column++) {
      int next = 0;
      for (int shift = 0; shift <= spare; shift++) {
        if ((shifts >> shift & 1) == 0) {
          continue;
        }
        int cell = column + shift;
        next |= fits(column, row.get(cell).trimmed()) ? 1 << shift : 0;
        while (cell < lastValue
            && cell - column < spare
            && (shift > 0 || column <= lastRead)
            && mayBeOneValue(column, row, cell)) {
          next |= 1 << (++cell - column);
        }
      }
      shifts = next;
    }
    return shifts > 1;
  }

  /** Whether this cell and the next may be the halves of the column's value. */
  private boolean mayBeOneValue(int column, List<Cell> row, int cell) {
    String left = row.get(cell).trimmed();
    Cell right = row.get(cell + 1);
    if (left.isEmpty() || right.trimmed().isEmpty()) {
      return true;
    }
    if (row.get(cell).quoted() || right.quoted()) {
      return false;
    }
    return (Character.isDigit(left.charAt(left.length() - 1))
            && Character.isDigit(right.trimmed().charAt(0)))
        || (takesAnyText(column) && (row.size() > ofAllButOne || right.text().startsWith(" ")));
  }

  private boolean takesAnyText(int column) {
    InputField field = fields[column];
    return field == null || (field.text() && !field.choice());
  }

  /** False only for what is surely no value of the column. */
  private boolean fits(int column, String text) {
    InputField field = fields[column];
    if (field == null || lenient[column] || takesAnyText(column)) {
      return true;
    }
    return text.isEmpty()
        ? !field.mustBePresent()
        : field.text() || NO_TEXT.matcher(text).lookingAt();
  }
}
