package takt.engine.worker.move;

import java.util.List;
import takt.base.Fence;
import takt.base.Message;
import takt.engine.protocol.CopyAhead;
import takt.engine.worker.batch.Rest;

/**
 * What a member that joins and its partner say beside the pieces of a {@link CopyAhead}. Any of it
 * may be lost, which costs only time.
 */
public final class JoinMessages {
  private JoinMessages() {}

  /**
   * Has the partner copy its state, for as long as it is repeated.
   *
   * @param number another one begins the copy anew
   */
  @Message(tag = 600)
  public record Ask(long job, Fence fence, int seat, long number) {}

  /**
   * Ends the copy.
   *
   * @param rest after a batch that the partner has verified
   * @param tables see {@link takt.runtime.Lane#copyTables}
   * @param pieces bring each key group to exactly that batch
   */
  @Message(tag = 601)
  public record Snapshot(
      long job, Fence fence, long number, Rest rest, long[] tables, List<CopyAhead.Piece> pieces) {}
}
