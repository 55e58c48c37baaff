package takt.kafka.source.fetch;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.Topics;
import takt.kafka.source.Beginning;
import takt.kafka.source.cuts.TopicRange;

/** Looks for committed records at a submit, for a limited time. Blocks, and is for one thread. */
public final class RecordSearch implements AutoCloseable {
  private final Topics topics;
  private final BrokerRequests wire;
  private final Fetches fetches;
  private final boolean gaps;
  private final long endNanos;

  public RecordSearch(
      Topics topics, String topic, Fetches.Subject subject, boolean gaps, Duration patience)
      throws IOException {
    this.topics = topics;
    this.gaps = gaps;
    wire = new BrokerRequests(topics.connection(), topic);
    fetches = new Fetches(wire, subject, System::currentTimeMillis);
    endNanos = System.nanoTime() + patience.toNanos();
  }

  /** Null if there is none between these offsets, or the time is up. */
  public @Nullable TopicRecord first(
      int partition, long from, long to, Predicate<TopicRecord> wanted) throws IOException {
    Cursor cursor = new Cursor(partition, from, gaps, Beginning.FETCH_BYTES);
    while (cursor.offset() < to && System.nanoTime() - endNanos < 0) {
      List<TopicRecord> records = fetches.awaitRecords(cursor);
      var found = records.stream().filter(one -> one.offset() < to).filter(wanted).findFirst();
      if (found.isPresent() || records.isEmpty()) {
        return found.orElse(null);
      }
    }
    return null;
  }

  /** The highest timestamp between two offsets, up to a limit; 0 for none. Empty if time is up. */
  OptionalLong latestMs(int partition, long from, long to, long limitMs) throws IOException {
    Cursor cursor = new Cursor(partition, from, gaps, Fetches.limitBytes(1));
    long latestMs = 0;
    while (cursor.offset() < to) {
      List<TopicRecord> records =
          System.nanoTime() - endNanos < 0 ? fetches.awaitRecords(cursor) : null;
      if (records == null || (records.isEmpty() && cursor.offset() < to)) {
        return OptionalLong.empty();
      }
      for (TopicRecord record : records) {
        if (record.offset() < to && record.timeMs() <= limitMs) {
          latestMs = Math.max(latestMs, record.timeMs());
        }
      }
    }
    return OptionalLong.of(latestMs);
  }

  /**
   * By partition, a range's first record with a timestamp between two times, both included.
   *
   * @param firstOffsets where to begin; 0 for the partitions that it lacks
   */
  public Map<Integer, Topics.Offset> firstOfEach(
      TopicRange range, List<Long> firstOffsets, long fromMs, long untilMs) throws IOException {
    var reached =
        topics.offsets(wire.topic(), range.endOffsets().size(), OffsetSpec.forTimestamp(fromMs));
    Map<Integer, Topics.Offset> found = new TreeMap<>();
    for (int partition = 0; partition < reached.size(); partition++) {
      if (reached.get(partition).offset() < 0) {
        continue;
      }
      long first = partition < firstOffsets.size() ? firstOffsets.get(partition) : 0;
      TopicRecord record =
          first(
              partition,
              Math.max(first, reached.get(partition).offset()),
              range.endFrom(partition, first),
              one -> one.timeMs() >= fromMs && one.timeMs() <= untilMs);
      if (record != null) {
        found.put(partition, new Topics.Offset(record.offset(), record.timeMs()));
      }
    }
    return found;
  }

  @Override
  public void close() {
    fetches.close();
    wire.close();
  }
}
