package takt.engine.log;

import org.jspecify.annotations.Nullable;
import takt.base.Message;
import takt.runtime.KeyEntries;

/** What a client that wants one key's live state says to a worker, and hears. */
public final class KeyRead {
  private KeyRead() {}

  /**
   * @param revision of the code by whose shape the key is encoded
   * @param leastBatch one that is committed. A worker that has not heard so waits for the news, and
   *     a fenced one never gets it, so neither answers with less.
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Query(
      long job, int revision, String state, int group, long[] key, long leastBatch) {}

  /** Repeated until it is answered. */
  @Message(tag = 470)
  public record Ask(long ticket, Query query) {}

  /** The key's state after a committed batch. */
  @Message(tag = 471)
  public record Answer(long ticket, long batch, KeyEntries entries) {}

  /**
   * @param owner the address of the worker that has the key group in this one's attempt, if it
   *     knows
   */
  @Message(tag = 472)
  public record NotHere(long ticket, @Nullable String owner) {}
}
