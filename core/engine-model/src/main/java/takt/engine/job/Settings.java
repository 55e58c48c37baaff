package takt.engine.job;

import java.util.function.Consumer;
import takt.base.Since;

/**
 * How a job runs. Of these settings, only the interval affects its output.
 *
 * @param group the size of a group of batches, which one plan covers; {@link #AUTOMATIC} tunes it,
 *     and 1 sends no plan ahead
 * @param keyGroups a power of two; {@link #AUTOMATIC} sizes it to the cluster at submit
 * @param checkpointMs the longest time from one checkpoint's start to the next; {@link #AUTOMATIC}
 *     sets it by the time that a replay would take
 * @param retainMs how long committed output is kept at least
 * @param partialRecovery whether workers keep the shuffle buffers they sent, so that a loss does
 *     not rebuild everything
 * @param spread how many workers compute it, {@link #AUTOMATIC} or {@link #ALL_WORKERS}
 * @param twin whether pairs of workers compute it, so that a failure makes no batch late
 */
public record Settings(
    long intervalMs,
    int group,
    int keyGroups,
    long checkpointMs,
    long retainMs,
    Shuffling shuffling,
    boolean partialRecovery,
    @Since(2) int spread,
    @Since(2) Twin twin) {
  public static final int AUTOMATIC = 0;
  public static final int ALL_WORKERS = -1;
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

  /** Whether a job has a second copy of everything. */
  public enum Twin {
    AUTO,
    ON,
    OFF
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
    require(spread >= ALL_WORKERS, "the spread is " + spread + "; give auto, all, or 1 or more");
  }

  /** With the automatic spread and protection. */
  public Settings(
      long intervalMs,
      int group,
      int keyGroups,
      long checkpointMs,
      long retainMs,
      Shuffling shuffling,
      boolean partialRecovery) {
    this(
        intervalMs,
        group,
        keyGroups,
        checkpointMs,
        retainMs,
        shuffling,
        partialRecovery,
        AUTOMATIC,
        Twin.AUTO);
  }

  /** Reads {@code auto}, {@code all} or a number of workers. */
  public static int parseSpread(String text) {
    require(
        text.matches("auto|all|[1-9][0-9]{0,8}"),
        "the spread is '" + text + "'; give auto, all, or a number of workers");
    return text.equals("auto")
        ? AUTOMATIC
        : text.equals("all") ? ALL_WORKERS : Integer.parseInt(text);
  }

  /** The inverse of {@link #parseSpread}. */
  public String spreadText() {
    return spread == AUTOMATIC ? "auto" : spread == ALL_WORKERS ? "all" : Integer.toString(spread);
  }

  /**
   * For how long after its arrival a recovery may need a record. The older checkpoint lies up to
   * two gaps back, and a third leaves time for the recovery. Automatic gaps are too short to
   * matter.
   */
  public long rereadMs() {
    return (long) (3.0 * Math.max(intervalMs, checkpointMs));
  }

  public Settings withSpread(int workers) {
    return edit(draft -> draft.spread = workers);
  }

  public Settings withTwin(Twin next) {
    return edit(draft -> draft.twin = next);
  }

  public Settings withKeyGroups(int count) {
    return edit(draft -> draft.keyGroups = count);
  }

  public Settings withRetain(long ms) {
    return edit(draft -> draft.retainMs = ms);
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }

  private Settings edit(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return draft.finish();
  }

  /** A copy whose components can be changed. */
  private final class Draft {
    long intervalMs = Settings.this.intervalMs;
    int group = Settings.this.group;
    int keyGroups = Settings.this.keyGroups;
    long checkpointMs = Settings.this.checkpointMs;
    long retainMs = Settings.this.retainMs;
    Shuffling shuffling = Settings.this.shuffling;
    boolean partialRecovery = Settings.this.partialRecovery;
    int spread = Settings.this.spread;
    Twin twin = Settings.this.twin;

    Settings finish() {
      return new Settings(
          intervalMs,
          group,
          keyGroups,
          checkpointMs,
          retainMs,
          shuffling,
          partialRecovery,
          spread,
          twin);
    }
  }
}
