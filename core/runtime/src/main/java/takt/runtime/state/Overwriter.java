package takt.runtime.state;

import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import takt.runtime.codec.ClassCopies;
import takt.runtime.codec.Words;

/**
 * Does {@link KeyedStore#write} for an entry that was found or inserted in this batch, so that its
 * table has noted the batch already.
 */
public class Overwriter {
  private static final int MAX_UNROLLED_WORDS = 16;
  private static final Map<Integer, Constructor<?>> BY_SIZE = new ConcurrentHashMap<>();

  final KeyedStore store;

  Overwriter(KeyedStore store) {
    this.store = store;
  }

  public static Overwriter of(KeyedStore store) {
    if (!store.values.inline || store.values.fixedWords > MAX_UNROLLED_WORDS) {
      return new Overwriter(store);
    }
    return (Overwriter)
        ClassCopies.make(
            BY_SIZE.computeIfAbsent(
                store.values.fixedWords, words -> ClassCopies.define(FixedOverwriter.class, words)),
            store);
  }

  /**
   * @param value starts at index zero
   */
  public long write(long hash, int address, Words value) {
    return store.write(hash, address, value);
  }
}
