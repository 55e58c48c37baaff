package takt.engine.coordinator.balance;

import takt.engine.policy.SpreadTuning;

/**
 * How many workers a job needs, by measurements alone. Each sample gives an ideal number for its
 * CPU time and one for its state. The need follows an ideal once that is twice the workers that the
 * job has, or half of them, so a load that wavers moves nothing.
 */
final class Need {
  static final int ALL = Integer.MAX_VALUE;

  /**
   * One look at the workers that have a job's key groups.
   *
   * @param busy the share of their lanes' time that the job takes
   * @param available the share that the lanes of all jobs take, and could take beside what else
   *     runs in those processes and on their cores
   * @param heap the largest share that the job's state takes of the room that other jobs leave it
   */
  record Sample(int workers, double busy, double available, double heap) {
    /** By what factor the workers should grow for the lanes to have their slack. */
    double cpuFactor() {
      return busy / Math.max(available, SpreadTuning.LEAST_AVAILABLE) / SpreadTuning.BUSY_AIM;
    }

    /**
     * The same for batches that wait for each other. On n workers one takes W / n + c × n, for work
     * W and a cost c for each worker. If the lanes are busy for the part b of that time, the
     * minimum is at n × sqrt(b / (1 - b)) workers. Only as much of 1 - b counts as c can explain.
     */
    double iterationFactor(double iterationMs) {
      double cost = Math.min(1 - busy, SpreadTuning.ITERATION_MS_A_WORKER * workers / iterationMs);
      return Math.min(SpreadTuning.MOST_WIDENING, Math.sqrt(busy / Math.max(1e-9, cost)));
    }

    double memoryFactor() {
      return heap * SpreadTuning.STEP;
    }
  }

  private boolean measured;
  private int forCpu;
  private int forMemory;
  private long wideningMs = SpreadTuning.FIRST_WIDENING_MS;

  /** Takes a sample of a job whose batches overlap. */
  void review(Sample sample) {
    // Saturated lanes do not show how much work there is.
    double factor = sample.busy() >= SpreadTuning.SATURATED ? ALL : sample.cpuFactor();
    follow(sample, factor);
  }

  /**
   * Takes a sample of an iterative job. Its wait doubles with each widening, so that a wrong model
   * cannot keep it moving.
   *
   * @param calmMs how long the attempt has run since it could first be measured
   * @param iterationMs 0 if it is not known
   */
  void reviewIterations(Sample sample, long calmMs, double iterationMs) {
    double factor = sample.iterationFactor(iterationMs);
    if (factor >= SpreadTuning.STEP && forCpu <= sample.workers()) {
      if (calmMs < wideningMs) {
        factor = 1;
      } else {
        wideningMs *= 2;
      }
    }
    follow(sample, factor);
  }

  boolean isMeasured() {
    return measured;
  }

  int forCpu() {
    return forCpu;
  }

  int forMemory() {
    return forMemory;
  }

  private void follow(Sample sample, double cpuFactor) {
    measured = true;
    forCpu = next(forCpu, sample.workers(), cpuFactor);
    forMemory = next(forMemory, sample.workers(), sample.memoryFactor());
  }

  /**
   * A number that was asked for stays wanted while the ideal is nearer to it than to the present.
   */
  private static int next(int wanted, int workers, double factor) {
    int ideal = Math.max(1, (int) Math.ceil(workers * factor));
    if (isShort(factor) || fitsInHalf(factor)) {
      return ideal;
    }
    return wanted > workers && ideal - workers > wanted - ideal ? wanted : workers;
  }

  static boolean isShort(double factor) {
    return factor >= SpreadTuning.STEP;
  }

  static boolean fitsInHalf(double factor) {
    return factor * SpreadTuning.STEP <= 1;
  }
}
