package takt.runtime.exec;

import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.CacheStore;

/** Keeps the records that a job will iterate over. They come keyed by {@link #spread}. */
public final class CacheFill implements Operator.Task {
  private final Stage stage;
  private final Edge edge;
  private final CacheStore cache;

  public CacheFill(Stage stage, Edge edge, CacheStore cache) {
    this.stage = stage;
    this.edge = edge;
    this.cache = cache;
  }

  /** A key that spreads records evenly, however few partitions they come from. */
  public static long spread(Frame frame) {
    return Hashes.step(0, frame.partition()) + frame.offset();
  }

  @Override
  public void run(Arrivals arrivals) {
    while (arrivals.next()) {
      keep(arrivals);
    }
  }

  private void keep(Arrivals arrivals) {
    long[] words = arrivals.words();
    long number = 0;
    for (int i = 0; i < arrivals.count(); i++) {
      int start = arrivals.start(i);
      long header = words[start + 1];
      number = i > 0 && sameInput(words, start, arrivals.start(i - 1)) ? number + 1 : 0;
      int key = edge.keyAt(start, header);
      int group = stage.admit(Hashes.ofKey(words, key, 1));
      int length = Envelope.words(header);
      Words value = new Words(words, key + 1, start + length);
      long place = number << 32 | Envelope.partition(header);
      cache.add(group, stage.frame.batch(), words[start], place, value);
      stage.addWork(Hashes.of(place, words, start, length));
    }
  }

  private static boolean sameInput(long[] words, int a, int b) {
    return words[a] == words[b]
        && Envelope.partition(words[a + 1]) == Envelope.partition(words[b + 1]);
  }
}
