package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import takt.base.DiskSpace;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.coordinator.LedJob;
import takt.engine.coordinator.Reign;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.SpaceTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.WaitReason;

/**
 * Watches the room on the cluster's disks. New jobs are refused when it gets tight, and running
 * jobs pause while there is still enough left to recover. Their input then waits in its source.
 *
 * <p>Full disks on up to a third of the workers have no effect here, since the others go on without
 * them.
 */
public final class DiskRoomWatch {
  private static final String TOPIC = "disks";
  private static final long MB = 1 << 20;

  private static final String FOR_WORKERS =
      "Add room or workers, shorten a retention with `takt retain`, or delete a job.";
  private static final String FOR_OTHERS = "Make room on those disks.";

  private enum Level {
    ENOUGH(0),
    TIGHT(1),
    SHORT(0);

    /** A disk is at this level once its free room is no more than its need plus so many margins. */
    final int margins;

    Level(int margins) {
      this.margins = margins;
    }
  }

  private record Volume(String node, long freeBytes, long needBytes, long marginBytes) {
    long lackBytes(Level level, boolean leaving) {
      return needBytes + level.margins * marginBytes + (leaving ? marginBytes / 2 : 0) - freeBytes;
    }
  }

  private record Shortage(Level level, int nodes, String what, String remedy) {
    static final Shortage NONE = new Shortage(Level.ENOUGH, 0, "", "");
  }

  private record Sample(long atMs, long storedBytes, long freeBytes, double bytesAMs) {}

  private final Reign reign;
  private final Collection<? extends LedJob> jobs;
  private final Supplier<Roster> latestRoster;
  private final Runnable onPauseChange;
  private final Map<String, Sample> samples = new HashMap<>();
  private Shortage shortage = Shortage.NONE;

  public DiskRoomWatch(
      Reign reign,
      Collection<? extends LedJob> jobs,
      Supplier<Roster> latestRoster,
      Runnable onPauseChange) {
    this.reign = reign;
    this.jobs = jobs;
    this.latestRoster = latestRoster;
    this.onPauseChange = onPauseChange;
    reign.context().reasons().clear(WaitReason.EVERY_JOB, TOPIC);
    review();
    reign.scope().every(Intervals.SLOW_LOOK_MS, this::review);
  }

  public boolean pausesJobs() {
    return shortage.level() == Level.SHORT;
  }

  /** What each active job's log may keep in the metastore. */
  public long tailBytes() {
    long active = jobs.stream().filter(job -> job.record().state().isActive()).count();
    return Math.min(
        CommitTuning.MAX_TAIL_BYTES, CommitTuning.ALL_TAILS_BYTES / Math.max(1, active));
  }

  public static RestartRequest request(boolean paused) {
    return new RestartRequest(paused ? "the disks are nearly full" : "the disks have room");
  }

  /** Throws {@link IllegalArgumentException} with a message for the user if room is tight. */
  public void checkForNewJob() {
    if (shortage.level() != Level.ENOUGH) {
      throw new IllegalArgumentException(refusal());
    }
  }

  private String refusal() {
    return "the cluster takes no new job until there is %s. %s"
        .formatted(shortage.what(), shortage.remedy());
  }

  private void review() {
    Shortage next = find();
    if (next.level() == shortage.level()
        && next.remedy().equals(shortage.remedy())
        && (!pausesJobs() || next.nodes() == shortage.nodes())) {
      return;
    }
    boolean paused = pausesJobs();
    shortage = next;
    CoordinatorContext context = reign.context();
    if (pausesJobs()) {
      context.reasons().waitsFor(WaitReason.EVERY_JOB, TOPIC, next.what(), next.remedy());
    } else {
      context.reasons().clear(WaitReason.EVERY_JOB, TOPIC);
    }
    String news =
        switch (next.level()) {
          case ENOUGH -> "the disks have room again";
          case TIGHT -> refusal();
          case SHORT -> "all jobs pause until there is " + next.what();
        };
    context.events().add(ClusterView.Kind.WORKER, "", news);
    if (paused != pausesJobs()) {
      onPauseChange.run();
    }
  }

  private Shortage find() {
    List<Volume> workers = workers();
    List<Volume> members = new ArrayList<>();
    reign.context().metastoreDisks().forEach((id, space) -> members.add(other(id, space)));
    for (Level level : List.of(Level.SHORT, Level.TIGHT)) {
      List<Volume> low = lacking(workers, level);
      if (3 * low.size() > workers.size()) {
        return describe(level, low, FOR_WORKERS);
      }
      low = lacking(members, level);
      if (!low.isEmpty() && 2 * low.size() >= members.size()) {
        return describe(level, low, FOR_OTHERS);
      }
    }
    return Shortage.NONE;
  }

