package takt.reference;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The fraud job's weights for every batch. Immutable. */
public final class Weights {
  public static final Weights DEFAULT =
      new Weights(
          Map.of(0L, new long[] {20000, 55000, 3500, 280000, -35000, 45000, 110000, 400, 900}));

  private final NavigableMap<Long, long[]> byFirstBatch;

  private Weights(Map<Long, long[]> byFirstBatch) {
    this.byFirstBatch = new TreeMap<>(byFirstBatch);
  }

  /** These weights before a batch, and the given ones from it on. */
  public Weights changedFrom(long batch, long... weights) {
    if (weights.length != PackedFeatures.COUNT) {
      throw new IllegalArgumentException("there are 9 weights, not " + weights.length);
    }
    Map<Long, long[]> changed = new TreeMap<>(byFirstBatch.headMap(batch));
    changed.put(batch, weights.clone());
    return new Weights(changed);
  }

  long[] at(long batch) {
    return Objects.requireNonNull(byFirstBatch.floorEntry(batch)).getValue();
  }
}
