package takt.runtime.time;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Remainder;
import takt.runtime.Step;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Stage;
import takt.runtime.exec.Tape;
import takt.runtime.input.PartitionSet;
import takt.runtime.migrations.Followers;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;
import takt.runtime.time.SourcePaces.Pace;

/**
 * Keeps the {@link Front} of each of a lane's partitions, and says which watermark they allow.
 * Fronts are state of the partitions' key groups, so partials and carries stay a few bytes however
 * many there are.
 *
 * <p>What remains of a partition goes into the partial only, never into state. A replay therefore
 * needs no more than the recorded carries. Since semantics V4 nothing here reads the carry.
 *
 * <p>The watermark is the least front less the lag. It never falls, and never passes the batch's
 * Unix time less the greatest lag of the sources that have not ended. A partition holds it back:
 *
 * <ul>
 *   <li>until its backlog is read, even if a filter drops that;
 *   <li>if it has had no record, for the idle time from the job's first record, and if it has had
 *       only future ones, from its own first;
 *   <li>while its records are all dropped, for up to {@link #IDLE_TIMES_OF_DROPPED_RECORDS};
 *   <li>not once it is idle or has ended, but that a range with stored cuts does as the live job
 *       did.
 * </ul>
 *
 * <p>If none does, it goes to the greatest front less the lag. Fronts of under ten records are left
 * out if they lie over six minutes ahead of all others.
 *
 * <p>A partition <em>resumes</em> with its first record, and after half an idle time of silence.
 * While any other is idle or has had no record, what it brings from then on counts only once the
 * idle time has passed. If it resumes with a burst, the burst's span is added to its idle time, up
 * to the pause's length and for records under 12 idle times old, since it may deliver in rounds.
 *
 * <p>Since V6, a source with the default idle time is not passed while others replay history; see
 * {@link SourcePaces}.
 */
public final class Fronts implements Operator.Task {
  /** A partition whose records are all dropped may never have any other, so the wait has an end. */
  private static final int IDLE_TIMES_OF_DROPPED_RECORDS = 30;

  /** Takes each record's partition and then its time. */
  public final Tape tape;

  private final Stage stage;
  private final StoreCursor fronts;
  private final Codec codec;
  private final WatermarkRules rules;
  private final Semantics semantics;
  private final long lagMs;
  private final long idleMs;
  private final IntPredicate covers;
  private final Words encoded = new Words();
  private long partition = -1;
  private @Nullable Follower follower;
  private TimePartial reach = TimePartial.NOTHING;
  private long nextBatch;

  // This lane's part of the batch's Silences.
  private boolean anySilent;
  private final long[] settledAtFirstMs;
  private final long[] settledMs;

  /** This lane's part of the batch's {@link SourcePaces}. Empty if the job has none. */
  private final Pace[] paces;

  /**
   * @param codec of {@link Followers#storedType}
   * @param covers the partitions of the sources whose records it is shown
   */
  public Fronts(
      Stage stage, StoreShape shape, Codec codec, WatermarkRules rules, IntPredicate covers) {
    this.covers = covers;
    this.stage = stage;
    this.codec = codec;
    this.rules = rules;
    semantics = stage.semantics();
    settledAtFirstMs = new long[rules.all().size()];
    settledMs = new long[rules.all().size()];
    paces =
        new Pace
            [Rule.HISTORY_IS_WAITED_FOR.holdsIn(semantics) && rules.sources() > 1
                ? rules.sources()
                : 0];
    lagMs = rules.own().lagMs();
    idleMs = rules.own().idleMs();
    fronts = StoreCursor.byPartition(stage.state(), shape, codec.type);
    tape = stage.tape(this::observe);
    stage.onBegin(
        () -> {
          partition = -1;
          follower = null;
          fronts.begin(stage.frame.step());
        });
    stage.addPartial(() -> reach.toBytes());
  }

