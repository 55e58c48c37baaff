package takt.jobs;

import takt.api.Iteration;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.Reduced;
import takt.api.StateSpec;

/**
 * Iterates over no records, through two shuffles, and each iteration waits for the one before. So
 * all its time is the engine's own. Option: {@code iterations}.
 */
public final class EmptyIterationJob implements Job {
  @Override
  public void define(Pipeline pipeline, Options options) {
    int iterations = options.integer("iterations", 2000, 0, Integer.MAX_VALUE);
    Iteration<Transaction, Long> loop =
        pipeline
            .source(Transaction.class)
            .filter(txn -> false)
            .iterate("nothing", 1, Long.class, 0L);
    Reduced<long[]> count =
        loop.records()
            .keyBy(Transaction::card)
            .map(StateSpec.of("first", Long.class), Transaction.class, (txn, state, context) -> txn)
            .keyBy(Transaction::merchant)
            .map(
                StateSpec.of("second", Long.class), Transaction.class, (txn, state, context) -> txn)
            .sum(1, (txn, sums) -> sums.add(0, 1));
    loop.repeat(iterations, count, (total, sums, iteration) -> total + sums[0] + 1);
  }
}
