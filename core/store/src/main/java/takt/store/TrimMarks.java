package takt.store;

import java.util.List;
import takt.base.Fence;

/**
 * Which of a job's blocks may be deleted. A worker keeps the highest marks that it has heard, so
 * they never fall.
 *
 * @param output output blocks with a lower batch may go; {@code checkpoint} and {@code lineage} say
 *     the same of their kinds
 * @param spent past attempts, whose uncommitted blocks may go
 * @param deleted whether all of the job's blocks may go
 * @param anchors the checkpoint layers that stay, even if they lie below the mark
 * @param code the same for jars and parameters' files, whose batch is the revision that stored them
 * @param codeKept the revisions whose blocks stay, even if they lie below that mark
 */
public record TrimMarks(
    long job,
    long output,
    long checkpoint,
    long lineage,
    List<Spent> spent,
    boolean deleted,
    List<Layer> anchors,
    long code,
    List<Layer> codeKept) {
  public TrimMarks(
      long job,
      long output,
      long checkpoint,
      long lineage,
      List<Spent> spent,
      boolean deleted,
      List<Layer> anchors) {
    this(job, output, checkpoint, lineage, spent, deleted, anchors, Long.MIN_VALUE, List.of());
  }

  public TrimMarks(
      long job, long output, long checkpoint, long lineage, List<Spent> spent, boolean deleted) {
    this(job, output, checkpoint, lineage, spent, deleted, List.of());
  }

  /** Marks that let only code go. */
  public static TrimMarks ofCode(long job, long mark, List<Layer> kept) {
    long none = Long.MIN_VALUE;
    return new TrimMarks(job, none, none, none, List.of(), false, List.of(), mark, kept);
  }

  /** The blocks of one kind and batch. */
  public record Layer(long batch) {}

  /**
   * An attempt that is over. Of the blocks with its fence, no index names output after {@code
   * lastBatch}, or a checkpoint after {@code lastCheckpoint}.
   */
  public record Spent(Fence fence, long lastBatch, long lastCheckpoint) {}
}
