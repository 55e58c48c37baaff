package takt.sim.drill;

import java.util.List;
import picocli.CommandLine.Option;
import takt.engine.job.Settings;

/** A drill's machines, job and load. Rates and keys are real ones. */
public final class DrillOptions {
  @Option(
      names = "--drill",
      paramLabel = "EVENT",
      split = ",",
      description =
          "Measures the fraud job through these events in turn, and no storm:"
              + " ${COMPLETION-CANDIDATES}. The other options here go with it.")
  List<Drill.Event> events = List.of();

  @Option(names = "--rate", description = "Records a second (default: 4000000).")
  long rate = 4_000_000;

  @Option(names = "--hot", description = "The share of one more merchant (default: 0).")
  double hotShare;

  @Option(names = "--surge-rate", description = "The rate in a surge (default: three times).")
  long surgeRate;

  @Option(names = "--surge-hot", description = "That share in a surge (default: 0.05).")
  double surgeHotShare = 0.05;

  @Option(names = "--batch", paramLabel = "MS", description = "The batch interval (default: 100).")
  long intervalMs = 100;

  @Option(names = "--seconds", description = "How long calm and a surge last (default: 10).")
  int seconds = 10;

  @Option(names = "--patience", description = "Seconds to wait for a catch-up (default: 30).")
  int patienceSeconds = 30;

  @Option(names = "--cards", description = "With a merchant for each 100 (default: 200000000).")
  int cards = 200_000_000;

  @Option(names = "--partitions", description = "The input's (default: one a lane; 48 in Kafka).")
  int partitions;

  @Option(
      names = "--kafka",
      paramLabel = "PARTITIONS",
      description = "Reads JSON, and publishes with keys to a topic of so many partitions.")
  int sinkPartitions;

  @Option(names = "--spread", description = "auto, all, or how many workers (default: auto).")
  String spread = "auto";

  @Option(names = "--twin", description = "${COMPLETION-CANDIDATES} (default: AUTO).")
  Settings.Twin twin = Settings.Twin.AUTO;

  @Option(names = "--cores", description = "Cores and lanes of each worker (default: 1).")
  int cores = 1;

  @Option(
      names = "--one-machine",
      paramLabel = "CORES",
      description = "All nodes share so many cores and talk over loopback, in place of rented VMs.")
  int sharedCores;

  @Option(names = "--stolen", description = "The percent that the median host keeps (default: 8).")
  double stolenPercent = 8;

  @Option(names = "--slowness", description = "How many times as long all work takes (default: 1).")
  double slowness = 1;

  // Gains the causes of a slow drill. Off because it decodes each message once more. Turn it on to
  // trace late batches, as journal/decisions/pairs-under-faults.md did.
  @Option(names = "--traffic", description = "Prints what workers send, by its cause.")
  boolean traffic;

  @Option(names = "--per-host", description = "How many workers fail together (default: 1).")
  int perHost = 1;

  @Option(
      names = "--start-within",
      paramLabel = "MS",
      description = "The span in which the workers start (default: 3000).")
  long startWithinMs = 3_000;

  @Option(
      names = "--scale",
      description =
          "The real records that a simulated one stands for (default: what leaves each lane 8"
              + " a batch). Less is slower and truer.")
  int scale;

  public boolean hasEvents() {
    return !events.isEmpty();
  }

  long surgeRate() {
    return surgeRate > 0 ? surgeRate : 3 * rate;
  }
}
