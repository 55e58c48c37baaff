package takt.api.connector;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The log that decides the cuts of a source's partition 0, without which no batch commits. A job
 * takes nothing from it beyond a {@link Deed} that names it as a forebear. So a batch whose cut was
 * decided after that deed is the heir's alone. Only Takt's own connectors can have such a log.
 */
public interface HeritableCuts {
  /** A provider whose sources may have such a log. */
  interface Provider extends SourceProvider {
    /** Connects to nothing. */
    Optional<HeritableCuts> cutsOf(String pinned) throws IOException;
  }

  /**
   * Says which job has an archive, and what it has stored there.
   *
   * @param serial how many descriptions the job has written
   * @param terms a hash of all in the last one that an heir must know
   * @param forebears the jobs that had the archive before
   */
  record Deed(long job, long serial, long terms, List<Long> forebears) {}

  /**
   * What the log has from some time to its end.
   *
   * @param decidedMs the time up to which it has decided the cuts; 0 if it decides none
   */
  record Tail(List<Deed> deeds, long decidedMs) {}

  /** Blocks until the deed is durable. */
  void file(Deed deed, long timeMs) throws IOException;

  /** Blocks. */
  Tail readFrom(long timeMs) throws IOException;

  /** A cut ends here only if the log has reached the opening of the returned batch. */
  long batchNeededFor(Position end);

  /** Whether the operator lets a stuck heir change batches that its forebear may have committed. */
  boolean acceptsOtherAnswers();
}
