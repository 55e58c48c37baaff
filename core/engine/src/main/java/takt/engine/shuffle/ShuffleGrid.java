package takt.engine.shuffle;

import java.util.Arrays;
import java.util.stream.IntStream;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Pairing;
import takt.runtime.Teams;

/**
 * The routes of a shuffle. A worker's place is written as a number of up to four digits, and each
 * hop takes a shuffle buffer to a worker that has one more digit in common with its receiver.
 *
 * <p>A shuffle buffer goes along its row, then down its column. A long row or column is crossed in
 * two hops, first within a strip of about its square root and then between strips, so that a line
 * of 25 workers takes 8 frames from each and not 24. Direct delivery is a grid of one row, crossed
 * in one hop. Where a place is empty, the nearest worker that agrees with it in the digits so far
 * stands in.
 */
final class ShuffleGrid {
  static final int MAX_HOPS = 4;

  private final int[] places;
  private final int[] rankAt;

  /** A row's length, with the empty places that fill up its last strip. */
  private final int width;

  /** After a hop, a shuffle buffer's place equals its receiver's modulo this. */
  private final int[] spans;

  /** Takes each rank's place in the grid. */
  ShuffleGrid(int[] gridPlaces, int columns) {
    int rows = Arrays.stream(gridPlaces).max().orElseThrow() / columns + 1;
    int[] sides = rows == 1 ? new int[] {columns} : sides(columns);
    width = Arrays.stream(sides).reduce(1, (a, b) -> a * b);
    spans =
        IntStream.concat(Arrays.stream(sides), Arrays.stream(sides(rows)).filter(side -> side > 1))
            .toArray();
    for (int hop = 1; hop < spans.length; hop++) {
      spans[hop] *= spans[hop - 1];
    }
    places =
        Arrays.stream(gridPlaces).map(place -> place / columns * width + place % columns).toArray();
    rankAt = indexesOf(places);
  }

  private ShuffleGrid(int[] spans, int width, int[] places) {
    this.spans = spans;
    this.width = width;
    this.places = places;
    rankAt = places;
  }

  static ShuffleGrid of(AttemptLayout layout) {
    Pairing pairing = layout.pairing();
    return pairing == null
        ? new ShuffleGrid(layout.cells(), layout.columns())
        : full(pairing.sides(), layout.columns());
  }

  /** A grid without an empty place, in which each place reaches each other on exactly one path. */
  static ShuffleGrid full(int[] sides, int columns) {
    int[] spans = sides.clone();
    for (int hop = 1; hop < spans.length; hop++) {
      spans[hop] *= spans[hop - 1];
    }
    return new ShuffleGrid(spans, columns, IntStream.range(0, spans[spans.length - 1]).toArray());
  }

  /** Each value's index, and -1 for numbers that are not among them. */
  static int[] indexesOf(int[] values) {
    int[] indexes = new int[Arrays.stream(values).max().orElseThrow() + 1];
    Arrays.fill(indexes, -1);
    for (int index = 0; index < values.length; index++) {
      indexes[values[index]] = index;
    }
    return indexes;
  }

  int hops() {
    return spans.length;
  }

  int[] spans() {
    return spans;
  }

  int cellOf(int rank) {
    return places[rank];
  }

  /** See {@link Teams#hopBetween}. */
  int hopBetween(int rank, int other) {
    return Teams.hopBetween(places[rank], places[other], spans);
  }

  /**
   * The rank to which a shuffle buffer for {@code to} goes from {@code from} in this hop. That may
   * be {@code from} itself.
   */
  int next(int hop, int from, int to) {
    int step = spans[hop];
    int wanted = places[from] - places[from] % step + places[to] % step;
    for (int level = hop; level < spans.length; level++) {
      int first = wanted - wanted % spans[level];
      for (int ahead = 0; ahead < spans[level]; ahead += step) {
        int place = first + (wanted + ahead) % spans[level];
        if (place < rankAt.length && rankAt[place] >= 0) {
          return rankAt[place];
        }
      }
    }
    throw new IllegalStateException("rank " + to + " has no place");
  }

  /** Whether two workers hold shuffle buffers for the same receivers before a hop. */
  boolean agreeBefore(int hop, int a, int b) {
    return hop == 0 || (places[a] - places[b]) % spans[hop - 1] == 0;
  }

  /** Whether two workers share a row or a column, and so keep a link open. */
  boolean areLinked(int a, int b) {
    return places[a] / width == places[b] / width || (places[a] - places[b]) % width == 0;
  }

  /**
   * Splits a line into hops: its length if it is short, and otherwise a strip's length and the
   * number of strips.
   */
  private static int[] sides(int length) {
    if (length <= ShuffleTuning.LONGEST_LINE) {
      return new int[] {length};
    }
    int strip = (int) Math.sqrt(length);
    int strips = (length + strip - 1) / strip;
    return new int[] {strip, strips};
  }
}
