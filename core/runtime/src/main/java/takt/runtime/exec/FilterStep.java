package takt.runtime.exec;

import java.util.function.Predicate;

/** Passes on some records. A {@link Template}. */
public final class FilterStep implements Receiver {
  private final Predicate<Object> keep;
  private final Frame frame;
  private final RecordGate gate;
  private final Receiver next;

  FilterStep(Predicate<Object> keep, Frame frame, Receiver next) {
    this.frame = frame;
    gate = frame.newGate();
    this.keep = keep;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    if (keep.test(record)) {
      gate.pass();
      try {
        next.accept(record);
      } catch (Throwable failure) {
        frame.blame(gate);
        throw failure;
      }
    }
  }
}