  private void observe(Words times) {
    for (int at = 0; at < times.size; ) {
      Follower open =
          times.array[at] == partition
              ? follower
              : openPartition(times.array[at], times.array[at + 1]);
      at = observeRun(requireNonNull(open), times.array, at, times.size);
    }
  }

  /** Takes records while they are of the open partition, and returns where they end. */
  private int observeRun(Follower open, long[] times, int start, int end) {
    int at = start;
    for (; at < end && times[at] == partition; at += 2) {
      open.take(times[at + 1]);
    }
    return at;
  }

  private Follower openPartition(long next, long firstMs) {
    closePartition();
    partition = next;
    follower = follow((int) next, seek(next));
    if (Rule.RESUMED_PARTITIONS_SETTLE.holdsIn(semantics)) {
      follower.resume(firstMs, rules);
    }
    return follower;
  }

  private Follower follow(int number, Front front) {
    return Followers.of(stage, number, front, lagMs);
  }

  private Front seek(long number) {
    fronts.seek(new Words(new long[] {number}, 0, 1));
    Words stored = fronts.value();
    return stored == null ? Front.firstHeardIn(stage.frame.batch()) : read(stored);
  }

  private void closePartition() {
    if (follower != null) {
      encoded.clear();
      codec.write(follower.stored(follower.finish()), encoded);
      fronts.set(encoded);
    }
    follower = null;
    partition = -1;
  }

  private Front read(Words stored) {
    return Followers.frontOf(codec.read(stored));
  }

