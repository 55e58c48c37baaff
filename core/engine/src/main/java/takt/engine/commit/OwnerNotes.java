package takt.engine.commit;

import java.util.NavigableSet;
import java.util.TreeSet;
import takt.engine.log.Manifest;
import takt.engine.log.Owners;
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.shuffle.HandoutRound;

/**
 * Decides which manifests name the {@link Owners}: an attempt's first after another's commit, and
 * the first after each checkpoint. So a recomputation knows the owners of every batch, whichever
 * checkpoint it starts from.
 *
 * <p>The root's second member may not have heard of the first one's order when it commits. So with
 * pairs, checkpoints end only at {@linkplain CheckpointTuning#PAIRED_ALIGNMENT aligned} batches,
 * and the second names the owners after each of those.
 */
final class OwnerNotes {
  private final byte[] packed;
  private final NavigableSet<Long> dueAfter = new TreeSet<>();

  /** A checkpoint that is ordered at the attempt's start may end at any batch up to this one. */
  private final long unalignedThrough;

  private final long alignment;
  private long last;

  /**
   * @param furthest no window that is widened for a backlog reaches beyond this batch by now
   */
  OwnerNotes(AttemptStart start, AttemptLayout layout, long furthest) {
    packed = HandoutRound.ownersOf(layout, start.byMarks()).pack();
    long fitting =
        CheckpointPolicy.leadMs(start.job()) / start.job().spec().settings().intervalMs();
    alignment =
        !layout.isPaired()
            ? 1
            : Math.min(
                CheckpointTuning.PAIRED_ALIGNMENT, Long.highestOneBit(Math.max(1, fitting / 2)));
    last = start.committed().batch();
    unalignedThrough = Math.max(last, furthest) + CommitTuning.MAX_WINDOW;
  }

  /** The batch for a checkpoint: the earliest possible, or with pairs the next aligned one. */
  long checkpointBatch(long earliest) {
    return earliest | (alignment - 1);
  }

  void checkpointOrdered(long batch) {
    dueAfter.add(batch);
  }

  /**
   * Adds the note to the next batch that has been run, if a checkpoint may end just before it.
   *
   * @param counted the batch of the head's checkpoint, which a partner may have taken
   */
  Manifest maybeNote(Manifest manifest, boolean isSecond, long counted) {
    long batch = manifest.batch();
    boolean due =
        dueAfter.lower(batch) != null
            || (last <= counted && counted < batch)
            || (isSecond
                && (last <= unalignedThrough
                    || Math.floorDiv(last, alignment) < batch / alignment));
    dueAfter.headSet(batch).clear();
    last = batch;
    return due ? note(manifest) : manifest;
  }

  Manifest note(Manifest manifest) {
    return manifest.withOwners(packed);
  }
}
