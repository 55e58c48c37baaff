package takt.engine.coordinator.job;

import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.log.Head;

/**
 * A time in which a running job has no attempt, so that its log stays as it is. It is in the
 * leader's memory alone, and the job goes on as before under the next leader.
 */
public final class Pause {
  /**
   * Where the job stands.
   *
   * @param fence under which nothing runs
   */
  public record Point(Fence fence, Head head, int headVersion) {}

  private final WaitCause cause;
  private @Nullable Point point;

  /**
   * @param awaited what the job waits for, as a noun phrase
   */
  public Pause(String awaited) {
    cause = new WaitCause(awaited, "That ends by itself.");
  }

  /** Null until the job is fenced. */
  public @Nullable Point point() {
    return point;
  }

  WaitCause cause() {
    return cause;
  }

  void reached(Point fenced) {
    point = fenced;
  }
}
