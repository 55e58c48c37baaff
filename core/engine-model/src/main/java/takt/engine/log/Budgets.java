package takt.engine.log;

import java.util.List;
import takt.runtime.GateBudget;
import takt.runtime.LateBudget;

/**
 * The balances of a job's steps after a batch. They start anew with each revision, and when a
 * failed job is resumed.
 *
 * @param restarts see {@link takt.engine.job.JobRecord#restarts}
 * @param recordsBefore how many input records the job had had when they started
 */
public record Budgets(
    int restarts,
    long recordsBefore,
    List<GateBudget.Balance> gates,
    List<LateBudget.Count> lateness) {
  public static Budgets fresh(int restarts, long recordsBefore) {
    return new Budgets(restarts, recordsBefore, List.of(), List.of());
  }

  /** Without debts. */
  public Budgets anew(int restarts, long recordsBefore) {
    return new Budgets(restarts, recordsBefore, GateBudget.fanOuts(gates), List.of());
  }
}
