package takt.sim.scenario;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import takt.base.Roster;
import takt.engine.log.Head;
import takt.engine.protocol.Machine;
import takt.sim.archive.SimBucket;
import takt.sim.check.Fallbacks;
import takt.sim.check.MemberJudge;
import takt.sim.cluster.SimJob;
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

  /** Simulated jobs have too few records for a frame to be large by the usual measure. */
  private static final int SMALL_FRAME_BYTES = 1000;

  private final Simulation sim;
  private final RandomGenerator random;
  private final Shape shape;
  private final boolean pairs;
  private final long stormMs;

  /** Whether the network or the cores are slow, which makes every step of a recovery longer. */
  private final boolean sluggish;

  private final Trial trial;
  private final Map<String, MemberJudge> judges = new TreeMap<>();

  /** Starts the cluster. */
  public Scenario(Simulation sim, int workers) {
    this(sim, workers, false);
  }

  /**
   * @param pairs whether to have mostly jobs that can get pairs, and the workers for those
   */
  public Scenario(Simulation sim, int workers, boolean pairs) {
    this.sim = sim;
    this.pairs = pairs;
    random = sim.newRandom();
    int few = random.nextInt(16) == 0 ? random.nextInt(7, 21) : random.nextInt(1, 7);
    if (pairs) {
      // 32 make a grid of four hops, and 16 one of three.
      few = Pick.of(random, 3, 4, 4, 5, 6, 7, 8, 8, 9, 9, 12, 13, 16, 17, 25, 33);
    }
    Shape drawn = Shape.random(random, workers == ANY_SIZE ? few : workers);
    if (pairs) {
      int perHost = Math.min(drawn.workersPerHost(), Math.max(1, drawn.workers() / 3));
      drawn = drawn.onHostsOf(perHost);
      random.nextInt(2); // So that the seeds that tests name keep their storms.
    }
    drawn = lacksMemory(sim.seed()) ? drawn.on(smallMachine(sim.seed())) : drawn;
    shape = cutsFrames(sim.seed()) ? drawn.cuttingFramesOver(SMALL_FRAME_BYTES) : drawn;
    stormMs = random.nextLong(3_000, shape.workers() > 6 ? 8_000 : 20_000);
    sluggish = random.nextInt(3) == 0;
    sim.network()
        .setLatency(50, sluggish ? Pick.of(random, 600L, 5_000L) : Pick.of(random, 100L, 600L));
    sim.setTaskTime(sluggish ? Pick.of(random, 200L, 3_000L) : 200);
    trial = new Trial(sim, shape);
    if (pairs) {
      trial
          .cluster()
          .loader()
          .wrapPrograms(
              (spec, program) -> {
                MemberJudge judge = judges.get(spec.name());
                return judge == null ? program : judge.watch(program);
              });
    }
  }

  /** This is not drawn, so that the seeds that tests name keep their storms. */
  static boolean cutsFrames(long seed) {
    return seed > 1000 && seed % 2 == 1;
  }

  /** Nor is this. */
  static boolean lacksMemory(long seed) {
    return seed > 1000 && seed % 3 == 0;
  }

  /** Nor is this. */
  static boolean hasArchives(long seed) {
    return seed > 1000 && seed % 5 == 2;
  }

  /** Nor is this. */
  static boolean changesAddresses(long seed) {
    return seed > 3000 && seed % 4 == 3;
  }

  private SimJob maybeWithArchive(SimJob job) {
    if (!hasArchives(sim.seed())) {
      return job;
    }
    SimBucket bucket = new SimBucket(sim, "s3://sim/" + job.name());
    bucket.trouble(stormMs);
    return job.with(bucket);
  }

  /** Its heap holds a few dozen entries, or some hundreds. The others go to its disk. */
  private static Machine smallMachine(long seed) {
    return new Machine(new BitSet(), seed % 9 == 0 ? 100_000 : 8_000);
  }

  public Trial trial() {
    return trial;
  }

  /** With pairs, one for each job. */
  Collection<MemberJudge> judges() {
    return judges.values();
  }

  /** Throws if a promise is broken. */
  public void run() {
    run(List.of(Fault.values()));
  }

  /** Like {@link #run()}, with a storm that is drawn from these kinds. */
  void run(List<Fault> kinds) {
    double share = Pick.of(random, 0.08, 0.2, 0.5, 1.0);
    List<Fault> faults = kinds.stream().filter(fault -> random.nextDouble() < share).toList();
    RandomJobs jobs = new RandomJobs(sim, shape.workers(), sluggish, stormMs);
    long clockErrorMs = faults.contains(Fault.SKEW_CLOCK) ? 2 * Storm.COORDINATOR_SKEW_MS : 50;
    for (int left = Pick.of(random, 1, 1, 1, 1, 2, 3); left > 0; left--) {
      Owner owner =
          trial.submit(
              maybeWithArchive(pairs ? jobs.nextForPairs("j" + left) : jobs.next("j" + left)));
      if (pairs) {
        judges.put(owner.job().name(), new MemberJudge(owner.ledger()));
      }
      owner.ledger().allowClockError(clockErrorMs);
      Sinks.maybeAdd(trial, owner, stormMs);
    }
    Runnable calmDown = pairs ? Hiccups.begin(trial) : () -> {};
    Storm storm = new Storm(trial, faults, Pick.scaled(random, 100, 3_000), sim.millis() + stormMs);
    sim.runFor(stormMs);
    calmDown.run();
    trial.goOnWith(storm.end());
    trial.catchUp(CATCH_UP_MS);
    trial.finish(stormMs + Trial.PATIENCE_MS);
    trial
        .owners()
        .forEach(owner -> owner.request(Pick.of(random, Owner.Wish.STOP, Owner.Wish.CANCEL)));
    trial.finish(Trial.PATIENCE_MS);
    if (random.nextBoolean()) {
      trial.audit();
    }
    trial.mend();
    if (random.nextInt(4) == 0) {
      restartWithFewerDisks(!faults.contains(Fault.DAMAGED_DISK));
    }
    trial.audit();
    if (random.nextInt(3) == 0 && !faults.contains(Fault.DAMAGED_DISK)) {
      loseAllCopiesOfSomeBlocks(stormMs + Trial.PATIENCE_MS);
    }
    trial.cleanUp();
    trial.owners().forEach(Owner::tryRestores);
  }

  /**
   * State and output can lose all their copies. A job that is older than its retention needs the
   * checkpoints of one side for that.
   */
  private void loseAllCopiesOfSomeBlocks(long limitMs) {
    trial.awaitAllCopies();
    if (shape.copies() == 1 || holders().size() <= shape.copies()) {
      return;
    }
    restartWithout(someHolders(shape.copies()));
    trial.owners().forEach(owner -> owner.request(Owner.Wish.RUN));
    trial.finish(limitMs);
    trial.owners().forEach(owner -> owner.request(Owner.Wish.CANCEL));
    trial.finish(Trial.PATIENCE_MS);
    for (Owner owner : trial.owners()) {
      // A stopped job's last batch stays past its retention, and may have only one side then.
      Head head = owner.ledger().head();
      trial.readFrom(
          owner, Fallbacks.firstOnBothSides(head) > head.committed() ? head.committed() + 1 : 0);
    }
  }

  /**
   * Once all copies are made, all but one of a block's disks may go. Damage that nobody has read
   * yet is a lost copy that nobody knows of, so then only the power goes.
   */
  private void restartWithFewerDisks(boolean undamaged) {
    trial.awaitAllCopies();
    restartWithout(someHolders(undamaged ? Math.min(shape.copies(), holders().size()) - 1 : 0));
  }

  private List<SimNode> holders() {
    return trial.cluster().workers().stream()
        .filter(worker -> trial.cluster().standing(worker) == Roster.Standing.UP)
        .toList();
  }

  private List<SimNode> someHolders(int count) {
    List<SimNode> left = new ArrayList<>(holders());
    List<SimNode> some = new ArrayList<>();
    while (some.size() < count) {
      some.add(Pick.from(random, left));
      left.removeAll(some);
    }
    return some;
  }

  private void restartWithout(List<SimNode> wiped) {
    List<SimNode> running =
        trial.cluster().nodes().stream().filter(node -> node.machine().isRunning()).toList();
    running.forEach(node -> node.machine().losePower());
    for (SimNode worker : wiped) {
      sim.log("wipe " + worker);
      worker.machine().disk().wipe();
    }
    running.forEach(SimNode::start);
  }
}
