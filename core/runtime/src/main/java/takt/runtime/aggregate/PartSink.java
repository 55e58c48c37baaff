package takt.runtime.aggregate;

/** Takes a record into an aggregate. */
public interface PartSink {
  void add(Object record, long timeMs);
}
