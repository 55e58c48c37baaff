package takt.runtime.aggregate;

import java.util.function.ToLongFunction;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * Takes the records that lie behind the watermark to their keys' sessions, which alone can tell
 * whether they are late, and then closes the sessions that are due. It runs after the batch's other
 * records have been merged, since the order of those depends on the placement.
 */
public final class BehindWatermark implements Operator.Task {
  private final Stage stage;
  private final Edge edge;
  private final Codec codec;
  private final ToLongFunction<Object> timeMs;
  private final SessionWindows sessions;
  private final Receiver late;
  private final Words value = new Words();
  private long nextBatch;

  /**
   * @param codec of the records
   */
  public BehindWatermark(
      Stage stage,
      Edge edge,
      Codec codec,
      ToLongFunction<Object> timeMs,
      SessionWindows sessions,
      Receiver late) {
    this.stage = stage;
    this.edge = edge;
    this.codec = codec;
    this.timeMs = timeMs;
    this.sessions = sessions;
    this.late = late;
  }

  @Override
  public void run(Arrivals arrivals) {
    while (arrivals.next()) {
      for (int i = 0; i < arrivals.count(); i++) {
        take(arrivals.words(), arrivals.start(i));
        stage.drainFullTapes();
      }
    }
    nextBatch = sessions.finishAfterStragglers();
  }

  private void take(long[] words, int start) {
    int at = edge.keyAt(start, words[start + 1]);
    Words key = new Words(words, at, at + edge.keyWords(words, at));
    int end = start + Envelope.words(words[start + 1]);
    stage.admit(Hashes.ofKey(words, at, key.size - at));
    stage.frame.enter(words, start);
    Aggregation aggregation = sessions.aggregation;
    long time;
    try {
      Object record = codec.read(new Words(words, key.size, end));
      time = timeMs.applyAsLong(record);
      if (!sessions.hasRoomFor(key, time)) {
        late.accept(record);
        return;
      }
      value.clear();
      aggregation.codec().write(UserCode.result(aggregation.valueOf().apply(record)), value);
    } catch (Throwable failure) {
      stage.reject(failure, codec.type, new Words(words, key.size, end));
      return;
    }
    try {
      sessions.add(key, time, time, value);
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
  }

  @Override
  public long nextBatch() {
    return nextBatch;
  }
}
