package takt.server.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.client.JobStatus;
import takt.client.MetastoreReads;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Milestone;
import takt.engine.protocol.SinkMilestone;

/**
 * What the leader knows of load and progress, summed up for the status page and the metrics.
 *
 * @param nowMs the cluster's clock
 */
record Overview(
    long epoch,
    long nowMs,
    List<Worker> workers,
    List<Job> jobs,
    List<ClusterView.Event> events,
    long messagesSent,
    long messagesReceived) {
  private static final int HOT_GROUPS = 8;
  private static final Heartbeat.DiskState NO_DISK = new Heartbeat.DiskState(0, 0, 0, 0, 0);

  /**
   * One worker.
   *
   * @param load the share of its lanes' time that all jobs take
   * @param stolen the share of the CPU time that its machine wanted which its host kept back
   * @param heard whether the figures are known. They are all 0 otherwise.
   */
  record Worker(
      String id,
      String host,
      Roster.Standing standing,
      int lanes,
      double load,
      double stolen,
      long stateBytes,
      long tableBytes,
      Heartbeat.DiskState disk,
      int missingBlocks,
      boolean heard) {}

  /**
   * One job.
   *
   * @param backlogBatches those that have closed and are not committed, for a paced job that has
   *     not ended
   * @param backlogRecords those that wait in its Kafka topics, as with a cap on a batch's size
   */
  record Job(
      JobStatus status,
      List<String> stages,
      boolean paced,
      boolean iterates,
      long backlogBatches,
      long backlogRecords,
      String waitingFor,
      String committer,
      int workers,
      int twinWorkers,
      boolean twinInStep,
      long groupStart,
      long groupSize,
      long checkpointStartedAtMs,
      List<KeyGroup> hotKeyGroups,
      List<Passed> milestones) {}

  /** How long after their close the latest batches passed a milestone. */
  record Passed(Enum<?> milestone, int medianMs, int slowMs) {}

  /**
   * One key group.
   *
   * @param load the share of one lane's time that it takes
   */
  record KeyGroup(int group, String worker, double load, long stateBytes) {}

  static Overview of(
      ClusterView clusterView, MetastoreReads catalog, Map<Long, Long> waitingRecords) {
    return new Overview(
        clusterView.epoch(),
        clusterView.nowMs(),
        clusterView.roster().members().stream()
            .filter(member -> member.standing() != Roster.Standing.GONE)
            .map(member -> worker(member, clusterView))
            .toList(),
        clusterView.jobs().stream()
            .map(job -> job(job, catalog, clusterView, waitingRecords))
            .toList(),
        clusterView.events(),
        clusterView.messagesSent(),
        clusterView.messagesReceived());
  }

  private static Worker worker(Roster.Member member, ClusterView clusterView) {
    Heartbeat beat = heartbeat(member, clusterView);
    long micros = 0;
    long stateBytes = 0;
    long tableBytes = 0;
    for (Heartbeat.Job job : beat == null ? List.<Heartbeat.Job>of() : beat.jobs()) {
      micros += Arrays.stream(job.load().microsPerSecond()).sum();
      stateBytes += Arrays.stream(job.load().stateBytes()).sum();
      tableBytes += job.load().tableBytes();
    }
    return new Worker(
        member.id(),
        member.host(),
        member.standing(),
        member.lanes(),
        micros / 1e6 / member.lanes(),
        beat == null ? 0 : beat.cpu().stolenPercent() / 100.0,
        stateBytes,
        tableBytes,
        beat == null ? NO_DISK : beat.disk(),
        beat == null ? 0 : beat.missingBlocks().size(),
        beat != null);
  }

  /** That of a worker which is down is out of date. */
  private static @Nullable Heartbeat heartbeat(Roster.Member member, ClusterView clusterView) {
    return member.standing().answers() ? clusterView.heartbeats().get(member.id()) : null;
  }

  private static Job job(
      ClusterView.Job job,
      MetastoreReads catalog,
      ClusterView clusterView,
      Map<Long, Long> waitingRecords) {
    JobRecord record = job.record();
    Head head = catalog.head(record);
    return new Job(
        JobStatus.of(
            record,
            head,
            job.waitingFor(),
            catalog.silentSource(record, head),
            catalog.archived(record),
            job.running()),
        record.spec().code().firstStages(),
        record.mode().paced(),
        record.mode().iterates(),
        backlog(record, head, clusterView.nowMs()),
        waitingRecords.getOrDefault(record.id(), 0L),
        job.waitingFor(),
        job.committer(),
        job.workers(),
        job.twinWorkers(),
        job.twinInStep(),
        job.groupStart(),
        job.groupSize(),
        head.checkpoint().startedAtMs(),
        hotKeyGroups(record.id(), clusterView),
        milestones(job, clusterView));
  }

  private static List<Passed> milestones(ClusterView.Job job, ClusterView clusterView) {
    Heartbeat beat = clusterView.heartbeats().get(job.committer());
    Heartbeat.Job share = beat == null ? null : beat.job(job.record().id());
    Heartbeat.Commits commits = share == null ? null : share.committer();
    List<Passed> all = new ArrayList<>();
    addLast(all, Milestone.values(), commits == null ? List.of() : List.of(commits.milestones()));
    addLast(
        all,
        SinkMilestone.values(),
        clusterView.roster().members().stream()
            .flatMap(member -> Stream.ofNullable(heartbeat(member, clusterView)))
            .flatMap(each -> Stream.ofNullable(each.job(job.record().id())))
            .map(Heartbeat.Job::published)
            .toList());
    return all;
  }

  /** Adds when the last of some workers passed each milestone, if any has told of that. */
  private static void addLast(
      List<Passed> all, Enum<?>[] milestones, List<Heartbeat.Milestones> ofWorkers) {
    for (int i = 0; i < milestones.length; i++) {
      int medianMs = -1;
      int slowMs = -1;
      for (Heartbeat.Milestones times : ofWorkers) {
        if (i < times.medianMs().length) {
          medianMs = Math.max(medianMs, times.medianMs()[i]);
          slowMs = Math.max(slowMs, times.slowMs()[i]);
        }
      }
      if (medianMs >= 0) {
        all.add(new Passed(milestones[i], medianMs, slowMs));
      }
    }
  }

  private static long backlog(JobRecord job, Head head, long nowMs) {
    boolean scheduled = job.mode().paced() && job.originMs() != JobRecord.NO_ORIGIN;
    boolean over = job.state() == JobState.CANCELLED || job.state() == JobState.FINISHED;
    if (!scheduled || over || head.ended() || head.firstIteration() >= 0) {
      return 0;
    }
    return Math.max(0, job.batchesClosedBy(nowMs) - 1 - head.committed());
  }

  private static List<KeyGroup> hotKeyGroups(long job, ClusterView clusterView) {
    List<KeyGroup> groups = new ArrayList<>();
    for (Roster.Member member : clusterView.roster().members()) {
      Heartbeat beat = heartbeat(member, clusterView);
      Heartbeat.Job share = beat == null ? null : beat.job(job);
      Heartbeat.Load load = share == null ? Heartbeat.Load.NONE : share.load();
      for (int i = 0; i < load.groups().length; i++) {
        groups.add(
            new KeyGroup(
                load.groups()[i],
                member.id(),
                load.microsPerSecond()[i] / 1e6,
                load.stateBytes()[i]));
      }
    }
    return groups.stream()
        .sorted(Comparator.comparingDouble(KeyGroup::load).reversed())
        .limit(HOT_GROUPS)
        .toList();
  }
}
