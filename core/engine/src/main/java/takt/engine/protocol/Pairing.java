package takt.engine.protocol;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.base.Grid;
import takt.engine.policy.ShuffleTuning;

/**
 * What a layout needs beyond its places if each of them may have two {@link Members}. Its grid is
 * full, so every place reaches every other on exactly one path.
 *
 * @param sides the length of a line in each hop. Their product is the number of places.
 * @param lanes by place, how many it has. No member has fewer.
 * @param hotRecordsPerMs see {@link takt.runtime.Splitting}. Partners must agree on it.
 */
public record Pairing(int[] sides, int[] lanes, Sending sending, int hotRecordsPerMs) {
  private static final int MOST_SIDES = 4;

  /** Whom a member sends a frame to. */
  public enum Sending {
    /** To the member on its own side. The other asks if its own sender is late. */
    HEDGED,
    /** To both members. */
    EAGER
  }

  /** The length of a row: the first two sides of four, and otherwise the first. */
  public int columns() {
    return sides.length == MOST_SIDES ? sides[0] * sides[1] : sides[0];
  }

  /** The largest number of places up to this one that fills a grid. */
  public static int placesWithin(int most) {
    return IntStream.iterate(most, places -> places - 1)
        .filter(places -> sidesOf(places).isPresent())
        .findFirst()
        .orElseThrow();
  }

  /** The full grid with the fewest hops, and among those with the fewest frames, if any fits. */
  public static Optional<int[]> sidesOf(int places) {
    return places <= Grid.DIRECT_LIMIT ? Optional.of(new int[] {places}) : routedSidesOf(places);
  }

  /** Likewise with no line longer than {@link ShuffleTuning#LONGEST_LINE}. */
  public static Optional<int[]> routedSidesOf(int places) {
    return factors(places, ShuffleTuning.LONGEST_LINE, MOST_SIDES)
        .min(
            Comparator.<int[]>comparingInt(sides -> sides.length)
                .thenComparingInt(sides -> Arrays.stream(sides).sum()));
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
