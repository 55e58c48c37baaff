package takt.engine.coordinator.admission;

import java.util.Arrays;
import java.util.OptionalInt;
import takt.base.Roster;
import takt.engine.job.LoadedJob;
import takt.engine.job.Settings;
import takt.engine.policy.SpreadTuning;

/** How many key groups and lanes suit a job, before any of its load is measured. */
public final class JobSizing {

  private JobSizing() {}

  /** The lanes that an iterative job needs at first. Empty for all of the cluster's. */
  public static OptionalInt lanes(LoadedJob job) {
    return job.source().estimatedRecords().stream()
        .filter(records -> job.program().iterates())
        .mapToInt(
            records ->
                (int) Math.min(Settings.MAX_KEY_GROUPS, 1 + records / SpreadTuning.RECORDS_A_LANE))
        .findAny();
  }

  /** Enough for the lanes of all workers that are no spares, and a few for each of the others. */
  static int keyGroups(Roster roster) {
    return keyGroups(Math.max(placedLanes(roster), placedLanes(roster.withoutSpares()) / 8));
  }

  /**
   * For a job that comes to many others, and will likely have one worker. Each group is a block in
   * every checkpoint.
   */
  static int keyGroupsAmongMany(Roster roster) {
    int wanted = Math.max(SpreadTuning.MIN_KEY_GROUPS_AMONG_MANY, 4 * placedLanes(roster));
    return Math.min(keyGroups(roster), Integer.highestOneBit(2 * wanted - 1));
  }

  private static int placedLanes(Roster roster) {
    return Arrays.stream(roster.placed()).map(seat -> roster.member(seat).lanes()).sum();
  }

  /** At least 16 for each lane, so that load can be evened out. Each costs every batch a little. */
  static int keyGroups(int lanes) {
    int wanted = Math.max(SpreadTuning.MIN_KEY_GROUPS, lanes * (lanes <= 64 ? 32 : 16));
    return Math.min(Settings.MAX_KEY_GROUPS, Integer.highestOneBit(2 * wanted - 1));
  }
}
