package takt.engine.coordinator.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.protocol.Trail;
import takt.store.TrimMarks;

/**
 * What an attempt starts from: the record with its fence, and the head as earlier attempts left it.
 *
 * @param base the state that lost key groups are rebuilt from
 * @param suspects records on which workers have ended
 * @param singlyBefore see {@link takt.engine.protocol.AttemptStart#singlyBefore}
 * @param dryRun where that has left the workers warm
 */
public record FencedJob(
    JobRecord job,
    int recordVersion,
    Head head,
    int headVersion,
    List<TrimMarks.Spent> spent,
    Checkpoint base,
    CheckpointFallback fallback,
    List<Trail.Place> suspects,
    long singlyBefore,
    @Nullable EarlierAttempt dryRun) {
  /** Whether the job is new, and its first batch has not opened by this time. */
  public boolean isBeforeClock(long nowMs) {
    return head.committed() < 0 && job.hasSchedule() && nowMs < job.originMs();
  }
}
