package takt.store.placement;

import java.util.function.IntToLongFunction;
import takt.base.Grid;

/**
 * The sets of three seats that hold shelves together. Data is out of reach only when a whole set is
 * lost, so there are few sets: three times as many as seats. Each seat lies in nine, with up to 18
 * other seats, which can all help with the repair when it is lost.
 *
 * <p>A set is one of three patterns of distances, shifted along a column or a row and wrapped
 * around its end. Standing plays no part, so a set stays the same while its workers go down and
 * come back.
 *
 * <p>A key group's second side uses the patterns' mirror images, so that a loss which takes all
 * copies on one side leaves the other whole.
 */
final class HolderSets {
  /**
   * No distance between two marks comes twice, so on a long line two sets share one seat at most.
   */
  private static final int[][] PATTERNS = {{0, 1, 4}, {0, 2, 9}, {0, 5, 11}};

  private static final int[][] MIRRORED = {{0, 3, 4}, {0, 7, 9}, {0, 6, 11}};

  private static final int MARKS = 3;

  /**
   * Pattern i is laid along a column if the grid has more than i times this many rows, and
   * otherwise along a row.
   */
  private static final int ROWS_A_PATTERN = 7;

  private final Grid grid;
  private final int[] hostOf;

  HolderSets(Grid grid, int[] hostOf) {
    this.grid = grid;
    this.hostOf = hostOf;
  }

  /**
   * One of a seat's sets, with that seat first; empty if it would not span three hosts. Columns are
   * preferred, since workers that fail together tend to share a row.
   *
   * @param choice any number; successive ones give all the seat's sets in turn
   */
  int[] of(int seat, long choice, int side) {
    int pattern = Math.floorMod(choice, PATTERNS.length);
    int mark = Math.floorMod(choice, PATTERNS.length * MARKS) / PATTERNS.length;
    boolean inColumn = grid.rows() > pattern * ROWS_A_PATTERN;
    int[] marks = (side == 0 ? PATTERNS : MIRRORED)[pattern];
    int[] seats = lay(marks, mark, seat, inColumn);
    return seats.length > 0 ? seats : lay(marks, mark, seat, !inColumn);
  }

  /**
   * A set for a seat where no pattern fits: the heaviest pair of its row or its column, among those
   * that span most hosts. Where there is a choice, the sum of the seats' colours is even on the
   * first side and odd on the second, which keeps the sides apart. Empty if no line has three
   * seats.
   */
  int[] hashed(int seat, int side, IntToLongFunction weight) {
    int[] others = grid.neighbours(seat);
    int[] best = {};
    int bestRank = 0;
    long heaviest = 0;
    for (int a : others) {
      for (int b : others) {
        boolean inLine = (grid.row(a) == grid.row(seat)) == (grid.row(b) == grid.row(seat));
        long weightOfA = weight.applyAsLong(a) >> 1;
        long weightOfB = weight.applyAsLong(b) >> 1;
        int rank =
            2 * hosts(seat, a, b) + ((colour(seat) + colour(a) + colour(b)) % 2 == side ? 1 : 0);
        if (inLine
            && weightOfA > weightOfB
            && (rank > bestRank || (rank == bestRank && weightOfA + weightOfB > heaviest))) {
          best = new int[] {seat, a, b};
          bestRank = rank;
          heaviest = weightOfA + weightOfB;
        }
      }
    }
    return best;
  }

  /** 0 or 1, alternating as on a chessboard. */
  private int colour(int seat) {
    return (grid.row(seat) + grid.column(seat)) % 2;
  }

  private int hosts(int a, int b, int c) {
    return 1
        + (hostOf[b] != hostOf[a] ? 1 : 0)
        + (hostOf[c] != hostOf[a] && hostOf[c] != hostOf[b] ? 1 : 0);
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
    return hosts(seats[0], seats[1], seats[2]) == MARKS ? seats : new int[0];
  }

  private int seatAt(int row, int column, boolean inColumn, int place) {
    return inColumn ? grid.seatAt(place, column) : grid.seatAt(row, place);
  }
}
