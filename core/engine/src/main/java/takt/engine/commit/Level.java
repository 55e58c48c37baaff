package takt.engine.commit;

import java.util.ArrayList;
import java.util.List;
import takt.runtime.codec.Hashes;

/**
 * A step of the function from which a batch's <em>basis</em> follows. A place's <em>level</em> is
 * the sum of the hashes of all its cuts that have moved so far in the attempt. The basis is the sum
 * of all places' levels over all batches, each batch with its weight. Lists of steps are in order,
 * and never empty where there are pairs.
 *
 * @param level holds from this batch until the next step's
 * @param sum that of the weighted levels of all batches before
 */
public record Level(long batch, long level, long sum) {
  /** The step that begins with a later batch, at the same level. */
  public Level from(long later) {
    return new Level(later, level, sum + (weightBefore(later) - weightBefore(batch)) * level);
  }

  /**
   * Each batch has a weight of its own. Otherwise two members that took the same wrong level in
   * different batches would have equal bases, and other states.
   */
  static long weightBefore(long batch) {
    return Hashes.finish(Hashes.step(1, batch));
  }

  /** The sum through a batch. */
  public static long sumThrough(List<Level> steps, long batch) {
    return steps.get(indexOf(steps, batch)).from(batch + 1).sum;
  }

  /** The steps that hold for some batches. The first begins with the first of those. */
  public static List<Level> between(List<Level> steps, long first, long last) {
    if (steps.isEmpty()) {
      return steps;
    }
    List<Level> some =
        new ArrayList<>(steps.subList(indexOf(steps, first), indexOf(steps, last) + 1));
    some.set(0, some.get(0).from(first));
    return some;
  }

  /** Adds up two functions that begin with the same batch. */
  public static List<Level> plus(List<Level> left, List<Level> right) {
    List<Level> both = new ArrayList<>();
    for (int l = 0, r = 0; l < left.size() || r < right.size(); ) {
      long batch = Math.min(batchAt(left, l), batchAt(right, r));
      l += batchAt(left, l) == batch ? 1 : 0;
      r += batchAt(right, r) == batch ? 1 : 0;
      Level a = left.get(l - 1).from(batch);
      Level b = right.get(r - 1).from(batch);
      both.add(new Level(batch, a.level + b.level, a.sum + b.sum));
    }
    return both;
  }

  private static long batchAt(List<Level> steps, int index) {
    return index < steps.size() ? steps.get(index).batch : Long.MAX_VALUE;
  }

  private static int indexOf(List<Level> steps, long batch) {
    int low = 0;
    int high = steps.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (steps.get(middle).batch <= batch) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
