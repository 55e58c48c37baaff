package takt.api.connector;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The log that decides the cuts of a source's partition 0, without which no batch commits. A job
 * takes nothing from it beyond a {@link OwnershipRecord} that names it as an original job. So a
 * batch whose cut was decided after that ownership record is the restored job's alone. Only Takt's
 * own connectors can have such a log.
 */
public interface RestorableCuts {
  /** A provider whose sources may have such a log. */
  interface Provider extends SourceProvider {
    /** Connects to nothing. */
    Optional<RestorableCuts> cutsOf(String pinned) throws IOException;
  }

  /**
   * Says which job has an archive, and what it has stored there.
   *
   * @param serial how many descriptions the job has written
   * @param terms a hash of all in the last one that a restored job must know
   * @param originalJobs the jobs that had the archive before
   */
  record OwnershipRecord(long job, long serial, long terms, List<Long> originalJobs) {}

  /**
   * What the log has from some time to its end.
   *
   * @param decidedMs the time up to which it has decided the cuts; 0 if it decides none
   */
  record Tail(List<OwnershipRecord> ownershipRecords, long decidedMs) {}

  /** Blocks until the ownership record is durable. */
  void file(OwnershipRecord ownershipRecord, long timeMs) throws IOException;

  /** Blocks. */
  Tail readFrom(long timeMs) throws IOException;

  /** A cut ends here only if the log has reached the opening of the returned batch. */
  long batchNeededFor(Position end);

  /**
   * Whether the operator lets a stuck restored job change batches that its original may have
   * committed.
   */
  boolean acceptsOtherAnswers();
}
