package takt.engine.coordinator.archive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import takt.engine.job.JobState;
import takt.engine.job.Pack;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;

/**
 * The requests that may change a job's decisions. The job stands still from such a change until its
 * archive has it. So a request begins only once all that this takes has just been seen to work, and
 * is refused if that takes long. Used on the loop.
 */
public final class ChangeRequests {
  /** What the archive must take for a change. */
  public enum Kind {
    /** A description, which the leader writes. */
    VALUE,
    /** Packs too, which workers write. */
    FILE,
    /** A checkpoint too, which counts only once the sinks have the rows before it. */
    CODE
  }

  /** One that has not begun. */
  static final class Request {
    private final Kind kind;
    private final Runnable begin;
    private final CompletableFuture<?> done;
    private boolean workersWrite;

    /** The job's next batch, as users count, when the request was first weighed. */
    private long askedAtBatch = Long.MAX_VALUE;

    /** Why it could not begin when it was last weighed, or empty. */
    private String hindrance = "";

    Request(Kind kind, Runnable begin, CompletableFuture<?> done) {
      this.kind = kind;
      this.begin = begin;
      this.done = done;
    }
  }

  private static final String UPGRADING =
      "the job's archive still has the code from before its upgrade, and takes no other change"
          + " until it has the new; try again once the job runs, and resume it if it has ended";

  private static final String SINK_IS_BEHIND =
      "an upgrade pauses a job with an archive until its sinks have all rows, and one is far"
          + " behind; the job goes on unchanged, so try again once that has caught up. If the new"
          + " code is to mend it, cancel the job first";

  private final Scope scope;
  private final Errands trials;
  private final Supplier<String> storeRefusal;
  private final List<Request> waiting = new ArrayList<>();

  /** A worker shows with it that it can write. No description names it, so a sweep deletes it. */
  private final Pack emptyPack;

  /**
   * @param storeRefusal says why a request that nothing else hinders has not begun
   */
  ChangeRequests(Scope scope, long job, Errands trials, Supplier<String> storeRefusal) {
    this.scope = scope;
    this.trials = trials;
    this.storeRefusal = storeRefusal;
    emptyPack = new Pack("", "", List.of(), new BitSet()).named(new Pack.Origin(job, 0));
  }

  /** {@code progressed} hears when it is worth weighing again. */
  void add(Request request, Runnable progressed) {
    waiting.add(request);
    scope.after(
        ArchiveTuning.CHANGE_PATIENCE_MS,
        () ->
            refuse(request, request.hindrance.isEmpty() ? storeRefusal.get() : request.hindrance));
    if (request.kind != Kind.VALUE) {
      trials.add(
          emptyPack,
          new BitSet(),
          () -> {
            waiting.forEach(each -> each.workersWrite = true);
            progressed.run();
          });
      trials.keepTo(List.of(emptyPack));
    }
  }

  List<Request> all() {
    return List.copyOf(waiting);
  }

  /**
   * Those that may begin once the store has taken a description.
   *
   * @param isUpgrading whether the archive lacks the job's latest code
   * @param restoredJobsRefusal see {@link SharedBatches}
   */
  List<Request> ready(JobAtRoundStart now, boolean isUpgrading, String restoredJobsRefusal) {
    for (Request each : waiting) {
      each.askedAtBatch = Math.min(each.askedAtBatch, now.nextBatch());
      each.hindrance =
          restoredJobsRefusal.isEmpty() ? hindrance(each, now, isUpgrading) : restoredJobsRefusal;
    }
    return waiting.stream().filter(each -> each.hindrance.isEmpty()).toList();
  }

  private String hindrance(Request request, JobAtRoundStart now, boolean isUpgrading) {
    if (request.kind != Kind.CODE && isUpgrading) {
      return UPGRADING;
    }
    if (request.kind != Kind.VALUE && !request.workersWrite) {
      return "a change takes effect only once it is in the archive, to which no worker has written for %d s%s; the job goes on unchanged, so try again later"
          .formatted(
              ArchiveTuning.CHANGE_PATIENCE_MS / 1000,
              trials.trouble().isEmpty() ? "" : " (" + trials.trouble() + ")");
    }
    boolean runsBatches =
        now.job().state() == JobState.RUNNING && !now.head().ended() && !isUpgrading;
    long slack = ArchiveTuning.unlistedBatches(now.job().spec().settings().intervalMs());
    return request.kind == Kind.CODE && runsBatches && !now.logsHave(request.askedAtBatch - slack)
        ? SINK_IS_BEHIND
        : "";
  }

  /** Says why these are refused, if they do not begin in time. */
  void hinder(List<Request> ready, String why) {
    ready.forEach(each -> each.hindrance = why);
  }

  void begin(Request request) {
    try {
      if (waiting.remove(request)) {
        request.begin.run();
      }
    } catch (IllegalArgumentException refusal) {
      request.done.completeExceptionally(refusal);
    }
  }

  void refuse(Request request, String why) {
    if (waiting.remove(request)) {
      request.done.completeExceptionally(new IllegalArgumentException(why));
    }
    if (waiting.isEmpty()) {
      trials.keepTo(List.of());
    }
  }
}
