package takt.engine.worker.batch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.base.Message;
import takt.engine.commit.Level;
import takt.engine.log.Digests;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.Members;
import takt.runtime.JobFailedException;

/**
 * Compares this member's digests with its partner's, so that impure code fails by name before its
 * two histories have mixed for long. Nothing waits for it, and a batch whose report is lost is not
 * compared. The reports also show that the partner lives, since no shuffle misses it.
 */
final class PartnerCheck {
  /** A place's part in a batch. One that is not listed did no work. */
  record Made(long batch, Digests digests, long outputDigest) {}

  /**
   * @param levels its maker's total
   */
  @Message(tag = 24)
  record Report(long first, long last, int revision, List<Level> levels, List<Made> batches) {}

  private final AttemptContext context;

  // Each has what the other member is yet to report. Beyond a bound the oldest go.
  private final Deque<Report> own = new ArrayDeque<>();
  private final Deque<Report> theirs = new ArrayDeque<>();

  /** Since when a report has waited without a word from the partner. */
  private long quietSinceMs = Long.MAX_VALUE;

  PartnerCheck(AttemptContext context) {
    this.context = context;
    context.transport.onPartner(Report.class, this::heard);
    context.scope.every(FailureTuning.NEEDS_ANSWER_MS, this::maybeProbe);
  }

  /** Describes batches that have been computed, which must be of one revision. */
  Report describe(long first, long last, List<BatchSums> batches) {
    return new Report(
        first,
        last,
        context.revisionAt(last),
        context.basis.totalBetween(first, last),
        batches.stream()
            .map(sums -> new Made(sums.batch, sums.made.digests(), sums.outputDigest()))
            .toList());
  }

  /** Takes that, once the basis covers all that the batches were made from. */
  void add(Report report) {
    if (context.members.partner() != Members.NONE) {
      context.transport.toPartner(report);
      keep(own, report);
      if (!own.isEmpty()) {
        quietSinceMs = Math.min(quietSinceMs, context.scope.millis());
      }
    }
  }

  private void heard(Report report) {
    quietSinceMs = Long.MAX_VALUE;
    keep(theirs, report);
  }

  private void keep(Deque<Report> reports, Report report) {
    reports.add(report);
    if (reports.size() > ShuffleTuning.UNCOMPARED_REPORTS) {
      reports.remove();
    }
    while (!own.isEmpty() && !theirs.isEmpty()) {
      Report mine = own.element();
      Report other = theirs.element();
      compare(mine, other);
      (mine.last() <= other.last() ? own : theirs).remove();
    }
  }

  private void compare(Report mine, Report other) {
    long first = Math.max(mine.first(), other.first());
    long last = Math.min(mine.last(), other.last());
    if (first > last
        || mine.revision() != other.revision()
        || Level.sumThrough(mine.levels(), last) != Level.sumThrough(other.levels(), last)) {
      return;
    }
    Map<Long, Made[]> byBatch = new TreeMap<>();
    List<Report> both = List.of(mine, other);
    for (int side = 0; side < both.size(); side++) {
      for (Made made : both.get(side).batches()) {
        if (made.batch() >= first && made.batch() <= last) {
          Made none = new Made(made.batch(), Digests.NONE, 0);
          byBatch.computeIfAbsent(made.batch(), batch -> new Made[] {none, none})[side] = made;
        }
      }
    }
    byBatch.values().forEach(pair -> compare(pair[0], pair[1]));
  }

  private void compare(Made mine, Made other) {
    if (mine.digests().input() != other.digests().input()) {
      throw new JobFailedException(
          "partners read different input for batch %d; the source has changed or is damaged"
              .formatted(mine.batch()));
    }
    int stage = mine.digests().firstStageUnlike(other.digests());
    if (stage >= 0 || mine.outputDigest() != other.outputDigest()) {
      List<String> names = context.program.stages(context.program.firstCarry());
      int culprit = stage >= 0 ? stage : names.size() - 1;
      throw new PartnersDifferException(
          culprit,
          "stage %d (%s) is not deterministic: partners got different results for batch %d; %s"
              .formatted(culprit, names.get(culprit), mine.batch(), Digests.DETERMINISM_RULE));
    }
  }

  private void maybeProbe() {
    if (context.scope.millis() - FailureTuning.NEEDS_ANSWER_MS >= quietSinceMs) {
      context.transport.probe(context.members.partner());
    }
  }
}
