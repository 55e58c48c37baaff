package takt.engine.coordinator;

import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** What each job asks about all the others. It is worked out once for every change among them. */
public final class ActiveJobs {

  private final Collection<? extends LedJob> jobs;
  private long @Nullable [] submittedAtMs;

  ActiveJobs(Collection<? extends LedJob> jobs) {
    this.jobs = jobs;
  }

  /** Hears that a job has come, or has changed its state. Only inactive ones go. */
  public void changed() {
    submittedAtMs = null;
  }

  public int count() {
    return sorted().length;
  }

  public int submittedBefore(long timeMs) {
    long[] times = sorted();
    int found = Arrays.binarySearch(times, timeMs);
    int first = found < 0 ? ~found : found;
    while (first > 0 && times[first - 1] == timeMs) {
      first--;
    }
    return first;
  }

  private long[] sorted() {
    if (submittedAtMs == null) {
      submittedAtMs =
          jobs.stream()
              .map(LedJob::record)
              .filter(job -> job.state().isActive())
              .mapToLong(job -> job.traits().submittedAtMs())
              .sorted()
              .toArray();
    }
    return submittedAtMs;
  }
}
