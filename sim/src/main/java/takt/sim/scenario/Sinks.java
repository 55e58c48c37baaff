package takt.sim.scenario;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import takt.engine.job.Settings;
import takt.sim.cluster.SimLoader;
import takt.sim.sink.SimSink;
import takt.sim.world.Simulation;

/** Has a job that was submitted at this instant publish to simulated brokers. */
final class Sinks {
  private Sinks() {}

  static SimSink add(Trial trial, Owner owner, SimSink.Layout layout) {
    Simulation sim = trial.sim();
    sim.log(owner.job().name() + " has a sink: " + layout);
    int outputs = SimLoader.compile(owner.job()).outputs().size();
    SimSink sink = new SimSink(sim, random(trial).split(), layout, outputs, owner.ledger());
    trial.cluster().loader().add(owner.job().name(), sink);
    return sink;
  }

  /** Gives one job in three a sink that is in trouble for a while. */
  static void maybeAdd(Trial trial, Owner owner, long troubleMs) {
    RandomGenerator random = random(trial);
    if (random.nextInt(3) == 0) {
      var layout =
          new SimSink.Layout(
              Pick.of(random, 1, 2, 5, 20),
              random.nextBoolean(),
              Pick.of(random, 4, 1_000),
              Pick.of(random, 1, 3),
              Pick.of(random, 2_000L, 1L << 20));
      add(trial, owner, layout)
          .trouble(troubleMs, owner.job().settings().retainMs() == Settings.DAY_MS);
    }
  }

  private static SplittableRandom random(Trial trial) {
    return new SplittableRandom(trial.sim().seed() * 31 + trial.owners().size());
  }
}
