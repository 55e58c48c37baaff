package takt.tools.bench;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import takt.reference.BatchResult;
import takt.reference.ParallelFraud;
import takt.reference.RefitLoop;
import takt.reference.Weights;
import takt.tools.bench.Recording.Seen;

/** Checks the batches of a recording against the promises and the plain loops. */
final class BatchCheck {
  /** Covers the doubt about the clock. Output that comes a whole batch early exceeds it. */
  private static final long EARLY_MICROS = 50_000;

  private BatchCheck() {}

  /** What is wrong with the order, the number and the times of the batches. */
  static List<String> ofOrder(Recording recording) {
    List<String> problems = new ArrayList<>();
    BenchWorkload workload = recording.workload();
    long next = 0;
    for (Seen seen : recording.batches()) {
      if (seen.batch() != next) {
        problems.add("batch " + seen.batch() + " was seen where batch " + next + " was due");
      }
      next = seen.batch() + 1;
      long dueMs = recording.originMs() + next * workload.intervalMs();
      if (workload.paced() && seen.closedAtMs() != dueMs) {
        problems.add("batch %d closed at %d, not %d".formatted(next - 1, seen.closedAtMs(), dueMs));
      }
      if (workload.paced() && seen.seenAtMicros() < dueMs * 1000 - EARLY_MICROS) {
        problems.add("batch " + seen.batch() + " was seen before its interval had ended");
      }
    }
    long all = workload.batches();
    if (next == 0 || next > all || (recording.whole() && next < all)) {
      problems.add(next + " batches were seen, and the job has " + all);
    }
    return problems;
  }

  /** The batches whose output or count of records differs from the plain loop's. */
  static List<String> ofDigests(Recording recording) {
    long count = recording.batches().stream().mapToLong(Seen::batch).max().orElse(-1) + 1;
    boolean iterates = recording.workload().iterates();
    List<BatchResult> expected = expected(recording.workload(), count);
    List<String> problems = new ArrayList<>();
    for (Seen seen : recording.batches()) {
      if (seen.batch() < 0 || seen.batch() >= expected.size()) {
        continue; // A problem of order.
      }
      BatchResult right = expected.get((int) seen.batch());
      if (seen.digest() != right.digest() || (!iterates && seen.records() != right.records())) {
        problems.add(
            "batch %d has %d records and the digest %s; the plain loop has %d and %s"
                .formatted(
                    seen.batch(),
                    seen.records(),
                    HexFormat.of().toHexDigits(seen.digest()),
                    right.records(),
                    HexFormat.of().toHexDigits(right.digest())));
      }
    }
    return problems;
  }

  private static List<BatchResult> expected(BenchWorkload workload, long count) {
    if (!workload.iterates()) {
      return ParallelFraud.run(workload.referenceLog(count), Weights.DEFAULT);
    }
    int iterations = (int) Math.min(count, workload.iterations());
    return RefitLoop.run(workload.referenceLog(Long.MAX_VALUE), workload.slices(), iterations)
        .stream()
        .map(model -> new BatchResult(model.iteration(), model.n(), model.digest()))
        .toList();
  }
}
