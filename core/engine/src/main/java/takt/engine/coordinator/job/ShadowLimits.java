package takt.engine.coordinator.job;

import java.util.Optional;
import java.util.function.Supplier;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.Shadowing;

/** What a job may not do because it is a shadow. It limits no other job. */
public final class ShadowLimits {
  private final LeaderTerm term;
  private final Supplier<JobRecord> job;
  private long allowedThrough;

  /** Whether a promotion that is under way counts on its checkpoint. */
  private boolean isPledged;

  /** Whether the job that it was promoted to has let go of that checkpoint. */
  private boolean isReleased;

  private long loadedUntilMs = Long.MIN_VALUE;

  ShadowLimits(LeaderTerm term, Supplier<JobRecord> job) {
    this.term = term;
    this.job = job;
    allowedThrough = job.get().spec().isShadow() ? -1 : Long.MAX_VALUE;
  }

  long allowedThrough() {
    return allowedThrough;
  }

  void allowThrough(long batch) {
    allowedThrough = Math.max(allowedThrough, batch);
  }

  void allowNothing() {
    allowedThrough = -1;
  }

  public void setPledged(boolean pledged) {
    isPledged = pledged;
  }

  /** Leaves its state with the workers for so long, also once it has stopped. */
  public void keepLoadedFor(long ms) {
    loadedUntilMs = term.scope().millis() + ms;
  }

  boolean staysLoaded() {
    return term.scope().millis() < loadedUntilMs;
  }

  public void release() {
    isReleased = true;
  }

  /** What the shadow waits for once it has committed this batch, if that is its live job. */
  Optional<WaitCause> causeAfter(long committed) {
    Shadowing shadowOf = job.get().spec().shadowOf();
    return shadowOf == null || committed < allowedThrough
        ? Optional.empty()
        : Optional.of(
            new WaitCause(
                "job %s to have committed batch %d, and to be on time"
                    .formatted(shadowOf.liveName(), committed + 1),
                "A shadow follows its live job, so look at that."));
  }

  /** Why the job may neither run nor be deleted. A later checkpoint would replace the lent one. */
  Optional<String> refusal() {
    Shadowing shadowOf = job.get().spec().shadowOf();
    if (shadowOf == null || isReleased) {
      return Optional.empty();
    }
    String name = job.get().spec().name();
    long id = job.get().id();
    if (term.jobs().stream().anyMatch(live -> live.record().spec().promotionOf(id).isPresent())) {
      return Optional.of(
          "shadow %s has been promoted, and its checkpoint is now one of job %s; it is deleted by itself once that job's retention has passed it"
              .formatted(name, shadowOf.liveName()));
    }
    return isPledged ? Optional.of("shadow " + name + " is being promoted") : Optional.empty();
  }

  /** Passes a request's change on, or throws {@link IllegalArgumentException}. */
  JobRecord allowing(JobRecord next) {
    Optional<String> refusal = refusal();
    if (refusal.isPresent()
        && (next.state().isActive() || !next.latestCode().equals(job.get().latestCode()))) {
      throw new IllegalArgumentException(refusal.get());
    }
    return next;
  }
}
