package takt.sim.scenario;

import static takt.engine.job.Settings.AUTOMATIC;
import static takt.sim.input.SimLog.Kind.LIVE;
import static takt.sim.input.SimLog.Kind.PACED;
import static takt.sim.input.SimLog.Kind.UNPACED;

import java.util.random.RandomGenerator;
import takt.engine.job.Settings;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;
import takt.sim.workload.Recent;
import takt.sim.workload.Refit;
import takt.sim.workload.Tallies;
import takt.sim.workload.Timed;
import takt.sim.workload.WordCount;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/** Makes up jobs that last about as long as a storm, and that the calm cluster can keep up with. */
final class RandomJobs {
  /** Batches this short make enough commits for the log to seal pages into pages. */
  private static final long MARATHON_MS = 4;

  private final Simulation sim;
  private final RandomGenerator random;
  private final int workers;
  private final boolean large;
  private final boolean sluggish;
  private final long stormMs;

  /** Of a large cluster. */
  private Settings.Shuffling usualShuffling = Settings.Shuffling.AUTOMATIC;

  RandomJobs(Simulation sim, int workers, boolean sluggish, long stormMs) {
    this.sim = sim;
    this.workers = workers;
    this.sluggish = sluggish;
    this.stormMs = stormMs;
    random = sim.newRandom();
    large = workers > 20;
  }

  SimJob next(String name) {
    Workload workload =
        switch (random.nextInt(6)) {
          case 0 -> new Refit(Pick.of(random, 3, 40, large ? 40 : 300), Pick.of(random, 1, 7));
          case 1 -> new Timed(Pick.of(random, 5L, 300L), Pick.of(random, 300L, 2_000L));
          case 2 -> new Fraud(Pick.of(random, 20, 2_000));
          case 3 -> new Tallies(Pick.of(random, 3, 30));
          default -> new WordCount(Pick.of(random, 30L, 3_000L), Pick.of(random, 300L, 5_000L));
        };
    if (sim.seed() % 10 == 3) {
      workload = new Enriched(Pick.of(random, 5L, 300L), Pick.of(random, 0L, 0L, 300L, 2_000L));
    }
    if (sim.seed() % 10 == 7) {
      workload = new Recent(Pick.of(random, 300L, 10_000L, 3_600_000L));
    }
    long intervalMs = intervalMs(workload);
    // With no plan ahead, a batch must get all the way to the coordinator within its interval.
    boolean oneByOne = intervalMs >= (sluggish ? 500 : 20);
    Settings settings =
        new Settings(
            intervalMs,
            Pick.of(random, AUTOMATIC, AUTOMATIC, oneByOne ? 1 : 100, 2, 10, 50),
            AUTOMATIC,
            Pick.of(random, 0L, 200L, 1_000L, 3_000L),
            Pick.of(random, Settings.DAY_MS, Settings.DAY_MS, 8_000L, 0L),
            large ? usualShuffling : Pick.of(random, Settings.Shuffling.values()),
            random.nextInt(5) > 0,
            Pick.of(
                random, AUTOMATIC, AUTOMATIC, AUTOMATIC, Settings.ALL_WORKERS, (workers + 1) / 2),
            Pick.of(
                random, Settings.Twin.AUTO, Settings.Twin.ON, Settings.Twin.ON, Settings.Twin.OFF));
    SimLog log = log(workload, intervalMs);
    if (log.kind() != PACED || settings.spread() == 1 || workers < 3) {
      settings = settings.withTwin(Settings.Twin.AUTO);
    }
    return new SimJob(name, workload, log, settings, Pick.of(random, 0, 0, 3_000));
  }

  /** One that runs by the clock on repeatable cuts, which it often guesses, and asks for pairs. */
  SimJob nextForPairs(String name) {
    usualShuffling = Settings.Shuffling.GRID;
    SimJob job;
    do {
      job = next(name);
    } while (job.log().kind() != PACED || job.settings().twin() != Settings.Twin.ON);
    SimLog log = job.log();
    if (random.nextBoolean()) {
      long cuts = (long) log.traffic().partitions() * (log.traffic().lastBatch() + 1);
      log.setEarlyCuts((int) Math.max(2, Pick.of(random, cuts / 2, cuts, 100 * cuts)));
    }
    return job;
  }

  private long intervalMs(Workload workload) {
    if (sluggish) {
      // A batch that waits for the watermark of the one before cannot overlap with it.
      return workload.hasWatermarks()
          ? 500
          : large ? 100 : Pick.of(random, 100L, 100L, 250L, 1_000L);
    }
    if (workers <= 3 && !workload.hasWatermarks() && random.nextInt(40) == 0) {
      return MARATHON_MS;
    }
    return large ? 100 : Pick.of(random, 20L, 100L, 100L, 100L, 100L, 250L, 250L, 1_000L);
  }

  private SimLog log(Workload workload, long intervalMs) {
    boolean loads = workload instanceof Refit;
    boolean marathon = intervalMs == MARATHON_MS;
    SimLog.Kind kind = loads ? UNPACED : Pick.of(random, UNPACED, PACED, PACED, LIVE, LIVE);
    int batches =
        loads ? 10 : (int) Math.min(marathon ? 5_000 : 300, (stormMs + 1_000) / intervalMs);
    int partitions =
        (int) Pick.scaled(random, 1, 4L * workers) + 2 * (workload.decoders().size() - 1);
    int records = (int) Pick.scaled(random, 1, large ? 2L * workers : marathon ? 2 : 30);
    Traffic busy = Traffic.uneven(random, partitions, batches, records);
    // Timers fire all through a pause, so many pauses would be a backlog of real work.
    int span = workload.hasWatermarks() && kind == LIVE ? 40 : Pick.of(random, 3, 40);
    Traffic traffic =
        kind != PACED && random.nextInt(3) == 0
            ? busy.withPauses(span, Pick.of(random, 300, 1_000_000))
            : busy;
    SimLog log = new SimLog(sim, kind, traffic, intervalMs, random.nextLong());
    log.setBacklog(traffic.lastBatch() - busy.lastBatch());
    if (kind == PACED && sim.seed() % 4 == 1) {
      // About one wrong cut in the job's life, since each costs a recovery.
      log.setEarlyCuts(partitions * batches);
    }
    if (kind == UNPACED) {
      // Or the job would be over before the storm has begun.
      log.setCost(random.nextLong(stormMs) * 1_000_000 / ((long) records * batches));
    }
    return log;
  }
}
