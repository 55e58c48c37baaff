import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.client.Batch;
import takt.client.JobReader;
import takt.client.Reading;
import takt.client.TaktClient;

/**
 * Follows a job with many clients, and times the decisions that 'takt read --follow' prints to its
 * standard input. Arguments: the cluster, the job and the number of clients.
 */
public final class Followers {
  public static void main(String[] args) throws IOException {
    for (int i = 0; i < Integer.parseInt(args[2]); i++) {
      Thread thread = new Thread(() -> follow(args[0], args[1]));
      thread.setDaemon(true);
      thread.start();
    }
    Map<Long, Long> printedAtMs = timesOfLastRows();
    List<Long> delays = new ArrayList<>();
    try (TaktClient client = TaktClient.connect(args[0]);
        JobReader reader = client.read(args[1], Reading.from(0).withoutRows())) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        if (printedAtMs.containsKey(batch.number())) {
          delays.add(printedAtMs.get(batch.number()) - batch.committedAtMs());
        }
      }
    }
    long[] warm = delays.stream().skip(delays.size() * 3L / 5).mapToLong(d -> d).sorted().toArray();
    System.out.printf(
        "printed    %d/%d ms after the commit was sent (p50/p99)%n",
        warm[warm.length / 2], warm[warm.length * 99 / 100]);
  }

  private static void follow(String cluster, String job) {
    try (TaktClient client = TaktClient.connect(cluster);
        JobReader reader = client.read(job, Reading.from(0).following(true))) {
      while (reader.next() != null) {}
    }
  }

  /** Looks only at the last line of each read, whose first column is the batch. */
  private static Map<Long, Long> timesOfLastRows() throws IOException {
    Map<Long, Long> times = new TreeMap<>();
    byte[] text = new byte[1 << 20];
    for (int size = System.in.read(text); size > 0; size = System.in.read(text)) {
      int from = Math.max(0, size - 200);
      String[] lines = new String(Arrays.copyOfRange(text, from, size)).split("\n", -1);
      if (lines.length > 2) {
        String last = lines[lines.length - 2];
        times.put(Long.valueOf(last.substring(0, last.indexOf(','))), System.currentTimeMillis());
      }
    }
    return times;
  }
}
