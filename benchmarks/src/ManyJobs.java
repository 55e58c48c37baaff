import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.client.Batch;
import takt.client.JobReader;
import takt.client.Reading;
import takt.client.TaktClient;
import takt.engine.job.Settings;
import takt.engine.job.Submission;

/**
 * Submits fraud jobs of 1,000 events a second, and reports how late their batches were committed.
 * Arguments: the cluster, the number of jobs, the ms between submits, and the seconds to run on.
 */
public final class ManyJobs {
  private static final long LATE_MS = 400;
  private static final long SPAN_MS = 5000;

  public static void main(String[] args) throws Exception {
    int jobs = Integer.parseInt(args[1]);
    try (TaktClient client = TaktClient.connect(args[0])) {
      long startedMs = System.currentTimeMillis();
      for (int job = 0; job < jobs; job++) {
        Thread.sleep(Math.max(0, startedMs + job * Long.parseLong(args[2]) - System.currentTimeMillis()));
        String profile =
            "{\"seed\": %d, \"cards\": 10000, \"phases\": [{\"rate\": 1000, \"seconds\": 600}]}";
        Path file = Files.writeString(Path.of(args[0], job + ".json"), profile.formatted(job));
        client.submit(
            new Submission(
                "job-" + job, "fraud", new byte[0], Map.of(), "synthetic:" + file, "store", Settings.DEFAULT));
      }
      System.out.printf("submitted in %d ms%n", System.currentTimeMillis() - startedMs);
      Thread.sleep(1000 * Long.parseLong(args[3]));
      long endMs = System.currentTimeMillis();
      Map<Long, List<Long>> delays = new TreeMap<>();
      for (int job = 0; job < jobs; job++) {
        client.cancel("job-" + job);
      }
      for (int job = 0; job < jobs; job++) {
        try (JobReader reader = client.read("job-" + job, Reading.from(0).withoutRows())) {
          for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
            if (batch.closedAtMs() < endMs) {
              delays
                  .computeIfAbsent((batch.closedAtMs() - startedMs) / SPAN_MS, span -> new ArrayList<>())
                  .add(batch.committedAtMs() - batch.closedAtMs() + Settings.DEFAULT.intervalMs());
            }
          }
        }
      }
      delays.forEach((span, all) -> report("second " + span * SPAN_MS / 1000, all));
      report("all", delays.values().stream().flatMap(List::stream).toList());
    }
  }

  /** A delay is that of a batch's oldest record. */
  private static void report(String what, List<Long> delays) {
    List<Long> sorted = delays.stream().sorted().toList();
    System.out.printf(
        "%-10s %5d of %5d batches late; p50 %d, p99 %d, worst %d ms%n",
        what,
        sorted.stream().filter(ms -> ms > LATE_MS).count(),
        sorted.size(),
        sorted.get(sorted.size() / 2),
        sorted.get(sorted.size() * 99 / 100),
        sorted.get(sorted.size() - 1));
  }
}
