package takt.runtime.time;

import static takt.runtime.time.Front.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.Windows;
import takt.runtime.Step;

/**
 * Moves one partition's {@link Front} through one batch.
 *
 * <p>A record moves the front to its own time if that is plausible: at most the lag, and the time
 * that has passed on the batch clock, ahead. One that lies further ahead is a {@link Leap}. The
 * front comes back if a batch's last three records all lie more than the lag behind it.
 *
 * <p>Nothing happens after it has arrived, so the watermark stays the lag behind the present
 * whatever the front is.
 *
 * <p>It does not know the watermark. What a leap owes to that is said in the partial's {@link
 * Gaps}.
 */
public class Follower {
  /** At this bound, the smallest leap becomes part of the one before it. */
  private static final int MAX_LEAPS = 16;

  /** With this many leaps waiting, their middle size is usual for the partition. */
  private static final int LEAPS_OF_A_SPARSE_STREAM = 5;

  /** Each record takes this part off the widest step, so a stream that turns dense forgets it. */
  private static final int FADING = 128;

  /** Only keeps the count of records from overflowing. */
  private static final int MAX_COUNT = 1 << 30;

  /** A record that is older than its lag and this when it comes is history, and no straggler. */
  private static final long AGE_OF_HISTORY_MS = 60_000;

  private final Step step;
  private final long lagMs;
  private final boolean hasArrivalTimes;
  private final Front before;
  private final List<Leap> leaps = new ArrayList<>();
  private long usualStepMs;
  private int records;
  private long widestStepMs;
  private long movedBatch;
  private int moves;

  /** Whether a record of this batch has moved the front. */
  private boolean moved;

  private final List<Resumption> resumptions;
  private long earliestMs;
  private long historyEndBatch;
  protected long plausibleMs;
  protected long frontMs;
  protected long lastMs;
  protected long secondMs;
  protected long thirdMs;

  public Follower(Front before, Step step, long lagMs, boolean hasArrivalTimes) {
    this.hasArrivalTimes = hasArrivalTimes;
    this.step = step;
    this.lagMs = lagMs;
    this.before = before;
    frontMs = before.timeMs();
    movedBatch = before.movedBatch();
    lastMs = before.lastMs();
    secondMs = before.secondMs();
    thirdMs = before.thirdMs();
    usualStepMs = before.usualStepMs();
    records = before.records();
    moves = before.moves();
    historyEndBatch = before.historyEndBatch();
    widestStepMs = before.widestStepMs();
    if (before.leaps() != null) {
      leaps.addAll(before.leaps());
    }
    resumptions = new ArrayList<>(before.recentResumptions());
    followLeaps(step.batch() - 1, before.heardBatch());
    plausibleMs = frontMs + sinceMs(movedBatch) + lagMs;
    earliestMs = lastMs == UNKNOWN ? Long.MAX_VALUE : before.earliestKnownMs();
  }

  private long sinceMs(long batch) {
    return (step.batch() - batch) * step.intervalMs();
  }

  /** The state to store for a front. */
  protected Record stored(Front front) {
    return front;
  }

  /** Notes the batch's first record before it is taken, and forgets pauses that have settled. */
  final void resume(long timeMs, WatermarkRules rules) {
    long pauseMs =
        lastMs == UNKNOWN
            ? Resumption.FOR_EVER
            : (step.batch() - before.heardBatch() - 1) * step.intervalMs();
    resumptions.add(
        new Resumption(step.batch(), pauseMs, frontMs, Math.max(frontMs, bounded(timeMs))));
    resumptions.removeIf(each -> rules.hasSettled(each, step));
    noteHistory(Math.max(frontMs, bounded(timeMs)));
  }

  private void noteHistory(long timeMs) {
    if (step.originMs() != Step.UNDATED && isHistoryAt(step.unixMs(step.batch()), timeMs)) {
      historyEndBatch = step.batch() + 1;
    }
  }

  private boolean isHistoryAt(long unixMs, long timeMs) {
    return timeMs + lagMs + AGE_OF_HISTORY_MS < unixMs;
  }

  /**
   * Whether its latest records are history. That ends once it has brought newer ones over the idle
   * time, since history may reach up to the present.
   *
   * @param backlogEndMs when a job first read the log, whose earlier records came at once; or 0
   */
  final boolean bringsHistory(long idleMs, long backlogEndMs) {
    return (historyEndBatch > 0
            && before.heardBatch() + 1 - historyEndBatch < step.batchesIn(idleMs))
        || (backlogEndMs > 0 && isHistoryAt(backlogEndMs, newestMs()));
  }

  private static long bounded(long timeMs) {
    return Math.max(-Windows.MAX_MS, Math.min(Windows.MAX_MS, timeMs));
  }

