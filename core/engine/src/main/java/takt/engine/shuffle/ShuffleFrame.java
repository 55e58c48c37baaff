package takt.engine.shuffle;

import java.util.List;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Message;
import takt.runtime.ShuffleBuffer;

/**
 * All that one place has for another at one point of a batch, or of each of a range of batches. Its
 * arrival is the only signal that the point is reached, so it is sent even when empty.
 *
 * @param key see {@link FrameKeys}
 * @param sender its rank
 * @param sentAtMs when it was first sent, by the cluster's clock
 * @param detoured whether this copy goes through a third worker
 * @param receiver its rank plus one, or 0 before version 5
 * @param batches how many its range has, from the key's on; 0 if it is for the key alone
 * @param seat with pairs, that of the member that made it
 * @param revision with pairs, that of the code that made its last batch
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
    @Added(5) int receiver,
    @Added(6) long batches,
    @Added(6) int seat,
    @Added(6) int revision) {
  /** About what it takes to keep a frame, beyond its body and its shuffle buffers. */
  private static final int BARE_BYTES = 256;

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

  public long lastBatch() {
    return FrameKeys.batchOf(lastKey());
  }

  /** What it is for, in a word. */
  public String purpose() {
    if (key < 0) {
      return key == FrameKeys.NEWS ? "news" : "partners";
    }
    return FrameKeys.hasRecords(key) ? "records" : "receipts";
  }

  /** What it takes in memory. */
  public long keptBytes() {
    return BARE_BYTES + body.length + ShuffleBuffers.sizeBytes(shuffleBuffers);
  }

  long firstBatch() {
    return FrameKeys.batchOf(key);
  }

  long lastKey() {
    return FrameKeys.lastOf(key, batches);
  }

  boolean isOfRange() {
    return batches > 0;
  }

  /** Whether it is a frame for a key. */
  boolean has(long other) {
    return key <= other && other <= lastKey() && FrameKeys.pointOf(other) == FrameKeys.pointOf(key);
  }

  ShuffleFrame forDetour() {
    return with(true, shuffleBuffers);
  }

  ShuffleFrame with(boolean isDetoured, List<ShuffleBuffer> others) {
    return new ShuffleFrame(
        job,
        fence,
        key,
        sender,
        sentAtMs,
        isDetoured,
        others,
        body,
        receiver,
        batches,
        seat,
        revision);
  }
}
