package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.engine.job.ChangeToken;
import takt.engine.job.Excerpt;
import takt.engine.job.JobRecord;

/**
 * Changes to a job's record that wait while an earlier write is under way. They then share the next
 * write.
 */
final class RecordEdits {
  private record Edit(UnaryOperator<JobRecord> change, @Nullable CompletableFuture<Void> done) {}

  /**
   * @param granted the requests whose changes are in {@code next}
   */
  record Applied(JobRecord next, List<CompletableFuture<Void>> granted) {
    void stored() {
      granted.forEach(done -> done.complete(null));
    }
  }

  /**
   * No edit makes a record larger than this. It is far above what requests may fill, so there is
   * always room for a failure, and below what the metastore takes.
   */
  private static final int CEILING_BYTES = JobRecord.MAX_BYTES + 200_000;

  private final List<Edit> waiting = new ArrayList<>();

  /** A change of the leader's own. */
  void add(UnaryOperator<JobRecord> change) {
    waiting.add(new Edit(change, null));
  }

  /** A request's change. Its token is stored even if there is nothing to change. */
  void add(ChangeToken token, UnaryOperator<JobRecord> change, CompletableFuture<Void> done) {
    UnaryOperator<JobRecord> once =
        now -> {
          JobRecord next = token.isIn(now) ? now : change.apply(now);
          return token.isIn(next) ? next : token.addedTo(next, 0);
        };
    waiting.add(new Edit(once, done));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Takes all that wait. One that throws {@link IllegalArgumentException} is refused with that. */
  Applied applyTo(JobRecord record) {
    JobRecord next = record;
    List<CompletableFuture<Void>> accepted = new ArrayList<>();
    for (Edit edit : waiting) {
      Optional<CompletableFuture<Void>> request = Optional.ofNullable(edit.done());
      try {
        next = bounded(edit.change().apply(next), next);
        request.ifPresent(accepted::add);
      } catch (IllegalArgumentException e) {
        request.ifPresent(done -> done.completeExceptionally(e));
      }
    }
    waiting.clear();
    return new Applied(next, accepted);
  }

  private static JobRecord bounded(JobRecord next, JobRecord before) {
    // An earlier release may have stored a larger one, which must still be able to end.
    if (next.sizeBytes() > CEILING_BYTES
        && next.sizeBytes()
            > before.sizeBytes() + (next.state().isActive() ? 0 : 4 * Excerpt.MAX_CHARS)) {
      throw new IllegalArgumentException(
          "the job's record would take %d bytes; the limit is %d"
              .formatted(next.sizeBytes(), CEILING_BYTES));
    }
    return next;
  }
}
