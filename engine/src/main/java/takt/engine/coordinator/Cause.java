package takt.engine.coordinator;

/**
 * What the coordinator sees a job wait for.
 *
 * @param what a noun phrase
 * @param remedy a whole sentence
 */
record Cause(String what, String remedy) {
  static final String CHECK_WORKERS = "Check that the workers run, and read their logs.";

  /** A write that has taken less is not to blame. */
  static final long METASTORE_SLOW_MS = 500;

  static final Cause METASTORE =
      new Cause(
          "the metastore", "Check that most of its members run, and have room on their disks.");

  static final Cause WARM_UP =
      new Cause("workers to get its code compiled", "It starts by itself within half a minute.");

  static final Cause FIRST_RECORD =
      new Cause("the source's first record", "It starts by itself when one comes.");
}
