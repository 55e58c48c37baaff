package takt.runtime.scan;

import takt.runtime.codec.Words;

/** One lane's sums of the records that it sets aside for one scan. */
public interface Summer {
  /** Adds the record that starts here, unless it has no value. Its owner then rejects it. */
  boolean add(long keyHash, long range, long[] words, int start);

  /** Appends the sums as records for their keys' owners. */
  void writeTo(Words out);

  void clear();
}
