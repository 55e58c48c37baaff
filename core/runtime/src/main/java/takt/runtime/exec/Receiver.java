package takt.runtime.exec;

/** One lane's instance of a step. The record's origin is in the stage's {@link Frame}. */
@FunctionalInterface
public interface Receiver {
  /** Throwing rejects the record that entered the stage. */
  void accept(Object record);
}
