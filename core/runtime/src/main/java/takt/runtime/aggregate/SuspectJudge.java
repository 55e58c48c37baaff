package takt.runtime.aggregate;

import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.RecordGate;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.time.EventTime;

/**
 * Runs the windows of stage 1, and decides by the true watermark which of the {@linkplain
 * SuspectWriter suspects} among their parts are late. One that is not behind it has the effect that
 * its part alone would have had.
 */
public final class SuspectJudge implements Operator.Task {
  private static final Type TIME = new Type.Boxed(Type.Primitive.LONG);

  private final Stage stage;
  private final Codec codec;
  private final WindowTask windows;
  private final Receiver late;
  private final RecordGate gate;
  private long closedMs;

  /**
   * @param codec of the records
   * @param windows {@link SlidingWindows} or {@link SessionWindows}
   */
  public SuspectJudge(Stage stage, Codec codec, Operator.Task windows, Receiver late) {
    this.stage = stage;
    this.codec = codec;
    this.windows = (WindowTask) windows;
    this.late = late;
    gate = stage.frame.newGate();
  }

  @Override
  public void run(Arrivals arrivals) {
    closedMs = EventTime.of(stage.frame.step()).closedMs();
    Edge edge = windows.aggregation.edge();
    windows.begin();
    while (arrivals.next()) {
      long[] words = arrivals.words();
      for (int i = 0; i < arrivals.count(); i++) {
        windows.maybeFetch(arrivals, i);
        int start = arrivals.start(i);
        int keyAt = edge.keyAt(start, words[start + 1]);
        int keyEnd = keyAt + edge.keyWords(words, keyAt);
        if (words[keyEnd + 1] == SuspectWriter.MARK) {
          judge(words, start, new Words(words, keyAt, keyEnd));
          stage.drainFullTapes();
        } else {
          windows.addPart(words, start);
        }
      }
    }
    windows.finish();
  }

  private void judge(long[] words, int start, Words key) {
    stage.admit(Hashes.ofKey(words, key.at, key.size - key.at));
    Words rest = new Words(words, key.size, start + Envelope.words(words[start + 1]));
    long timeMs = words[rest.take(Aggregation.TIME_WORDS)];
    Words value = new Words(words, rest.take((int) rest.next()), rest.at);
    if (timeMs < closedMs && isLate(key, timeMs)) {
      gate.pass();
      passLate(start, timeMs, rest, 0);
    } else if (windows instanceof SessionWindows) {
      try {
        windows.add(key, timeMs, timeMs, value);
      } catch (Throwable failure) {
        throw windows.aggregation.failed(failure);
      }
    }
  }

  private boolean isLate(Words key, long timeMs) {
    return windows instanceof SlidingWindows sliding
        ? SlidingWindows.firstEndAfter(sliding.windows, timeMs) <= closedMs
        : !((SessionWindows) windows).hasRoomFor(key, timeMs);
  }

  private void passLate(int start, long timeMs, Words rest, int retries) {
    stage.frame.enter(rest.array, start);
    try {
      late.accept(SuspectWriter.readRecord(codec, new Words(rest.array, rest.at, rest.size)));
    } catch (Throwable failure) {
      stage.frame.blame(gate);
      boolean isWhole = rest.array[rest.at] != 0;
      Words shown =
          isWhole
              ? new Words(rest.array, rest.at + 1, rest.size)
              : new Words(new long[] {timeMs}, 0, 1);
      if (stage.retryOrReject(failure, retries, isWhole ? codec.type : TIME, shown)) {
        passLate(start, timeMs, rest, retries + 1);
      }
    }
  }

  @Override
  public long nextBatch() {
    return windows.nextBatch();
  }
}
