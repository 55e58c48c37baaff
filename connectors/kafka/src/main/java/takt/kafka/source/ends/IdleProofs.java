package takt.kafka.source.ends;

import java.util.HashMap;
import java.util.Map;
import takt.kafka.source.InputTopic;

/**
 * Spaces out the proofs of a partition's end while all the job's topics are idle, if they are
 * large. On unchanged Kafka each lists the partition's producers, of which there can be 100,000. No
 * batch closes without its proof, so only empty ones are put off. For one thread.
 */
public final class IdleProofs {
  /** The list of about 400 producers. One of that size is asked for in every batch. */
  private static final long FREE_BYTES = 16 << 10;

  /** What a job fetches beyond that from an idle topic, in all its partitions. */
  private static final long BYTES_A_SECOND = 2 << 20;

  /** A source of the job that is no topic waits for these batches too. */
  private static final long MAX_REST_MS = 10_000;

  private final InputTopic topic;
  private final Map<Integer, Long> restUntilMs = new HashMap<>();

  public IdleProofs(InputTopic topic) {
    this.topic = topic;
  }

  /** Hears that a partition's end has been proven, with a list of this size. */
  public void proven(int partition, long listedBytes, long nowMs) {
    long partitions = Math.max(1, topic.count.partitions());
    long restMs = (listedBytes - FREE_BYTES) * partitions * 1_000 / BYTES_A_SECOND;
    if (restMs > 0) {
      restUntilMs.put(partition, nowMs + Math.min(restMs, MAX_REST_MS));
    }
  }

  /**
   * Whether a partition's next proof is put off.
   *
   * @param openMs when the first batch opens that it has yet to close
   */
  public boolean rests(int partition, long openMs, long nowMs) {
    Long untilMs = restUntilMs.get(partition);
    if (untilMs == null) {
      return false;
    }
    if (nowMs < untilMs
        && untilMs - nowMs <= MAX_REST_MS
        && topic.activity.lastMs(nowMs) < openMs) {
      return true;
    }
    restUntilMs.remove(partition);
    return false;
  }

  public boolean isResting() {
    return !restUntilMs.isEmpty();
  }
}
