package takt.jobs;

import takt.api.Iteration;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.Reduced;
import takt.api.Sums;

/**
 * Groups transactions by k-means, on the logarithm of their amount and their time of day, and stops
 * when no centre moves. Options: {@code clusters}, and {@code iterations} at most.
 */
public final class KMeansJob implements Job {
  private static final double DAY_MS = 86_400_000;

  /** Coordinates are summed as whole multiples of its inverse, so their order does not matter. */
  private static final double UNIT = 1 << 20;

  /** Each centre has three totals: its points, and the sum of each coordinate. */
  private static final int TOTALS = 3;

  @Override
  public void define(Pipeline pipeline, Options options) {
    int clusters = options.integer("clusters", 8, 1, 4000);
    int iterations = options.integer("iterations", 100, 0, Integer.MAX_VALUE);
    Iteration<Point, Model> loop =
        pipeline
            .source(Transaction.class)
            .map(Point.class, txn -> Point.of(txn.checked()))
            .iterate("points", 1, Model.class, Model.spread(clusters));
    Reduced<long[]> totals =
        loop.records()
            .sum(TOTALS * clusters, (point, sums) -> assign(point, sums.get(loop.model()), sums));
    loop.repeat(iterations, totals, KMeansJob::move)
        .until(model -> model.moved() == 0)
        .output("centres", Model.class, model -> model);
  }

  /**
   * @param digits the base-10 logarithm of the amount in cents
   * @param day the time of day in UTC, from 0 to 1
   */
  record Point(double digits, double day) {
    static Point of(Transaction txn) {
      return new Point(
          StrictMath.log10((double) txn.amountCents()), txn.timeMs() % DAY_MS / DAY_MS);
    }

    double squaredDistance(Point other) {
      double across = digits - other.digits;
      double along = day - other.day;
      return across * across + along * along;
    }
  }

  /**
   * @param moved how far the iteration moved the centre that it moved most
   * @param sizes how many points were nearest to each centre before that
   */
  record Model(long iteration, double moved, Point[] centres, long[] sizes) {
    static Model spread(int clusters) {
      Point[] centres = new Point[clusters];
      for (int i = 0; i < clusters; i++) {
        centres[i] = new Point(2 + 3 * (i + 0.5) / clusters, 0.5);
      }
      return new Model(0, 0, centres, new long[clusters]);
    }
  }

  private static void assign(Point point, Model model, Sums sums) {
    int nearest = 0;
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < model.centres().length; i++) {
      double distance = point.squaredDistance(model.centres()[i]);
      if (distance < least) {
        least = distance;
        nearest = i;
      }
    }
    sums.add(TOTALS * nearest, 1);
    sums.add(TOTALS * nearest + 1, Math.round(point.digits() * UNIT));
    sums.add(TOTALS * nearest + 2, Math.round(point.day() * UNIT));
  }

  private static Model move(Model model, long[] totals, long iteration) {
    Point[] centres = model.centres().clone();
    long[] sizes = new long[centres.length];
    double moved = 0;
    for (int i = 0; i < centres.length; i++) {
      sizes[i] = totals[TOTALS * i];
      if (sizes[i] > 0) {
        double divisor = UNIT * sizes[i];
        Point mean = new Point(totals[TOTALS * i + 1] / divisor, totals[TOTALS * i + 2] / divisor);
        moved = Math.max(moved, Math.sqrt(mean.squaredDistance(centres[i])));
        centres[i] = mean;
      }
    }
    return new Model(iteration, moved, centres, sizes);
  }
}
