package takt.engine.coordinator;

import java.util.Arrays;
import java.util.OptionalInt;
import takt.base.Roster;
import takt.engine.job.LoadedJob;
import takt.engine.job.Settings;

/** How many key groups and lanes suit a job, before any of its load is measured. */
final class JobSizing {
  static final int MIN_KEY_GROUPS = 256;

  /** What an iterative job's lane takes on. Even records of kilobytes then fit a small heap. */
  private static final long RECORDS_A_LANE = 150_000;

  private JobSizing() {}

  /** The lanes that an iterative job needs at first. Empty for all of the cluster's. */
  static OptionalInt lanes(LoadedJob job) {
    return job.source().estimatedRecords().stream()
        .filter(records -> job.program().iterates())
        .mapToInt(records -> (int) Math.min(Settings.MAX_KEY_GROUPS, 1 + records / RECORDS_A_LANE))
        .findAny();
  }

  /** Enough for all of a cluster's lanes. */
  static int keyGroups(Roster roster) {
    return keyGroups(
        Arrays.stream(roster.seats(s -> s != Roster.Standing.GONE))
            .map(seat -> roster.member(seat).lanes())
            .sum());
  }

  /** At least 16 for each lane, so that load can be evened out. Each costs every batch a little. */
  static int keyGroups(int lanes) {
    int wanted = Math.max(MIN_KEY_GROUPS, lanes * (lanes <= 64 ? 32 : 16));
    return Math.min(Settings.MAX_KEY_GROUPS, Integer.highestOneBit(2 * wanted - 1));
  }
}
