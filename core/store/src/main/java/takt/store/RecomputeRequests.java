package takt.store;

import takt.base.Message;

/** What a reader and the worker that makes lost output again say to each other. */
public final class RecomputeRequests {
  private RecomputeRequests() {}

  /** No worker in reach has this output. It is repeated for as long as the reader waits. */
  @Message(tag = 44)
  public record Lost(long ticket, BlockId block) {}

  /**
   * Answers a {@link Lost}.
   *
   * @param sentence how far the work has come, or why it cannot be done and what would help
   */
  @Message(tag = 45)
  public record Progress(long ticket, String sentence) {}
}
