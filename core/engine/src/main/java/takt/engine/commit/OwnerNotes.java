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
 * <p>A second twin does not hear of the first one's checkpoints before they count. So with twins,
 * checkpoints end only at {@linkplain CheckpointTuning#TWIN_ALIGNMENT aligned} batches, and the
 * second twin names the owners after each of those. Once promoted, it has seen the last that
 * counted.
 */
final class OwnerNotes {
  private final byte[] packed;
  private final NavigableSet<Long> dueAfter = new TreeSet<>();

  /** A checkpoint that was ordered before there was a twin may end at any batch up to this one. */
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
        Math.min(CheckpointTuning.TWIN_ALIGNMENT, Long.highestOneBit(Math.max(1, fitting / 2)));
    last = start.committed().batch();
    unalignedThrough = Math.max(last, furthest) + CommitTuning.MAX_WINDOW;
  }

  /** The batch for a checkpoint: the earliest possible, or with twins the next aligned one. */
  long checkpointBatch(long earliest, TwinRole role) {
    return role == TwinRole.ALONE ? earliest : earliest | (alignment - 1);
  }

  void checkpointOrdered(long batch) {
    dueAfter.add(batch);
  }

  /**
   * Adds the note to the next batch that has been run, if a checkpoint may end just before it.
   *
   * @param counted the batch of the head's checkpoint, which another attempt may have taken
   */
  Manifest maybeNote(Manifest manifest, TwinRole role, long counted) {
    long batch = manifest.batch();
    boolean due =
        dueAfter.lower(batch) != null
            || (last <= counted && counted < batch)
            || (role == TwinRole.SECOND_TWIN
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