  final void take(long timeMs) {
    thirdMs = secondMs;
    secondMs = lastMs;
    lastMs = bounded(timeMs);
    earliestMs = Math.min(earliestMs, lastMs);
    records = Math.min(MAX_COUNT, records + 1);
    widestStepMs -= widestStepMs / FADING;
    if (!leaps.isEmpty()) {
      vote();
    }
    if (lastMs > Math.max(plausibleMs, frontMs + lagMs)) {
      leap();
    } else if (lastMs > frontMs) {
      frontMs = lastMs;
      moved = true;
      movedBatch = step.batch();
      usualStepMs = 0;
    }
  }

  /** A record that is not ahead of the front, as from a clock that is stuck, has no vote. */
  private void vote() {
    for (int i = leaps.size() - 1; i >= 0 && lastMs > frontMs; i--) {
      Leap leap = leaps.get(i);
      leap = isBehind(leap) ? leap.opposed() : leap.seconded();
      if (leap.votes() > 0) {
        leaps.set(i, leap);
      } else {
        leaps.remove(i);
        usualStepMs = 0;
      }
    }
  }

  protected final boolean isBehind(Leap leap) {
    return lastMs + lagMs < leap.startMs();
  }

  /** Takes the last record, which lies too far ahead to move the front. */
  protected void leap() {
    int top = leaps.size() - 1;
    long fromMs = top < 0 ? Math.max(frontMs, plausibleMs - lagMs) : leaps.get(top).reachMs();
    if (top >= 0 && lastMs <= expectedMs(leaps.get(top)) + lagMs) {
      leaps.set(top, leaps.get(top).reaching(lastMs));
      return;
    }
    if (leaps.size() == MAX_LEAPS) {
      mergeSmallestLeap();
    }
    long stepMs = fromMs < -Windows.MAX_MS ? 0 : lastMs - fromMs;
    leaps.add(new Leap(lastMs, lastMs, stepMs, step.batch(), 1, records - 1, 0));
  }

  /**
   * How far the highest leap would be by now if it went on with the batch clock, as a front may.
   */
  protected long expectedMs(Leap top) {
    if (top.batch() == step.batch() || top.isWayBack()) {
      return top.reachMs();
    }
    long byStartMs = top.startMs() + sinceMs(top.batch());
    long byLatestMs = Math.min(top.reachMs(), before.lastMs()) + sinceMs(before.heardBatch());
    return Math.max(top.reachMs(), Math.max(byStartMs, byLatestMs));
  }

  private void mergeSmallestLeap() {
    int smallest = 1;
    for (int i = 2; i < leaps.size(); i++) {
      smallest = leaps.get(i).stepMs() <= leaps.get(smallest).stepMs() ? i : smallest;
    }
    long reachMs = leaps.remove(smallest).reachMs();
    leaps.set(smallest - 1, leaps.get(smallest - 1).reaching(reachMs));
  }

  /** The front after the batch, which had records of this partition. */
  final Front finish() {
    moves += moved ? 1 : 0;
    if (lastMs != UNKNOWN) {
      noteHistory(newestMs());
    }
    boolean comesBack = newestMs() + lagMs < frontMs;
    if (comesBack) {
      if (leavesWayBack()) {
        leaps.clear();
        leaps.add(Leap.backTo(frontMs, before.firstBatch()));
      }
      frontMs = newestMs();
      movedBatch = step.batch();
    }
    leaps.removeIf(
        leap -> leap.reachMs() <= frontMs || (leap.isWayBack() && givesUp(leap, comesBack)));
    leaps.replaceAll(leap -> isBehind(leap) ? leap : leap.backedFor(step.intervalMs()));
    if (leaps.size() >= LEAPS_OF_A_SPARSE_STREAM) {
      usualStepMs = leaps.stream().mapToLong(Leap::stepMs).sorted().toArray()[leaps.size() / 2];
    }
    return new Front(
        frontMs,
        frontMs == before.timeMs() ? before.movedBatch() : movedBatch,
        step.batch(),
        lastMs,
        secondMs,
        thirdMs,
        before.firstBatch(),
        usualStepMs,
        leaps.isEmpty() ? Math.min(Front.MAX_RECORDS, records) : records,
        widestStepMs,
        List.copyOf(leaps),
        Math.min(Leap.RECORDS_OF_A_HABIT, moves),
        List.copyOf(resumptions),
        earliestMs,
        historyEndBatch);
  }

  private long newestMs() {
    return Math.max(lastMs, Math.max(secondMs, thirdMs));
  }

  /** Whether a front that comes back may return at once, since the three may have been strays. */
  protected boolean leavesWayBack() {
    return isProven();
  }

  /** Whether a way back ends with this batch. */
  protected boolean givesUp(Leap wayBack, boolean isNew) {
    return !isNew && newestMs() + lagMs < wayBack.startMs();
  }

