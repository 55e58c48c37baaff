package takt.connectors.synthetic;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Draws ranks by Zipf's law in constant time, from a table that fits the first-level cache.
 *
 * <p>Ranks are grouped into bands: single ranks at first, then ever wider ones. Walker's alias
 * method picks a band by its share, and the rank is uniform inside it. With 200 million keys, a
 * band is about 3% wider than the one before.
 */
final class ZipfTable {
  private static final int BAND_BITS = 9;
  private static final int BANDS = 1 << BAND_BITS;
  private static final int CHANCE_BITS = 31;

  /** Band b has the ranks from {@code firstRank[b]} to just before {@code firstRank[b + 1]}. */
  private final long[] firstRank = new long[BANDS + 1];

  private final int[] keepChance = new int[BANDS];
  private final short[] alias = new short[BANDS];

  ZipfTable(long keys, double exponent) {
    double[] weights = new double[BANDS];
    double total = 0;
    for (int band = 0; band < BANDS; band++) {
      long first = firstRank[band];
      double growth = StrictMath.pow(keys / (first + 1.0), 1.0 / (BANDS - band));
      long next = Math.min(keys, Math.max(first + 1, (long) (first * growth)));
      firstRank[band + 1] = band == BANDS - 1 ? keys : next;
      long width = firstRank[band + 1] - first;
      weights[band] = width * StrictMath.pow(first + (width + 1) / 2.0, -exponent);
      total += weights[band];
    }
    for (int band = 0; band < BANDS; band++) {
      weights[band] *= BANDS / total;
    }
    pair(weights);
  }

  /** Fills up each light band's slot from a heavy band. The weights have a mean of 1. */
  private void pair(double[] weights) {
    Arrays.fill(keepChance, Integer.MAX_VALUE);
    Deque<Integer> light = new ArrayDeque<>();
    Deque<Integer> heavy = new ArrayDeque<>();
    for (int band = 0; band < BANDS; band++) {
      alias[band] = (short) band;
      (weights[band] < 1 ? light : heavy).push(band);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int taker = light.pop();
      int giver = heavy.pop();
      keepChance[taker] = (int) (weights[taker] * (1L << CHANCE_BITS));
      alias[taker] = (short) giver;
      weights[giver] -= 1 - weights[taker];
      (weights[giver] < 1 ? light : heavy).push(giver);
    }
  }

  /** The rank for 64 random bits. Rank 0 is the most popular. */
  long rank(long bits) {
    int slot = (int) (bits >>> (Long.SIZE - BAND_BITS));
    int chance = (int) (bits << BAND_BITS >>> (Long.SIZE - CHANCE_BITS));
    // A mask, since a branch here could not be predicted.
    int keep = (chance - keepChance[slot]) >> 31;
    int band = (slot & keep) | (alias[slot] & ~keep);
    long first = firstRank[band];
    return first + Bits.below(firstRank[band + 1] - first, bits * Bits.GOLDEN);
  }
}
