package takt.runtime.exec;

/**
 * How quickly a stage takes its records. It rises at once and falls slowly, since a pause of the
 * machine makes one measurement far too slow.
 */
final class Pace {
  /** With fewer, what a stage costs for each batch would pass for the cost of its records. */
  private static final long LEAST_RECORDS = 1000;

  private static final double STEEPEST_FALL = 0.7;

  private long records;
  private long nanos;
  private double recordsPerMs;

  void add(long moreRecords, long moreNanos) {
    records += moreRecords;
    nanos += moreNanos;
    if (records >= LEAST_RECORDS) {
      recordsPerMs = Math.max(STEEPEST_FALL * recordsPerMs, records * 1e6 / Math.max(1, nanos));
      records = 0;
      nanos = 0;
    }
  }

  /** 0 until it is known. */
  double recordsPerMs() {
    return recordsPerMs;
  }
}
