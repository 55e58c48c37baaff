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

  private final int[] keepChance = new int[BANDS];

  /** For each slot, the first rank and the width of its alias, and then those of its own band. */
  private final long[] choices = new long[4 * BANDS];

  ZipfTable(long keys, double exponent) {
    long[] firstRank = new long[BANDS + 1];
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
    int[] alias = pair(weights);
    for (int choice = 0; choice < 2 * BANDS; choice++) {
      int band = choice % 2 == 0 ? alias[choice / 2] : choice / 2;
      choices[2 * choice] = firstRank[band];
      choices[2 * choice + 1] = firstRank[band + 1] - firstRank[band];
    }
  }

  /** Fills up each light band's slot from a heavy band, its alias. The weights have a mean of 1. */
  private int[] pair(double[] weights) {
    int[] alias = new int[BANDS];
    Arrays.fill(keepChance, Integer.MAX_VALUE);
    Deque<Integer> light = new ArrayDeque<>();
    Deque<Integer> heavy = new ArrayDeque<>();
    for (int band = 0; band < BANDS; band++) {
      alias[band] = band;
      (weights[band] < 1 ? light : heavy).push(band);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int taker = light.pop();
      int giver = heavy.pop();
      keepChance[taker] = (int) (weights[taker] * (1L << CHANCE_BITS));
      alias[taker] = giver;
      weights[giver] -= 1 - weights[taker];
      (weights[giver] < 1 ? light : heavy).push(giver);
    }
    return alias;
  }

  /** The rank for 64 random bits. Rank 0 is the most popular. */
  long rank(long bits) {
    int slot = (int) (bits >>> (Long.SIZE - BAND_BITS));
    int chance = (int) (bits << BAND_BITS >>> (Long.SIZE - CHANCE_BITS));
    // Arithmetic, since a branch here could not be predicted.
    int choice = 2 * slot + ((chance - keepChance[slot]) >>> 31);
    int at = 2 * choice;
    return choices[at] + IntegerHashes.below(choices[at + 1], bits * IntegerHashes.GOLDEN);
  }
}
