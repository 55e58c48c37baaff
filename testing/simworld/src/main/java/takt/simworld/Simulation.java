package takt.simworld;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The clock and the queue of events that machines, their network and their metastore share. One
 * thread uses it; simulations on different threads share nothing.
 *
 * <pre>{@code
 * Simulation sim = new Simulation(seed);
 * SimMachine machine = sim.addMachine("w0");
 * World world = machine.start();
 * sim.after(500, machine::losePower);
 * sim.runUntil(() -> done, 10_000);
 * }</pre>
 */
public final class Simulation {
  static final long MS = 1_000_000;

  /** The true Unix time at which every simulation starts. */
  public static final long START_UNIX_MS = 1_800_000_000_000L;

  private static final ThreadLocal<@Nullable Simulation> RUNNING = new ThreadLocal<>();

  private record Event(long nanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<SimMachine> machines = new ArrayList<>();
  private final Map<String, SimMachine> byAddress = new HashMap<>();
  private final SimNetwork network;
  private final SimMetastore metastore;
  private long nanos;
  private long scheduled;
  private long eventsRun;
  private long traceFromMs = Long.MAX_VALUE;
  private @Nullable Consumer<String> log;

  private Function<String, @Nullable SimCpu> cpus = address -> null;

  Scale scale = Scale.NONE;
  long taskNanos = 200_000;
  long heapBytes = 8L << 30;
  boolean tracesBuffers;

  /** The process whose task is running. */
  @Nullable SimProcess current;

  /** The strand whose task is running. */
  @Nullable SimStrand currentStrand;

  /** The thread whose task is running, if its machine has a {@link SimCpu}. */
  @Nullable SimThread currentThread;

  boolean allowsDefects;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimNetwork(this, random.split());
    metastore = new SimMetastore(this, random.split());
  }

  /** The simulation that is running an event on this thread. */
  static @Nullable Simulation running() {
    return RUNNING.get();
  }

  /** Runs part of the current event on another thread than the simulation's, which waits. */
  void runOnThisThread(Runnable part) {
    RUNNING.set(this);
    try {
      part.run();
    } finally {
      RUNNING.remove();
    }
  }

  /** Makes the running strand task take this much longer. Does nothing outside a strand. */
  public static void spend(long nanos) {
    Simulation sim = RUNNING.get();
    if (sim != null && sim.currentStrand != null) {
      sim.currentStrand.compute(nanos);
    }
  }

  /** Charges the running task, on the loop too. Does nothing on a machine without a CPU. */
  public static void charge(Work kind, ToDoubleFunction<Costs> nanos) {
    Simulation sim = RUNNING.get();
    SimThread thread = sim == null ? null : sim.currentThread;
    if (thread != null) {
      thread.compute(kind, (long) nanos.applyAsDouble(thread.costs()));
    }
  }

  /** Like {@link #charge}, for each of the real records or rows that a simulated one stands for. */
  public static void chargeRecord(Work kind, ToDoubleFunction<Costs> nanos) {
    Simulation sim = RUNNING.get();
    if (sim != null && sim.currentThread != null) {
      charge(kind, costs -> nanos.applyAsDouble(costs) * sim.scale.factor());
    }
  }

  /**
   * Gives the machines that are added from now on their CPUs, by address. Without one, loop tasks
   * take no time, and each strand has a core of its own.
   */
  public void setCpus(Function<String, @Nullable SimCpu> byAddress) {
    cpus = byAddress;
  }

  public Scale scale() {
    return scale;
  }

  public void setScale(Scale next) {
    scale = next;
  }

  /** The time that the running strand task has reached, or 0 outside a strand. */
  public static long strandNanos() {
    Simulation sim = RUNNING.get();
    return sim != null && sim.currentStrand != null ? sim.currentStrand.nanos() : 0;
  }

  /** The machine whose task is running, if it is any machine's. */
  public @Nullable SimMachine currentMachine() {
    return current == null ? null : current.machine();
  }

  /** Sets what each process is told that its heap can hold; 8 GiB at first. */
  public void setHeapBytes(long bytes) {
    heapBytes = bytes;
  }

  /** Sets the longest that most strand tasks take by themselves; 200 µs at first. */
  public void setTaskTime(long micros) {
    taskNanos = micros * 1000;
  }

  /** Lets nodes outlive exceptions that nothing foresaw, which otherwise end the run. */
  public void allowDefects() {
    allowsDefects = true;
  }

  public long seed() {
    return seed;
  }

  /** A new stream of random numbers, independent of all others. */
  public RandomGenerator newRandom() {
    return random.split();
  }

  public SimNetwork network() {
    return network;
  }

  public SimMetastore metastore() {
    return metastore;
  }

  /** Adds a machine with an empty disk, on which no process runs yet. */
  public SimMachine addMachine(String address) {
    SimMachine machine = new SimMachine(this, machines.size(), address, cpus.apply(address));
    if (byAddress.putIfAbsent(address, machine) != null) {
      throw new IllegalArgumentException("two machines are called " + address);
    }
    machines.add(machine);
    return machine;
  }

  public List<SimMachine> machines() {
    return Collections.unmodifiableList(machines);
  }

  void moved(SimMachine machine) {
    byAddress.put(machine.address(), machine);
  }

  @Nullable SimMachine machine(String address) {
    return byAddress.get(address);
  }

  /** The true time since the start. */
  public long nanos() {
    return nanos;
  }

  public long millis() {
    return nanos / MS;
  }

  /** The true Unix time. */
  public long unixMs() {
    return START_UNIX_MS + millis();
  }

  public long eventsRun() {
    return eventsRun;
  }

  /** Schedules an action that belongs to no process, such as a fault. */
  public void after(long delayMs, Runnable action) {
    at(nanos + delayMs * MS, action);
  }

  public void afterMicros(long delayMicros, Runnable action) {
    at(nanos + delayMicros * 1000, action);
  }

  void at(long dueNanos, Runnable action) {
    events.add(new Event(Math.max(dueNanos, nanos), scheduled++, action));
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /**
   * Runs events until the condition holds, which is tested after each. What a task throws comes out
   * of this call.
   *
   * @return false if the time ran out first
   */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    long end = nanos + limitMs * MS;
    RUNNING.set(this);
    try {
      while (!condition.getAsBoolean()) {
        Event next = events.peek();
        if (next == null || next.nanos() > end) {
          nanos = end;
          return false;
        }
        events.remove();
        nanos = next.nanos();
        eventsRun++;
        next.action().run();
      }
      return true;
    } finally {
      RUNNING.remove();
    }
  }

  /** Has the buffers of processes that start from now on remember where they were allocated. */
  public void traceBuffers() {
    tracesBuffers = true;
  }

  /** Sends faults and all that nodes log to a sink. It changes nothing that happens. */
  public void logTo(Consumer<String> sink) {
    log = sink;
  }

  /** Adds every message to the log, from this time on. */
  public void traceFrom(long timeMs) {
    traceFromMs = timeMs;
  }

  boolean traces() {
    return millis() >= traceFromMs;
  }

  public boolean logs() {
    return log != null;
  }

  /** Logs a line under the time and the running process. */
  public void log(String line) {
    if (log != null) {
      String who = current == null ? "*" : current.machine().name();
      log.accept(String.format(Locale.ROOT, "%11.6f %-6s %s", nanos / 1e9, who, line));
    }
  }
}
