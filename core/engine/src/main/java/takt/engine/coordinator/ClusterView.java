package takt.engine.coordinator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.meta.Protection;
import takt.engine.meta.StandstillMessages.StandstillsAre;
import takt.engine.protocol.Heartbeat;

/**
 * What the leading coordinator knows now. Commits are not in it; read those from the log.
 *
 * @param nowMs the cluster's clock
 * @param heartbeats the latest of each worker, by its id
 * @param events the latest few hundred, oldest first
 * @param messagesSent to workers and coordinators, since this process started; likewise received
 */
public record ClusterView(
    long epoch,
    long nowMs,
    Roster roster,
    Map<String, Heartbeat> heartbeats,
    List<Job> jobs,
    List<Event> events,
    long messagesSent,
    long messagesReceived) {
  /**
   * One job.
   *
   * @param waitingFor why it makes no progress, if the coordinator knows a reason; else empty
   * @param committer the id of the worker that commits; empty between attempts
   * @param groupStart the first of the current group of batches
   * @param twinWorkers the second members of its places, beside {@code workers}; 0 without pairs
   * @param twinInStep whether each place has two members, of which either could go on alone with no
   *     batch late
   * @param pairs for each place of a paired job, the ids of its members
   * @param protection null unless the job is running
   */
  public record Job(
      JobRecord record,
      String waitingFor,
      String committer,
      int workers,
      long groupStart,
      long groupSize,
      long plannedThrough,
      int twinWorkers,
      boolean twinInStep,
      List<List<String>> pairs,
      @Nullable Protection protection) {
    public StandstillsAre.Running running() {
      return new StandstillsAre.Running(record.spec().name(), protection, pairs);
    }

    public Job with(Protection its) {
      return new Job(
          record,
          waitingFor,
          committer,
          workers,
          groupStart,
          groupSize,
          plannedThrough,
          twinWorkers,
          twinInStep,
          pairs,
          its);
    }
  }

  /**
   * Something that happened.
   *
   * @param job its name, or empty
   */
  public record Event(long atMs, Kind kind, String job, String text) {}

  /** What an event is about. */
  public enum Kind {
    LEADER,
    WORKER,
    JOB,
    GROUP,
    CHECKPOINT,
    RECOVERY,
    MOVE
  }
}
