package takt.cli.jobs;

import static takt.cli.jobs.Shared.takt;

import java.util.HexFormat;
import java.util.List;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.FraudLoop;
import takt.reference.Log;
import takt.reference.TimedLog;
import takt.reference.Weights;

/** A small synthetic log, as a source and as the plain loops read it. */
record SampleTraffic(int seed, int seconds) {
  private static final long INTERVAL_MS = 100;

  String paced() {
    return "synthetic:" + profile();
  }

  String unpaced() {
    return paced() + "?paced=false";
  }

  String profile() {
    return """
        {"seed": %d, "partitions": 5, "cards": 500, "merchants": 50, "invalid_share": 0.01, "fraud_share": 0.05, \
        "phases": [{"seconds": %d, "rate": 1000}]}"""
        .formatted(seed, seconds);
  }

  /** The first batches. */
  Log log(long batches) {
    SyntheticLog log = new SyntheticLog(Profile.parse(profile()));
    return new TimedLog(
        log.partitions(),
        Math.min(batches, log.batches(INTERVAL_MS)),
        INTERVAL_MS,
        log::firstOffsetAt,
        log::read);
  }

  /** The fraud job's {@code batch,records,digest} for its first batches. */
  List<String> digests(long batches, Weights weights) {
    return FraudLoop.run(log(batches), weights, row -> {}).stream()
        .map(
            batch ->
                batch.batch()
                    + ","
                    + batch.records()
                    + ","
                    + HexFormat.of().toHexDigits(batch.digest()))
        .toList();
  }

  /** Takes the times off the lines of {@code read --batches}. */
  static List<String> withoutTimes(List<String> lines) {
    return lines.stream().map(line -> line.replaceFirst(",[0-9]+,[0-9]+$", "")).toList();
  }
}
