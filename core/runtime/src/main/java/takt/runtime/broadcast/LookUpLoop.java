package takt.runtime.broadcast;

import java.util.BitSet;
import java.util.function.BiFunction;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/** Shows each record and a table to a function. A {@link takt.runtime.exec.Template}. */
public final class LookUpLoop implements Operator.Task {
  private static final int BLOCK = 256;

  private final Stage stage;
  private final Edge edge;
  private final Codec codec;
  private final TableCopy table;
  private final BiFunction<Object, Object, Object> function;
  private final Receiver next;

  LookUpLoop(
      Stage stage,
      Edge edge,
      Codec codec,
      TableCopy table,
      BiFunction<Object, Object, Object> function,
      Receiver next) {
    this.stage = stage;
    this.edge = edge;
    this.codec = codec;
    this.table = table;
    this.function = function;
    this.next = next;
  }

  @Override
  public void run(Arrivals arrivals) {
    while (arrivals.next()) {
      table.requireWhole();
      for (int from = 0; from < arrivals.count(); from += BLOCK) {
        runBlock(arrivals, from, Math.min(arrivals.count(), from + BLOCK));
        stage.drainFullTapes();
      }
      charge(arrivals.count());
    }
  }

  private void runBlock(Arrivals arrivals, int from, int to) {
    long[] words = arrivals.words();
    for (int i = from; i < to; i++) {
      process(words, arrivals.start(i), 0);
    }
  }

  private void process(long[] words, int start, int retries) {
    stage.frame.enter(words, start);
    try {
      next.accept(UserCode.result(function.apply(codec.read(value(words, start)), table)));
    } catch (Throwable failure) {
      if (stage.retryOrReject(failure, retries, codec.type, value(words, start))) {
        process(words, start, retries + 1);
      }
    }
  }

  /** The records belong to no key group, so the lane's groups share their cost. */
  private void charge(int records) {
    BitSet groups = stage.state().groups();
    int each = 1 + records / groups.cardinality();
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      stage.charge(group, each);
    }
  }

  private Words value(long[] words, int start) {
    long header = words[start + 1];
    return new Words(words, edge.keyAt(start, header) + 1, start + Envelope.words(header));
  }
}
