package takt.engine.meta;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;

/** Names the jobs whose jars have tolerant rules, before they have to wait for an upgrade. */
public final class TolerantJobs {
  /** Follows a job's name. */
  public static final String NOTICE =
      "has a jar with the tolerant rules of an earlier release, under which no new batch runs once"
          + " all nodes are upgraded. Rebuild the jar with its libraries, and give it to 'takt"
          + " upgrade'";

  private static final Logger LOG = LoggerFactory.getLogger(TolerantJobs.class);

  private TolerantJobs() {}

  public static boolean needsUpgrade(JobRecord job) {
    return job.state() != JobState.FINISHED && job.latestCode().isTolerant();
  }

  /** For a node that starts while an upgrade of Takt is under way, whichever release leads. */
  public static void log(Scope scope) {
    MetastoreCalls meta = new MetastoreCalls(scope.containing(TolerantJobs::logFailure));
    meta.recent(
        MetastorePaths.ROSTER,
        roster -> {
          if (roster != null && !MetastorePaths.ROSTER_FORMAT.decode(roster.data()).hasLevel(6)) {
            meta.list(MetastorePaths.JOBS, names -> log(meta, names));
          }
        });
  }

  private static void log(MetastoreCalls meta, List<String> names) {
    meta.recentOf(
        names.stream().map(MetastorePaths::job).toList(),
        found ->
            found.values().stream()
                .map(Metastore.Found::data)
                .map(JobRecord.FORMAT::decode)
                .filter(TolerantJobs::needsUpgrade)
                .forEach(job -> LOG.warn("Job {} {}", job.spec().name(), NOTICE)));
  }

  private static void logFailure(Throwable why) {
    LOG.warn("The jobs could not be checked for tolerant rules", why);
  }
}
