package takt.server.job;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import takt.api.Job;
import takt.jobs.AdCampaignJob;
import takt.jobs.EmptyIterationJob;
import takt.jobs.FraudJob;
import takt.jobs.KMeansJob;
import takt.jobs.RefitJob;
import takt.jobs.TreesJob;

/** The jobs that can be submitted by name. */
public final class BuiltInJobs {
  private static final Map<String, Supplier<Job>> JOBS = new TreeMap<>();

  static {
    JOBS.put("fraud", FraudJob::new);
    JOBS.put("refit", RefitJob::new);
    JOBS.put("trees", TreesJob::new);
    JOBS.put("kmeans", KMeansJob::new);
    JOBS.put("ad-campaigns", AdCampaignJob::new);
    JOBS.put("empty-iteration", EmptyIterationJob::new);
  }

  private BuiltInJobs() {}

  public static Set<String> names() {
    return JOBS.keySet();
  }

  public static Job named(String name) {
    Supplier<Job> job = JOBS.get(name);
    if (job == null) {
      throw new IllegalArgumentException(
          "there is no built-in job '" + name + "'; give one of " + names() + ", or a jar");
    }
    return job.get();
  }
}
