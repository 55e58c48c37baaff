import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * HotJob's plain loop, which Python would take minutes for. It reads `takt log dump`, and prints
 * each row after its output's name, and then the number of records. Its arguments are the last
 * batch, the job's option `scan`, and the first batch with a bonus of 1.
 */
public final class HotLoop {
  public static void main(String[] args) throws IOException {
    long lastBatch = Long.parseLong(args[0]);
    long foldFactor = args[1].equals("last") ? 0 : 31;
    long bonusBatch = Long.parseLong(args[2]);
    long records = 0;
    Map<Long, Long> payments = new HashMap<>();
    Map<Long, Long> counts = new HashMap<>();
    Map<Long, Long> weights = new HashMap<>();
    Map<Long, Long> folds = new HashMap<>();
    BufferedReader dump = new BufferedReader(new InputStreamReader(System.in), 1 << 20);
    PrintWriter out = new PrintWriter(System.out);
    dump.readLine();
    for (String line = dump.readLine(); line != null; line = dump.readLine()) {
      String[] cells = line.split(",", 9);
      long batch = Long.parseLong(cells[0]);
      if (batch > lastBatch) {
        break;
      }
      records++;
      long id = Long.parseLong(cells[3]);
      if (id % 1009 == 0) {
        out.println("rejects " + String.join(",", cells[0], cells[1], cells[2]));
        continue;
      }
      long card = Long.parseLong(cells[5]);
      long merchant = Long.parseLong(cells[6]);
      long paid = Long.parseLong(cells[7]) * payments.merge(card, 1L, Long::sum);
      paid += batch >= bonusBatch ? 1 : 0;
      long count = counts.merge(merchant, 1L, Long::sum);
      long weight = weights.merge(merchant, paid, Long::sum);
      long fold = folds.merge(card % 4099, count ^ weight, (old, more) -> old * foldFactor + more);
      if (id % 251 == 0) {
        String origin = String.join(",", cells[0], cells[1], cells[2], cells[3]);
        out.println("sales " + origin + "," + card + "," + count + "," + weight);
        out.println("folds " + origin + "," + fold);
      }
    }
    out.println(records);
    out.flush();
  }
}
