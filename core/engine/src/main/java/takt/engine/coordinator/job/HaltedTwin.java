package takt.engine.coordinator.job;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.recovery.ResumePoint;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Control;

/**
 * A twin that has ended, and whose workers keep its state for a repair.
 *
 * <p>The log does not tell how far it came, since the other twin goes on. So its workers are halted
 * and asked. All of them have run the last batch that any of them knows to be committed, and none
 * has lost the means to return to it.
 */
final class HaltedTwin {
  /**
   * @param base what the lost workers' key groups are rebuilt from
   */
  record Repair(AttemptSupervisor of, ResumePoint resume, Checkpoint base) {}

  private final LeaderTerm term;
  private final AttemptSupervisor twin;
  private final Map<Integer, Control.Halted> answers = new TreeMap<>();
  private long askedAtMs = Long.MIN_VALUE;

  /** Fixed by the first repair, since workers may have returned to it. */
  private @Nullable ResumePoint resume;

  HaltedTwin(LeaderTerm term, AttemptSupervisor twin) {
    this.term = term;
    this.twin = twin;
  }

  AttemptSupervisor twin() {
    return twin;
  }

  boolean mayBeRepaired(JobRecord job) {
    return twin.ranAs(job) && 2 * twin.survivors().cardinality() >= twin.seats().cardinality();
  }

  /**
   * Asks those who have not answered. It waits until the twin is fenced, since a new leader would
   * otherwise adopt an attempt that does nothing.
   */
  void ask(JobRecord job) {
    long nowMs = term.scope().millis();
    if (job.names(twin.fence()) || nowMs < askedAtMs + Intervals.REVIEW_MS) {
      return;
    }
    Control.Halt halt = new Control.Halt(term.epoch(), job.id(), twin.fence());
    unanswered().forEach(seat -> term.send(seat, halt));
    if (askedAtMs != Long.MIN_VALUE) {
      unanswered().forEach(term.membership()::inquire);
    }
    askedAtMs = nowMs;
  }

  void heard(Control.Halted answer) {
    if (answer.fence().equals(twin.fence())) {
      answers.put(answer.seat(), answer);
    }
  }

  boolean awaitsAnswers() {
    return unanswered().findAny().isPresent();
  }

  /**
   * Null if a new twin is no more work: the shuffle buffers that most workers keep do not reach
   * back to a checkpoint, two checkpoints have passed the twin, or the replay would need earlier
   * code.
   *
   * @param team the seats that the twin may use now
   */
  @Nullable Repair repair(JobRecord job, Head head, Set<Integer> team) {
    if (resume == null) {
      long confirmed =
          answers.values().stream()
              .mapToLong(Control.Halted::confirmed)
              .max()
              .orElse(Long.MIN_VALUE);
      resume = new ResumePoint(confirmed, twin.fence());
    }
    ResumePoint from = resume;
    return head.bases(job.spec().beganEmpty()).stream()
        .limit(2)
        .filter(base -> base.batch() <= from.batch())
        .findFirst()
        .filter(base -> base.revision() == job.spec().code().revision())
        .filter(base -> 2 * keeping(base, team) >= twin.holders().cardinality())
        .map(base -> new Repair(twin, from, base))
        .orElse(null);
  }

  private long keeping(Checkpoint base, Set<Integer> team) {
    return answers.values().stream()
        .filter(answer -> team.contains(answer.seat()) && answer.keptAfter() <= base.batch())
        .count();
  }

  private IntStream unanswered() {
    return twin.survivors().stream().filter(seat -> !answers.containsKey(seat));
  }
}
