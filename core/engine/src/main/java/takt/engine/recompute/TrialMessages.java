package takt.engine.recompute;

import java.util.List;
import takt.base.Message;
import takt.engine.job.Findings;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.runtime.Errors;

/** What a coordinator and the workers say to each other about a {@link TrialRun}. */
public final class TrialMessages {
  private TrialMessages() {}

  /**
   * What some batches are run with, in place of what they had.
   *
   * @param revision of the code
   * @param values they replace or drop the batches' own
   */
  public record Variant(int revision, List<Parameter> values) {}

  /**
   * Is repeated until it is answered. The trial ends if it is not.
   *
   * @param job its record, which lists the variant's code
   * @param mostBytes a state that takes more of a checkpoint is not loaded
   */
  @Message(tag = 650)
  public record Asked(long question, JobRecord job, Variant variant, long mostBytes) {}

  /** Answers {@link Asked} once the trial is over. */
  @Message(tag = 651)
  public record Found(long question, Findings findings) {}

  /**
   * Makes a round one of a trial's two, which run the same batches from the same state.
   *
   * @param isFirst whether it runs them as they were, to have something to compare with
   */
  public record Pass(Variant variant, boolean isFirst) {}

  /**
   * What some workers made in a pass.
   *
   * @param missing the first pass's rows that this one has not made; likewise the other way round
   */
  public record Counts(
      long records, long rows, long missing, long added, long rejects, Errors errors) {
    static final Counts NONE = new Counts(0, 0, 0, 0, 0, Errors.NONE);

    Counts plus(Counts other) {
      return new Counts(
          records + other.records,
          rows + other.rows,
          missing + other.missing,
          added + other.added,
          rejects + other.rejects,
          errors.plus(other.errors));
    }
  }
}
