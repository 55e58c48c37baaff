package takt.connectors.files;

/**
 * What an address says of CSV that could be read in two ways. A job that an earlier release
 * submitted has none: it takes spare cells from its first rows, and doubts only cells over 1 MiB.
 * Each option lets such files through, and is off by default since it would misread their twins.
 * Give it where the file's writer is known: see journal/bugs/R5-X9-csv-with-two-readings.md.
 *
 * @param spareCells how many empty cells its rows have beyond the header's
 * @param rowsInCells whether a quoted cell may hold lines that look like the file's rows
 */
public record CsvRules(int spareCells, boolean rowsInCells, EmptyRows emptyRows) {
  static final CsvRules DEFAULT = new CsvRules(0, false, EmptyRows.SKIP);

  /** What a row without any value is, such as {@code ,,}. The constants' names are stored. */
  enum EmptyRows {
    /** A blank line, as spreadsheets write it. */
    SKIP,
    /** A record of nulls or empty texts. */
    READ,
    /** It could be either, since the job needs no value. */
    REFUSE
  }

  CsvRules with(EmptyRows other) {
    return new CsvRules(spareCells, rowsInCells, other);
  }
}
