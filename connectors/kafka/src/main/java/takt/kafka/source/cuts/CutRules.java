package takt.kafka.source.cuts;

import takt.kafka.source.ends.FutureRecords;
import takt.kafka.source.fetch.TopicRecord;

/**
 * The numbers that turn a partition's times into batches.
 *
 * @param ownOriginMs when batch 0 would open if the job were new, and had only this source
 * @param firstPartitions how many partitions the topic had at the submit
 */
public record CutRules(
    long originMs,
    long intervalMs,
    long graceMs,
    long capBytes,
    long backlogEndMs,
    long ownOriginMs,
    int firstPartitions) {
  /** Times that differ by no more than this agree. See {@link FutureRecords}. */
  public static final long AHEAD_MS = 200;

  /**
   * How far a timestamp may lie ahead of the clock, and so hold up others. It is the reader's clock
   * that may be behind: the cluster leaves its own alone until it is off by 10 s, and a worker's
   * estimate of that lags after slow answers.
   */
  public static final long MAX_AHEAD_MS = 30_000;

  /** What a record counts against the cap, beside its value. */
  public static final int RECORD_OVERHEAD_BYTES = 32;

  /** For a job's only source, whose topic had one partition. */
  public CutRules(long originMs, long intervalMs, long graceMs, long capBytes, long backlogEndMs) {
    this(originMs, intervalMs, graceMs, capBytes, backlogEndMs, originMs, 1);
  }

  /** The batch that a time falls in. All before the origin falls in batch 0. */
  public long batchAt(long timeMs) {
    return timeMs <= originMs ? 0 : (timeMs - originMs) / intervalMs;
  }

  long openMs(long batch) {
    return originMs + batch * intervalMs;
  }

  public long closeMs(long batch) {
    return openMs(batch + 1);
  }

  public static int weight(TopicRecord message) {
    return message.length() + RECORD_OVERHEAD_BYTES;
  }
}
