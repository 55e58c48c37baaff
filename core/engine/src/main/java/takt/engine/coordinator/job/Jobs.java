package takt.engine.coordinator.job;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.policy.Intervals;

/** The supervisors of a leader's jobs. */
public final class Jobs implements SupervisorReplacement.Registry {
  private final Map<Long, JobSupervisor> byId = new TreeMap<>();
  private final BiConsumer<LeaderTerm, JobSupervisor> onAdded;

  public Jobs(BiConsumer<LeaderTerm, JobSupervisor> onAdded) {
    this.onAdded = onAdded;
  }

  public Collection<JobSupervisor> all() {
    return byId.values();
  }

  public @Nullable JobSupervisor get(long id) {
    return byId.get(id);
  }

  @Override
  public void add(LeaderTerm term, JobRecord record, int version) {
    begin(term, list(term, record, version));
  }

  /**
   * Takes over the stored jobs. All are known at once. If they are many, they begin one after
   * another, those with short batches first, or the loop would be too late for the lease.
   */
  public void takeOver(LeaderTerm term, Collection<Metastore.Found> stored) {
    List<JobSupervisor> all =
        stored.stream()
            .map(found -> list(term, JobRecord.FORMAT.decode(found.data()), found.version()))
            .sorted(Comparator.comparingLong(Jobs::patienceMs))
            .toList();
    for (int i = 0; i < all.size(); i++) {
      JobSupervisor job = all.get(i);
      if (i < Intervals.JOBS_A_TURN) {
        begin(term, job);
      } else {
        job.scope().after(i * Intervals.TAKEOVER_MS_A_JOB, () -> begin(term, job));
      }
    }
  }

  private static long patienceMs(JobSupervisor job) {
    return job.record().state().isActive()
        ? job.record().spec().settings().intervalMs()
        : Long.MAX_VALUE;
  }

  private JobSupervisor list(LeaderTerm term, JobRecord record, int version) {
    JobSupervisor job = new JobSupervisor(term, this, record, version);
    byId.put(record.id(), job);
    term.activeJobs().changed();
    return job;
  }

  private void begin(LeaderTerm term, JobSupervisor job) {
    job.begin();
    onAdded.accept(term, job);
  }

  @Override
  public void remove(long id) {
    JobSupervisor job = byId.remove(id);
    if (job != null) {
      job.close();
    }
  }
}
