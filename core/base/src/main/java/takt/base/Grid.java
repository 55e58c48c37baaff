package takt.base;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lays a roster out in rows and columns. A worker keeps links open to those in its row and its
 * column, so a large cluster needs about 2·√n links a worker. A small cluster is one row. A worker
 * that is down leaves a hole, so a failure changes nobody's neighbours. One that joins or leaves
 * for good may shift the places after its own, and change the width. A spare has no place of its
 * own, and counts as standing where its host's first worker does.
 */
public final class Grid {
  /** The largest cluster that is one row unless a job asks otherwise. */
  public static final int DIRECT_LIMIT = 24;

  private final int[] seatAt;
  private final int[] placeOf;
  private final int columns;

  public static Grid of(Roster roster) {
    return new Grid(roster, roster.placed().length > DIRECT_LIMIT);
  }

  public Grid(Roster roster, boolean routed) {
    Map<String, List<Integer>> byHost = new LinkedHashMap<>();
    for (int seat : roster.seats(s -> s != Roster.Standing.GONE)) {
      List<Integer> ofHost =
          byHost.computeIfAbsent(roster.member(seat).host(), host -> new ArrayList<>());
      if (!roster.isSpare(seat)) {
        ofHost.add(seat);
      }
    }
    seatAt = byHost.values().stream().flatMap(List::stream).mapToInt(seat -> seat).toArray();
    placeOf = new int[roster.members().size()];
    Arrays.fill(placeOf, -1);
    for (int place = 0; place < seatAt.length; place++) {
      placeOf[seatAt[place]] = place;
    }
    for (int spare : roster.spares().stream().toArray()) {
      byHost.getOrDefault(roster.member(spare).host(), List.of()).stream()
          .findFirst()
          .ifPresent(mate -> placeOf[spare] = placeOf[mate]);
    }
    columns = Math.max(1, routed ? widthForWholeHosts(byHost.size()) : seatAt.length);
  }

  /**
   * The width nearest to a square's at which rows hold whole hosts, if the hosts are alike and fit.
   */
  private int widthForWholeHosts(int hosts) {
    int square = (int) Math.ceil(Math.sqrt(seatAt.length));
    int perHost = (int) Math.max(1, Math.round((double) seatAt.length / Math.max(1, hosts)));
    boolean fits = hosts > 1 && perHost <= 2 * square;
    return fits ? Math.max(1, Math.round((float) square / perHost)) * perHost : square;
  }

  public int columns() {
    return columns;
  }

  public int rows() {
    return (seatAt.length + columns - 1) / columns;
  }

  public int row(int seat) {
    return placeOf[seat] / columns;
  }

  public int column(int seat) {
    return placeOf[seat] % columns;
  }

  /** The seat at a place, or -1 past the end of the last row. */
  public int seatAt(int row, int column) {
    int place = row * columns + column;
    return place < seatAt.length ? seatAt[place] : -1;
  }

  /**
   * The other seats in a seat's row and column, whatever their standing. None for a seat that is
   * gone or spare.
   */
  public int[] neighbours(int seat) {
    if (placeOf[seat] < 0 || seatAt[placeOf[seat]] != seat) {
      return new int[0];
    }
    return IntStream.concat(
            IntStream.range(0, columns).map(column -> seatAt(row(seat), column)),
            IntStream.range(0, rows()).map(row -> seatAt(row, column(seat))))
        .filter(other -> other >= 0 && other != seat)
        .toArray();
  }
}
