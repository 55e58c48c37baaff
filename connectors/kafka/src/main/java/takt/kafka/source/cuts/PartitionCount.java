package takt.kafka.source.cuts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import takt.kafka.BrokerRequests;
import takt.kafka.source.ends.BrokerPauses;
import takt.kafka.source.ends.EndQuestions;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;

/**
 * How many partitions the input has, as one process has last heard. A job that went on without a
 * new one would make all its records late, and its coordinator may be away or unable to look.
 *
 * <p>So nothing closes a batch until a broker, asked afterwards, knows of no further partition.
 *
 * <p>Only a broker that is about to be fetched from is asked, on the same connection. So no reader
 * waits for a broker that it does not need. Thread-safe.
 */
public final class PartitionCount {
  /** How long an answer stands. A large topic gets a millisecond for each partition. */
  private static final long LEAST_PERIOD_MS = 1_000;

  /**
   * A topic with more is not described for each batch. Its next partition is asked for instead,
   * which is small, but counts as an error in the brokers' metrics.
   */
  static final int FEW_PARTITIONS = 64;

  /** One reader's part. For one thread. */
  public final class Watch implements AutoCloseable {
    private final BrokerRequests wire;
    private final int jobPartitions;
    private final BrokerPauses pauses;
    private final LongSupplier clockMs;

    /** By partition, when it last gave something that may close a batch. */
    private final Map<Integer, Long> doubtedAtNanos = new HashMap<>();

    /** The wire's next user may get an answer to this reader, which is old by then. */
    private boolean closed;

    /**
     * @param jobPartitions how many the job reads; 0 if it need not read all
     */
    public Watch(
        BrokerRequests wire, int jobPartitions, BrokerPauses pauses, LongSupplier clockMs) {
      this.wire = wire;
      this.jobPartitions = jobPartitions;
      this.pauses = pauses;
      this.clockMs = clockMs;
    }

    /** False for a reader whose job need not read all partitions. */
    boolean isNeeded() {
      return jobPartitions > 0;
    }

    public boolean isOutgrown() {
      return jobPartitions > 0 && partitions > jobPartitions;
    }

    /** Hears that what a partition has just given may close a batch. */
    public void doubt(int partition) {
      if (jobPartitions > 0) {
        doubtedAtNanos.put(partition, System.nanoTime());
      }
    }

    /** A count must be from this time or later, to stand for all that a partition has given. */
    public long neededNanos(int partition) {
      return doubtedAtNanos.getOrDefault(partition, countedAtNanos);
    }

    /**
     * Whether the job has all partitions, by a count from this time or later that is at most a
     * period overdue.
     */
    public boolean isWhole(long neededNanos) {
      return countedAtNanos - neededNanos >= 0
          && System.nanoTime() - trustedUntilNanos < 0
          && !isOutgrown();
    }

    /** Asks the brokers that serve these cursors, if that is due. Call it before fetching. */
    public void ask(List<Cursor> cursors) {
      boolean isDue = System.nanoTime() - dueAtNanos >= 0;
      doubtedAtNanos.values().removeIf(atNanos -> countedAtNanos - atNanos >= 0);
      for (Cursor cursor : cursors) {
        Node broker =
            isDue || doubtedAtNanos.containsKey(cursor.partition)
                ? Fetches.usualBroker(wire, cursor)
                : null;
        if (broker == null || !wire.isReady(broker)) {
          continue;
        }
        if (isDue || partitions <= FEW_PARTITIONS) {
          describe(broker);
        } else {
          askForNext(broker);
        }
      }
    }

    private void describe(Node broker) {
      long askedAtMs = clockMs.getAsLong();
      long sentNanos = System.nanoTime();
      wire.describeTopic(
          broker,
          answer -> {
            if (!closed) {
              pauses.answered(broker, askedAtMs, 0, clockMs.getAsLong());
              take(answer, sentNanos);
            }
          });
    }

    private void askForNext(Node broker) {
      long sentNanos = System.nanoTime();
      wire.send(
          broker,
          EndQuestions.request(wire, Map.of(partitions, -1)),
          0,
          ListOffsetsResponse.class,
          answer -> {
            if (answer != null
                && answer.errorCounts().containsKey(Errors.UNKNOWN_TOPIC_OR_PARTITION)) {
              stoodAt(sentNanos);
            } else {
              dueAtNanos = sentNanos;
            }
          });
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private final String topicId;
  private volatile int partitions;
  private volatile long dueAtNanos = System.nanoTime();
  private volatile long trustedUntilNanos = dueAtNanos;

  /** When the question was sent whose answer last gave or confirmed the count. */
  private volatile long countedAtNanos = dueAtNanos;

  public PartitionCount(String topicId) {
    this.topicId = topicId;
  }

  /** By the last answer; 0 before the first. */
  public int partitions() {
    return partitions;
  }

  private synchronized void stoodAt(long nanos) {
    if (nanos - countedAtNanos > 0) {
      countedAtNanos = nanos;
    }
  }

  private synchronized void take(MetadataResponse answer, long sentNanos) {
    long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos);
    for (var topic : answer.data().topics()) {
      if (topic.topicId().toString().equals(topicId)) {
        partitions = Math.max(partitions, topic.partitions().size());
      }
    }
    stoodAt(sentNanos);
    // A quota's pause and a slow broker's time come on top, or each request would be this one.
    long standsMs = Math.max(LEAST_PERIOD_MS, partitions) + answer.throttleTimeMs() + 2 * tookMs;
    dueAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(standsMs);
    trustedUntilNanos = dueAtNanos + TimeUnit.MILLISECONDS.toNanos(LEAST_PERIOD_MS);
  }
}
