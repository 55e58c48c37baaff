package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.runtime.Program;
import takt.runtime.Step;

/**
 * What this worker's lanes say of the watermark, in a job whose stage 0 {@linkplain
 * Program#runsAhead runs ahead}. A lane's partial stands until it runs the stage again, so a list
 * has only the batches in which something changes. Such lists ride on the first shuffle.
 */
public final class Partials {
  /** Holds from its batch until the next point's. */
  public record Point(long batch, byte[] value, boolean inputEnded) {
    boolean saysTheSameAs(Point other) {
      return inputEnded == other.inputEnded && Arrays.equals(value, other.value);
    }
  }

  private final Map<Integer, NavigableMap<Long, Point>> byLane = new TreeMap<>();

  void add(int lane, Point point) {
    byLane.computeIfAbsent(lane, unused -> new TreeMap<>()).put(point.batch(), point);
  }

  /** The merge of all lanes over some batches. Earlier ones cannot be asked for any more. */
  List<Point> between(Program program, long first, long last) {
    List<Point> all = List.of();
    for (NavigableMap<Long, Point> points : byLane.values()) {
      points.headMap(requireNonNull(points.floorKey(first))).clear();
      all = merge(program, all, List.copyOf(points.headMap(last, true).values()), last);
    }
    return all;
  }

  /**
   * The result holds from the later of the lists' first points. It keeps a point that changes
   * nothing, since the watermark may move with the batch's number there.
   */
  public static List<Point> merge(Program program, List<Point> left, List<Point> right, long last) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    List<Point> both = new ArrayList<>();
    int l = 0;
    int r = 0;
    for (long batch = Math.max(batchAt(left, 0), batchAt(right, 0));
        batch <= last;
        batch = Math.min(batchAt(left, l + 1), batchAt(right, r + 1))) {
      l += batchAt(left, l + 1) == batch ? 1 : 0;
      r += batchAt(right, r + 1) == batch ? 1 : 0;
      Point a = left.get(l);
      Point b = right.get(r);
      byte[] value =
          a.saysTheSameAs(b) ? a.value() : program.merge(Step.UNKNOWN_CARRY, a.value(), b.value());
      both.add(new Point(batch, value, a.inputEnded() && b.inputEnded()));
    }
    return both;
  }

  /**
   * The points that hold for some of a list's batches. The first begins with the first of those.
   */
  static List<Point> within(List<Point> points, long first, long last) {
    List<Point> some = new ArrayList<>();
    for (int at = 0; batchAt(points, at) <= last; at++) {
      Point point = points.get(at);
      if (batchAt(points, at + 1) > first) {
        some.add(new Point(Math.max(first, point.batch()), point.value(), point.inputEnded()));
      }
    }
    return some;
  }

  static long batchAt(List<Point> points, int index) {
    return index < points.size() ? points.get(index).batch() : Long.MAX_VALUE;
  }
}
