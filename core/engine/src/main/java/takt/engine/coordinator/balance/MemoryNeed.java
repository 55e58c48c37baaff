package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.WaitCause;
import takt.engine.job.JobMode;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Machine;

/**
 * Keeps a job from starting on workers that have too little memory for its state. Workers come back
 * one by one after an outage, and a job that was rebuilt on the first few would fail. Keyed state
 * goes to disk where memory is short, so half of the workers are always enough for that.
 */
public final class MemoryNeed {
  private final LeaderTerm term;
  private final long job;
  private final JobMode mode;

  /** As last measured, or -1 if this leader has not seen the job run. */
  private long measuredBytes = -1;

  /** The sum of {@link #roomOn} for workers on which the state is known to have fitted. */
  private double provenRoomBytes = Double.MAX_VALUE;

  private long checkpointBytes;
  private int readyBefore;
  private long grewAtMs;

  /**
   * @param onCheckpointBytes hears the size of the checkpoint that the job has now
   */
  public MemoryNeed(
      LeaderTerm term, Scope scope, long job, JobMode mode, LongConsumer onCheckpointBytes) {
    this.mode = mode;
    this.term = term;
    this.job = job;
    new MetastoreCalls(scope)
        .recent(
            MetastorePaths.head(job),
            found -> {
              Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
              checkpointBytes = head.checkpoint().wholeBytes();
              onCheckpointBytes.accept(checkpointBytes);
            });
  }

  /** Measures an attempt that has all its state. */
  public void measure(BitSet holders) {
    if (holders.stream().anyMatch(seat -> stateOn(seat).length == 0)) {
      return;
    }
    measuredBytes = holders.stream().mapToLong(seat -> Arrays.stream(stateOn(seat)).sum()).sum();
    provenRoomBytes = holders.stream().mapToDouble(this::roomOn).sum();
  }

  /** Hears how many workers can take part. */
  public void readyAre(int count) {
    grewAtMs = count > readyBefore ? term.scope().millis() : grewAtMs;
    readyBefore = count;
  }

  /**
   * Why the job should not start on these workers, if they are too few.
   *
   * @param missing how many others may come
   */
  public Optional<WaitCause> shortfall(Collection<Integer> seats, long missing) {
    long neededBytes = measuredBytes >= 0 ? measuredBytes : checkpointBytes;
    double roomBytes = seats.stream().mapToDouble(this::roomOn).sum();
    boolean disksSuffice = !mode.iterates() && seats.size() >= missing;
    if (disksSuffice || Math.min((double) neededBytes, provenRoomBytes) <= roomBytes) {
      boolean isWorthWaiting =
          term.scope().millis() - grewAtMs < worthWaitingMs(neededBytes, seats.size(), missing)
              && seats.stream().allMatch(seat -> stateOn(seat).length == 0);
      return isWorthWaiting
          ? Optional.of(
              new WaitCause(
                  "the other workers to come back, since its state is large",
                  "It goes on by itself."))
          : Optional.empty();
    }
    return Optional.of(
        new WaitCause(
            "more workers, since its state takes about %d MB, and the %d that are ready have room for %d MB"
                .formatted(neededBytes >> 20, seats.size(), (long) roomBytes >> 20),
            "Start the workers that are down, or add others."));
  }

  /**
   * As long as it takes to move the missing workers' share of the state to them later, which is
   * what their coming would save. They may never come, so most of the time to catch up must be
   * left.
   */
  private static long worthWaitingMs(long stateBytes, int ready, long missing) {
    long bytesEach = stateBytes / (ready + missing) * missing / ready;
    return Math.min(RecoveryTuning.GATHER_MS, bytesEach / BalanceTuning.PAUSE_BYTES_A_MS);
  }

  /** The size of the job's state on a worker, by key group. */
  private long[] stateOn(int seat) {
    Heartbeat heartbeat = heartbeatOf(seat);
    Heartbeat.Job state = heartbeat == null ? null : heartbeat.job(job);
    return state == null ? new long[0] : state.load().stateBytes();
  }

  private double roomOn(int seat) {
    Heartbeat heartbeat = heartbeatOf(seat);
    return heartbeat == null ? 0 : Machine.roomForState(heartbeat.machine().heapBytes());
  }

  private @Nullable Heartbeat heartbeatOf(int seat) {
    return term.context().heartbeatTable().of(term.roster().member(seat));
  }
}
