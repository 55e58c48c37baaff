package takt.runtime.aggregate;

import java.util.function.ToLongFunction;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.RecordGate;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * Takes the records that lie behind the watermark to their keys' sessions, which alone can tell
 * whether they are late, and then closes the sessions that are due.
 *
 * <p>It takes the batch's other records too, as parts, so that all are merged in the order of their
 * origins. Those lie ahead of the watermark, so their order has no bearing on what is late. Before
 * semantics V3 the sessions are an operator of their own, which has merged them all by now.
 */
public final class BehindWatermark implements Operator.Task {
  private final Stage stage;
  private final Edge edge;
  private final Codec codec;
  private final ToLongFunction<Object> timeMs;
  private final SessionWindows sessions;
  private final Receiver late;
  private final Words value = new Words();
  private final boolean takesParts;

  /** Its own, since the number of parts depends on the placement. */
  private final RecordGate gate;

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
    gate = stage.frame.newGate();
    takesParts = edge.operator() == sessions.aggregation.edge().operator();
  }

  @Override
  public void run(Arrivals arrivals) {
    if (takesParts) {
      sessions.begin();
    }
    while (arrivals.next()) {
      long[] words = arrivals.words();
      for (int i = 0; i < arrivals.count(); i++) {
        sessions.maybeFetch(arrivals, i);
        int start = arrivals.start(i);
        if (Envelope.edge(words[start + 1]) == edge.id()) {
          gate.pass();
          take(words, start, 0);
          stage.drainFullTapes();
        } else {
          sessions.addPart(words, start);
        }
      }
    }
    nextBatch = sessions.finishAfterStragglers();
  }

  private void take(long[] words, int start, int retries) {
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
      stage.frame.blame(gate);
      if (stage.retryOrReject(failure, retries, codec.type, new Words(words, key.size, end))) {
        take(words, start, retries + 1);
      }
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