  private List<Volume> lacking(List<Volume> volumes, Level level) {
    boolean leaving = shortage.level().compareTo(level) >= 0;
    return volumes.stream().filter(volume -> volume.lackBytes(level, leaving) >= 0).toList();
  }

  private static Shortage describe(Level level, List<Volume> low, String remedy) {
    Volume worst =
        low.stream().max(Comparator.comparingLong(v -> v.lackBytes(level, true))).orElseThrow();
    String what =
        "room on the disk%s: it had %d MB free for Takt, and needs %d MB"
            .formatted(
                low.size() == 1
                    ? " of " + worst.node()
                    : "s of " + low.size() + " nodes, such as " + worst.node(),
                worst.freeBytes() / MB,
                (worst.freeBytes() + worst.lackBytes(level, true)) / MB + 1);
    return new Shortage(level, low.size(), what, remedy);
  }

  private static Volume other(String node, DiskSpace space) {
    long marginBytes = Math.min(SpaceTuning.OTHER_MARGIN_BYTES, space.totalBytes() / 10);
    return new Volume(node, space.freeBytes(), marginBytes, marginBytes);
  }

  /**
   * The workers' disks. Beside its margin, each needs room for what is written until a pause takes
   * hold, for one more checkpoint, and for its share of a lost worker's copies.
   */
  private List<Volume> workers() {
    Roster roster = latestRoster.get();
    HeartbeatTable heartbeatTable = reign.context().heartbeatTable();
    List<Heartbeat> heard = new ArrayList<>();
    for (Roster.Member member : roster.members()) {
      Heartbeat heartbeat = heartbeatTable.of(member);
      if (heartbeat != null
          && member.standing() != Roster.Standing.GONE
          && heartbeatTable.silentMs(member.id())
              < 4 * Heartbeat.intervalMs(roster.members().size())) {
        heard.add(heartbeat);
      }
    }
    int count = heard.size();
    long stateBytes = heard.stream().mapToLong(DiskRoomWatch::stateBytes).sum();
    long reactionMs = SpaceTuning.REACTION_MS + 2 * Heartbeat.intervalMs(count);
    List<Volume> volumes = new ArrayList<>();
    for (Heartbeat heartbeat : heard) {
      Heartbeat.DiskState disk = heartbeat.disk();
      long recoveryBytes =
          (long) (reactionMs * bytesAMs(heartbeat, count))
              + stateBytes * Math.min(count, roster.copies()) / count
              + (count > roster.copies() ? disk.storedBytes() / (count - 1) : 0);
      long marginBytes = Math.min(SpaceTuning.WORKER_MARGIN_BYTES, disk.totalBytes() / 10);
      long needBytes = marginBytes + Math.min(recoveryBytes, disk.totalBytes() / 2);
      volumes.add(new Volume(heartbeat.self().id(), disk.freeBytes(), needBytes, marginBytes));
    }
    return volumes;
  }

  private static long stateBytes(Heartbeat heartbeat) {
    return heartbeat.jobs().stream()
        .mapToLong(job -> Arrays.stream(job.load().stateBytes()).sum())
        .sum();
  }

  /**
   * How fast a worker's disk has lately filled. Workers may share a disk, but what other programs
   * write is not counted, since no pause would stop it.
   */
  private double bytesAMs(Heartbeat heartbeat, int workers) {
    Heartbeat.DiskState disk = heartbeat.disk();
    long nowMs = reign.scope().millis();
    Sample last = samples.get(heartbeat.self().id());
    double rate = 0;
    if (last != null) {
      rate = last.bytesAMs() * SpaceTuning.RATE_KEPT_A_SAMPLE;
      if (nowMs - last.atMs() < 2 * Heartbeat.intervalMs(workers)) {
        return rate;
      }
      long grownBytes = workers * (disk.storedBytes() - last.storedBytes());
      long filledBytes = Math.min(grownBytes, last.freeBytes() - disk.freeBytes());
      rate = Math.max(rate, (double) filledBytes / (nowMs - last.atMs()));
    }
    samples.put(
        heartbeat.self().id(), new Sample(nowMs, disk.storedBytes(), disk.freeBytes(), rate));
    return rate;
  }
}
