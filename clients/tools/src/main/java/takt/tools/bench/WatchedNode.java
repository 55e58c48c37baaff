package takt.tools.bench;

import java.util.function.BooleanSupplier;

/** A job under load, as the one who injects faults sees it. */
public interface WatchedNode {
  /** The last batch that a reader has seen. */
  long lastBatch();

  /**
   * Waits for a condition, and says whether it came true before the job ended.
   *
   * @throws takt.client.TaktException if the job stalls
   */
  boolean await(BooleanSupplier condition);

  /** Notes something that fails the check. */
  void problem(String text);
}
