package takt.engine.protocol;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A heartbeat's jobs. Each of the leader's jobs looks for itself in every heartbeat. */
final class JobsById extends AbstractList<Heartbeat.Job> {
  private final List<Heartbeat.Job> jobs;
  private final Map<Long, Heartbeat.Job> byId = new HashMap<>();

  JobsById(List<Heartbeat.Job> jobs) {
    this.jobs = jobs;
    jobs.forEach(job -> byId.putIfAbsent(job.id(), job));
  }

  Heartbeat.@Nullable Job withId(long id) {
    return byId.get(id);
  }

  @Override
  public Heartbeat.Job get(int index) {
    return jobs.get(index);
  }

  @Override
  public int size() {
    return jobs.size();
  }
}
