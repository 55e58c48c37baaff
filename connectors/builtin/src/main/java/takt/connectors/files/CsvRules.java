package takt.connectors.files;

/**
 * What an address says of CSV that could be read in two ways. A job that an earlier release
 * submitted has none: it takes spare cells from its first rows, and doubts only cells over 1 MiB.
 *
 * @param spareCells how many empty cells its rows have beyond the header's
 * @param rowsInCells whether a quoted cell may hold lines that look like the file's rows
 */
record CsvRules(int spareCells, boolean rowsInCells) {
  static final CsvRules DEFAULT = new CsvRules(0, false);
}
