package takt.runtime.exec;

import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.KeyedStore;

/**
 * Passes shuffled records to a step that uses their keys' state. It works in blocks, whose entries
 * are fetched from memory all together before any is used. A {@link Template}.
 */
public final class KeyedLoop implements Operator.Task {
  private static final int BLOCK = 128;

  private final Stage stage;
  private final Frame frame;
  private final Edge edge;
  private final Codec codec;
  private final KeyedStore store;
  private final StateCell cell;
  private final Receiver step;
  private final long[] hashes = new long[BLOCK];
  private final int[] guesses = new int[BLOCK];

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
    for (int first = 0; first < arrivals.count(); first += BLOCK) {
      int count = Math.min(BLOCK, arrivals.count() - first);
      hashKeys(arrivals, first, count);
      store.prefetch(hashes, guesses, count);
      long[] words = arrivals.words();
      long digest = 0;
      for (int i = 0; i < count; i++) {
        digest += process(words, arrivals.start(first + i), hashes[i], guesses[i]);
      }
      stage.addWork(digest);
      stage.drainFullTapes();
    }
  }

  private void hashKeys(Arrivals arrivals, int first, int count) {
    long[] words = arrivals.words();
    for (int i = 0; i < count; i++) {
      int start = arrivals.start(first + i);
      int key = edge.keyAt(start, words[start + 1]);
      hashes[i] = Hashes.ofKey(words, key, edge.keyWords(words, key));
      stage.admit(hashes[i]);
    }
  }

  private long process(long[] words, int start, long hash, int guess) {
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
      stage.reject(failure, codec.type, new Words(words, key + keyWords, end));
      return 0;
    }
    return cell.keep(hash, words, key, keyWords);
  }
}
