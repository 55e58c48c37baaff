package takt.engine.protocol;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A heartbeat's jobs. Each of the leader's jobs looks for itself and for these sums in every
 * heartbeat.
 */
final class JobsById extends AbstractList<Heartbeat.Job> {
  private final List<Heartbeat.Job> jobs;
  private final Map<Long, Heartbeat.Job> byId = new HashMap<>();

  final long microsPerSecond;
  final long stateBytes;

  JobsById(List<Heartbeat.Job> jobs) {
    this.jobs = jobs;
    jobs.forEach(job -> byId.putIfAbsent(job.id(), job));
    microsPerSecond = sum(Heartbeat.Load::microsPerSecond);
    stateBytes = sum(Heartbeat.Load::stateBytes);
  }

  private long sum(Function<Heartbeat.Load, long[]> part) {
    return jobs.stream().map(Heartbeat.Job::load).map(part).flatMapToLong(LongStream::of).sum();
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
