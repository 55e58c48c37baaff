package takt.runtime.exec;

/**
 * A place that only some records may reach: behind a filter or a step that emits, or after a
 * shuffle in a job that has those. It counts them, and those that an exception strikes from there
 * on.
 */
public final class RecordGate {
  long passed;
  long struck;

  public void pass() {
    passed++;
  }
}
