package takt.sim.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.sim.cluster.Node;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Fraud;
import takt.sim.workload.Refit;
import takt.sim.workload.Timed;
import takt.sim.workload.Words;
import takt.sim.workload.Workload;
import takt.sim.world.Simulation;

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
    int few = random.nextInt(12) == 0 ? random.nextInt(7, 21) : random.nextInt(1, 7);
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
    long clockErrorMs = faults.contains(Fault.SKEW_CLOCK) ? 2 * Storm.COORDINATOR_SKEW_MS : 50;
    for (int left = Pick.of(random, 1, 1, 1, 1, 2, 3); left > 0; left--) {
      trial.submit(job("j" + left)).ledger().allowClockError(clockErrorMs);
    }
    Storm storm = new Storm(trial, faults, Pick.scaled(random, 100, 3_000));
    sim.runFor(stormMs);
    Runnable mend = storm.end();
    trial.catchUp(CATCH_UP_MS);
    trial.finish(stormMs + Trial.PATIENCE_MS);
    trial
        .owners()
        .forEach(owner -> owner.wish(Pick.of(random, Owner.Wish.STOP, Owner.Wish.CANCEL)));
    trial.finish(Trial.PATIENCE_MS);
    if (random.nextBoolean()) {
      trial.audit();
    }
    mend.run();
    if (random.nextInt(4) == 0) {
      restartWithFewerDisks(!faults.contains(Fault.DAMAGED_DISK));
    }
    trial.audit();
    trial.cleanUp();
  }

  /**
   * Once all copies are made, all but one of a block's disks may go. Damage that nobody has read
   * yet is a lost copy that nobody knows of, so then only the power goes.
   */
  private void restartWithFewerDisks(boolean undamaged) {
    trial.awaitAllCopies();
    List<Node> running =
        trial.cluster().nodes().stream().filter(node -> node.machine().isRunning()).toList();
    List<Node> holders = new ArrayList<>(trial.cluster().workers());
    holders.removeIf(worker -> trial.cluster().standing(worker) != Roster.Standing.UP);
    running.forEach(node -> node.machine().losePower());
    int spare = undamaged ? Math.min(shape.copies(), holders.size()) - 1 : 0;
    for (int i = 0; i < spare; i++) {
      Node worker = Pick.from(random, holders);
      sim.log("wipe " + worker);
      worker.machine().disk().wipe();
    }
    running.forEach(Node::start);
  }

  private SimJob job(String name) {
    boolean large = shape.workers() > 20;
    // Enough commits for the log to seal pages into pages.
    boolean marathon = !sluggish && shape.workers() <= 3 && random.nextInt(30) == 0;
    long intervalMs =
        large
            ? 100
            : marathon
                ? 4
                : Pick.of(random, sluggish ? 100L : 20L, 100L, 100L, 100L, 100L, 250L, 1_000L);
    Workload workload =
        switch (random.nextInt(5)) {
          case 0 -> new Refit(Pick.of(random, 3, 40, large ? 40 : 600), Pick.of(random, 1, 7));
          case 1, 2 -> new Fraud(Pick.of(random, 20, 2_000));
          case 3 -> new Timed(Pick.of(random, 5L, 300L), Pick.of(random, 300L, 2_000L));
          default -> new Words(Pick.of(random, 30L, 3_000L), Pick.of(random, 300L, 5_000L));
        };
    SimLog.Kind kind =
        workload instanceof Refit
            ? SimLog.Kind.UNPACED
            : Pick.of(
                random,
                SimLog.Kind.UNPACED,
                SimLog.Kind.PACED,
                SimLog.Kind.PACED,
                SimLog.Kind.LIVE,
                SimLog.Kind.LIVE);
    int batches = (int) Math.min(marathon ? 5_000 : 300, (stormMs + 1_000) / intervalMs);
    int partitions = (int) Pick.scaled(random, 1, 4L * shape.workers());
    int records = (int) Pick.scaled(random, 1, large ? 2L * shape.workers() : marathon ? 2 : 30);
    Traffic traffic =
        Traffic.uneven(random, partitions, workload instanceof Refit ? 10 : batches, records);
    long backlog = 0;
    if (kind != SimLog.Kind.PACED && random.nextInt(3) == 0) {
      Traffic idle = traffic.withPauses(Pick.of(random, 3, 40), Pick.of(random, 300, 1_000_000));
      backlog = idle.lastBatch() - traffic.lastBatch();
      traffic = idle;
    }
    Settings settings =
        new Settings(
            intervalMs,
            Pick.of(
                random,
                Settings.AUTOMATIC,
                Settings.AUTOMATIC,
                marathon || (sluggish && intervalMs < 250) ? 100 : 1,
                2,
                10,
                50),
            Settings.AUTOMATIC,
            Pick.of(random, 0L, 200L, 1_000L, 3_000L),
            Pick.of(random, Settings.DAY_MS, Settings.DAY_MS, 8_000L, 0L),
            large ? Settings.Shuffling.AUTOMATIC : Pick.of(random, Settings.Shuffling.values()),
            random.nextInt(5) > 0);
    SimLog log = new SimLog(sim, kind, traffic, intervalMs, random.nextLong());
    log.setBacklog(backlog);
    if (kind == SimLog.Kind.UNPACED) {
      // Or the job would be over before the storm has begun.
      log.setCost(
          random.nextLong(stormMs)
              * 1_000_000
              / Math.max(1, traffic.records(0) * partitions + (long) records * batches));
    }
    return new SimJob(name, workload, log, settings, Pick.of(random, 0, 0, 3_000));
  }
}
