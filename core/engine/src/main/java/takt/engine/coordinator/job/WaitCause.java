package takt.engine.coordinator.job;

import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Heartbeat;

/**
 * What the coordinator sees a job wait for.
 *
 * @param what a noun phrase
 * @param remedy a whole sentence
 */
public record WaitCause(String what, String remedy) {
  public static final String REGAIN_HOST =
      "start another host's workers, or give them up with 'takt retire --force'.";

  public static final String CHECK_WORKERS = "Check that the workers run, and read their logs.";

  static final WaitCause METASTORE =
      new WaitCause(
          "the metastore", "Check that most of its members run, and have room on their disks.");

  static final WaitCause SINK =
      new WaitCause(
          "its sink to take committed batches",
          "Check that the sink runs, and that the workers can reach it.");

  static final WaitCause ARCHIVE =
      new WaitCause(
          "its archive to have its code and parameters",
          "Check that the archive's store runs, and that all nodes can reach it.");

  public static final WaitCause WARM_UP =
      new WaitCause(
          "workers to get its code compiled", "It starts by itself within half a minute.");

  static final WaitCause FIRST_RECORD =
      new WaitCause("the source's first record", "It starts by itself when one comes.");

  /** The same cause while only one of several hosts has workers up. */
  WaitCause onOneHost() {
    return new WaitCause(
        what,
        remedy
            + " Only one host has workers up, and commits wait once the metastore holds too much lineage: "
            + REGAIN_HOST);
  }

  /**
   * What a running attempt waits for, by its committer's last heartbeat.
   *
   * @param ending whether it has nothing left to run
   */
  static WaitCause of(JobRecord job, Heartbeat.Commits commits, boolean ending) {
    if (commits.metastoreStalledMs() >= FailureTuning.METASTORE_SLOW_MS) {
      return METASTORE;
    }
    if (ending) {
      return job.spec().sink().isOutside() ? SINK : METASTORE;
    }
    if (commits.rebuilding()) {
      return new WaitCause(
          "key groups to be rebuilt from batch " + (commits.checkpointed() + 1),
          "That ends by itself, and sooner with a shorter --checkpoint.");
    }
    return job.state() == JobState.STOPPING
        ? new WaitCause("its last checkpoint to be stored", "Check the workers' disks.")
        : new WaitCause(
            "the workers to finish and store its next batch",
            "If batches are not meant to take so long, check the workers' load, disks and logs.");
  }
}
