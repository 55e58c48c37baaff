package takt.engine.coordinator.job;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.code.Defects;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;

/**
 * Replaces a job's supervisor that has met an exception which nothing foresaw, so that the leader
 * and its other jobs go on. It trusts nothing that the supervisor held: it fences the job, fails it
 * if that is not its first, and starts a new one from the stored record.
 */
record SupervisorReplacement(LeaderTerm term, Registry jobs, JobRecord broken) {
  /** Where supervisors are made and kept. */
  interface Registry {
    void add(LeaderTerm term, JobRecord record, int version);

    void remove(long id);
  }

  private static final Logger LOG = LoggerFactory.getLogger(SupervisorReplacement.class);

  static void log(JobRecord job, Throwable defect) {
    LOG.error("Job {} has met an error on this coordinator", job.spec().name(), defect);
  }

  void begin(Throwable defect) {
    boolean fails = term.defects().isRepeat(broken.id(), defect);
    String why = fails ? Defects.describe(term.context().config().id(), defect) : "";
    new MetastoreCalls(term.scope())
        .latest(
            MetastorePaths.job(broken.spec().name()),
            found -> {
              if (found == null) {
                jobs.remove(broken.id());
              } else {
                replace(JobRecord.FORMAT.decode(found.data()), found.version(), why);
              }
            });
  }

  /** An empty reason leaves the job in its state. */
  private void replace(JobRecord job, int version, String why) {
    if (!job.state().isActive()) {
      jobs.add(term, job, version);
      return;
    }
    JobEntry entry = new JobEntry(term, term.scope(), job, version);
    JobRecord next = why.isEmpty() ? job : job.withState(JobState.FAILED, why);
    entry.store(
        next.withFence(entry.newFence()), () -> jobs.add(term, entry.record(), entry.version()));
  }
}
