package takt.runtime.exec;

import takt.runtime.Advance;
import takt.runtime.Step;

/**
 * What one batch hands to the next. Methods without a comment are those of {@link
 * takt.runtime.Program}; the defaults are those of a job that hands over nothing.
 */
public interface Feedback {
  Feedback NONE = new Feedback() {};

  /** The phase that reads the source. */
  int SOURCE_PHASE = 0;

  default boolean iterates() {
    return false;
  }

  default int slices() {
    return 1;
  }

  default byte[] firstCarry() {
    return new byte[0];
  }

  /** Which of the plan's phases a batch with this carry runs. */
  default int phase(byte[] carry) {
    return SOURCE_PHASE;
  }

  /** What the column {@code batch} holds in the rows of this step. */
  default long shownBatch(Step step) {
    return step.batch();
  }

  /** Gets no empty partial. */
  default byte[] merge(byte[] carry, byte[] left, byte[] right) {
    throw new IllegalStateException("This job has no partials");
  }

  /** Like {@link #merge}, for partials that may be empty. */
  default byte[] mergeAny(byte[] carry, byte[] left, byte[] right) {
    if (left.length == 0 || right.length == 0) {
      return left.length == 0 ? right : left;
    }
    return merge(carry, left, right);
  }

  default Advance advance(Step step, byte[] partial, boolean inputEnded) {
    throw new IllegalStateException("This job hands nothing on");
  }

  /** Describes the carry. No upgrade may change it. */
  default String shape() {
    return "nothing";
  }
}
