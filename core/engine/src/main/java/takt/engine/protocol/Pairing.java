package takt.engine.protocol;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.base.Grid;
import takt.engine.job.Settings;
import takt.engine.policy.ShuffleTuning;

/**
 * What a layout needs beyond its places if each of them may have two {@link Members}. Its grid is
 * full, so every place reaches every other on exactly one path.
 *
 * @param sides the length of a line in each hop. Their product is the number of places.
 * @param lanes by place, how many it has. No member has fewer.
 * @param hotRecordsPerMs see {@link takt.runtime.Splitting}. Partners must agree on it.
 */
public record Pairing(int[] sides, int[] lanes, int hotRecordsPerMs) {
  private static final int MOST_SIDES = 4;

  /** The length of a row: the first two sides of four, and otherwise the first. */
  public int columns() {
    return sides.length == MOST_SIDES ? sides[0] * sides[1] : sides[0];
  }

  /** The largest number of places up to this one that fills a grid. */
  public static int placesWithin(int most) {
    return IntStream.iterate(most, places -> places - 1)
        .filter(Pairing::fillsAGrid)
        .findFirst()
        .orElseThrow();
  }

  /** The least such number from this one on, or {@link Integer#MAX_VALUE} if none is so large. */
  public static int placesFrom(int least) {
    return IntStream.rangeClosed(least, (int) Math.pow(ShuffleTuning.LONGEST_LINE, MOST_SIDES))
        .filter(Pairing::fillsAGrid)
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }

  /**
   * The sides of the full grid whose frames and hops cost a worker the least. A job that asks for a
   * grid gets the most hops.
   *
   * @param lanes of the largest place, since a hop forwards all of its bytes
   */
  public static int[] sidesOf(int places, int lanes, Settings.Shuffling shuffling) {
    boolean asksForGrid = shuffling == Settings.Shuffling.GRID;
    if (places == 1
        || shuffling == Settings.Shuffling.DIRECT
        || (places <= Grid.DIRECT_LIMIT && !asksForGrid)) {
      return new int[] {places};
    }
    int hopFrames = asksForGrid ? -places : ShuffleTuning.HOP_FRAMES + lanes;
    return factors(places, ShuffleTuning.LONGEST_LINE, MOST_SIDES)
        .min(
            Comparator.<int[]>comparingInt(
                    sides -> Arrays.stream(sides).map(side -> side - 1 + hopFrames).sum())
                .thenComparingInt(sides -> sides.length))
        .orElse(new int[] {places});
  }

  private static boolean fillsAGrid(int places) {
    return places <= Grid.DIRECT_LIMIT
        || factors(places, ShuffleTuning.LONGEST_LINE, MOST_SIDES).findAny().isPresent();
  }

  /** All ways to write a number as at most so many factors, the largest first. */
  private static Stream<int[]> factors(int product, int largest, int count) {
    if (product == 1 || count == 0) {
      return product == 1 ? Stream.of(new int[0]) : Stream.empty();
    }
    return IntStream.rangeClosed(2, largest)
        .filter(side -> product % side == 0)
        .boxed()
        .flatMap(
            side ->
                factors(product / side, side, count - 1)
                    .map(
                        rest ->
                            IntStream.concat(IntStream.of(side), IntStream.of(rest)).toArray()));
  }
}
