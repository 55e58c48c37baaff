package takt.runtime.exec;

import takt.runtime.Errors;

/**
 * A place that only some records may reach: behind a filter or a step that emits, or after a
 * shuffle in a job that has those. It counts them, and those that an exception strikes from there
 * on.
 */
public final class RecordGate {
  final Errors.Tally.Kind kind;

  /**
   * Of the window or join that a gate of lateness belongs to, which has gates in several places.
   */
  final int window;

  /** Among the gates of its stage. */
  int index;

  long passed;
  long struck;

  /** See {@link Errors.Tally#overlap}. */
  int overlap;

  private final Frame frame;

  // The frame's serial at the last pass, and how many had passed before that record.
  private long serial = -1;
  private long mark;

  RecordGate(Frame frame, Errors.Tally.Kind kind, int window, int index) {
    this.frame = frame;
    this.index = index;
    this.kind = kind;
    this.window = window;
  }

  public void pass() {
    if (serial != frame.serial()) {
      serial = frame.serial();
      mark = passed;
    }
    passed++;
  }

  /** Notes that the current record has set a timer, which will pass here. */
  public void expect() {
    frame.gates.fansOut(1);
  }

  /** Forgets the passes since the frame entered its current record. */
  void takeBack() {
    if (serial == frame.serial()) {
      passed = mark;
    }
  }

  void strike() {
    struck++;
  }
}
