package takt.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import takt.commands.TextTable;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.log.Head;

/**
 * What scheduling costs a batch, at several sizes of a group of batches. Real workers run empty,
 * dependent iterations with two shuffles. Stand-ins follow the main job's 100 ms schedule.
 */
record SchedulingBench(BenchCluster benchCluster, int workers, boolean standIns, int seconds) {
  private static final List<Integer> GROUPS = List.of(1, 10, 50, Settings.AUTOMATIC);
  private static final int SHUFFLES = 2;

  /**
   * The cost of one batch.
   *
   * @param group the size of a group of batches; 0 for automatic
   * @param coordinatorMessages sent and received by the leader, heartbeats included
   */
  record Row(
      int group,
      double ms,
      double coordinatorCpuMs,
      double coordinatorMessages,
      double framesAShuffle) {}

  record Result(int workers, boolean standIns, List<Row> rows, List<String> problems)
      implements Verdict {
    @Override
    public String text() {
      TextTable table =
          new TextTable(
              "WORKERS", "GROUP", "MS", "COORDINATOR CPU MS", "MESSAGES", "FRAMES A SHUFFLE");
      for (Row row : rows) {
        table.add(
            workers + (standIns ? " stand-ins" : ""),
            row.group() == 0 ? "automatic" : row.group(),
            number(row.ms()),
            number(row.coordinatorCpuMs()),
            number(row.coordinatorMessages()),
            Math.round(row.framesAShuffle()));
      }
      return table.toString();
    }

    private static String number(double value) {
      return String.format(Locale.ROOT, "%.3f", value);
    }
  }

  private record Sample(
      long nanos, long batch, long cpuNanos, long messages, long frames, String attempt) {}

  Result run() throws IOException {
    benchCluster.start(null, LocalCluster.Options.workers(standIns ? 1 : workers));
    List<Row> rows = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    try (StandIns others = new StandIns()) {
      if (standIns) {
        others.start(benchCluster, workers);
      }
      // Not reported: it warms the compilers, which would count against whichever size came first.
      measure("warm-up", 1, others, new ArrayList<>());
      for (int group : GROUPS) {
        rows.add(measure("group-" + group, group, others, problems));
      }
      benchCluster.stop();
    }
    return new Result(workers, standIns, rows, problems);
  }

  private Row measure(String name, int group, StandIns others, List<String> problems) {
    benchCluster.tell("measuring " + name);
    benchCluster.submit(submission(name, group));
    BenchCluster.await("the job to start", () -> benchCluster.client().job(name).partitions() > 0);
    BenchCluster.sleep(seconds * 500L);
    Sample from = sample(name);
    BenchCluster.sleep(seconds * 1000L);
    Sample to = sample(name);
    benchCluster.client().cancel(name);
    if (!from.attempt().equals(to.attempt()) || to.batch() <= from.batch()) {
      problems.add(
          name
              + " did not run steadily: it went from batch "
              + from.batch()
              + " in attempt "
              + from.attempt()
              + " to "
              + to.batch()
              + " in "
              + to.attempt());
    }
    double batches = Math.max(1.0, (double) (to.batch() - from.batch()));
    double frames =
        standIns
            ? (double) others.framesAShuffle()
            : (to.frames() - from.frames()) / batches / SHUFFLES;
    return new Row(
        group,
        (to.nanos() - from.nanos()) / 1e6 / batches,
        (to.cpuNanos() - from.cpuNanos()) / 1e6 / batches,
        (to.messages() - from.messages()) / batches,
        frames);
  }

  private Submission submission(String name, int group) {
    Settings usual = Settings.DEFAULT;
    Settings settings =
        new Settings(
            usual.intervalMs(),
            group,
            usual.keyGroups(),
            usual.checkpointMs(),
            0,
            usual.shuffling(),
            usual.partialRecovery());
    String log =
        "synthetic:{\"seed\":1,\"phases\":[{\"seconds\":%d,\"rate\":1}]}?paced=%b"
            .formatted(standIns ? 3600 : 1, standIns);
    Map<String, String> options =
        standIns ? Map.of() : Map.of("iterations", "" + Integer.MAX_VALUE);
    return new Submission(
        name, standIns ? "fraud" : "empty-iteration", new byte[0], options, log, "store", settings);
  }

  /** Stand-ins commit nothing, so their batches are counted by the clock. */
  private Sample sample(String name) {
    long leader = benchCluster.local().pid(benchCluster.leadingCoordinator()).orElseThrow();
    long cpuNanos = Meter.cpuNanos(leader).orElseThrow();
    JsonNode overview = benchCluster.client().overview();
    JobRecord record = benchCluster.client().catalog().latestJob(name).orElseThrow();
    Head head = benchCluster.client().catalog().head(record);
    long nanos = System.nanoTime();
    long closed =
        (System.currentTimeMillis() - record.originMs()) / record.spec().settings().intervalMs()
            - 1;
    long batch = standIns ? closed : head.committed();
    long messages = Meter.messages(overview);
    return new Sample(
        nanos, batch, cpuNanos, messages, head.totals().frames(), record.fence().toString());
  }
}
