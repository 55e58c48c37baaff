package takt.kafka.source.cuts;

/**
 * The times of a topic on which all its jobs agree.
 *
 * @param openMs when batch 0 opens, before that is rounded to a job's interval
 * @param firstSubmitMs when the first job was submitted; records that are due before this are the
 *     backlog
 */
public record TopicOrigin(long openMs, long firstSubmitMs) {
  /** Stands for the time of the first submit in a job whose source is stored in version 1. */
  public static final long UNKNOWN = 0;
}
