package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import takt.engine.job.JobRecord;

/**
 * Changes to a job's record that wait while an earlier write is under way. They then share the next
 * write.
 */
final class RecordEdits {
  private record Edit(UnaryOperator<JobRecord> change, CompletableFuture<Void> done) {}

  /**
   * @param whenStored answers those whose changes are in {@code next}
   */
  record Applied(JobRecord next, Runnable whenStored) {}

  private final List<Edit> waiting = new ArrayList<>();

  void add(UnaryOperator<JobRecord> change, CompletableFuture<Void> done) {
    waiting.add(new Edit(change, done));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Takes all that wait. One that throws {@link IllegalArgumentException} is refused with that. */
  Applied applyTo(JobRecord record) {
    JobRecord next = record;
    List<CompletableFuture<Void>> accepted = new ArrayList<>();
    for (Edit edit : waiting) {
      try {
        next = edit.change().apply(next);
        accepted.add(edit.done());
      } catch (IllegalArgumentException e) {
        edit.done().completeExceptionally(e);
      }
    }
    waiting.clear();
    return new Applied(next, () -> accepted.forEach(done -> done.complete(null)));
  }

  void refuseAll(String why) {
    waiting.forEach(edit -> edit.done().completeExceptionally(new IllegalArgumentException(why)));
  }
}
