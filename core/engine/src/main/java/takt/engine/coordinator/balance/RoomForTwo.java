package takt.engine.coordinator.balance;

import takt.base.Grid;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.ProtectionTuning;
import takt.engine.policy.SpreadTuning;
import takt.engine.policy.WarmUpTuning;

/**
 * Judges by measurements whether a job can spare half of its workers for a second copy. It gives
 * them up only where they would help: not for code that is still cold, and not for one busy lane.
 * See journal/decisions/protection.md.
 */
final class RoomForTwo {
  /**
   * One look at the job.
   *
   * @param busiest the share of its time that the busiest lane works
   * @param isOnHalf whether the sample's workers are those of one copy
   * @param isUsual whether the load is that of the input, with no backlog
   * @param isAskedFor whether the user wants the copy at any cost but an overload
   * @param isCompiling whether most of the sample's workers are {@link ColdWorkers}
   */
  record Look(
      Need.Sample sample,
      double busiest,
      boolean isOnHalf,
      boolean isUsual,
      boolean isAskedFor,
      boolean isCompiling) {
    /** Whether one copy's workers would have their slack. */
    boolean fits() {
      double factor = Math.max(sample.cpuFactor(), sample.memoryFactor()) * (isOnHalf ? 1 : 2);
      return factor <= (isAskedFor ? ProtectionTuning.ASKED_LOAD : 1);
    }
  }

  private final Lag lag;
  private long lookedAtMs;

  /** What an average lane has worked since this leader took the job on. */
  private double workedMs;

  private boolean isCold = true;
  private boolean hasOneBusyLane;

  /**
   * Whether a large grid's lanes have time left, and take far less than the rest of the work does.
   * More places would add to that rest.
   */
  private boolean mostlyTalks;

  private boolean isGivenUp;

  /** Whether the last try was given up soon. */
  private boolean wasSoon;

  private long fitsSinceMs = Long.MAX_VALUE;
  private long returnedAtMs = Long.MIN_VALUE / 2;
  private long retryAtMs = Long.MIN_VALUE;
  private long retryMs;

  RoomForTwo(long nowMs, Lag lag) {
    this.lag = lag;
    lookedAtMs = nowMs;
  }

  void review(long nowMs, Look look) {
    Need.Sample sample = look.sample();
    workedMs += sample.busy() * Math.min(nowMs - lookedAtMs, BalanceTuning.MEASURED_MS);
    lookedAtMs = nowMs;
    boolean lacksCpu = Need.isShort(sample.cpuFactor());
    boolean lacksMemory = Need.isShort(sample.memoryFactor());
    // Compilers take all the time that is left, so only the lanes' own share counts while they run.
    isCold =
        look.isCompiling()
            || (workedMs < ProtectionTuning.COLD_WORK_MS
                && sample.busy() < SpreadTuning.STEP * SpreadTuning.BUSY_AIM);
    hasOneBusyLane = !lacksCpu && look.busiest() >= ProtectionTuning.ONE_BUSY_LANE;
    mostlyTalks =
        sample.workers() > Grid.DIRECT_LIMIT
            && Math.min(sample.available(), 1 - sample.available()) > 2 * sample.busy();
    boolean hasNoSlack = lacksMemory || (lacksCpu && look.isUsual() && !isCold);
    if ((lag.allows(Remedy.GIVE_PAIRS_UP) && !isExcused()) || (hasNoSlack && !look.isAskedFor())) {
      giveUp(nowMs, lacksCpu || lacksMemory);
    }
    boolean fits = look.fits() && lag.allows(Remedy.JOIN_MANY);
    fitsSinceMs = fits ? Math.min(fitsSinceMs, nowMs) : Long.MAX_VALUE;
    if (isGivenUp && fits && nowMs >= Math.max(retryAtMs, fitsSinceMs + ProtectionTuning.ROOM_MS)) {
      isGivenUp = false;
      returnedAtMs = nowMs;
    }
  }

  /** Whether the job is so far behind that it needs the workers of both copies. */
  boolean isBehind() {
    return !lag.allows(Remedy.RESERVE_HALF) && !isExcused();
  }

  /** Whether it has needed them, and half of all would not do yet. */
  boolean isGivenUp() {
    return isGivenUp;
  }

  /** Whether half of the workers would do, by the last look. */
  boolean fits() {
    return fitsSinceMs != Long.MAX_VALUE;
  }

  private boolean isExcused() {
    return hasOneBusyLane || mostlyTalks || (isCold && lag.lagMs() < WarmUpTuning.COLD_LAG_MS);
  }

  /**
   * @param isMeasured whether samples show what it lacks. If not, as with slow disks, they do not
   *     show its end either, so each try that fails soon puts the next one off. So does the second
   *     in a row in any case, since samples that promised room were then wrong.
   */
  private void giveUp(long nowMs, boolean isMeasured) {
    if (!isGivenUp) {
      boolean isSoon = nowMs - returnedAtMs < ProtectionTuning.FIRST_RETRY_MS;
      boolean hasFailed = isSoon && (!isMeasured || wasSoon);
      wasSoon = isSoon;
      retryMs = hasFailed ? Math.max(ProtectionTuning.FIRST_RETRY_MS, 2 * retryMs) : 0;
      retryMs = Math.min(retryMs, ProtectionTuning.LONGEST_RETRY_MS);
    }
    isGivenUp = true;
    retryAtMs = nowMs + retryMs;
  }
}
