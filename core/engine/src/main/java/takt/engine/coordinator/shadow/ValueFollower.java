package takt.engine.coordinator.shadow;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.FollowedValues;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.EarlierValues;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.job.Shadowing;
import takt.engine.log.Head;
import takt.engine.meta.Scope;
import takt.store.BlockRef;

/**
 * Gives a shadow its live job's values, one batch's at a time, and leaves none out. The live job
 * keeps nothing for a shadow, so those of one that is far behind come from its {@link
 * EarlierValues}.
 */
final class ValueFollower {
  private final LeaderTerm term;
  private final JobSupervisor shadow;
  private CompletableFuture<?> storing = CompletableFuture.allOf();
  private Scope fetching;
  private @Nullable BlockRef wanted;
  private @Nullable List<Parameter> fetched;

  ValueFollower(LeaderTerm term, JobSupervisor shadow) {
    this.term = term;
    this.shadow = shadow;
    fetching = shadow.scope().child();
  }

  /** The last batch that the live job has committed, and whose values the shadow's record has. */
  static long reachable(JobRecord shadow, JobRecord live, Head head) {
    long followed = followedBy(shadow);
    List<Parameter> lacking = between(live.parameters(), followed, head.committed());
    if (blockAfter(followed, live).isPresent() || mayHaveExpired(lacking, followed, head)) {
      return followed;
    }
    return firstBatchOf(lacking, head.committed() + 1) - 1;
  }

  /**
   * Only values that a batch was committed with count, since others can still be taken back.
   *
   * @param live taken after the head, so that it has the values of all its batches
   */
  void follow(JobRecord live, Head head) {
    JobRecord its = shadow.record();
    long followed = followedBy(its);
    if (!storing.isDone() || between(live.parameters(), followed, head.committed()).isEmpty()) {
      return;
    }
    // Values leave a record only behind a checkpoint, so a crowded one takes each when it is due.
    boolean isDue = shadow.attemptsLastBatch().orElse(Long.MIN_VALUE) >= reachable(its, live, head);
    if (!isDue && its.sizeBytes() > JobRecord.MAX_BYTES / 4) {
      return;
    }
    Optional<BlockRef> block = blockAfter(followed, live);
    if (block.isEmpty()) {
      takeNext(live.parameters(), head.committed(), head);
    } else if (!block.get().equals(wanted)) {
      fetch(block.get(), live);
    } else if (fetched != null) {
      takeNext(fetched, block.get().id().batch(), head);
    }
  }

  private void fetch(BlockRef block, JobRecord live) {
    wanted = block;
    fetched = null;
    fetching.close();
    fetching = shadow.scope().child();
    long batch = block.id().batch();
    EarlierValues.find(
        fetching, term.context().blocks(), live, batch, batch, values -> fetched = values);
  }

  /**
   * @param last the history is right up to this batch
   */
  private void takeNext(List<Parameter> history, long last, Head head) {
    Shadowing shadowOf = Shadowing.of(shadow.record().spec());
    long followed = shadowOf.followedThrough();
    List<Parameter> lacking = between(history, followed, last);
    if (mayHaveExpired(lacking, followed, head)) {
      if (shadow.record().state().isActive()) {
        shadow.fail(
            "it is further behind job %s than that job's retention, which has removed values of parameters after batch %d; submit a new shadow"
                .formatted(shadowOf.liveName(), followed));
      }
      return;
    }
    long batch = firstBatchOf(lacking, last);
    CompletableFuture<Long> done = new CompletableFuture<>();
    storing =
        done.whenComplete(
            (from, refusal) -> {
              if (refusal != null) {
                term.scope().execute(() -> shadow.fail(String.valueOf(refusal.getMessage())));
              }
            });
    shadow.follow(new FollowedValues(between(lacking, followed, batch), batch, done));
  }

  /**
   * The first block that may have values which the shadow lacks. A value leaves the record only
   * once another has replaced it, so there is none unless the shadow lacks such a one too.
   */
  private static Optional<BlockRef> blockAfter(long followed, JobRecord live) {
    return between(live.parameters(), followed, EarlierValues.firstListed(live)).isEmpty()
        ? Optional.empty()
        : live.earlierValues().stream().filter(block -> block.id().batch() > followed).findFirst();
  }

  /** Whether one of these can have replaced a value that the live job has forgotten since. */
  private static boolean mayHaveExpired(List<Parameter> lacking, long followed, Head head) {
    return !between(lacking, followed + 1, head.firstLineage()).isEmpty();
  }

  private static List<Parameter> between(List<Parameter> history, long after, long through) {
    return history.stream()
        .filter(value -> value.fromBatch() > after && value.fromBatch() <= through)
        .toList();
  }

  private static long firstBatchOf(List<Parameter> values, long otherwise) {
    return values.stream().mapToLong(Parameter::fromBatch).min().orElse(otherwise);
  }

  private static long followedBy(JobRecord shadow) {
    return Shadowing.of(shadow.spec()).followedThrough();
  }
}
