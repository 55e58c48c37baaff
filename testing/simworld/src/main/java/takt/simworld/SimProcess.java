package takt.simworld;

import static java.util.Objects.requireNonNull;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.CpuUse;
import takt.base.Disk;
import takt.base.EventLoop;
import takt.base.LoopWitness;
import takt.base.Metastore;
import takt.base.Network;
import takt.base.Strand;
import takt.base.World;

/**
 * One run of a node, from its start to its death. Loop tasks take no time, unless its machine has a
 * {@link SimCpu}. A task that throws ends the simulation, since no fault excuses that.
 */
public final class SimProcess implements World {
  private static final long HANDOFF_NANOS = 1_000;

  /** Unwinds a task whose process died under it. */
  static final class Stopped extends Error {
    private static final long serialVersionUID = 1;

    Stopped() {
      super(null, null, false, false);
    }
  }

  private final Simulation sim;
  private final SimMachine machine;
  private final RandomGenerator random;
  private final RandomGenerator scheduling;
  private final CountingAllocator allocator;
  private final EventLoop loop = new SimLoop();
  private final Disk disk;
  private final Metastore metastore;

  private final long uptimeNanos;
  private final long[] lastingWords;
  private final List<Task> heldBack = new ArrayList<>();
  private final List<Runnable> frozenThreads = new ArrayList<>();
  private final long[] busyNanos = new long[Work.values().length];
  private final SimCpuMeter cpuMeter = new SimCpuMeter();
  private boolean alive = true;
  private boolean frozen;
  private boolean isBuilt;
  private int openStrands;
  private @Nullable Runnable busySignal;

  final SimPort port;
  final @Nullable SimThread loopThread;

  SimProcess(Simulation sim, SimMachine machine, SimMetastore store) {
    this.sim = sim;
    this.machine = machine;
    random = sim.newRandom();
    scheduling = sim.newRandom();

    uptimeNanos = scheduling.nextLong(1L << scheduling.nextInt(20, 52)) - sim.nanos();
    allocator = new CountingAllocator(sim.tracesBuffers);
    loopThread = newThread();
    port = new SimPort(sim, this);
    disk = machine.disk().mount(this);
    lastingWords = machine.lastingWords.clone();
    metastore = new SimSession(sim, this, store);
  }

