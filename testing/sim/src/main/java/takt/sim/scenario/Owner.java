package takt.sim.scenario;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.job.DeleteOption;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.sim.archive.ArchiveJudge;
import takt.sim.check.CommitJudge;
import takt.sim.check.Reader;
import takt.sim.check.Violation;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;

/** The user of one job, who keeps asking the leader until the job is as they wish. */
public final class Owner {
  private static final long TICK_MS = 100;

  /** How long a user who wants the job to run lets a stop wait for the sink. */
  private static final long STOP_PATIENCE_MS = 1_000;

  private static final long COMMIT_LAG_MS = 300;
  private static final long READER_LAG_MS = 1_000;

  /** What the user wants of the job. */
  public enum Wish {
    RUN,
    STOP,
    CANCEL,
    DELETE
  }

  private final SimCluster cluster;
  private final SimJob job;
  private final CommitJudge ledger;
  private final Reader reader;
  private final @Nullable ArchiveJudge archive;
  private Wish request = Wish.RUN;
  private long wishedAtMs;
  private boolean asking;
  private boolean left;

  Owner(SimCluster cluster, SimJob job) {
    this.cluster = cluster;
    this.job = job;
    cluster.loader().add(job);
    ledger = new CommitJudge(cluster, job);
    archive = job.archive() == null ? null : new ArchiveJudge(job.archive(), ledger);
    if (archive != null) {
      archive.watch();
    }
    reader = new Reader(ledger);
    cluster.add("r-" + job.name(), "r-" + job.name(), reader::main);
    new Explanations(cluster, ledger).watch();
    tick();
  }

  public SimJob job() {
    return job;
  }

  public CommitJudge ledger() {
    return ledger;
  }

  Optional<ArchiveJudge> archive() {
    return Optional.ofNullable(archive);
  }

  public void request(Wish next) {
    cluster.sim().log("the user wants " + job.name() + " to " + next);
    request = next;
    wishedAtMs = cluster.sim().millis();
  }

  /** Asks once. If the leader names a batch, the value must be stored from that batch on. */
  public void setParameter(String name, String json) {
    cluster.sim().log("the user sets " + name + " of " + job.name() + " to " + json);
    Consumer<Long> check =
        from -> {
          JobRecord record = ledger.record();
          Violation.unless(
              ledger.hasOrReplaced(new Parameter(name, json, from)),
              () -> name + " was confirmed from batch " + from + ", and is not in " + record);
        };
    ask(admin -> admin.setParameter(job.name(), name, json), check, () -> {});
  }

  /** Asks once for an upgrade to the same code, which must not change the output. */
  public void upgrade() {
    cluster.sim().log("the user upgrades " + job.name());
    ask(
        admin -> admin.upgrade(job.name(), job.name(), job.jar(), job.workload().options()),
        none -> {},
        () -> {});
  }

  /** Starts a job from each description that the job's archive has had. */
  void tryRestores() {
    if (archive != null) {
      Restores.tryAll(cluster.sim(), job, archive);
    }
  }

  /** Whether the job has done what is wished, and its reader has seen all of it. */
  public boolean isContent() {
    JobRecord record = ledger.record();
    if (record == null) {
      return false;
    }
    boolean finished = record.state() == JobState.FINISHED;
    Violation.unless(
        !finished || ledger.head().ended(), () -> job.name() + " is finished, but its log is not");
    return switch (request) {
      case RUN ->
          job.log().kind() == SimLog.Kind.LIVE
              ? ledger.isComplete() && isOnSchedule(record, reader.nextBatch(), READER_LAG_MS)
              : finished && reader.hasReadAll();
      case STOP, CANCEL -> !record.state().isActive() && reader.hasReadAll();
      case DELETE -> cluster.job(job.name()) == null;
    };
  }

  /** Whether the job is paced, and a batch that closed a while ago is not committed. */
  boolean isLate() {
    JobRecord record = ledger.record();
    return job.log().kind() != SimLog.Kind.UNPACED
        && !ledger.head().ended()
        && (record == null || !isOnSchedule(record, ledger.head().committed() + 1, COMMIT_LAG_MS));
  }

  @Override
  public String toString() {
    JobRecord record = ledger.record();
    String state = record == null ? "not submitted" : record.state() + " at " + record.fence();
    return "%s should %s and is %s with batch %d committed; %s"
        .formatted(job.name(), request, state, ledger.head().committed(), reader);
  }

  private boolean isOnSchedule(JobRecord record, long nextBatch, long slackMs) {
    return record.state() == JobState.RUNNING
        && record.originMs() != JobRecord.NO_ORIGIN
        && record.closesAtMs(nextBatch) + slackMs + ledger.clockErrorMs() >= cluster.sim().unixMs();
  }

  /** Stops looking after the job, so that a trial can go on once that has failed as it should. */
  void leave() {
    left = true;
  }

  private void tick() {
    if (left) {
      return;
    }
    cluster.sim().after(TICK_MS, this::tick);
    JobRecord record = ledger.record();
    if (record == null) {
      insist(admin -> admin.submit(job.submission()));
      return;
    }
    JobState state = record.state();
    if (state == JobState.FAILED) {
      throw new Violation(job.name() + " failed: " + record.failure());
    } else if (request == Wish.RUN
        && (state == JobState.STOPPED
            || state == JobState.CANCELLED
            || waitsOnlyForItsSink(record))) {
      insist(admin -> admin.resume(job.name()));
    } else if (request == Wish.STOP && state == JobState.RUNNING) {
      insist(admin -> admin.stop(job.name()));
    } else if ((request == Wish.CANCEL || request == Wish.DELETE) && state.isActive()) {
      insist(admin -> admin.cancel(job.name()));
    } else if (request == Wish.DELETE && cluster.job(job.name()) != null) {
      insist(admin -> admin.delete(job.name(), Set.of(DeleteOption.DROP_UNPUBLISHED)));
    }
  }

  private boolean waitsOnlyForItsSink(JobRecord record) {
    return record.state() == JobState.STOPPING
        && record.upgrade() == null
        && record.spec().sink().isOutside()
        && ledger.head().checkpoint().batch() == ledger.head().committed()
        && cluster.sim().millis() - wishedAtMs >= STOP_PATIENCE_MS;
  }

  private void insist(Function<Admin, CompletableFuture<Void>> request) {
    if (!asking) {
      asking = true;
      ask(request, none -> {}, () -> asking = false);
    }
  }

  /** A refusal is no violation, since the job may have changed since the user looked. */
  private <T> void ask(
      Function<Admin, CompletableFuture<T>> request, Consumer<T> granted, Runnable over) {
    cluster.ask(
        request,
        (value, failure) -> {
          over.run();
          if (failure instanceof NotLeaderException
              || failure instanceof IllegalArgumentException) {
            cluster.sim().log("a request for " + job.name() + " failed: " + failure.getMessage());
          } else if (failure != null) {
            throw new AssertionError("a request for " + job.name() + " failed", failure);
          } else if (value != null) {
            granted.accept(value);
          }
        });
  }
}
