package takt.engine.protocol;

import java.util.Arrays;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.job.Settings;

/**
 * The places of an attempt's workers in its shuffle grid. They are those of the cluster's grid,
 * whose links are already open, without the rows and columns that have none of the attempt's
 * workers. If the attempt has spares, they are given places too.
 *
 * @param places see {@link AttemptLayout}
 */
public record RoutePlaces(int[] places, int columns) {
  public static RoutePlaces of(Roster all, int[] seats, Settings.Shuffling shuffling) {
    Roster roster = Arrays.stream(seats).anyMatch(all::isSpare) ? all.withoutSpares() : all;
    boolean routed =
        switch (shuffling) {
          case AUTOMATIC -> Grid.of(roster).rows() > 1 && !isFew(roster, seats);
          case DIRECT -> false;
          case GRID -> true;
        };
    Grid grid = new Grid(roster, routed);
    int[] rows = Arrays.stream(seats).map(grid::row).distinct().sorted().toArray();
    int[] columns = Arrays.stream(seats).map(grid::column).distinct().sorted().toArray();
    return new RoutePlaces(
        Arrays.stream(seats)
            .map(
                seat ->
                    Arrays.binarySearch(rows, grid.row(seat)) * columns.length
                        + Arrays.binarySearch(columns, grid.column(seat)))
            .toArray(),
        columns.length);
  }

  /**
   * Whether the attempt is small enough to send directly. It must also have at most three quarters
   * of the workers, so that a few losses do not make a grid's workers open links to all others.
   */
  private static boolean isFew(Roster roster, int[] seats) {
    int members = roster.placed().length;
    return seats.length <= Grid.DIRECT_LIMIT && 4 * seats.length <= 3 * members;
  }
}
