package takt.sim.scenario;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import takt.engine.job.Endpoint;
import takt.engine.job.Settings;
import takt.engine.job.SinkRoute;
import takt.sim.cluster.SimLoader;
import takt.sim.sink.SimSink;
import takt.sim.workload.Enriched;
import takt.simworld.Simulation;

/** Has a job that was submitted at this instant publish to simulated brokers. */
public final class Sinks {
  private Sinks() {}

  public static SimSink add(Trial trial, Owner owner, SimSink.Layout layout) {
    return add(trial, owner, layout, routes(owner, List.of("")).get(0));
  }

  /** Gives each of these outputs a sink of its own. */
  static List<SimSink> addFor(Trial trial, Owner owner, SimSink.Layout layout, String... outputs) {
    return routes(owner, List.of(outputs)).stream()
        .map(route -> add(trial, owner, layout, route))
        .toList();
  }

  private static List<SinkRoute> routes(Owner owner, List<String> names) {
    return SinkRoute.of(
        Endpoint.of(
            names.stream().map(name -> new Endpoint.Member(name, "sim", "sim:sink", "")).toList()),
        SimLoader.compile(owner.job()).outputs());
  }

  private static SimSink add(Trial trial, Owner owner, SimSink.Layout layout, SinkRoute route) {
    Simulation sim = trial.sim();
    sim.log(owner.job().name() + " has a sink: " + layout);

    SimSink sink =
        new SimSink(
            sim,
            new SplittableRandom(seed(trial) + 1_000_003L * route.index()).split(),
            layout,
            route,
            owner.ledger());
    trial.cluster().loader().add(owner.job().name(), sink);
    return sink;
  }

  /**
   * Gives one job in three a sink that is in trouble for a while, and most with several sources
   * several sinks.
   */
  static void maybeAdd(Trial trial, Owner owner, long troubleMs) {
    RandomGenerator random = new SplittableRandom(seed(trial));
    List<String> names = random.nextInt(3) == 0 ? List.of("") : List.of();
    if (names.isEmpty() && owner.job().workload() instanceof Enriched) {
      names = random.nextBoolean() ? List.of("priced", "folded") : List.of("", "ranked", "folded");
    }
    for (SinkRoute route : names.isEmpty() ? List.<SinkRoute>of() : routes(owner, names)) {
      var layout =
          new SimSink.Layout(
              Pick.of(random, 1, 2, 5, 20),
              random.nextBoolean(),
              Pick.of(random, 4, 1_000),
              Pick.of(random, 1, 3),
              Pick.of(random, 2_000L, 1L << 20));
      SimSink sink = add(trial, owner, layout, route);
      // Only a job with a short retention can come to lack rows that its sink loses.
      if (owner.job().settings().retainMs() != Settings.DAY_MS) {
        sink.acceptLossBefore(Long.MAX_VALUE);
      }
      sink.trouble(troubleMs);
    }
  }

  private static long seed(Trial trial) {
    return trial.sim().seed() * 31 + trial.owners().size();
  }
}
