package takt.store;

import takt.base.Grid;

/**
 * The few sets of three seats that share shelves. Data is out of reach only when a whole set is
 * lost, so there are just three for each seat. Each seat lies in nine, with up to 18 others, who
 * can all work at once when it is lost.
 *
 * <p>A set is one of three patterns, shifted along a column or a row and wrapped around its end.
 * Standing plays no part, so a set stays the same while its workers come and go.
 */
final class Triples {
  /**
   * No distance between two marks comes twice, so on a long line two sets share one seat at most.
   */
  private static final int[][] PATTERNS = {{0, 1, 4}, {0, 2, 9}, {0, 5, 11}};

  private static final int MARKS = 3;

  /** A column takes a further pattern for each so many rows, and rows take the others. */
  private static final int ROWS_A_PATTERN = 7;

  private final Grid grid;
  private final int[] hostOf;

  Triples(Grid grid, int[] hostOf) {
    this.grid = grid;
    this.hostOf = hostOf;
  }

  /**
   * One of a seat's sets, with that seat first; empty if it would not span three hosts. Columns are
   * preferred, since workers that fail together tend to share a row.
   *
   * @param choice any number; successive ones give all the seat's sets in turn
   */
  int[] of(int seat, long choice) {
    int pattern = Math.floorMod(choice, PATTERNS.length);
    int mark = Math.floorMod(choice, PATTERNS.length * MARKS) / PATTERNS.length;
    boolean inColumn = grid.rows() > pattern * ROWS_A_PATTERN;
    int[] seats = lay(PATTERNS[pattern], mark, seat, inColumn);
    return seats.length > 0 ? seats : lay(PATTERNS[pattern], mark, seat, !inColumn);
  }

  /** Lays a pattern along the seat's line, with this mark on the seat. */
  private int[] lay(int[] pattern, int mark, int seat, boolean inColumn) {
    int row = grid.row(seat);
    int column = grid.column(seat);
    int length = inColumn ? grid.rows() : grid.columns();
    while (seatAt(row, column, inColumn, length - 1) < 0) {
      length--;
    }
    int start = (inColumn ? row : column) - pattern[mark];
    int[] seats = new int[MARKS];
    for (int i = 0; i < MARKS; i++) {
      int place = Math.floorMod(start + pattern[(mark + i) % MARKS], length);
      seats[i] = seatAt(row, column, inColumn, place);
    }
    int[] hosts = {hostOf[seats[0]], hostOf[seats[1]], hostOf[seats[2]]};
    boolean apart = hosts[0] != hosts[1] && hosts[1] != hosts[2] && hosts[0] != hosts[2];
    return apart ? seats : new int[0];
  }

  private int seatAt(int row, int column, boolean inColumn, int place) {
    return inColumn ? grid.seatAt(place, column) : grid.seatAt(row, place);
  }
}
