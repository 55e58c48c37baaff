package takt.runtime.scan;

import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import takt.api.Context;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.KeyBlock;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.StateCell;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.KeyedStore;

/** A scan on the lane that owns the keys. A {@link takt.runtime.exec.Template}. */
public final class ScanLoop implements Operator.Task {
  private final Stage stage;
  private final Frame frame;
  private final Scan scan;
  private final Edge edge;
  private final Codec records;
  private final KeyedStore store;
  private final StateCell cell;
  private final Object empty;
  private final BiFunction<Object, Context, Object> valueOf;
  private final BinaryOperator<Object> merge;
  private final BiFunction<Object, Object, Object> result;
  private final Receiver next;
  private final KeyBlock block;
  private final Handouts handouts;

  /** Records since the last batch began. */
  private int handled;

  ScanLoop(Stage stage, Scan scan, StateCell cell, KeyedStore store) {
    this.stage = stage;
    this.scan = scan;
    this.cell = cell;
    this.store = store;
    frame = stage.frame;
    edge = scan.edge();
    records = scan.records();
    empty = scan.newEmpty();
    valueOf = scan.valueOf();
    merge = scan.merge();
    result = scan.result();
    next = scan.next().apply(stage);
    block = new KeyBlock(stage, edge, store);
    handouts = new Handouts(stage, scan, cell, store);
  }

  @Override
  public void run(Arrivals arrivals) {
    store.begin(frame.batch(), frame.step().intervalMs(), handled);
    handled = 0;
    while (arrivals.next()) {
      handled += arrivals.count();
      processAll(arrivals);
    }
  }

  private void processAll(Arrivals arrivals) {
    long[] words = arrivals.words();
    for (int i = 0; i < arrivals.count(); ) {
      long digest = 0;
      for (int end = block.load(arrivals, i); i < end && !block.isFull(); i++) {
        digest += process(words, arrivals.start(i), block.hash(i), block.guess(i), 0);
      }
      stage.addWork(digest);
      stage.drainFullTapes();
    }
  }

  private long process(long[] words, int start, long hash, int guess, int retries) {
    long header = words[start + 1];
    int key = edge.keyAt(start, header);
    int keyWords = edge.keyWords(words, key);
    int end = start + Envelope.words(header);
    frame.enter(words, start);
    cell.open(store.find(hash, words, key, keyWords, guess));
    if (((Envelope.edge(header) ^ edge.id()) | (handouts.filter >>> hash & 1)) != 0
        && handouts.take(hash, words, start, key, key + keyWords, 0)) {
      return 0;
    }
    Object record;
    Object value;
    Object state;
    try {
      record = records.read(new Words(words, key + keyWords, end));
      value = UserCode.result(valueOf.apply(record, frame));
    } catch (Throwable failure) {
      return stage.retryOrReject(
              failure, retries, records.type, new Words(words, key + keyWords, end))
          ? process(words, start, hash, guess, retries + 1)
          : 0;
    }
    try {
      state = UserCode.result(merge.apply(cell.orElse(empty), value));
      cell.set(state);
    } catch (Throwable failure) {
      throw scan.mergeFailed(failure);
    }
    try {
      next.accept(UserCode.result(result.apply(record, state)));
    } catch (Throwable failure) {
      if (stage.retryOrReject(
          failure, retries, records.type, new Words(words, key + keyWords, end))) {
        return process(words, start, hash, guess, retries + 1);
      }
    }
    return cell.keep(hash, words, key, keyWords);
  }
}
