package takt.api.connector;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Logs that can store entries and <em>hold</em> them back from readers until they are
 * <em>open</em>. Held entries count in every {@link Tip}, and in the ends that readers are told.
 * Only Takt's own connectors can be such.
 */
public interface GatedLogs extends Logs {
  /** Whether the system that has the logs can hold entries. */
  enum Gate {
    ABSENT,
    UNKNOWN,
    PRESENT
  }

  /**
   * An append that opens the log's entries before an index for good, and holds the others. That
   * index lies between two chunks, or outside them. Nothing is held unless the gate is {@link
   * Gate#PRESENT}.
   */
  record Write(Append append, long open) {}

  /**
   * Opens a log's durable entries before an index.
   *
   * @param from a tip of the log that has no more entries than that
   */
  record Opening(int log, Tip from, long entries) {}

  /** Computes nothing. It leaves {@link Gate#UNKNOWN} at most once. */
  Gate gate();

  /** Like {@link #append}. */
  List<CompletableFuture<Tip>> write(List<Write> writes, long timeMs);

  /**
   * Opens entries sooner than the next write would. That may fail, and a log may forget it, without
   * a word.
   */
  void open(List<Opening> openings);

  /** Whether any log would hold entries of this job if it forgot its {@link Opening}s. */
  CompletableFuture<Boolean> holdsAny();
}
