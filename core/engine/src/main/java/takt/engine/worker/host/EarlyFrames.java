package takt.engine.worker.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.World;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.shuffle.ShuffleFrame;

/** Frames of an attempt that has not begun here, from workers that have begun it. */
final class EarlyFrames {
  private final long mostBytes;
  private final Deque<ShuffleFrame> frames = new ArrayDeque<>();
  private long sizeBytes;

  /** A member that joins keeps only the last, or it would pass all of them on. */
  private @Nullable ShuffleFrame news;

  EarlyFrames(World world) {
    mostBytes = FrameTransport.ringBytes(world);
  }

  /**
   * @param goesOnWithout whether the others wait for nothing from this worker, and so would send
   *     without end. The oldest frames then go, and can be asked for again.
   */
  void add(ShuffleFrame frame, boolean goesOnWithout) {
    if (goesOnWithout && frame.key() == FrameKeys.NEWS) {
      news = frame;
      return;
    }
    ShuffleBuffers.retain(frame.shuffleBuffers());
    frames.add(frame);
    sizeBytes += frame.keptBytes();
    while (goesOnWithout && sizeBytes > mostBytes) {
      takeOldest(dropped -> {});
    }
  }

  /** Lends out all of them, and drops them. */
  void handTo(Consumer<ShuffleFrame> receiver) {
    while (!frames.isEmpty()) {
      takeOldest(receiver);
    }
    ShuffleFrame last = news;
    news = null;
    if (last != null) {
      receiver.accept(last);
    }
  }

  private void takeOldest(Consumer<ShuffleFrame> receiver) {
    ShuffleFrame frame = frames.remove();
    sizeBytes -= frame.keptBytes();
    receiver.accept(frame);
    ShuffleBuffers.release(frame.shuffleBuffers());
  }
}
