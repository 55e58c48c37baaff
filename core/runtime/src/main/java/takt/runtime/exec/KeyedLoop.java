package takt.runtime.exec;

import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.KeyedStore;

/** Passes shuffled records to a step that uses their keys' state. A {@link Template}. */
public final class KeyedLoop implements Operator.Task {
  private final Stage stage;
  private final Frame frame;
  private final Edge edge;
  private final Codec codec;
  private final KeyedStore store;
  private final StateCell cell;
  private final Receiver step;
  private final KeyBlock block;

  /** Records since the last batch began. */
  private int handled;

  KeyedLoop(Stage stage, Edge edge, Codec codec, StateCell cell, Receiver step) {
    this.stage = stage;
    this.frame = stage.frame;
    this.edge = edge;
    this.codec = codec;
    this.store = cell.store;
    this.cell = cell;
    this.step = step;
    block = new KeyBlock(stage, edge, store);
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
    try {
      step.accept(codec.read(new Words(words, key + keyWords, end)));
      cell.check();
    } catch (Throwable failure) {
      return stage.retryOrReject(
              failure, retries, codec.type, new Words(words, key + keyWords, end))
          ? process(words, start, hash, guess, retries + 1)
          : 0;
    }
    return cell.keep(hash, words, key, keyWords);
  }
}
