package takt.broker;

import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.Crc32C;

/**
 * The <em>mark</em> of a record batch: bits 10 to 15 of its attributes, which Kafka does not use. A
 * mark h from 1 to 62 says that all of its producer's rows up to the batch's end are open, but the
 * last 2^(h-1).
 */
final class Marks {
  /** All rows up to the batch's end are open, whoever wrote them. */
  static final int OPEN = 0;

  /** The leader gives it to a batch behind another producer's held rows. It opens nothing. */
  static final int BEHIND = 63;

  private static final int ATTRIBUTES_AT = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
  private static final int SHIFT = 10;

  private Marks() {}

  /** Of the first batch. */
  static int of(MemoryRecords records) {
    return at(records.buffer(), 0);
  }

  static void forEach(MemoryRecords records, ObjIntConsumer<RecordBatch> reader) {
    ByteBuffer bytes = records.buffer();
    int position = 0;
    for (RecordBatch batch : records.batches()) {
      reader.accept(batch, batch.magic() < RecordBatch.MAGIC_VALUE_V2 ? OPEN : at(bytes, position));
      position += batch.sizeInBytes();
    }
  }

  /** Changes a lone batch in place, with its checksum. */
  static void set(MemoryRecords batch, int mark) {
    ByteBuffer bytes = batch.buffer().slice();
    if (at(bytes, 0) != mark) {
      int kafkas = bytes.getShort(ATTRIBUTES_AT) & ((1 << SHIFT) - 1);
      bytes.putShort(ATTRIBUTES_AT, (short) (kafkas | mark << SHIFT));
      long sum = Crc32C.compute(bytes, ATTRIBUTES_AT, bytes.limit() - ATTRIBUTES_AT);
      bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) sum);
    }
  }

  static long mostHeldRows(int mark) {
    return 1L << (mark - 1);
  }

  private static int at(ByteBuffer bytes, int position) {
    return Short.toUnsignedInt(bytes.getShort(bytes.position() + position + ATTRIBUTES_AT))
        >>> SHIFT;
  }
}
