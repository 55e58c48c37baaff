package takt.broker;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.apache.kafka.common.Uuid;

/**
 * What a broker's {@link LogEndsFile} says of one of its logs.
 *
 * @param start where the log was trimmed to
 * @param end up to where it was synced; negative if its files alone must show that
 * @param lastEpoch that of the record before the end
 * @param acknowledged no later than its high watermark
 * @param matched the last epoch whose leader had all that this log had
 */
record RecordedLogEnd(
    Uuid topic, long start, long end, int lastEpoch, long acknowledged, int matched) {
  /** The log has had no record here since the ledger was begun. */
  static final RecordedLogEnd NONE =
      new RecordedLogEnd(Uuid.ZERO_UUID, 0, -1, Span.NO_EPOCH, 0, Span.NO_EPOCH);

  /** The ledger is missing or damaged, so the log may have had any record. */
  static final RecordedLogEnd UNKNOWN =
      new RecordedLogEnd(Uuid.ZERO_UUID, 0, -2, Span.NO_EPOCH, 0, Span.NO_EPOCH);

  boolean isKnown() {
    return !equals(UNKNOWN);
  }

  boolean isOfAnother(Uuid topicId) {
    return !topic.equals(Uuid.ZERO_UUID) && !topic.equals(topicId);
  }

  RecordedLogEnd endingAt(long newEnd, int epoch) {
    return new RecordedLogEnd(topic, start, newEnd, epoch, Math.min(acknowledged, newEnd), matched);
  }

  RecordedLogEnd startingAt(long newStart) {
    return new RecordedLogEnd(
        topic, Math.max(start, newStart), end, lastEpoch, acknowledged, matched);
  }

  RecordedLogEnd matching(int epoch) {
    return new RecordedLogEnd(topic, start, end, lastEpoch, acknowledged, epoch);
  }

  void write(DataOutputStream out) throws IOException {
    out.writeLong(topic.getMostSignificantBits());
    out.writeLong(topic.getLeastSignificantBits());
    out.writeLong(start);
    out.writeLong(end);
    out.writeInt(lastEpoch);
    out.writeLong(acknowledged);
    out.writeInt(matched);
  }

  static RecordedLogEnd read(DataInputStream in) throws IOException {
    Uuid topic = new Uuid(in.readLong(), in.readLong());
    return new RecordedLogEnd(
        topic, in.readLong(), in.readLong(), in.readInt(), in.readLong(), in.readInt());
  }
}
