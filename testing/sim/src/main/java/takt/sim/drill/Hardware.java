package takt.sim.drill;

import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Kernel;
import takt.engine.protocol.Machine;
import takt.simworld.Costs;
import takt.simworld.SimCpu;
import takt.simworld.Simulation;

/** A drill's cores and network: rented VMs as they were measured, or one machine. */
final class Hardware {
  /** Hosts kept back 8% at the median and 28% at the 90th percentile, which fits a log-normal. */
  private static final double STOLEN_SIGMA = 0.98;

  /** A guess, where that law's tail would go past 100%. */
  private static final int MOST_STOLEN_PERCENT = 50;

  /** A guess, from runs that vary by 20%. */
  private static final double SPEED_SPREAD = 0.15;

  private static final int COORDINATOR_CORES = 8;

  private final Simulation sim;
  private final DrillOptions options;
  private final RandomGenerator random;
  private final @Nullable SimCpu shared;

  private Hardware(Simulation sim, DrillOptions options) {
    this.sim = sim;
    this.options = options;
    random = sim.newRandom();
    shared = isOneMachine(options) ? new SimCpu(sim, Costs.LOCAL, options.sharedCores, 1, 0) : null;
  }

  /** Call it before any machine is added. */
  static void equip(Simulation sim, DrillOptions options) {
    sim.setCpus(new Hardware(sim, options)::cpuOf);
    if (isOneMachine(options)) {
      sim.network().setLatency(20, 100);
    } else {
      sim.network().setLatency(700, 1_300);
      sim.network().makeLinksCold();
    }
  }

  static boolean isOneMachine(DrillOptions options) {
    return options.sharedCores > 0;
  }

  /** What each worker finds out about its machine. */
  static Machine machine(DrillOptions options) {
    BitSet cores = new BitSet();
    cores.set(0, options.sharedCores);
    return isOneMachine(options)
        ? new Machine(cores, Long.MAX_VALUE, new Kernel(1, 1, 1))
        : Machine.UNKNOWN;
  }

  static Costs costs(DrillOptions options) {
    return isOneMachine(options) ? Costs.LOCAL : Costs.RENTED;
  }

  /** Clients have none, so their work is free. */
  private @Nullable SimCpu cpuOf(String address) {
    boolean isWorker = address.startsWith("w");
    if (!isWorker && !address.startsWith("c")) {
      return null;
    }
    if (shared != null) {
      return shared;
    }
    if (!isWorker) {
      return new SimCpu(sim, Costs.RENTED, COORDINATOR_CORES, 1, 0);
    }
    double stolen = options.stolenPercent * StrictMath.exp(STOLEN_SIGMA * random.nextGaussian());
    double slowness = options.slowness * (1 + random.nextDouble(-SPEED_SPREAD, SPEED_SPREAD));
    return new SimCpu(
        sim, Costs.RENTED, options.cores, slowness, (int) Math.min(MOST_STOLEN_PERCENT, stolen));
  }
}
