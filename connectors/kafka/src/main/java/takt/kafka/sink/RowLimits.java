package takt.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;

/**
 * How large a record batch each output's topic takes. A larger row goes to the rejects, and its log
 * must never change, so other limits apply only from a batch that was not yet committed.
 *
 * @param maxBatchBytes by output
 */
record RowLimits(long fromBatch, List<Integer> maxBatchBytes) {
  /** All that a sink has had, oldest first. */
  static List<RowLimits> of(PinnedSink pinned, SinkPlan plan) {
    List<Integer> first =
        plan.topics().stream()
            .limit(plan.topics().size() - 1L)
            .map(SinkPlan.Topic::maxBatchBytes)
            .toList();
    List<RowLimits> all = new ArrayList<>(List.of(new RowLimits(Long.MIN_VALUE, first)));
    all.addAll(requireNonNullElse(pinned.limits(), List.of()));
    return all;
  }

  /** With the limit of a further output, which comes before the rejects. */
  RowLimits adding(int bytes) {
    List<Integer> all = new ArrayList<>(maxBatchBytes);
    all.add(all.size() - 1, bytes);
    return new RowLimits(fromBatch, all);
  }
}
