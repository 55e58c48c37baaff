package takt.engine.job;

/**
 * How a job runs. None of this changes its output, but for the interval.
 *
 * @param group batches in a group plan; {@link #AUTOMATIC} tunes it, and 1 sends no plan ahead
 * @param keyGroups a power of two; {@link #AUTOMATIC} sizes it to the cluster at submit
 * @param checkpointMs the longest time from one checkpoint's start to the next; {@link #AUTOMATIC}
 *     sets it by the time that a replay would take
 * @param retainMs how long committed output is kept at least
 * @param partialRecovery whether workers keep the parcels they sent, so that a loss does not
 *     rebuild everything
 */
public record Settings(
    long intervalMs,
    int group,
    int keyGroups,
    long checkpointMs,
    long retainMs,
    Shuffling shuffling,
    boolean partialRecovery) {
  public static final int AUTOMATIC = 0;
  public static final int MAX_KEY_GROUPS = 1 << 16;
  public static final long DAY_MS = 86_400_000;
  public static final Settings DEFAULT =
      new Settings(100, AUTOMATIC, AUTOMATIC, AUTOMATIC, DAY_MS, Shuffling.AUTOMATIC, true);

  /** Whether frames go straight to each worker, or by rows and then columns. */
  public enum Shuffling {
    AUTOMATIC,
    DIRECT,
    GRID
  }

  public Settings {
    require(
        intervalMs >= 1 && intervalMs <= DAY_MS,
        "the batch interval is " + intervalMs + "ms; give 1ms to " + DAY_MS + "ms");
    require(group >= 0, "the group size is " + group + "; give 1 or more");
    require(
        keyGroups >= 0 && keyGroups <= MAX_KEY_GROUPS && Integer.bitCount(keyGroups) <= 1,
        "the number of key groups is "
            + keyGroups
            + "; give a power of two up to "
            + MAX_KEY_GROUPS);
    require(checkpointMs >= 0, "the time between checkpoints is negative");
    require(retainMs >= 0, "the retention is negative");
  }

  public Settings withKeyGroups(int count) {
    return new Settings(
        intervalMs, group, count, checkpointMs, retainMs, shuffling, partialRecovery);
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
