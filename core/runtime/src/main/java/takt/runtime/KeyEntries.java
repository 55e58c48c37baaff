package takt.runtime;

import java.util.List;

/**
 * What a lane held of one key's value, list or map after a committed batch, still encoded.
 *
 * @param isWhole false if it is too large to be read between two batches; there are then no entries
 * @param work what finding it took, in look-ups of one entry
 */
public record KeyEntries(List<Entry> entries, boolean isWhole, int work) {
  /** It takes a lane about 20 ms. */
  public static final int MAX_WORK = 100_000;

  /**
   * @param part what follows the state's name in its store's
   * @param suffix what follows the key in that store, or 0
   * @param batch that last wrote it
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(String part, long suffix, long batch, long[] value) {}
}
