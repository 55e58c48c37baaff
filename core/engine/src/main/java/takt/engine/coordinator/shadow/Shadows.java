package takt.engine.coordinator.shadow;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Jobs;
import takt.engine.job.Promotion;
import takt.engine.job.Shadowing;

/** A leader's shadows, and the promotions that are under way. Used on the loop. */
public final class Shadows {
  private final LeaderTerm term;
  private final Jobs jobs;

  /** By the id of the live job. */
  private final Map<Long, Promoter> promoters = new HashMap<>();

  public Shadows(LeaderTerm term, Jobs jobs) {
    this.term = term;
    this.jobs = jobs;
  }

  /** Has a job follow its live job, if it is a shadow. */
  public void added(JobSupervisor job) {
    if (job.record().spec().isShadow()) {
      new ShadowUpkeep(term, jobs, job).begin();
    }
  }

  /**
   * Promotes a shadow, and gives the first batch that its code runs in the live job. A repeat gets
   * the same answer, since a shadow is promoted only once.
   */
  public void promote(
      JobSupervisor shadow, Map<String, String> options, CompletableFuture<Long> done) {
    JobSupervisor live = liveOf(shadow);
    Optional<Promotion> made = live.record().spec().promotionOf(shadow.record().id());
    if (made.isPresent()) {
      done.complete(made.get().afterBatch() + 1);
      return;
    }
    promoters.values().removeIf(one -> one.answer().isDone());
    Promoter promoter = promoters.get(live.record().id());
    if (promoter == null) {
      promoter = new Promoter(term, jobs, live, shadow, options);
      promoters.put(live.record().id(), promoter);
      promoter.begin();
    } else if (!promoter.isOf(shadow)) {
      throw new IllegalArgumentException(
          "another shadow of job " + live.record().spec().name() + " is being promoted");
    }
    var unused =
        promoter
            .answer()
            .whenComplete(
                (firstBatch, refusal) -> {
                  if (refusal == null) {
                    done.complete(firstBatch);
                  } else {
                    done.completeExceptionally(refusal);
                  }
                });
  }

  /** Refuses a value that a shadow takes from its live job. */
  public void requireOwnParameter(JobSupervisor job, String name) {
    Shadowing shadowOf = job.record().spec().shadowOf();
    JobSupervisor live = shadowOf == null ? null : jobs.get(shadowOf.liveId());
    if (live != null) {
      ShadowAdmission.requireUnset(live.record(), name);
    }
  }

  private JobSupervisor liveOf(JobSupervisor shadow) {
    Shadowing shadowOf = Shadowing.of(shadow.record().spec());
    JobSupervisor live = jobs.get(shadowOf.liveId());
    if (live == null) {
      throw new IllegalArgumentException(shadowOf.orphaned());
    }
    return live;
  }
}
