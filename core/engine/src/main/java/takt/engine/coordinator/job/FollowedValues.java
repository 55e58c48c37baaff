package takt.engine.coordinator.job;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.job.Shadowing;
import takt.engine.log.Head;

/**
 * Gives a shadow the values and skips that its live job has run batches with, each from the same
 * batch. The shadow has run none of those batches yet.
 *
 * @param values oldest first, and perhaps none
 * @param through the live job has no others up to this batch
 */
public record FollowedValues(List<Parameter> values, long through, CompletableFuture<Long> done)
    implements ParameterChanges.Request {
  @Override
  public ChangeToken token() {
    return ChangeToken.NONE;
  }

  @Override
  public long firstBatch(JobRecord job, long committed) {
    return through;
  }

  @Override
  public JobRecord appliedTo(JobRecord job, Head head) {
    Shadowing before = Shadowing.of(job.spec());
    List<Parameter> history = job.parameters();
    for (Parameter value : values) {
      history = value.addedTo(history);
    }
    JobRecord next =
        job.withParameters(history).withSpec(job.spec().with(before.followingThrough(through)));
    if (!next.fitsAsARemedy()) {
      throw new IllegalArgumentException(
          "it is so far behind job %s that its record has no room for all the values in between"
              .formatted(before.liveName()));
    }
    return next;
  }
}
