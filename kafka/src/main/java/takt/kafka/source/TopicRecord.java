package takt.kafka.source;

import takt.api.connector.RecordSink;

/** One committed record of a partition. A record without a value has an empty one. */
record TopicRecord(long offset, long timeMs, byte[] bytes, int start, int length) {
  void handTo(RecordSink into) {
    into.accept(offset, bytes, start, length);
  }
}
