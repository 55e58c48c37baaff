package takt.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.sim.drill.Drill;
import takt.sim.drill.DrillOptions;
import takt.sim.scenario.Scenario;
import takt.sim.scenario.Seed;
import takt.sim.scenario.Soak;
import takt.simworld.Simulation;

/** Runs a range of seeds, and prints those that fail. */
@Command(
    name = "testing/sim/run",
    mixinStandardHelpOptions = true,
    description = "Runs Takt in its simulator.")
public final class SimMain implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SEED", description = "The first seed.")
  private long first;

  @Option(names = "--seeds", description = "How many seeds to run (default: 1).")
  private long seeds = 1;

  @Option(names = "--workers", description = "The cluster's size (default: 1 to 20, by the seed).")
  private int workers = Scenario.ANY_SIZE;

  @Option(names = "--pairs", description = "Runs storms in which most jobs have pairs.")
  private boolean pairs;

  @Option(names = "--threads", description = "Seeds to run at once (default: one a core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  // This and --messages gain a seed's story; their cost was not measured. Off because a storm has
  // thousands of seeds. Turn them on for one that fails. No journal entry covers them.
  @Option(names = "--log", description = "Prints faults and what nodes log, in simulated time.")
  private boolean log;

  @Option(
      names = "--messages",
      paramLabel = "MS",
      description = "With --log, also prints every message from this time on.")
  private long messagesFromMs = Long.MAX_VALUE;

  @Option(names = "--soak", paramLabel = "BATCHES", description = "Runs one long job, not a storm.")
  private long soakBatches;

  @ArgGroup(validate = false, heading = "%nDrills:%n")
  private DrillOptions drill = new DrillOptions();

  private final AtomicLong started = new AtomicLong();
  private final LongAdder failed = new LongAdder();
  private final LongAdder simulatedMs = new LongAdder();

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new SimMain()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (soakBatches > 0) {
      Simulation sim = new Simulation(first);
      prepare(sim);
      new Soak(sim, soakBatches, System.out::println).run();
      return 0;
    }
    if (drill.hasEvents()) {
      Simulation sim = new Simulation(first);
      prepare(sim);
      new Drill(sim, workers == Scenario.ANY_SIZE ? 600 : workers, drill, System.out::println)
          .run();
      return 0;
    }
    long startedNanos = System.nanoTime();
    ExecutorService pool = Executors.newCachedThreadPool();
    List<Callable<Object>> runners = new ArrayList<>();
    for (int i = 0; i < (log ? 1 : threads); i++) {
      runners.add(Executors.callable(this::runSeeds));
    }
    for (var runner : pool.invokeAll(runners)) {
      runner.get();
    }
    System.out.printf(
        "%d of %d seeds failed; the others simulated %d s in %d s%n",
        failed.sum(),
        seeds,
        simulatedMs.sum() / 1000,
        (System.nanoTime() - startedNanos) / 1_000_000_000);
    return failed.sum() == 0 ? 0 : 1;
  }

  private void runSeeds() {
    for (long i = started.getAndIncrement(); i < seeds; i = started.getAndIncrement()) {
      try {
        simulatedMs.add(new Seed(first + i, workers, pairs).run(this::prepare).millis());
      } catch (AssertionError e) {
        failed.increment();
        if (log) {
          e.printStackTrace(System.out);
        } else {
          System.out.println(e.getMessage());
        }
      }
    }
  }

  private void prepare(Simulation sim) {
    if (log) {
      sim.logTo(System.out::println);
      sim.traceFrom(messagesFromMs);
      if (!drill.hasEvents()) {
        sim.traceBuffers();
      }
    }
  }
}
