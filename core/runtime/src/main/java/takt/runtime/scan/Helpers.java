package takt.runtime.scan;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import takt.runtime.Splitting;
import takt.runtime.Teams;
import takt.runtime.codec.Hashes;

/** Says which lane computes a range of a split key. For one thread. */
public final class Helpers {
  public final Ranges ranges;

  private final int[] all;
  private final Teams teams;
  private final Map<Integer, int[]> teamOfCell = new HashMap<>();
  private int lastCell = -1;
  private int[] lastTeam = {};

  public Helpers(Splitting splitting, Ranges ranges) {
    this.ranges = ranges;
    all = splitting.helpers();
    teams = splitting.teams();
  }

  /**
   * The same helpers with the {@linkplain Ranges#widestFor fewest ranges}, if they are in teams.
   */
  public Helpers withFewestRanges(Splitting splitting) {
    if (teams.spans().length == 0 || !splitting.seeksHotKeys()) {
      return this;
    }
    int team = teamOf(teams.cellOfHelper()[0]).length;
    return new Helpers(splitting, ranges.widestFor(team, splitting.partitions().count(0)));
  }

  int laneFor(long keyHash, long range) {
    int cell = teams.cellOfGroup()[Hashes.group(keyHash, teams.cellOfGroup().length)];
    if (cell != lastCell) {
      lastTeam = teamOfCell.computeIfAbsent(cell, this::teamOf);
      lastCell = cell;
    }
    return Ranges.helper(lastTeam, keyHash, range);
  }

  /** An owner whose neighbours have no key groups is left to itself. */
  private int[] teamOf(int cell) {
    if (teams.spans().length == 0) {
      return all;
    }
    int[] around = lanesIn(other -> Teams.hopBetween(cell, other, teams.spans()) >= 0);
    return around.length > 0 ? around : lanesIn(other -> other == cell);
  }

  private int[] lanesIn(IntPredicate cells) {
    return IntStream.range(0, all.length)
        .filter(index -> cells.test(teams.cellOfHelper()[index]))
        .map(index -> all[index])
        .toArray();
  }
}
