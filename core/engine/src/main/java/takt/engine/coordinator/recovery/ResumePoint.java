package takt.engine.coordinator.recovery;

import takt.base.Fence;
import takt.engine.log.Head;

/**
 * Where the state that workers hold goes on from.
 *
 * @param batch a committed one
 * @param ranBy the attempt that ran it on those workers
 */
public record ResumePoint(long batch, Fence ranBy) {
  public static ResumePoint endOf(Head head) {
    return new ResumePoint(head.committed(), head.writtenBy());
  }
}