  @Override
  public void run(Arrivals none) {
    tape.drain();
    closePartition();
    if (Rule.DROPPED_RECORDS_ARE_HEARD.holdsIn(semantics)) {
      stage.partitionsWithInput.stream().filter(covers).forEach(this::hearDroppedRecords);
    }
    reach = TimePartial.NOTHING;
    allow(AllowedWatermarks.startingAt(beginsWhenDue() ? Long.MAX_VALUE : EventTime.NONE));
    nextBatch = Long.MAX_VALUE;
    anySilent = false;
    Arrays.fill(settledAtFirstMs, EventTime.NONE);
    Arrays.fill(settledMs, EventTime.NONE);
    Arrays.fill(paces, Pace.NOTHING);
    Map<Integer, Remainder> unheard = new HashMap<>(stage.remainders());
    unheard.keySet().removeIf(number -> !covers.test(number));
    if (Rule.WATERMARK_LAGS_THE_PRESENT.holdsIn(semantics)
        && unheard.values().stream().anyMatch(remainder -> remainder != Remainder.NONE)) {
      // Even an idle partition's records are never late within their own lag.
      reach = reach.and(TimePartial.behindThePresent(lagMs));
    }
    Runnable include =
        () -> {
          int number = (int) fronts.key().next();
          include(number, unheard.remove(number));
        };
    BitSet groups = stage.state().groups();
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      fronts.forEach(group, include);
    }
    unheard.forEach(this::includeUnheard);
    reach = reach.and(TimePartial.of(new SourcePaces(List.of(paces))));
    if (Rule.RESUMED_PARTITIONS_SETTLE.holdsIn(semantics)) {
      reach =
          reach.and(new TimePartial(silences(settledAtFirstMs), silences(settledMs), Gaps.NONE));
    }
    stage.addWork(fronts.digest());
  }

  private void allow(AllowedWatermarks always) {
    reach = reach.and(TimePartial.always(always));
  }

  private AllowedWatermarks silences(long[] bySourceMs) {
    List<Silences.Silence> bySource = new ArrayList<>();
    for (int source = 0; source < bySourceMs.length; source++) {
      WatermarkRules.Declared its = rules.all().get(source);
      boolean isOwn = its.lagMs() == lagMs && its.idleMs() == idleMs;
      bySource.add(new Silences.Silence(isOwn && anySilent, bySourceMs[source]));
    }
    return AllowedWatermarks.of(new Silences(bySource));
  }

  /**
   * Whether the watermark begins only once it would close something. Until then it could only make
   * records late, and wrong first times can still be taken back.
   */
  private boolean beginsWhenDue() {
    return Rule.WATERMARK_BEGINS_WHEN_DUE.holdsIn(semantics) && !rules.shown();
  }

  private long presentMs() {
    return stage.frame.step().unixMs(stage.frame.batch() + 1);
  }

  private void includeUnheard(int number, Remainder remainder) {
    addPace(number, flagsOf(remainder == Remainder.BACKLOG, remainder), EventTime.NONE);
    anySilent |= remainder == Remainder.LIVE;
    if (remainder == Remainder.BACKLOG) {
      allow(AllowedWatermarks.atMost(EventTime.NONE));
    }
    if (remainder == Remainder.BACKLOG || remainder == Remainder.LIVE) {
      allow(
          AllowedWatermarks.ofUnheard(
              Rule.UNHEARD_PARTITIONS_HAVE_THEIR_OWN_WAIT.holdsIn(semantics)
                  ? stage.frame.step().batchesIn(idleMs)
                  : 0));
    }
  }

  /** Keeps a partition from going idle while it works through first records that have no time. */
  private void hearDroppedRecords(int number) {
    Step step = stage.frame.step();
    Front front = seek(number);
    long waitedBatches = step.batch() - front.firstBatch();
    if (front.lastMs() == Front.UNKNOWN
        && waitedBatches / IDLE_TIMES_OF_DROPPED_RECORDS < step.batchesIn(idleMs)) {
      follower = follow(number, front);
      closePartition();
    }
  }

  /**
   * @param remainder null in a replay
   */
  private void include(int number, @Nullable Remainder remainder) {
    Step step = stage.frame.step();
    Front front = read(requireNonNull(fronts.value()));
    Follower now = follow(number, front);
    now.followLeaps(step.batch(), front.heardBatch());
    // One partition with a wrong clock must not hold the others until its time has come.
    long heardBatch = now.beganInTheFuture() ? front.firstBatch() : front.heardBatch();
    // Before V3, unheard partitions are waited for as long as the heard ones would be.
    long firstBatch =
        front.firstBatch()
            + (Rule.UNHEARD_PARTITIONS_HAVE_THEIR_OWN_WAIT.holdsIn(semantics)
                ? 0
                : step.batchesIn(idleMs));
    for (Resumption resumption : front.recentResumptions()) {
      long round = resumption.roundBatches(step, idleMs, now.frontMs, front.heardBatch());
      if (round > 0) {
        // Silence counts from when its next round is due, and so does the wait for first records.
        heardBatch = Math.max(heardBatch, resumption.batch() + round);
        firstBatch += resumption.pauseMs() == Resumption.FOR_EVER ? round : 0;
      }
    }
    long idleBatch = heardBatch + step.batchesIn(idleMs);
    boolean holds =
        remainder == Remainder.BACKLOG || (remainder != Remainder.NONE && step.batch() < idleBatch);
    anySilent |= !holds && remainder != Remainder.NONE;
    boolean doubtful =
        Rule.YOUNG_FRONTS_ARE_DOUBTED.holdsIn(semantics)
            && !holds
            && front.records() < Leap.RECORDS_OF_A_HABIT;
    includeHeard(now, holds, doubtful, firstBatch);
    if (paces.length > 0 && front.lastMs() != Front.UNKNOWN) {
      boolean isOld = now.bringsHistory(idleMs, stage.backlogEndMs(number));
      addPace(
          number, !isOld ? Pace.LIVE : holds ? Pace.OLD | Pace.REPLAYS : Pace.OLD, EventTime.NONE);
    }
    addPace(number, flagsOf(holds, remainder), Math.min(now.allowedMs(), now.settledMs(idleMs)));
    if (mayMoveByTheClock(now, holds)) {
      wakeIn(step.batch() + 1);
    }
    wakeIn(idleBatch);
    wakeIn(now.nextLeapBatch());
    for (WatermarkRules.Declared source : rules.all()) {
      wakeIn(
          (Rule.UNHEARD_PARTITIONS_HAVE_THEIR_OWN_WAIT.holdsIn(semantics)
                  ? firstBatch
                  : front.firstBatch())
              + step.batchesIn(source.idleMs()));
      front.recentResumptions().forEach(each -> wakeIn(each.settledBatch(step, source.idleMs())));
    }
  }

  private int flagsOf(boolean holds, @Nullable Remainder remainder) {
    if (holds) {
      return Pace.HOLDS;
    }
    return remainder != Remainder.NONE && rules.own().waitsInHistory() ? Pace.SILENT : 0;
  }

  private void addPace(int number, int flags, long settledMs) {
    if (paces.length > 0) {
      int source = PartitionSet.sourceOf(number, paces.length);
      paces[source] = paces[source].and(new Pace(flags, settledMs));
    }
  }

  private void includeHeard(Follower now, boolean holds, boolean doubtful, long firstBatch) {
    // Only a partition that holds the watermark back can keep it out of its gap.
    boolean hasGap = Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(semantics) && holds;
    long atFirstMs = allowedAtFirstMs(now);
    long laterMs = hasGap ? now.allowedBeyondMs() : now.allowedMs();
    LongFunction<AllowedWatermarks> allowing =
        allowedMs ->
            doubtful
                ? AllowedWatermarks.ofDoubtful(allowedMs, firstBatch)
                : AllowedWatermarks.ofHeard(holds, allowedMs, firstBatch);
    Gaps gaps = hasGap ? now.gap() : Gaps.NONE;
    reach = reach.and(new TimePartial(allowing.apply(atFirstMs), allowing.apply(laterMs), gaps));
    if (Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(semantics)) {
      allow(AllowedWatermarks.startingAt(now.firstDueMs(rules)));
    }
    for (int source = 0; source < settledMs.length; source++) {
      long mostMs = now.settledMs(rules.all().get(source).idleMs());
      settledAtFirstMs[source] = Math.max(settledAtFirstMs[source], Math.min(atFirstMs, mostMs));
      settledMs[source] = Math.max(settledMs[source], Math.min(laterMs, mostMs));
    }
  }

  private long allowedAtFirstMs(Follower now) {
    return beginsWhenDue() ? now.allowedAtFirstMs() : now.allowedMs();
  }

  /** A watermark that moves has the next batch run anyway. This is for one that is about to. */
  private boolean mayMoveByTheClock(Follower now, boolean holds) {
    if (Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(semantics)) {
      long mostMs = holds ? now.allowedBeyondMs() : now.allowedMs();
      return mostMs >= presentMs() - rules.greatestLagMs();
    }
    EventTime time = EventTime.of(stage.frame.step());
    long allowedMs = time.hasBegun() ? now.allowedMs() : allowedAtFirstMs(now);
    return (now.isEarly() && allowedMs <= time.watermarkMs())
        || (Rule.WATERMARK_LAGS_THE_PRESENT.holdsIn(semantics)
            && waitsForTheClock(allowedMs, time));
  }

  /** Whether a source's lag behind the present may be all that keeps the watermark where it is. */
  private boolean waitsForTheClock(long allowedMs, EventTime time) {
    long ceilingMs = presentMs() - rules.greatestLagMs();
    return allowedMs >= ceilingMs
        && allowedMs > time.watermarkMs()
        && (!time.hasBegun() || time.watermarkMs() >= ceilingMs);
  }

  private void wakeIn(long batch) {
    if (batch > stage.frame.batch()) {
      nextBatch = Math.min(nextBatch, batch);
    }
  }

  @Override
  public long nextBatch() {
    return nextBatch;
  }
}
