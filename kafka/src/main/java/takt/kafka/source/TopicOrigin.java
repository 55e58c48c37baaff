package takt.kafka.source;

/**
 * The times of a topic on which all its jobs agree.
 *
 * @param openMs when batch 0 opens, before that is rounded to a job's interval
 * @param firstSubmitMs what is due before this was history to the first job
 */
record TopicOrigin(long openMs, long firstSubmitMs) {
  /** The first submit, to a job whose source is stored in version 1. */
  static final long UNKNOWN = 0;
}
