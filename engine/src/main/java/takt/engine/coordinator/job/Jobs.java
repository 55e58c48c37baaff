package takt.engine.coordinator.job;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;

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
    JobSupervisor job = new JobSupervisor(term, this, record, version);
    byId.put(record.id(), job);
    term.activeJobs().changed();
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