  public SimMachine machine() {
    return machine;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Runs the task that makes the node. The strands that it starts last as long as the process. */
  public void build(Runnable main) {
    loop.execute(
        () -> {
          main.run();
          isBuilt = true;
        });
  }

  /** How long its threads have had a core for this, if its machine has a CPU. */
  public long busyNanos(Work kind) {
    return busyNanos[kind.ordinal()];
  }

  /** The strands that were started after the node was built, and not closed. */
  public int openStrands() {
    return openStrands;
  }

  @Override
  public EventLoop loop() {
    return loop;
  }

  @Override
  public Network network() {
    return port;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public LongBuffer lastingWords() {
    return LongBuffer.wrap(lastingWords);
  }

  @Override
  public Metastore metastore() {
    return metastore;
  }

  @Override
  public RandomGenerator random() {
    requireLoop("random()");
    return random;
  }

  @Override
  public CountingAllocator allocator() {
    return allocator;
  }

  @Override
  public CpuUse cpuUse() {
    return cpuMeter.use(machine, sim.nanos(), Arrays.stream(busyNanos).sum());
  }

  @Override
  public boolean isCompiling() {
    return machine.compilingPercent() > 0;
  }

  @Override
  public long compilingMs() {
    return sim.nanos() / 1_000_000 * machine.compilingPercent() / 100;
  }

  @Override
  public long loopCpuMs() {
    return loopThread == null ? 0 : loopThread.ranNanos / 1_000_000;
  }

  @Override
  public void whileLoopIsBusy(String address, byte[] message) {
    SimThread thread = loopThread;
    if (busySignal == null && thread != null) {
      lookLater(new LoopWitness(loop, () -> thread.ranNanos));
    }
    busySignal = () -> port.sendOffLoop(address, message);
  }

  private void lookLater(LoopWitness witness) {
    sim.after(
        LoopWitness.LOOK_MS,
        () -> {
          if (runs() && witness.findsLoopBusy() && busySignal != null) {
            busySignal.run();
          }
          if (alive) {
            lookLater(witness);
          }
        });
  }

  /** Gives the loop one task that computes for this long. Its machine must have a CPU. */
  public void occupyLoop(long ms) {
    loop.execute(() -> requireNonNull(loopThread).compute(Work.BYTES, ms * 1_000_000));
  }

  @Override
  public long heapBytes() {
    return sim.heapBytes;
  }

  @Override
  public int recordScale() {
    return sim.scale.factor();
  }

  @Override
  public void refuseToRun(String reason) {
    machine.refuse(reason);
  }

  @Override
  public void metDefect(Throwable defect) {
    if (alive && !sim.allowsDefects) {
      throw new AssertionError(
          machine + " met at " + sim.millis() + " ms of seed " + sim.seed() + ": " + defect,
          defect);
    }
  }

  @Override
  public Strand strand(String name) {
    int counts = isBuilt ? 1 : 0;
    openStrands += counts;
    return new SimStrand(sim, this, scheduling, name, () -> openStrands -= counts);
  }

  /** Runs an action as this process at a true time, unless it is dead by then. */
  void runAt(long nanos, Runnable action) {
    sim.at(nanos, new Task(action, false));
  }

  /** Like {@link #runAt}, within the current event, which must belong to no process. */
  void runNow(Runnable action) {
    new Task(action, false).run();
  }

  /** Null if its machine has no CPU. */
  @Nullable SimThread newThread() {
    return machine.cpu == null ? null : new SimThread(sim, this, machine.cpu);
  }

  /** Gives an effect the true time at which the running task has come this far. */
  void onceReached(LongConsumer atNanos) {
    if (sim.currentThread == null) {
      atNanos.accept(trueNanos());
    } else {
      sim.currentThread.then(atNanos);
    }
  }

  void noteBusy(Work kind, long nanos) {
    busyNanos[kind.ordinal()] += nanos;
  }

  boolean runs() {
    return alive && !frozen;
  }

  void whenThawed(Runnable resume) {
    frozenThreads.add(resume);
  }

  /** Runs a task's code as this process. */
  void perform(Runnable action) {
    sim.current = this;
    try {
      action.run();
    } catch (Stopped expected) {
      // The process died in the middle of this task.
    } catch (RuntimeException e) {
      if (alive) {
        throw new AssertionError(
            machine + " crashed at " + sim.millis() + " ms of seed " + sim.seed() + ": " + e, e);
      }
    } finally {
      sim.current = null;
      sim.currentStrand = null;
    }
  }

  void requireLoop(String what) {
    if (sim.currentStrand != null) {
      throw new AssertionError(what + " belongs on the loop, not on " + sim.currentStrand);
    }
  }

  void freeze() {
    frozen = true;
  }

  /** A process that wakes may see its overdue timers before, after or among its messages. */
  void thaw() {
    sim.after(
        0,
        () -> {
          if (!frozen) {
            return;
          }
          sim.log("thaw " + machine);
          frozen = false;
          List<Task> due = new ArrayList<>(heldBack);
          heldBack.clear();
          int timersRank = scheduling.nextInt(-1, 2);
          due.sort(Comparator.comparingInt(task -> task.timer ? timersRank : 0));
          List<Runnable> threads = List.copyOf(frozenThreads);
          frozenThreads.clear();
          threads.forEach(Runnable::run);
          due.forEach(Task::run);
        });
  }

  void stop(boolean resets) {
    alive = false;
    // A copy, since the task in which it ends runs on.
    machine.lastingWords = lastingWords.clone();
    heldBack.clear();
    port.close(resets);
    sim.metastore().dropEndedWatches();
  }

  /** The true time as the running task sees it: a strand's task moves on as it works. */
  private long trueNanos() {
    return sim.currentStrand == null ? sim.nanos() : sim.currentStrand.nanos();
  }

  private final class Task implements Runnable, EventLoop.Timer {
    private final boolean timer;
    private @Nullable Runnable action;

    Task(Runnable action, boolean timer) {
      this.action = action;
      this.timer = timer;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public void run() {
      if (action == null || !alive) {
        return;
      }
      if (frozen) {
        heldBack.add(this);
      } else if (loopThread == null) {
        perform(action);
      } else {
        loopThread.add(this::runUnlessCancelled);
        loopThread.wake();
      }
    }

    private void runUnlessCancelled() {
      if (action != null) {
        action.run();
      }
    }
  }

  private final class SimLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      onceReached(atNanos -> runAt(atNanos + HANDOFF_NANOS, task));
    }

    @Override
    public long nanos() {
      return trueNanos() + uptimeNanos;
    }

    @Override
    public long wallMicros() {
      return Simulation.START_UNIX_MS * 1000 + trueNanos() / 1000 + machine.skewMicros();
    }

    @Override
    public Timer scheduleNanos(long delayNanos, Runnable action) {
      requireLoop("a timer");
      Task task = new Task(action, true);
      sim.at(sim.nanos() + Math.min(Math.max(delayNanos, HANDOFF_NANOS), 1L << 62), task);
      return task;
    }
  }
}
