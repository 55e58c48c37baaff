package takt.sim.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.simworld.Simulation;

/**
 * One run, all of which follows from a seed: a cluster, its jobs, and a storm of some kinds of
 * fault. Once the storm is over, every job must finish, and all of its output must be readable.
 */
public final class Scenario {
  /** Lets the seed choose 1 to 20 workers, most often few. */
  public static final int ANY_SIZE = 0;

  private static final long CATCH_UP_MS = 10_000;

  private final Simulation sim;
  private final RandomGenerator random;
  private final Shape shape;
  private final long stormMs;

  /** Whether the network or the cores are slow, which makes every step of a recovery longer. */
  private final boolean sluggish;

  private final Trial trial;

  /** Starts the cluster. */
  public Scenario(Simulation sim, int workers) {
    this.sim = sim;
    random = sim.newRandom();
    int few = random.nextInt(16) == 0 ? random.nextInt(7, 21) : random.nextInt(1, 7);
    shape = Shape.random(random, workers == ANY_SIZE ? few : workers);
    stormMs = random.nextLong(3_000, shape.workers() > 6 ? 8_000 : 20_000);
    sluggish = random.nextInt(3) == 0;
    sim.network()
        .setLatency(50, sluggish ? Pick.of(random, 600L, 5_000L) : Pick.of(random, 100L, 600L));
    sim.setTaskTime(sluggish ? Pick.of(random, 200L, 3_000L) : 200);
    trial = new Trial(sim, shape);
  }

  public Trial trial() {
    return trial;
  }

  /** Throws if a promise is broken. */
  public void run() {
    double share = Pick.of(random, 0.08, 0.2, 0.5, 1.0);
    List<Fault> faults =
        Arrays.stream(Fault.values()).filter(fault -> random.nextDouble() < share).toList();
    RandomJobs jobs = new RandomJobs(sim, shape.workers(), sluggish, stormMs);
    long clockErrorMs = faults.contains(Fault.SKEW_CLOCK) ? 2 * Storm.COORDINATOR_SKEW_MS : 50;
    for (int left = Pick.of(random, 1, 1, 1, 1, 2, 3); left > 0; left--) {
      Owner owner = trial.submit(jobs.next("j" + left));
      owner.ledger().allowClockError(clockErrorMs);
      Sinks.maybeAdd(trial, owner, stormMs);
    }
    Storm storm = new Storm(trial, faults, Pick.scaled(random, 100, 3_000), sim.millis() + stormMs);
    sim.runFor(stormMs);
    Runnable mend = storm.end();
    trial.catchUp(CATCH_UP_MS);
    trial.finish(stormMs + Trial.PATIENCE_MS);
    trial
        .owners()
        .forEach(owner -> owner.request(Pick.of(random, Owner.Wish.STOP, Owner.Wish.CANCEL)));
    trial.finish(Trial.PATIENCE_MS);
    if (random.nextBoolean()) {
      trial.audit();
    }
    mend.run();
    if (random.nextInt(4) == 0) {
      restartWithFewerDisks(!faults.contains(Fault.DAMAGED_DISK));
    }
    trial.audit();
    if (random.nextInt(3) == 0 && !faults.contains(Fault.DAMAGED_DISK)) {
      loseAllCopiesOfSomeBlocks(stormMs + Trial.PATIENCE_MS);
    }
    trial.cleanUp();
  }

  /** While the lineage reaches back to the start, state and output can lose all their copies. */
  private void loseAllCopiesOfSomeBlocks(long limitMs) {
    trial.awaitAllCopies();
    if (shape.copies() == 1
        || holders().size() <= shape.copies()
        || trial.owners().stream().anyMatch(o -> o.job().settings().retainMs() < Settings.DAY_MS)) {
      return;
    }
    restartWithout(shape.copies());
    trial.owners().forEach(owner -> owner.request(Owner.Wish.RUN));
    trial.finish(limitMs);
    trial.owners().forEach(owner -> owner.request(Owner.Wish.CANCEL));
    trial.finish(Trial.PATIENCE_MS);
    trial.owners().forEach(trial::readAll);
  }

  /**
   * Once all copies are made, all but one of a block's disks may go. Damage that nobody has read
   * yet is a lost copy that nobody knows of, so then only the power goes.
   */
  private void restartWithFewerDisks(boolean undamaged) {
    trial.awaitAllCopies();
    restartWithout(undamaged ? Math.min(shape.copies(), holders().size()) - 1 : 0);
  }

  private List<SimNode> holders() {
    return trial.cluster().workers().stream()
        .filter(worker -> trial.cluster().standing(worker) == Roster.Standing.UP)
        .toList();
  }

  private void restartWithout(int disks) {
    List<SimNode> running =
        trial.cluster().nodes().stream().filter(node -> node.machine().isRunning()).toList();
    List<SimNode> holders = new ArrayList<>(holders());
    running.forEach(node -> node.machine().losePower());
    for (int i = 0; i < disks; i++) {
      SimNode worker = Pick.from(random, holders);
      holders.remove(worker);
      sim.log("wipe " + worker);
      worker.machine().disk().wipe();
    }
    running.forEach(SimNode::start);
  }
}
