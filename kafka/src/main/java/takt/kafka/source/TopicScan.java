package takt.kafka.source;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.OffsetSpec;
import takt.kafka.BrokerRequests;
import takt.kafka.Topics;

/** Reads stretches of what a topic had when this was made. Blocks, and is for one thread. */
final class TopicScan implements AutoCloseable {
  static final int GLANCE_BYTES = 32 << 10;

  final int partitions;
  private final InputTopic topic;
  private final List<Topics.Offset> starts;
  private final List<Topics.Offset> ends;
  private final BrokerRequests wire;
  private final Fetches fetches;

  TopicScan(InputTopic topic) throws IOException {
    this.topic = topic;
    partitions = topic.verify();
    starts = topic.topics().offsets(topic.pinned.topic(), partitions, OffsetSpec.earliest());
    ends = topic.topics().offsets(topic.pinned.topic(), partitions, OffsetSpec.latest());
    wire = new BrokerRequests(topic.pinned.connection(), topic.pinned.topic());
    fetches = new Fetches(wire, topic, System::currentTimeMillis);
  }

  long start(int partition) {
    return starts.get(partition).offset();
  }

  long end(int partition) {
    return ends.get(partition).offset();
  }

  /** Shows the committed records between two offsets, for as long as the reader wants more. */
  void read(int partition, long from, long to, int fetchBytes, Predicate<TopicRecord> reader)
      throws IOException {
    read(cursor(partition, from, fetchBytes), to, reader);
  }

  Cursor cursor(int partition, long from, int fetchBytes) throws IOException {
    return new Cursor(partition, from, topic.hasGaps(), fetchBytes);
  }

  void read(Cursor cursor, long to, Predicate<TopicRecord> reader) throws IOException {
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
