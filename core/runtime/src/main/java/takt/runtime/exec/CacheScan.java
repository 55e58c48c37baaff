package takt.runtime.exec;

import java.util.BitSet;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.state.CacheStore;

/** Starts an iteration with its slice of the kept records. A {@link Template}. */
public final class CacheScan implements Operator.Task {
  private static final int BLOCK = 256;

  private final Stage stage;
  private final Frame frame;
  private final CacheStore cache;
  private final Codec codec;
  private final boolean numbered;
  private final boolean seeksSiblings;
  private final Receiver next;

  /**
   * @param numbered whether several records may have come from one input record
   * @param seeksSiblings whether those are numbered all the same, since other code may have made
   *     them
   */
  CacheScan(
      Stage stage,
      CacheStore cache,
      Codec codec,
      boolean numbered,
      boolean seeksSiblings,
      Receiver next) {
    this.stage = stage;
    this.frame = stage.frame;
    this.cache = cache;
    this.codec = codec;
    this.numbered = numbered;
    this.seeksSiblings = seeksSiblings;
    this.next = next;
  }

  @Override
  public void run(Arrivals none) {
    long iteration = Carries.iteration(frame.step().carry());
    BitSet groups = stage.state().groups();
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      Words records = cache.records(group, iteration);
      if (records != null) {
        long before = stage.records;
        for (int at = 0; at < records.size; at += CacheStore.words(records.array[at])) {
          process(records.array, at, numbered || (seeksSiblings && hasSibling(records, at)), 0);
          if (++stage.records % BLOCK == 0) {
            stage.drainFullTapes();
          }
        }
        stage.charge(group, (int) (stage.records - before));
      }
    }
  }

  /** The records of one input record lie together, numbered from 0. */
  private static boolean hasSibling(Words records, int at) {
    long[] words = records.array;
    int next = at + CacheStore.words(words[at]);
    return words[at + 2] >>> 32 != 0 || (next < records.size && words[next + 2] >>> 32 != 0);
  }

  private void process(long[] words, int at, boolean isNumbered, int retries) {
    int end = at + CacheStore.words(words[at]);
    frame.enter((int) words[at + 2], words[at + 1]);
    if (isNumbered) {
      frame.path.add(words[at + 2] >>> 32);
    }
    try {
      stage.skips.checkInput(frame.offset());
      next.accept(codec.read(new Words(words, at + CacheStore.HEADER_WORDS, end)));
    } catch (Throwable failure) {
      Words value = new Words(words, at + CacheStore.HEADER_WORDS, end);
      if (stage.retryOrReject(failure, retries, codec.type, value)) {
        process(words, at, isNumbered, retries + 1);
      }
    }
  }
}
