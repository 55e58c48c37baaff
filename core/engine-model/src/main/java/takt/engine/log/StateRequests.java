package takt.engine.log;

import java.util.List;
import takt.base.Message;

/** What a client that finds no copy of a job's last checkpoint says to a worker, and hears. */
public final class StateRequests {
  private StateRequests() {}

  /**
   * Asks for the last checkpoint to be made again, or for one after the last batch of a job that
   * does not run. Repeated until that has ended.
   */
  @Message(tag = 522)
  public record Lost(long job, long batch) {}

  /**
   * @param made the layers of an equal checkpoint, once they have all their copies; or none
   * @param refusal why there will be none, as a clause; or empty
   */
  @Message(tag = 523)
  public record Progress(Lost lost, List<Checkpoint.Layer> made, String refusal) {}
}
