package takt.runtime.time;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import takt.api.Windows;
import takt.runtime.Step;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Stage;
import takt.runtime.exec.Tape;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;
import takt.runtime.time.TimeFeedback.Reach;

/**
 * Follows the event time of each of a lane's partitions, its <em>front</em>. Fronts are state of
 * the partitions' key groups, so partials and carries stay a few bytes however many there are.
 *
 * <p>A record moves the front to its own time if that is plausible: at most the lag, and the time
 * that has passed on the batch clock, ahead. Further than that, the front goes only as far as three
 * records in a row all do. It comes back if a batch's last three all lie more than the lag behind.
 */
public final class Fronts implements Operator.Task {
  /** Below every time, and far enough from the end of the range to add and subtract. */
  private static final long UNKNOWN = -4 * Windows.MAX_MS;

  /**
   * A partition's state.
   *
   * @param lastMs with {@code secondMs} and {@code thirdMs}, the times of its last three records
   */
  public record Front(
      long timeMs, long movedBatch, long heardBatch, long lastMs, long secondMs, long thirdMs) {
    static final Front NEW = new Front(UNKNOWN, 0, 0, UNKNOWN, UNKNOWN, UNKNOWN);
  }

  /** Takes each record's partition and then its time. */
  public final Tape tape;

  private final Stage stage;
  private final StoreCursor fronts;
  private final Codec codec;
  private final long lagMs;
  private final long idleMs;
  private final Words encoded = new Words();
  private long partition = -1;
  private Front before = Front.NEW;
  private Front current = Front.NEW;
  private long plausibleMs;
  private Reach reach = Reach.NOTHING;
  private long nextBatch;

  /**
   * @param codec of {@link Front}
   */
  public Fronts(Stage stage, StoreShape shape, Codec codec, long lagMs, long idleMs) {
    this.stage = stage;
    this.codec = codec;
    this.lagMs = lagMs;
    this.idleMs = idleMs;
    fronts = StoreCursor.byPartition(stage.state(), shape, codec.type);
    tape = stage.tape(this::observe);
    stage.onBegin(
        () -> {
          partition = -1;
          fronts.begin(stage.frame.step());
        });
    stage.addPartial(() -> reach.toPartial());
  }

  private void observe(Words times) {
    for (int at = 0; at < times.size; ) {
      if (times.array[at] != partition) {
        closePartition();
        openPartition(times.array[at]);
      }
      at = observeRun(times.array, at, times.size);
    }
  }

  /** Takes records while they are of the open partition, and returns where they end. */
  private int observeRun(long[] times, int start, int end) {
    long front = current.timeMs;
    long last = current.lastMs;
    long second = current.secondMs;
    long third = current.thirdMs;
    int at = start;
    for (; at < end && times[at] == partition; at += 2) {
      third = second;
      second = last;
      last = Math.max(-Windows.MAX_MS, Math.min(Windows.MAX_MS, times[at + 1]));
      boolean plausible = last <= Math.max(plausibleMs, front + lagMs);
      front = Math.max(front, plausible ? last : Math.min(last, Math.min(second, third)));
    }
    current = new Front(front, 0, 0, last, second, third);
    return at;
  }

  private void openPartition(long next) {
    Step step = stage.frame.step();
    partition = next;
    fronts.seek(new Words(new long[] {next}, 0, 1));
    Words stored = fronts.value();
    before = stored == null ? Front.NEW : (Front) codec.read(stored);
    current = before;
    long byClock = before.timeMs + (step.batch() - before.movedBatch) * step.intervalMs();
    long byOthers = Math.min(Windows.MAX_MS, EventTime.of(step).watermarkMs()) + lagMs;
    plausibleMs = Math.max(byClock, byOthers) + lagMs;
  }

  private void closePartition() {
    if (partition < 0) {
      return;
    }
    long batch = stage.frame.batch();
    long newest = Math.max(current.lastMs, Math.max(current.secondMs, current.thirdMs));
    long front = newest + lagMs < current.timeMs ? newest : current.timeMs;
    long moved = front == before.timeMs ? before.movedBatch : batch;
    encoded.clear();
    codec.write(
        new Front(front, moved, batch, current.lastMs, current.secondMs, current.thirdMs), encoded);
    fronts.set(encoded);
    partition = -1;
  }

  @Override
  public void run(Arrivals none) {
    tape.drain();
    closePartition();
    reach = Reach.NOTHING;
    nextBatch = Long.MAX_VALUE;
    BitSet groups = stage.state().groups();
    Runnable include = this::include;
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      fronts.forEach(group, include);
    }
    stage.addWork(fronts.digest());
  }

  private void include() {
    Step step = stage.frame.step();
    Front front = (Front) codec.read(requireNonNull(fronts.value()));
    long allowedMs = front.timeMs == UNKNOWN ? EventTime.NONE : front.timeMs - lagMs;
    long idleBatch = front.heardBatch + (idleMs - 1) / step.intervalMs() + 1;
    boolean idle = step.batch() >= idleBatch;
    reach = reach.and(new Reach(idle ? Long.MAX_VALUE : allowedMs, allowedMs));
    nextBatch = idle ? nextBatch : Math.min(nextBatch, idleBatch);
  }

  @Override
  public long nextBatch() {
    return nextBatch;
  }
}
