package takt.runtime.time;

import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;

/**
 * Counts the records that come behind the watermark from sources that feed timers. Stage 0 may not
 * know the watermark, so it sends the times that lie behind its {@link Horizon} to this task of
 * stage 1. Which those are depends on timing, so they are not digested.
 */
public final class BehindCount implements Operator.Task {
  /** The side of stage 0. A time is its own key. */
  public static final class Suspects {
    private final Horizon horizon;
    private final Sender sender;

    public Suspects(Stage stage, Edge edge) {
      horizon = stage.horizon();
      sender = new Sender(stage, edge, stage.undigestedOutbox(edge.stage()));
    }

    void check(long timeMs) {
      if (timeMs < horizon.timeMs()) {
        Words out = sender.begin();
        out.add(timeMs);
        sender.endKey(out);
        sender.end(out);
      }
    }
  }

  private final Stage stage;
  private final Edge edge;

  public BehindCount(Stage stage, Edge edge) {
    this.stage = stage;
    this.edge = edge;
  }

  @Override
  public void run(Arrivals arrivals) {
    long closedMs = EventTime.of(stage.frame.step()).closedMs();
    while (arrivals.next()) {
      long[] words = arrivals.words();
      for (int i = 0; i < arrivals.count(); i++) {
        int start = arrivals.start(i);
        int at = edge.keyAt(start, words[start + 1]);
        stage.admit(Hashes.ofKey(words, at, 1));
        stage.discountArrival();
        if (words[at] < closedMs) {
          stage.countLate();
        }
      }
    }
  }
}
