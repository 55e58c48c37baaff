package takt.kafka.source.schemas;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;
import takt.api.connector.RecordSink;
import takt.kafka.source.fetch.OversizeValue;
import takt.kafka.source.fetch.TopicRecord;

/**
 * A lane's decoder whose work other threads can do too. That needs a format which neither changes
 * nor keeps the bytes, makes a new value of each record, and uses nothing outside.
 */
final class SharedDecoder<T> implements Decoder<T> {
  final Executor helpers;
  private final Class<T> type;
  private final Supplier<Decoder<T>> maker;
  private final Decoder<T> ofLane;
  private final Queue<Decoder<T>> idle = new ConcurrentLinkedQueue<>();

  SharedDecoder(Class<T> type, Supplier<Decoder<T>> maker, Executor helpers) {
    this.type = type;
    this.maker = maker;
    this.helpers = helpers;
    ofLane = OversizeValue.rejectedBefore(maker.get());
  }

  @Override
  public T decode(byte[] bytes, int start, int length) throws IOException {
    return ofLane.decode(bytes, start, length);
  }

  /**
   * For any thread. It ends at a record that throws, and leaves that one and the rest null, so that
   * only the lane judges failures.
   */
  @Nullable Object[] decodeAll(
      List<TopicRecord> records, RecordSink.Intake intake, long[] digests) {
    @Nullable Object[] values = new Object[records.size()];
    Thread thread = Thread.currentThread();
    ClassLoader before = thread.getContextClassLoader();
    // The record's constructor is the job's code.
    thread.setContextClassLoader(type.getClassLoader());
    Decoder<T> decoder = idle.poll();
    try {
      decoder = decoder == null ? maker.get() : decoder;
      for (int index = 0; index < values.length; index++) {
        TopicRecord each = records.get(index);
        if (!(each instanceof TopicRecord.Whole)) {
          values[index] = decoder.decode(each.bytes(), each.start(), each.length());
          digests[index] = intake.digest(each.offset(), each.bytes(), each.start(), each.length());
        }
      }
    } catch (Throwable expected) {
      // The lane meets it again.
    } finally {
      thread.setContextClassLoader(before);
    }
    if (decoder != null) {
      idle.add(decoder);
    }
    return values;
  }
}
