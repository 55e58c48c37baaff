package takt.runtime.aggregate;

import takt.api.RejectedException;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Edge;

/**
 * Sends <em>suspects</em> to their keys' owners: records of stage 0 that lie behind the lane's
 * {@link takt.runtime.time.Horizon}, and so may be late. Which records those are depends on timing,
 * so they are not digested, and making one throws nothing that making a part would not.
 *
 * <pre>
 * after the key: the time, MARK, the words in the value, the value, 1 and the record or only 0
 * </pre>
 */
public final class SuspectWriter implements PartSink {
  /** Stands where a part has its latest time. */
  static final long MARK = Long.MIN_VALUE;

  private final Aggregation aggregation;
  private final KeyWriter key;
  private final Codec codec;
  private final boolean withValue;
  private final Sender sender;
  private final Words tape;

  /**
   * @param codec of the records
   * @param withValue whether the suspect takes the place of the record's part, as in sessions
   */
  public SuspectWriter(
      Stage stage,
      Edge edge,
      Aggregation aggregation,
      KeyWriter key,
      Codec codec,
      boolean withValue) {
    this.aggregation = aggregation;
    this.key = key;
    this.codec = codec;
    this.withValue = withValue;
    var outbox = stage.undigestedOutbox(edge.stage());
    tape = outbox;
    sender = new Sender(stage, edge, outbox);
  }

  @Override
  public void add(Object record, long timeMs) {
    int start = tape.size;
    Words out = sender.begin();
    key.write(record, out);
    sender.endKey(out);
    out.add(timeMs);
    out.add(MARK);
    int valueAt = out.extend(1) + 1;
    if (withValue) {
      aggregation.codec().write(UserCode.result(aggregation.valueOf().apply(record)), out);
    }
    int flagAt = out.size;
    out.array[valueAt - 1] = (long) flagAt - valueAt;
    out.add(1);
    try {
      codec.write(record, out);
      Words.checkSize(out.size - start);
    } catch (RuntimeException cannotBeEncoded) {
      // That matters only if it turns out to be late.
      out.size = flagAt;
      out.add(0);
    }
    sender.end(out);
  }

  /** Reads the record that follows a suspect's value. */
  static Object readRecord(Codec codec, Words rest) {
    if (rest.next() == 0) {
      throw new RejectedException(
          "The record is late, and is over 8 MB or cannot be encoded for the late output");
    }
    return codec.read(rest);
  }
}
