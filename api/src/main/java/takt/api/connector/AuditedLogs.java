package takt.api.connector;

import org.jspecify.annotations.Nullable;

/**
 * Logs that can lose entries before others that they keep, and so are read for such gaps. A log
 * loses nothing within a <em>term</em>, such as that of a partition's leader. A {@link #find} in a
 * new term begins the reading. Only Takt's own connectors can be such.
 */
public interface AuditedLogs extends Logs {
  /**
   * A term in which a log was read to its end, and had no gap.
   *
   * @param identity as in a {@link Tip}
   */
  record Term(long identity, int number) {}

  /** Null while the log's present term is not known to be sound. */
  @Nullable Term soundTerm(int log);

  /** Hears what {@link #soundTerm} has said elsewhere. Nothing waits for a reading in that term. */
  void recall(int log, Term sound);

  /**
   * Returns if the log had no gap at its last {@link #find}. While that is not known, it throws,
   * and has the reading go at full speed for some seconds.
   */
  void requireSound(int log) throws LogException;
}
