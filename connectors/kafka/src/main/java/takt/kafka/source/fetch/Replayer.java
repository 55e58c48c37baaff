package takt.kafka.source.fetch;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.kafka.BrokerRequests;
import takt.kafka.source.InputTopic;

/**
 * Reads the records between earlier cuts again. A replay asks for many small ranges, partition by
 * partition, so what a fetch brings beyond one range is kept for the next. For one thread.
 */
public final class Replayer {
  /** The records of a partition from one offset up to its cursor. */
  private static final class Window {
    final Deque<TopicRecord> messages = new ArrayDeque<>();
    final Cursor cursor;
    long from;

    Window(Cursor cursor) {
      this.cursor = cursor;
    }
  }

  private record Link(BrokerRequests wire, Fetches fetches) {}

  private final InputTopic topic;
  private final int partitions;
  private final Map<Integer, Window> windows = new HashMap<>();
  private @Nullable Link link;
  private boolean hasMetadata;

  public Replayer(InputTopic topic, int partitions) {
    this.topic = topic;
    this.partitions = partitions;
  }

  /** Forgets what it has fetched, if that may lack something that the job reads. */
  public void prepareFor(RecordSink into) {
    if (into.wantsMetadata() && !hasMetadata) {
      topic.keepMetadata();
      hasMetadata = true;
      close();
    }
  }

  /** Reads one range on another connection, and keeps nothing of it. */
  public void readAside(Position from, Position to, RecordSink into) throws IOException {
    Replayer other = new Replayer(topic, partitions);
    try {
      other.prepareFor(into);
      other.windowAt(from).cursor.until(to.offset());
      other.read(from, to, into);
    } finally {
      other.close();
    }
  }

  public void read(Position from, Position to, RecordSink into) throws IOException {
    prepareFor(into);
    if (from.offset() >= to.offset()) {
      return;
    }
    Window window = windowAt(from);
    window.from = to.offset();
    TopicRecord last = null;
    while (true) {
      while (!window.messages.isEmpty() && window.messages.getFirst().offset() < to.offset()) {
        TopicRecord message = window.messages.removeFirst();
        if (message.offset() >= from.offset()) {
          message.handTo(into);
          last = message;
        }
      }
      if (window.cursor.offset() >= to.offset()) {
        break;
      }
      extend(window);
    }
    int witness = last == null ? Marks.witness(from) : last.witness();
    if (Marks.witness(to) != Marks.NO_WITNESS && Marks.witness(to) != witness && !topic.hasGaps()) {
      throw topic.unreadable(to.partition(), to.offset(), "other records have taken their offsets");
    }
  }

  /** The first record in a range, or null if it has none. A later call may ask for it again. */
  public @Nullable TopicRecord first(Position start, long to) throws IOException {
    long from = start.offset();
    if (from >= to) {
      return null;
    }
    Window window = windowAt(start);
    window.from = from;
    while (true) {
      TopicRecord message = window.messages.peekFirst();
      if (message != null && message.offset() < from) {
        window.messages.removeFirst();
      } else if (message != null || window.cursor.offset() >= to) {
        return message != null && message.offset() < to ? message : null;
      } else {
        extend(window);
      }
    }
  }

  private Window windowAt(Position from) throws IOException {
    Window window = windows.get(from.partition());
    if (window == null || from.offset() < window.from || from.offset() > window.cursor.offset()) {
      window = new Window(topic.cursor(from, partitions));
      windows.put(from.partition(), window);
    }
    return window;
  }

  /** Hands the wire back. */
  public void close() {
    if (link != null) {
      link.fetches().close();
      topic.links.giveBack(link.wire());
      link = null;
      windows.clear();
    }
  }

  private void extend(Window window) throws IOException {
    if (link == null) {
      BrokerRequests wire = topic.links.borrow();
      link = new Link(wire, new Fetches(wire, topic, System::currentTimeMillis));
    }
    try {
      window.messages.addAll(link.fetches().awaitMore(window.cursor));
    } catch (KafkaException e) {
      throw topic.links.failure(e);
    }
  }
}
