package takt.kafka.source.fetch;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import takt.kafka.BrokerRequests;
import takt.kafka.Topics;
import takt.kafka.source.InputTopic;
import takt.kafka.source.cuts.CutRules;

/** Reads ranges of what a topic had when this was made. Blocks, and is for one thread. */
public final class TopicScan implements AutoCloseable {
  public static final int GLANCE_BYTES = 32 << 10;
  private static final int SAMPLED_OFFSETS = 64;

  public final int partitions;
  private final InputTopic topic;
  private final List<Topics.Offset> starts;
  private final List<Topics.Offset> ends;
  private final BrokerRequests wire;
  private final Fetches fetches;

  public TopicScan(InputTopic topic) throws IOException {
    this.topic = topic;
    partitions = topic.verify();
    starts = topic.topics().offsets(topic.pinned.topic(), partitions, OffsetSpec.earliest());
    ends = topic.topics().offsets(topic.pinned.topic(), partitions, OffsetSpec.latest());
    wire = new BrokerRequests(topic.pinned.connection(), topic.pinned.topic());
    fetches = new Fetches(wire, topic, System::currentTimeMillis);
  }

  public long start(int partition) {
    return starts.get(partition).offset();
  }

  public long end(int partition) {
    return ends.get(partition).offset();
  }

  /** The offset of the first record with this timestamp or a later one, or else the end. */
  public long firstFrom(int partition, long timeMs) throws IOException {
    if (timeMs < 0 || start(partition) == end(partition)) {
      return start(partition);
    }
    TopicPartition one = new TopicPartition(topic.pinned.topic(), partition);
    long found =
        topic
            .topics()
            .askAnyBroker(
                "search " + one,
                any ->
                    any.listOffsets(Map.of(one, OffsetSpec.forTimestamp(timeMs)))
                        .partitionResult(one))
            .offset();
    if (found < 0) {
      found =
          TimeSearch.firstFrom(topic.topics(), one.topic(), partitions, topic.hasGaps(), timeMs)
              .get(partition)
              .offset();
    }
    return found < 0 ? end(partition) : found;
  }

  /**
   * An offset that lies about so many bytes before another, judging by the records next to that.
   */
  public long bytesBefore(int partition, long offset, long bytes) throws IOException {
    LongSummaryStatistics weights = new LongSummaryStatistics();
    read(
        partition,
        Math.max(start(partition), offset - SAMPLED_OFFSETS),
        offset,
        GLANCE_BYTES,
        record -> {
          weights.accept(CutRules.weight(record));
          return true;
        });
    double each = Math.max(CutRules.RECORD_OVERHEAD_BYTES, weights.getAverage());
    return Math.max(start(partition), offset - Math.max(SAMPLED_OFFSETS, (long) (bytes / each)));
  }

  /** Shows the committed records between two offsets, for as long as the reader wants more. */
  public void read(int partition, long from, long to, int fetchBytes, Predicate<TopicRecord> reader)
      throws IOException {
    read(cursor(partition, from, fetchBytes), to, reader);
  }

  public Cursor cursor(int partition, long from, int fetchBytes) throws IOException {
    return new Cursor(partition, from, topic.hasGaps(), fetchBytes);
  }

  public void read(Cursor cursor, long to, Predicate<TopicRecord> reader) throws IOException {
    boolean goesOn = true;
    while (goesOn && cursor.offset() < Math.min(to, end(cursor.partition))) {
      List<TopicRecord> records = fetches.awaitRecords(cursor);
      goesOn =
          !records.isEmpty()
              && records.stream().allMatch(one -> one.offset() < to && reader.test(one));
    }
  }

  @Override
  public void close() {
    fetches.close();
    wire.close();
  }
}
