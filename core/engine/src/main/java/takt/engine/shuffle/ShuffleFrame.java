package takt.engine.shuffle;

import java.util.List;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Message;
import takt.runtime.ShuffleBuffer;

/**
 * All that one worker has for another at one point of a batch. Its arrival is the only signal that
 * the point is reached, so it is sent even when empty.
 *
 * @param key see {@link FrameKeys}
 * @param sender its rank
 * @param sentAtMs when it was first sent, by the cluster's clock
 * @param detoured whether this copy goes through a third worker
 * @param receiver its rank plus one, or 0 before version 5
 */
@Message(tag = 10)
public record ShuffleFrame(
    long job,
    Fence fence,
    long key,
    int sender,
    long sentAtMs,
    boolean detoured,
    List<ShuffleBuffer> shuffleBuffers,
    byte[] body,
    @Added(5) int receiver) {
  /**
   * A worker that waits asks for frames again, through a third worker.
   *
   * @param atMs by the cluster's clock
   * @param needsAnswer whether to answer even without a frame, to show that the sender lives
   */
  @Message(tag = 11)
  public record Ask(
      long job,
      Fence fence,
      int asker,
      int askerSeat,
      long[] keys,
      long atMs,
      boolean needsAnswer) {}

  /** The answer of a worker that has none of the frames yet. */
  @Message(tag = 12)
  public record NotYet(long job, Fence fence, int seat) {}

  ShuffleFrame forDetour() {
    return with(true, shuffleBuffers);
  }

  ShuffleFrame with(boolean isDetoured, List<ShuffleBuffer> others) {
    return new ShuffleFrame(job, fence, key, sender, sentAtMs, isDetoured, others, body, receiver);
  }
}
