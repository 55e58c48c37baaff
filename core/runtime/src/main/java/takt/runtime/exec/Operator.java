package takt.runtime.exec;

import takt.runtime.codec.Words;
import takt.runtime.shuffle.Arrivals;

/** What starts a chain of steps in a stage, such as keyed state. All lanes share it. */
public interface Operator {
  /** Shown as part of the stage's name. */
  String name();

  /** Called once for each lane. Adds the stores and tapes that it needs. */
  Task open(Stage stage);

  /** One lane's instance of an operator. */
  @FunctionalInterface
  interface Task {
    /**
     * Runs a batch, even an empty one. For each record it calls {@link Frame#enter}, and on a throw
     * {@link Stage#retryOrReject}; between blocks of records it calls {@link Stage#drainFullTapes}.
     */
    void run(Arrivals arrivals);

    /** Its part in {@link takt.runtime.StageResult#nextBatch}, asked after {@link #run}. */
    default long nextBatch() {
      return Long.MAX_VALUE;
    }

    /** Adds its part in {@link takt.runtime.Lane#copyTables}. */
    default void copyTable(Words into) {}

    /** Reads that, and goes on as if it had run the batches before. */
    default void resumeTable(Words from) {}

    /** Its part in {@link takt.runtime.Lane#tableBytes}. */
    default long tableBytes() {
      return 0;
    }
  }
}