  /** Lets the leaps count that have waited long enough at the end of this batch. */
  final void followLeaps(long batch, long heardBatch) {
    while (nextLeapBatch() <= batch) {
      Leap leap = leaps.remove(0);
      frontMs = Math.max(frontMs, leap.reachMs());
      widestStepMs = Math.max(widestStepMs, leap.hasAllVotes() ? 0 : leap.stepMs());
      movedBatch = heardBatch;
      moves++;
    }
  }

  /** The batch with which the lowest leap counts if no record comes. */
  final long nextLeapBatch() {
    if (leaps.isEmpty()) {
      return Long.MAX_VALUE;
    }
    Leap leap = leaps.get(0);
    long waitMs =
        Math.max(
            leap.leastWaitMs(step.unixMs(leap.batch())),
            waitMs(leap, records, usualStepMs, widestStepMs));
    boolean inDoubt = isBehind(leap) && (leap.isWayBack() || lastMs + lagMs >= frontMs);
    if (waitMs == Leap.NEVER || inDoubt || !(hasArrivalTimes || leap.hasAllVotes())) {
      return Long.MAX_VALUE;
    }
    // Its own batch is part of the wait, but never all of it.
    return leap.batch() + Math.max(1, step.batchesIn(waitMs) - 1);
  }

  /** How long a leap waits for fear that it is wrong. It is called during construction, too. */
  protected long waitMs(Leap leap, int records, long usualStepMs, long widestStepMs) {
    return leap.isOutnumbered(records, usualStepMs, widestStepMs)
        ? leap.stepMs()
        : leap.byHarmMs(usualStepMs, leap.isStrange(records, widestStepMs));
  }

  /** Whether it has no front yet because its first records were dated after their arrival. */
  final boolean beganInTheFuture() {
    return frontMs == UNKNOWN
        && !leaps.isEmpty()
        && leaps.get(0).startMs() > step.unixMs(leaps.get(0).batch() + 1);
  }

  /** Whether the front has to wait for the present. */
  protected boolean isEarly() {
    return frontMs > presentMs();
  }

  private long presentMs() {
    return step.unixMs(step.batch() + 1);
  }

  /**
   * Like {@link #allowedMs}, for a watermark that has not begun. The latest record may veto the
   * front, unless that has kept moving. Among many partitions, one may always end with a stray.
   */
  final long allowedAtFirstMs() {
    return !isProven() && lastMs + lagMs < frontMs && allowedMs() > Leap.SMALL_STEP_MS
        ? Math.min(allowedMs(), lastMs - lagMs)
        : allowedMs();
  }

  /** The most that it allows while a partition with this idle time is silent. */
  final long settledMs(long idleMs) {
    long settledMs = Long.MAX_VALUE;
    for (Resumption each : resumptions) {
      if (each.settledBatch(step, idleMs) > step.batch()) {
        long allowedMs = each.frontMs() == UNKNOWN ? EventTime.NONE : each.frontMs() - lagMs;
        settledMs = Math.min(settledMs, allowedMs);
      }
    }
    return settledMs;
  }

  /** Whether the front has kept moving for as long as confirms a leap. */
  protected boolean isProven() {
    return moves >= Leap.RECORDS_OF_A_HABIT
        && movedBatch - before.firstBatch() >= step.batchesIn(Leap.WAIT_WITH_ALL_VOTES_MS);
  }

  /** The watermark that the front allows. */
  final long allowedMs() {
    return frontMs == UNKNOWN ? EventTime.NONE : (isEarly() ? presentMs() : frontMs) - lagMs;
  }

  /** The watermark that it allows beyond its {@link #gap}. */
  final long allowedBeyondMs() {
    Leap leap = latestLeap();
    return leap == null
        ? allowedMs()
        : Math.min(Math.min(lastMs, leap.reachMs()), presentMs()) - lagMs;
  }

  /** What lies between the front and the leap that its latest record belongs to, if any. */
  final Gaps gap() {
    Leap leap = latestLeap();
    return leap == null ? Gaps.NONE : Gaps.of(allowedMs(), leap.startMs() - 2 * lagMs);
  }

  private @Nullable Leap latestLeap() {
    for (int i = leaps.size() - 1; i >= 0 && lastMs > frontMs; i--) {
      if (!isBehind(leaps.get(i)) && leaps.get(i).reachMs() > frontMs) {
        return leaps.get(i);
      }
    }
    return null;
  }

  /** The first watermark that could close something of one of its records. */
  final long firstDueMs(WatermarkRules rules) {
    return lastMs == UNKNOWN ? Long.MAX_VALUE : rules.firstDueMs().applyAsLong(earliestMs);
  }
}
