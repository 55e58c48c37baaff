package takt.engine.coordinator.shadow;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Jobs;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobState;
import takt.engine.job.Promotion;
import takt.engine.job.Shadowing;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.Intervals;
import takt.engine.policy.ShadowTuning;

/**
 * Keeps a shadow behind its live job, with that job's parameters. It only reads the live job's
 * record and head, so that job never waits for it. Once the shadow is promoted, it deletes it as
 * soon as the live job has let go of its checkpoint.
 */
final class ShadowUpkeep {
  private final LeaderTerm term;
  private final Jobs jobs;
  private final JobSupervisor shadow;
  private final HistoryPace pace;
  private final ValueFollower values;
  private CompletableFuture<?> deleting = CompletableFuture.allOf();

  ShadowUpkeep(LeaderTerm term, Jobs jobs, JobSupervisor shadow) {
    this.term = term;
    this.jobs = jobs;
    this.shadow = shadow;
    pace = new HistoryPace(shadow.record().spec().settings().intervalMs());
    values = new ValueFollower(term, shadow);
  }

  void begin() {
    shadow.scope().run(this::look);
  }

  private void look() {
    Shadowing shadowOf = Shadowing.of(shadow.record().spec());
    JobSupervisor live = jobs.get(shadowOf.liveId());
    if (live == null) {
      if (shadow.record().state() == JobState.RUNNING) {
        shadow.fail(shadowOf.orphaned());
      }
      shadow.scope().after(Intervals.UPKEEP_MS, this::look);
      return;
    }
    // Taken before the head, which is then no older than the promotion.
    Optional<Promotion> promotion = live.record().spec().promotionOf(shadow.record().id());
    MetastoreCalls meta = new MetastoreCalls(shadow.scope());
    String path = MetastorePaths.head(shadowOf.liveId());
    Consumer<Metastore.@Nullable Found> read =
        found -> {
          if (found != null && deleting.isDone()) {
            Head head = Head.FORMAT.decode(found.data());
            promotion.ifPresentOrElse(its -> maybeDelete(its, head), () -> follow(live, head));
          }
          shadow
              .scope()
              .after(
                  promotion.isPresent() ? Intervals.UPKEEP_MS : ShadowTuning.FOLLOW_MS, this::look);
        };
    if (promotion.isPresent()) {
      meta.latest(path, read);
    } else {
      meta.recent(path, read);
    }
  }

  /** The record is taken after the head, and so has the values of all its batches. */
  private void follow(JobSupervisor live, Head head) {
    long nowMs = term.scope().millis();
    boolean isLate = live.runsLate();
    if (pace.maybeCutShort(nowMs, isLate)) {
      shadow.takeAllowanceBack(
          new RestartRequest("its history makes its live job late, so it reads less at a time"));
    }
    long reachable = ValueFollower.reachable(shadow.record(), live.record(), head);
    shadow
        .attemptsLastBatch()
        .ifPresent(
            committed -> shadow.allowThrough(pace.allowed(nowMs, committed, reachable, isLate)));
    values.follow(live.record(), head);
  }

  private void maybeDelete(Promotion promotion, Head live) {
    boolean isInUse =
        Stream.concat(
                live.anchors().stream(),
                Stream.of(live.checkpoint(), live.older(), live.released()))
            .anyMatch(kept -> kept.baseBatch() == promotion.afterBatch());
    if (!isInUse) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      deleting = done;
      shadow.shadowLimits().release();
      shadow.delete(ChangeToken.NONE, Set.of(), done);
    }
  }
}
