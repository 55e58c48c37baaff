package takt.runtime.plan;

import takt.runtime.Errors;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.RecordGate;
import takt.runtime.exec.Stage;
import takt.runtime.exec.Tape;

/**
 * Counts the late records of one window or join, for the job's totals and for the {@link
 * takt.runtime.LateBudget}.
 */
record Lateness(int window) {
  static Lateness add(Definition job) {
    return new Lateness(job.timedSteps++);
  }

  /**
   * Counts all of a stream's records. Without that, the late ones have no share that could be too
   * high.
   */
  void compareWith(Flow<?> input) {
    input.use(
        lane -> {
          RecordGate gate = gate(lane);
          return record -> gate.pass();
        });
  }

  /** Counts late records, and passes them on. */
  Receiver counting(Stage lane, Flow<?> late) {
    Tape count = lane.lateTape(gate(lane));
    Receiver next = late.open(lane);
    return record -> {
      count.append().add(0);
      next.accept(record);
    };
  }

  private RecordGate gate(Stage lane) {
    return lane.frame.newGate(Errors.Tally.Kind.LATENESS, window);
  }
}
