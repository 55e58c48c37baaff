package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import takt.engine.job.JobRecord;
import takt.engine.log.Digests;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.runtime.ErrorBudget;
import takt.runtime.Errors;
import takt.runtime.GateBudget;
import takt.runtime.JobFailedException;
import takt.runtime.Program;
import takt.runtime.Routing;

/** Compares each replayed batch with what was committed. */
final class ReplayCheck {
  private static final String WAY_FORWARD =
      ". `takt resume --accept-replay` keeps all committed output, and goes on with the state that"
          + " the replay gives";

  private final AttemptLayout layout;
  private final JobRecord job;
  private final Program program;
  private final Deque<AttemptStart.BatchRange> batchRanges = new ArrayDeque<>();
  private final int allBatchRanges;
  private final Deque<Digests> committed;
  private final Map<Long, ReplayDigests> arrived = new HashMap<>();

  /** After the last batch that is confirmed. */
  private AttemptStart.Point point;

  // The balances of an accepted replay's exceptions.
  private long debt;
  private GateBudget ofSteps = new GateBudget();

  ReplayCheck(AttemptStart start, AttemptLayout layout, Program program) {
    this.layout = layout;
    this.program = program;
    job = start.job();
    committed = new ArrayDeque<>(requireNonNull(start.root()).expected());
    point = start.committed();
    if (start.rebuild() != null) {
      batchRanges.addAll(start.rebuild().batchRanges());
      point = start.rebuild().checkpoint();
    }
    allBatchRanges = batchRanges.size();
  }

  int donePermille() {
    return isComplete()
        ? 1000
        : (int) (1000L * (allBatchRanges - batchRanges.size()) / allBatchRanges);
  }

  boolean isComplete() {
    return batchRanges.isEmpty();
  }

  /** Says that the other committer of a paired attempt has checked the replay up to a batch. */
  void passedElsewhere(long batch) {
    while (!isComplete() && batchRanges.element().lastBatch() <= batch) {
      for (AttemptStart.Point after : batchRanges.remove().batches()) {
        committed.remove();
        point = after;
      }
    }
    compareWhatHasArrived();
  }

  /** No worker begins a later batch of the replay before it has heard further news. */
  long frontier() {
    return batchRanges.stream()
        .limit(RecoveryTuning.BATCH_RANGES_OPEN)
        .mapToLong(AttemptStart.BatchRange::lastBatch)
        .max()
        .orElse(point.batch());
  }

  long confirmed() {
    return point.batch();
  }

  /**
   * Takes a batch range's digests, in any order. Throws {@link JobFailedException}, naming the
   * cause, unless its batches came out as they did before.
   */
  void replayed(ReplayDigests batchRange) {
    arrived.put(batchRange.lastBatch(), batchRange);
    compareWhatHasArrived();
  }

  private void compareWhatHasArrived() {
    while (!isComplete() && arrived.containsKey(batchRanges.element().lastBatch())) {
      AttemptStart.BatchRange next = batchRanges.element();
      List<ReplayDigests> whole = List.of(requireNonNull(arrived.remove(next.lastBatch())));
      ReplayDigests.thrownIn(whole).forEach(this::requireFewThrows);
      Map<Long, Digests> sums = ReplayDigests.sums(whole);
      for (AttemptStart.Point after : next.batches()) {
        byte[] carry = point.carry() != null ? point.carry() : program.firstCarry();
        long batch = after.batch();
        compare(batch, carry, committed.remove(), sums.getOrDefault(batch, Digests.NONE));
        point = after;
      }
      batchRanges.remove();
    }
  }

  /** No digest checks an accepted replay, and each of its rejects is missing from the state. */
  private void requireFewThrows(ReplayDigests.Thrown thrown) {
    if (program.iterates()) {
      debt = 0;
      ofSteps = new GateBudget();
    }
    Errors errors = ofSteps.allowingForFanOut(thrown.errors());
    debt = ErrorBudget.debtAfter(debt, thrown.records(), errors);
    if (ErrorBudget.isExceeded(debt)) {
      throw tooManyThrows(ErrorBudget.complaint(thrown.errors()));
    }
    if (ofSteps.isExceededAfter(errors)) {
      throw tooManyThrows(GateBudget.complaint(thrown.errors()));
    }
  }

  private static JobFailedException tooManyThrows(String complaint) {
    return new JobFailedException(
        "the accepted replay would lose state, since "
            + complaint
            + ". Mend the cause, or `takt upgrade` to code with as many stages as the old, and"
            + " `takt resume --accept-replay` again");
  }

  private void compare(long batch, byte[] carry, Digests expected, Digests replayed) {
    if (job.acceptsReplay()) {
      return;
    }
    if (expected.input() != replayed.input()) {
      int keyGroups = layout.laneOfGroup().length;
      int[] reread =
          job.partitionSet()
              .numbers()
              .filter(p -> layout.rebuilt().get(Routing.groupOfPartition(p, keyGroups)))
              .toArray();
      String which =
          reread.length > 16
              ? "one of " + reread.length + " partitions"
              : "one of the partitions " + Arrays.toString(reread);
      throw new JobFailedException(
          "the input of batch "
              + batch
              + " has changed since it was committed, in "
              + which
              + " of "
              + job.spec().source().label()
              + "; restore that input, then resume the job"
              + WAY_FORWARD);
    }
    int stage = expected.firstStageUnlike(replayed);
    if (stage >= 0) {
      throw new JobFailedException(
          "stage "
              + stage
              + " ("
              + program.stages(carry).get(stage)
              + ") is not deterministic: batch "
              + batch
              + " gave another result when it was replayed; "
              + Digests.DETERMINISM_RULE
              + WAY_FORWARD);
    }
  }
}
