package takt.engine.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;
import takt.engine.plan.Heartbeat;

/**
 * Knows how much memory a job's state takes. Workers come back one by one after an outage, and a
 * job that was rebuilt on the first few would fail for lack of it.
 */
final class MemoryNeed {
  /** What state can take of a heap, less what the worker needs for itself. */
  private static final double HEAP_SHARE = 0.85;

  private static final long OTHER_BYTES = 100 << 20;

  /** State takes at least as much as its full checkpoint, and often this many times more. */
  private static final int UNPACKED = 3;

  /** A guess holds a job up until no further worker has come for this long. */
  private static final long GUESS_MS = 20_000;

  private final Term term;
  private final long job;

  /** As last measured, or -1 if this leader has not seen the job run. */
  private long measuredBytes = -1;

  /** What {@link #roomOn} gave for the workers on which the state did fit. */
  private double provenRoomBytes = Double.MAX_VALUE;

  private long checkpointBytes;
  private int readyBefore;
  private long grewAtMs;

  MemoryNeed(Term term, long job) {
    this.term = term;
    this.job = job;
    new Meta(term.scope())
        .recent(
            Paths.head(job),
            found -> {
              Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
              checkpointBytes =
                  head.checkpoint().layers().stream()
                      .limit(1)
                      .mapToLong(Checkpoint.Layer::sizeBytes)
                      .sum();
            });
  }

  /** Measures an attempt that has all its state. */
  void measure(BitSet holders) {
    long sum = 0;
    for (int seat : holders.stream().toArray()) {
      Heartbeat heartbeat = heartbeatOf(seat);
      Heartbeat.Job state = heartbeat == null ? null : heartbeat.job(job);
      if (state == null || state.load().stateBytes().length == 0) {
        return;
      }
      sum += Arrays.stream(state.load().stateBytes()).sum();
    }
    measuredBytes = sum;
    provenRoomBytes = holders.stream().mapToDouble(this::roomOn).sum();
  }

  /** Why the job should not start on these workers, if they are too few. */
  Optional<Cause> shortfall(Collection<Integer> seats) {
    grewAtMs = seats.size() > readyBefore ? term.scope().millis() : grewAtMs;
    readyBefore = seats.size();
    boolean guesses = term.scope().millis() - grewAtMs < GUESS_MS;
    long neededBytes =
        measuredBytes >= 0 ? measuredBytes : checkpointBytes * (guesses ? UNPACKED : 1);
    double roomBytes = seats.stream().mapToDouble(this::roomOn).sum();
    if (Math.min((double) neededBytes, provenRoomBytes) <= roomBytes) {
      return Optional.empty();
    }
    return Optional.of(
        new Cause(
            "more workers, since its state takes about %d MB, and the %d that are ready have room for %d MB"
                .formatted(neededBytes >> 20, seats.size(), (long) roomBytes >> 20),
            "Start the workers that are down, or add others."));
  }

  private double roomOn(int seat) {
    Heartbeat heartbeat = heartbeatOf(seat);
    long heapBytes = heartbeat == null ? 0 : heartbeat.machine().heapBytes();
    return Math.max(heapBytes / 2.0, HEAP_SHARE * heapBytes - OTHER_BYTES);
  }

  private @Nullable Heartbeat heartbeatOf(int seat) {
    return term.office().sightings().of(term.roster().member(seat));
  }
}
