package takt.kafka.source;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import takt.api.connector.RecordSink;

/** One committed record of a partition. A record without a value has an empty one. */
record TopicRecord(long offset, long timeMs, byte[] bytes, int start, int length) {
  private static final byte[] SHED = {};

  /** Its weight and its witness stay, but it cannot be handed on. */
  TopicRecord withoutValue() {
    return new TopicRecord(offset, timeMs, SHED, length == 0 ? 0 : witness(), length);
  }

  void handTo(RecordSink into) {
    into.accept(offset, bytes, start, length);
  }

  /** A checksum, never 0, that tells this record from another that has taken its offset. */
  int witness() {
    if (bytes.length < length) {
      return start;
    }
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(offset).putLong(timeMs).flip());
    crc.update(bytes, start, length);
    return 1 + (int) (crc.getValue() % Marks.MAX_WITNESS);
  }
}
