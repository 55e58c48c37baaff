package takt.engine.coordinator.recovery;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobState;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Control;

/**
 * Decides whether a new attempt goes on with the checkpoint that was under way. Survivors still
 * have their part of it, and rebuilt key groups can be saved again as the replay passes its batch.
 */
final class CheckpointResumption {
  private CheckpointResumption() {}

  /**
   * The checkpoint's order if it can go on, and otherwise null. Every key group that is not rebuilt
   * must be held by exactly one worker, and saved by exactly one.
   *
   * @param workers the answers of those in the layout
   */
  static @Nullable CheckpointOrder checkpoint(
      FencedJob fenced, AttemptLayout layout, List<Control.Stopped> workers) {
    List<Control.Saving> parts =
        workers.stream().map(Control.Stopped::saving).filter(Objects::nonNull).toList();
    BitSet staying = new BitSet();
    staying.set(0, layout.laneOfGroup().length);
    staying.andNot(layout.rebuilt());
    // A stop waits for a checkpoint of its own, which a paced one would only delay.
    if (parts.isEmpty() || staying.isEmpty() || fenced.job().state() != JobState.RUNNING) {
      return null;
    }
    CheckpointOrder order = parts.get(0).order();
    boolean goesOn =
        !fenced.head().ended()
            && !layout.isPaired()
            && order.batch() > fenced.head().checkpoint().batch()
            && parts.stream().allMatch(part -> part.order().equals(order))
            && coverOnce(staying, parts.stream().map(Control.Saving::groups).toList())
            && coverOnce(staying, workers.stream().map(Control.Stopped::groups).toList());
    return goesOn ? order : null;
  }

  private static boolean coverOnce(BitSet wanted, List<int[]> parts) {
    int[] found =
        parts.stream().flatMapToInt(Arrays::stream).filter(wanted::get).sorted().toArray();
    return Arrays.equals(found, wanted.stream().toArray());
  }
}
