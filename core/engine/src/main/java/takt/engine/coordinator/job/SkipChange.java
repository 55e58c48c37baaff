package takt.engine.coordinator.job;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import takt.api.connector.Position;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.log.Head;
import takt.runtime.Skip;

/**
 * Adds a {@link Skip} to a job's parameters, and ends those that have done their work, so that they
 * leave the record when their batches leave the log.
 *
 * @param cuts those of some committed batch
 */
public record SkipChange(
    Skip skip, List<Position> cuts, ChangeToken token, CompletableFuture<Long> done)
    implements ParameterChanges.Request {
  /** The record travels in every attempt's start, and a skip takes about 50 bytes of it. */
  public static final int MAX_SKIPS = 1000;

  /** Whether a batch with these cuts, or one before it, has taken the record. */
  public static boolean isBefore(Skip skip, List<Position> cuts) {
    return skip instanceof Skip.Input input
        && cuts.stream()
            .anyMatch(cut -> cut.partition() == input.partition() && input.offset() < cut.offset());
  }

  public static IllegalArgumentException tooLate(Skip skip) {
    return new IllegalArgumentException(skip.text() + " is committed already, and stays as it is");
  }

  /** It holds for any code, so it need not wait for an upgrade. */
  @Override
  public long firstBatch(JobRecord job, long committed) {
    return committed + 1;
  }

  @Override
  public JobRecord appliedTo(JobRecord job, Head head) {
    if (head.ended()) {
      throw new IllegalArgumentException("the job has ended");
    }
    if (isOver(skip, head)) {
      throw tooLate(skip);
    }
    long from = firstBatch(job, head.committed());
    List<Parameter> history = job.parameters();
    for (String name : Parameter.valuesAt(history, Long.MAX_VALUE).keySet()) {
      if (Skip.ofParameter(name).filter(earlier -> isOver(earlier, head)).isPresent()) {
        history = new Parameter(name, "", from).addedTo(history);
      }
    }
    if (!Parameter.valuesAt(history, from).containsKey(skip.parameter())) {
      history = new Parameter(skip.parameter(), Skip.PARAMETER_VALUE, from).addedTo(history);
    }
    JobRecord next = job.withParameters(history);
    if (history.stream().filter(one -> Skip.isParameter(one.name()) && !one.drops()).count()
            > MAX_SKIPS
        || !next.fitsAsARemedy()) {
      throw new IllegalArgumentException(
          "the job's record is full, with up to %d skips, until retention removes their batches; upgrade to code that rejects such records"
              .formatted(MAX_SKIPS));
    }
    return next;
  }

  private boolean isOver(Skip some, Head head) {
    return some instanceof Skip.Firing firing
        ? firing.batch() <= head.committed()
        : isBefore(some, cuts);
  }
}
