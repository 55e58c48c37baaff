package takt.simworld;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/**
 * Cores that the threads of one or more machines share by time slices. As in Linux, a free core
 * goes to the thread that has had the least time, and one that wakes is at most a slice behind the
 * others. The host takes the cores away in bursts.
 */
public final class SimCpu {
  private record Ready(long hadNanos, long order, SimThread thread) {}

  private final Simulation sim;
  private final RandomGenerator random;
  private final int stolenPercent;
  private final PriorityQueue<Ready> ready =
      new PriorityQueue<>(Comparator.comparingLong(Ready::hadNanos).thenComparing(Ready::order));
  private int freeCores;
  private long idleNanos;
  private long idleCountedAtNanos;
  private long readied;
  private long leastHadNanos;
  private long untilStolenNanos;

  final Costs costs;
  final double slowness;

  /**
   * @param slowness how many times as long all work takes as the costs say
   * @param stolenPercent the part of the time that is wanted which the host keeps back
   */
  public SimCpu(Simulation sim, Costs costs, int cores, double slowness, int stolenPercent) {
    this.sim = sim;
    this.costs = costs;
    this.slowness = slowness;
    this.stolenPercent = stolenPercent;
    freeCores = cores;
    random = sim.newRandom();
  }

  int stolenPercent() {
    return stolenPercent;
  }

  /** For how long its cores have had nothing to run, added up. */
  long idleNanos() {
    return idleNanos + freeCores * (sim.nanos() - idleCountedAtNanos);
  }

  private void addFreeCores(int count) {
    idleNanos = idleNanos();
    idleCountedAtNanos = sim.nanos();
    freeCores += count;
  }

  /** Has a thread wait for a core. Not for a running task. */
  void wake(SimThread thread) {
    enqueue(thread, Math.max(thread.hadNanos, leastHadNanos - costs.sliceNanos()));
    dispatch();
  }

  private void enqueue(SimThread thread, long hadNanos) {
    thread.hadNanos = hadNanos;
    ready.add(new Ready(hadNanos, readied++, thread));
  }

  private void dispatch() {
    while (freeCores > 0 && !ready.isEmpty()) {
      addFreeCores(-1);
      if (stolenPercent > 0 && untilStolenNanos <= 0) {
        long burstNanos = 1 + (long) (random.nextExponential() * costs.stolenBurstNanos());
        untilStolenNanos += burstNanos * (100 - stolenPercent) / stolenPercent;
        sim.at(sim.nanos() + burstNanos, this::free);
      } else {
        runSlice(ready.remove().thread());
      }
    }
  }

  private void runSlice(SimThread thread) {
    leastHadNanos = Math.max(leastHadNanos, thread.hadNanos);
    long tookNanos = thread.play(costs.sliceNanos());
    untilStolenNanos -= tookNanos;
    if (tookNanos == 0) {
      addFreeCores(1);
      thread.rest();
      return;
    }
    thread.hadNanos += tookNanos;
    sim.at(
        sim.nanos() + tookNanos,
        () -> {
          if (thread.wantsCore()) {
            enqueue(thread, thread.hadNanos);
          } else {
            thread.rest();
          }
          free();
        });
  }

  private void free() {
    addFreeCores(1);
    dispatch();
  }
}
