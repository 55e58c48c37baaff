package takt.store.placement;

import java.util.function.IntToLongFunction;
import takt.base.Grid;

/**
 * The sets of three seats that hold shelves together. Data is out of reach only when a whole set is
 * lost, so there are few sets. Output lies on three times as many as there are seats. Each seat is
 * in nine of those, with up to 18 other seats, which can all help with the repair when it is lost.
 *
 * <p>A set is one of three patterns of distances, shifted along a column or a row and wrapped
 * around its end. Standing plays no part, so a set stays the same while its workers go down and
 * come back.
 *
 * <p>Checkpoints lie on those sets and on their mirror images, each of which belongs to one of the
 * {@link Sides}.
 */
final class HolderSets {
  /**
   * No distance between two marks comes twice, so on a long line two sets share one seat at most.
   */
  private static final int[][] PATTERNS = {{0, 1, 4}, {0, 2, 9}, {0, 5, 11}};

  private static final int[][] MIRRORED = {{0, 3, 4}, {0, 7, 9}, {0, 6, 11}};

  private static final int MARKS = 3;

  /** How many sets a seat lies in, without the mirror images. */
  private static final int SETS = PATTERNS.length * MARKS;

  /** Each of these steps leads through all of a seat's sets and their mirror images. */
  private static final int[] STEPS = {1, 5, 7, 11, 13, 17};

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
   * One of a seat's sets for output, with that seat first; empty if it would not span three hosts.
   *
   * @param choice any number; successive ones give all the seat's sets in turn
   */
  int[] of(int seat, long choice) {
    return numbered(seat, Math.floorMod(choice, SETS));
  }

  /** One of a seat's sets that belongs to a side, with that seat first; empty if it has none. */
  int[] onSide(int seat, long choice, int side) {
    int number = side * SETS + Math.floorMod(choice, SETS);
    int step = STEPS[Math.floorMod(choice / SETS, STEPS.length)];
    for (int tried = 0; tried < 2 * SETS; tried++) {
      int[] seats = numbered(seat, (number + tried * step) % (2 * SETS));
      if (seats.length == 0 || Sides.of(seats, MARKS) == side) {
        return seats;
      }
    }
    return new int[0];
  }

  /** Columns are preferred, since workers that fail together tend to share a row. */
  private int[] numbered(int seat, int number) {
    int pattern = number % PATTERNS.length;
    int mark = number % SETS / PATTERNS.length;
    boolean inColumn = grid.rows() > pattern * ROWS_A_PATTERN;
    int[] marks = (number < SETS ? PATTERNS : MIRRORED)[pattern];
    int[] seats = lay(marks, mark, seat, inColumn);
    return seats.length > 0 ? seats : lay(marks, mark, seat, !inColumn);
  }

  /**
   * A set for a seat where no pattern fits: the heaviest pair of its row or its column, among those
   * that span most hosts. Where there is a choice, the set belongs to this side. Empty if no line
   * has three seats.
   */
  int[] hashed(int seat, int side, IntToLongFunction weight) {
    int[] others = grid.neighbours(seat);
    long[] weights = new long[others.length];
    boolean[] inRow = new boolean[others.length];
    int[] colours = new int[others.length];
    for (int i = 0; i < others.length; i++) {
      weights[i] = weight.applyAsLong(others[i]) >> 1;
      inRow[i] = grid.row(others[i]) == grid.row(seat);
      colours[i] = Sides.colour(others[i]);
    }
    int wanted = side ^ Sides.colour(seat);
    int[] best = {};
    int bestRank = 0;
    long heaviest = 0;
    for (int a = 0; a < others.length; a++) {
      for (int b = 0; b < others.length; b++) {
        if (inRow[a] != inRow[b] || weights[a] <= weights[b]) {
          continue;
        }
        int rank =
            2 * hosts(seat, others[a], others[b]) + ((colours[a] ^ colours[b]) == wanted ? 1 : 0);
        if (rank > bestRank || (rank == bestRank && weights[a] + weights[b] > heaviest)) {
          best = new int[] {seat, others[a], others[b]};
          bestRank = rank;
          heaviest = weights[a] + weights[b];
        }
      }
    }
    return best;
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
