package takt.engine.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Roster;
import takt.engine.code.Defects;
import takt.engine.coordinator.membership.DiskRoomWatch;
import takt.engine.coordinator.membership.Membership;
import takt.engine.job.Findings;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.recompute.RecomputeMessages.StateIs;

/** What a leader's jobs share during one epoch: the right to write, the workers and their disks. */
public final class LeaderTerm {
  private final Reign reign;
  private final Defects defects;
  private final Collection<? extends LedJob> jobs;

  /** Submissions under way, by the id that they will have. */
  private final Map<Long, String> reserved = new TreeMap<>();

  /** Those of them that are admitted, until their records are stored. */
  private final Map<Long, JobRecord> admitted = new TreeMap<>();

  /** By job, what a worker last answered about its lost state. */
  private final Map<Long, StateIs> stateAnswers = new TreeMap<>();

  private final Map<Long, Consumer<Findings>> trials = new TreeMap<>();

  private final ActiveJobs activeJobs;
  private final Tombstones tombstones;
  private final StoreWaits storeWaits;
  private @Nullable Membership membership;
  private @Nullable DiskRoomWatch room;

  /**
   * @param jobs a view that follows their coming and going
   */
  LeaderTerm(Reign reign, Collection<? extends LedJob> jobs) {
    this.reign = reign;
    this.jobs = jobs;
    activeJobs = new ActiveJobs(jobs);
    defects = new Defects(reign.scope().world());
    tombstones = new Tombstones(reign, reserved.keySet());
    storeWaits = new StoreWaits(reign, this::roster);
  }

  void begin(Metastore.@Nullable Found roster, Runnable rosterChanged, Runnable roomChanged) {
    membership = new Membership(reign, jobs, roster, rosterChanged);
    room = new DiskRoomWatch(reign, jobs, this::roster, roomChanged);
  }

  public CoordinatorContext context() {
    return reign.context();
  }

  public long epoch() {
    return reign.epoch();
  }

  public Scope scope() {
    return reign.scope();
  }

  boolean isReady() {
    return membership != null;
  }

  public Membership membership() {
    return requireNonNull(membership);
  }

  public DiskRoomWatch room() {
    return requireNonNull(room);
  }

  public Roster roster() {
    return membership().roster();
  }

  public Map<Long, String> reserved() {
    return reserved;
  }

  public Map<Long, JobRecord> admitted() {
    return admitted;
  }

  public Defects defects() {
    return defects;
  }

  public StoreWaits storeWaits() {
    return storeWaits;
  }

  public Tombstones tombstones() {
    return tombstones;
  }

  public void send(int seat, Record message) {
    membership().announceTo(seat);
    context().messenger().send(roster().member(seat).address(), message);
  }

  /** Who waits for each trial's findings, by its question. */
  public Map<Long, Consumer<Findings>> trials() {
    return trials;
  }

  public @Nullable StateIs takeStateAnswer(long job) {
    return stateAnswers.remove(job);
  }

  void heard(StateIs answer) {
    stateAnswers.put(answer.job(), answer);
  }

  public Collection<? extends LedJob> jobs() {
    return jobs;
  }

  public ActiveJobs activeJobs() {
    return activeJobs;
  }

  /** See {@link Reign#write}. */
  public void write(List<Change> changes, String witness, byte @Nullable [] bytes, Runnable done) {
    reign.write(changes, witness, bytes, done);
  }

  /** Likewise with a condition that others may break. The caller then finds out why it failed. */
  public void write(
      List<Change> changes, String witness, byte[] bytes, Runnable done, Runnable refused) {
    reign.write(changes, witness, bytes, done, refused);
  }

  /** For a write that only a later leader can have made fail. */
  public void resign() {
    reign.resign().run();
  }
}
