package takt.simworld;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import takt.base.World;

/** An address, a disk and a wall clock, which outlive the processes that run there one by one. */
public final class SimMachine {
  private final Simulation sim;
  private final String name;
  private final SimDisk disk;
  private String address;
  private @Nullable SimProcess process;
  private boolean powered = true;
  private long skewMicros;
  private double slowdown = 1;
  private long slowUntilNanos;
  private int stolenPercent;
  private int leftMillicores = Integer.MAX_VALUE;
  private int compilingPercent;
  private String refusal = "";

  final int index;
  final @Nullable SimCpu cpu;

  /** As the last process has left them. */
  long[] lastingWords = new long[World.LASTING_WORDS];

  /** When the network card has sent all that it was given. */
  long sendsUntilNanos;

  SimMachine(Simulation sim, int index, String address, @Nullable SimCpu cpu) {
    this.sim = sim;
    this.cpu = cpu;
    this.index = index;
    this.address = address;
    name = address;
    disk = new SimDisk(sim, sim.newRandom());
  }

  public String address() {
    return address;
  }

  /** Its first address. */
  public String name() {
    return name;
  }

  /** Gives each of two machines the other's address. No process may run on either. */
  public void exchangeAddresses(SimMachine other) {
    if (isRunning() || other.isRunning()) {
      throw new IllegalStateException(name + " or " + other + " is running");
    }
    sim.log(name + " and " + other + " exchange addresses");
    String own = address;
    address = other.address;
    other.address = own;
    sim.moved(this);
    sim.moved(other);
  }

  public SimDisk disk() {
    return disk;
  }

  /** The process that runs here now, frozen or not. */
  public @Nullable SimProcess process() {
    return process;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Starts a process, after turning the power on if it was off. */
  public SimProcess start() {
    return start(sim.metastore());
  }

  /** Starts a process that finds another metastore than the simulation's own. */
  public SimProcess start(SimMetastore metastore) {
    if (process != null) {
      throw new IllegalStateException(name + " is running already");
    }
    sim.log("start " + name);
    powered = true;
    refusal = "";
    process = new SimProcess(sim, this, metastore);
    return process;
  }

  /** Ends the process, if any. Its peers see resets, and its unsynced writes stay unsynced. */
  public void kill() {
    sim.log("kill " + name);
    stop(true);
  }

  /** Why the latest process refused to run, or empty if it did not. */
  public String refusal() {
    return refusal;
  }

  void refuse(String reason) {
    sim.log(name + " refuses to run: " + reason);
    refusal = reason;
    stop(true);
  }

  /** Ends the process without a word to its peers, and loses or tears unsynced writes. */
  public void losePower() {
    sim.log("power loss on " + name);
    powered = false;
    stop(false);
    disk.losePower();
  }

  /** Holds back all of the process's tasks, timers and messages until {@link #thaw}. */
  public void freeze() {
    if (process != null) {
      sim.log("freeze " + name);
      process.freeze();
    }
  }

  public boolean isFrozen() {
    return process != null && !process.runs();
  }

  public void thaw() {
    if (process != null) {
      process.thaw();
    }
  }

  /**
   * Freezes and thaws whatever runs here, in turn.
   *
   * @return what ends that
   */
  public Runnable stutter(long frozenMs, long awakeMs) {
    AtomicBoolean on = new AtomicBoolean(true);
    stutterWhile(on, frozenMs, awakeMs);
    return () -> {
      on.set(false);
      thaw();
    };
  }

  private void stutterWhile(AtomicBoolean on, long frozenMs, long awakeMs) {
    if (on.get()) {
      freeze();
      sim.after(frozenMs, this::thaw);
      sim.after(frozenMs + awakeMs, () -> stutterWhile(on, frozenMs, awakeMs));
    }
  }

  /** Sets how far the wall clock is ahead of the true time. It jumps there at once. */
  public void skewClock(long aheadMs) {
    sim.log("clock of " + name + " is off by " + aheadMs + " ms");
    skewMicros = aheadMs * 1000;
  }

  /** Makes strands, and the loop if it has a CPU, take this many times as long; 1 is normal. */
  public void slowDown(double factor) {
    slowDown(factor, Long.MAX_VALUE / Simulation.MS);
  }

  /** A task is priced when it begins, so the end of its slowness must be known by then. */
  public void slowDown(double factor, long untilMs) {
    slowUntilNanos = untilMs * Simulation.MS;
    sim.log(name + " computes at 1/" + factor + " of its speed");
    slowdown = factor;
  }

  /** Slows the machine down as a crowded host does, which its processes can tell. */
  public void steal(int percent) {
    stolenPercent = percent;
    slowDown(100.0 / (100 - percent));
  }

  /** Slows the machine down as cold code does, which its processes can tell; 1 is warm. */
  public void runCold(double factor) {
    compilingPercent = factor > 1 ? 50 : 0;
    slowDown(factor);
  }

  /** Has its processes tell that they have so much CPU time left, where work has no cost. */
  public void leave(int millicores) {
    leftMillicores = millicores;
  }

  int leftMillicores() {
    return leftMillicores;
  }

  int compilingPercent() {
    return compilingPercent;
  }

  @Override
  public String toString() {
    return name;
  }

  int stolenPercent() {
    return Math.max(stolenPercent, cpu == null ? 0 : cpu.stolenPercent());
  }

  boolean isPowered() {
    return powered;
  }

  long skewMicros() {
    return skewMicros;
  }

  /** How long some work takes that begins at a true time. */
  long nanosFor(long workNanos, long fromNanos) {
    long slowNanos =
        Math.min((long) (workNanos * slowdown), Math.max(0, slowUntilNanos - fromNanos));
    return slowNanos + Math.max(0, workNanos - (long) Math.ceil(slowNanos / slowdown));
  }

  private void stop(boolean resets) {
    SimProcess stopped = process;
    process = null;
    if (stopped != null) {
      stopped.stop(resets);
    }
  }
}
