package takt.tools.bench;

import java.util.Map;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.reference.Log;
import takt.reference.TimedLog;

/**
 * A built-in job over a synthetic log: all that decides its output, and what of it is measured.
 *
 * @param profile as JSON
 * @param iterations of the refit; 0 for the fraud job
 * @param warmUpBatches how many batches, or iterations, are left out of the figures
 */
public record BenchWorkload(
    String profile,
    boolean paced,
    long intervalMs,
    int iterations,
    int slices,
    long warmUpBatches) {

  public static BenchWorkload fraud(
      Profile profile, boolean paced, long intervalMs, long warmUpMs) {
    long warmUpBatches = (warmUpMs + intervalMs - 1) / intervalMs;
    return new BenchWorkload(profile.json(), paced, intervalMs, 0, 0, warmUpBatches);
  }

  public static BenchWorkload refit(
      Profile profile, long intervalMs, int iterations, int slices, long warmUpIterations) {
    return new BenchWorkload(
        profile.json(), false, intervalMs, iterations, slices, warmUpIterations);
  }

  boolean iterates() {
    return iterations > 0;
  }

  String job() {
    return iterates() ? "refit" : "fraud";
  }

  SyntheticLog log() {
    return new SyntheticLog(Profile.parse(profile));
  }

  /** How many batches a reader sees of the whole job. */
  long batches() {
    return iterates() ? iterations : log().batches(intervalMs);
  }

  /** The log's first batches, for the plain loops. */
  Log referenceLog(long batches) {
    SyntheticLog log = log();
    long count = Math.min(batches, log.batches(intervalMs));
    return new TimedLog(log.partitions(), count, intervalMs, log::firstOffsetAt, log::read);
  }

  /** The profile goes inside the address, so that the cluster may be on other machines. */
  Submission submission(String name, String sink, Settings settings) {
    Map<String, String> options =
        iterates() ? Map.of("iterations", "" + iterations, "slices", "" + slices) : Map.of();
    String source = "synthetic:" + profile + "?paced=" + paced;
    return new Submission(name, job(), new byte[0], options, source, sink, settings);
  }
}
