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
        .mapToInt(records -> lanes(records, job.program().slices()))
        .findAny();
  }

  private static int lanes(long records, int slices) {
    double toKeep = (double) records / SpreadTuning.RECORDS_A_LANE;
    double toIterate = (double) records / slices / SpreadTuning.ITERATED_RECORDS_A_LANE;
    return (int)
        Math.min(Settings.MAX_KEY_GROUPS, Math.ceil(Math.max(1, Math.max(toKeep, toIterate))));
  }

  /**
   * Enough key groups for the lanes of all workers that are not spares, and for at least an eighth
   * of all lanes.
   */
  static int keyGroups(Roster roster) {
    return keyGroups(Math.max(placedLanes(roster), placedLanes(roster.withoutSpares()) / 8));
  }

  /**
   * The key groups of a job that joins many others, and so will probably run on one worker. It gets
   * fewer, since each is a block in every checkpoint.
   */
  static int keyGroupsAmongMany(Roster roster) {
    int wanted = Math.max(SpreadTuning.MIN_KEY_GROUPS_AMONG_MANY, 4 * placedLanes(roster));
    return Math.min(keyGroups(roster), Integer.highestOneBit(2 * wanted - 1));
  }

  private static int placedLanes(Roster roster) {
    return Arrays.stream(roster.placed()).map(seat -> roster.member(seat).lanes()).sum();
  }

  /**
   * 32 key groups for each lane, or 16 above 64 lanes, rounded up to a power of two. More would
   * even the load out better, but each costs every batch a little.
   */
  static int keyGroups(int lanes) {
    int wanted = Math.max(SpreadTuning.MIN_KEY_GROUPS, lanes * (lanes <= 64 ? 32 : 16));
    return Math.min(Settings.MAX_KEY_GROUPS, Integer.highestOneBit(2 * wanted - 1));
  }
}
