package takt.sim.scenario;

import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded choices. */
final class Pick {
  private Pick() {}

  /** Repeating a choice makes it likelier. */
  @SafeVarargs
  static <T> T of(RandomGenerator random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  static <T> T from(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Each order of magnitude between the bounds is as likely as any other. */
  static long scaled(RandomGenerator random, long least, long most) {
    return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
  }
}
