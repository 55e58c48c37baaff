package takt.sim.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.log.Manifest;
import takt.runtime.Skip;
import takt.sim.cluster.SimJob;
import takt.sim.input.Dealing;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/** Runs a job's plain loop over the cuts that were committed, and checks the cuts themselves. */
final class Oracle {
  private final SimLog log;
  private final Traffic traffic;
  private final Workload.PlainLoop loop;
  private final Dealing dealing;
  private final long[] offsets;
  private long iterations;

  Oracle(SimJob job) {
    log = job.log();
    traffic = log.traffic();
    dealing = new Dealing(job.workload().decoders().size());
    loop = job.workload().newLoop(job.settings().intervalMs());
    offsets = new long[traffic.partitions()];
  }

  /** Gives the right rows of the next manifest, and throws unless that has their digest. */
  List<Row> check(Manifest manifest, long firstIteration, JobRecord job) {
    List<Row> rows = rows(manifest, firstIteration >= 0 && manifest.batch() >= firstIteration, job);
    Violation.unless(
        CommitJudge.digest(rows) == manifest.digest(),
        () -> "the digest of batch " + manifest.batch() + " is not the plain loop's");
    return rows;
  }

  private List<Row> rows(Manifest manifest, boolean iteration, JobRecord job) {
    if (iteration) {
      Violation.unless(hasReadAll(), () -> "an iteration ran before all input was loaded");
      iterations++;
      return loop.iterate();
    }
    List<Workload.Input> records = take(manifest);
    Violation.unless(
        manifest.totals().records() == records.size(),
        () -> "it counts " + manifest.totals().records() + " records, not " + records.size());
    Violation.unless(
        records.isEmpty() || !manifest.isSkipped(), () -> "a run of empty batches took records");
    Map<Integer, Workload.Left> left = new TreeMap<>();
    manifest.cuts().forEach(cut -> left.put(cut.partition(), left(cut, manifest.batch(), job)));
    loop.expect(job.originMs(), left);
    List<Row> rows =
        run(manifest.batch(), records, Parameter.valuesAt(job.parameters(), manifest.batch()));
    long late =
        rows.stream().filter(row -> row.output().endsWith("-late")).count()
            + loop.behindForTimers();
    Violation.unless(
        manifest.totals().lateForWindows() == late,
        () -> "it counts " + manifest.totals().lateForWindows() + " late records, not " + late);
    Map<String, Long> counters = manifest.counts().named(List.copyOf(loop.counters().keySet()));
    Violation.unless(
        counters.equals(loop.counters()),
        () -> "its counters are " + counters + ", not " + loop.counters());
    if (log.kind() != SimLog.Kind.LIVE && hasReadAll()) {
      loop.endInput();
    }
    return rows;
  }

  /** A record that an operator has skipped is a reject, and the loop never sees it. */
  private List<Row> run(long batch, List<Workload.Input> records, Map<String, String> parameters) {
    if (parameters.keySet().stream().noneMatch(Skip::isParameter)) {
      return loop.run(batch, records, parameters);
    }
    List<Row> rows = new ArrayList<>();
    List<Workload.Input> kept = new ArrayList<>();
    for (Workload.Input record : records) {
      if (parameters.containsKey(new Skip.Input(record.partition(), record.offset()).parameter())) {
        rows.add(Row.reject(batch, record.partition(), record.offset()));
      } else {
        kept.add(record);
      }
    }
    rows.addAll(loop.run(batch, kept, parameters));
    return rows;
  }

  /** Whether all input has been read, and all iterations run. */
  boolean isComplete() {
    return hasReadAll() && iterations == loop.iterations() && !loop.owesBatch();
  }

  private Workload.Left left(Position cut, long batch, JobRecord job) {
    long due = Math.max(batch + 1, traffic.batchOf(dealing.inLog(cut.partition()), cut.offset()));
    if (due == Cut.ENDED) {
      return log.kind() == SimLog.Kind.LIVE ? Workload.Left.WHATEVER_COMES : Workload.Left.NOTHING;
    }
    return log.kind() == SimLog.Kind.UNPACED || job.closesAtMs(due) <= Simulation.START_UNIX_MS
        ? Workload.Left.BACKLOG
        : Workload.Left.WHATEVER_COMES;
  }

  private boolean hasReadAll() {
    for (int partition = 0; partition < offsets.length; partition++) {
      if (offsets[partition] < traffic.records(partition)) {
        return false;
      }
    }
    return true;
  }

  private List<Workload.Input> take(Manifest manifest) {
    long[] ends = offsets.clone();
    for (Position cut : manifest.cuts()) {
      ends[dealing.inLog(cut.partition())] = cut.offset();
    }
    List<Workload.Input> records = new ArrayList<>();
    for (int partition = 0; partition < ends.length; partition++) {
      long end = ends[partition];
      boolean leavesNothingDue = traffic.batchOf(partition, end) > manifest.lastBatch();
      Violation.unless(
          end >= offsets[partition]
              && (end == 0 || traffic.batchOf(partition, end - 1) <= manifest.batch())
              && (leavesNothingDue || log.kind() == SimLog.Kind.LIVE),
          () -> "its cuts " + Arrays.toString(ends) + " cannot follow " + Arrays.toString(offsets));
      for (long offset = offsets[partition]; offset < end; offset++) {
        records.add(
            new Workload.Input(dealing.inJob(partition), offset, log.record(partition, offset)));
      }
    }
    records.sort(Comparator.comparingInt(Workload.Input::partition));
    System.arraycopy(ends, 0, offsets, 0, ends.length);
    return records;
  }
}
