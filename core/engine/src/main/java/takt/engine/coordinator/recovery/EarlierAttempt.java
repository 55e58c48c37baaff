package takt.engine.coordinator.recovery;

import takt.base.Fence;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Members;

/**
 * The last attempt that this coordinator started for a job.
 *
 * @param members its latest, also without pairs
 * @param onFirsts see {@link AttemptLayout#onFirsts}; without pairs, the layout itself
 */
public record EarlierAttempt(
    Fence fence, AttemptLayout layout, Members members, AttemptLayout onFirsts) {
  public static EarlierAttempt of(Fence fence, AttemptLayout layout, Members members) {
    return new EarlierAttempt(
        fence, layout, members, layout.isPaired() ? layout.onFirsts(members) : layout);
  }

  public boolean isPaired() {
    return layout.isPaired();
  }
}
