package takt.engine.migrations;

import java.util.List;
import takt.base.Fence;
import takt.base.Message;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;

/**
 * Releases up to 0.5.0 protected a job with <em>twins</em>: two attempts, on two halves of the
 * workers, of which either could commit a batch. This release starts none, and ends those that it
 * meets while a cluster is upgraded.
 *
 * <ul>
 *   <li>A leader adopts no job that {@linkplain #areIn has them}. Its first write names one attempt
 *       and so fences both, and the state of the one that committed last goes on.
 *   <li>A worker takes part in an earlier leader's first twin as in any attempt, and refuses the
 *       second.
 *   <li>A committer that is {@linkplain #hasOvertaken overtaken} gives up, and the earlier leader
 *       goes on with the second twin.
 * </ul>
 *
 * <p>Their output needs nothing. A manifest names its blocks by the fence that stored them, and the
 * other twin's blocks expire with their neighbours.
 */
public final class Twins {
  /** Why a worker does not start a second twin. */
  public static final String REFUSAL =
      "this worker's release has pairs in place of twins, and they form once all nodes have it";

  /** Why a committer gives up. */
  public static final String OVERTAKEN = "the twin that an earlier release started has committed";

  private Twins() {}

  /** Whether a stored record names two attempts, or that of a start is for the second. */
  public static boolean areIn(JobRecord job) {
    return job.twin() != null;
  }

  /** Whether another attempt has committed since an attempt without pairs knew the head. */
  public static boolean hasOvertaken(Fence attempt, Head known, Head now) {
    return now.committed() > known.committed() && !now.writtenBy().equals(attempt);
  }

  /** The part of a committer's news that only earlier workers read. */
  public record News(long committed, long storeAfterMs, boolean isFirst, List<Winners> winners) {
    /** Has them store all rows at once, and do all work. */
    public static News alone(long committed) {
      return new News(committed, 0, true, List.of());
    }
  }

  /** Which of 64 batches one twin has committed. */
  public record Winners(Fence fence, long window, long batches) {}

  /**
   * An earlier leader's order to do no more in a twin that is fenced. That leader starts no other
   * until all have answered, so no worker does.
   */
  @Message(tag = 140)
  public record Halt(long epoch, long job, Fence fence) {}

  /** An earlier worker's answer. */
  @Message(tag = 141)
  public record Halted(long job, Fence fence, int seat, long confirmed, long keptAfter) {}
}
