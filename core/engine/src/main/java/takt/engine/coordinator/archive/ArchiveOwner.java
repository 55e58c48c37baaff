package takt.engine.coordinator.archive;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;

/** What an {@link Archiver} needs of its job. */
public interface ArchiveOwner {
  JobRecord record();

  CompletableFuture<Export.Connectors> connectorFacts();

  /** Whether it cannot run its next batch without a change. */
  boolean isStuck();

  /** Hears that an attempt may now be {@linkplain Archiver#allowsAttempt allowed}. */
  void archived();

  /**
   * Gives the job the parameters of an earlier record, and forgets the requests that have changed
   * them since. It leaves a record alone that no longer fits.
   */
  void takeBack(Predicate<JobRecord> fits, JobRecord confirmed, Runnable done);

  void fail(String why);
}
